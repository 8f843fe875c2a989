// Compares a reassembler with a model, on ranges that overlap, conflict or lie far ahead.
#include <map>

#include "upload/ranges/reassembler.h"

namespace haul::upload {
namespace {

struct Step {
  std::uint8_t operation = 0;
  std::uint8_t distance = 0;  // From 128 bytes below the prefix's end.
  std::uint8_t shift = 0;     // Of `distance`.
  std::uint8_t size = 0;
  HAUL_FIELDS(operation, distance, shift, size)
};

void run_steps(Decoder input) {
  CreditBudget budget{.capacity = 16 * kKibibyte};
  std::optional<Reassembler> reassembler(std::in_place, 1, 1, budget);
  const Window& window = reassembler->get_window();
  std::map<std::uint64_t, std::uint8_t> kept_bytes;  // Those that are still to be delivered.
  std::uint64_t delivered_offset = 0;
  const auto check_delivery = [&](std::uint64_t offset, const SharedBytes& data) {
    HAUL_CHECK(offset == delivered_offset);
    for (const std::uint8_t byte : data.view) {
      const auto expected = kept_bytes.extract(delivered_offset++);
      HAUL_CHECK(expected && expected.mapped() == byte);
    }
  };
  const auto add_range = [&](std::uint64_t offset, std::size_t size, std::uint8_t byte) {
    const bool is_at_prefix = reassembler->is_delivering() && offset <= delivered_offset;
    for (auto index = delivered_offset; is_at_prefix && index < offset + size; ++index) {
      kept_bytes[index] = byte;
    }
    const bool is_kept =
        reassembler->add_range(offset, SharedBytes::take(Buffer(size, byte)), check_delivery);
    HAUL_CHECK(is_kept ? is_at_prefix || offset + size <= window.get_limit() : !is_at_prefix);
    for (auto index = std::max(offset, delivered_offset); is_kept && index < offset + size;
         ++index) {
      kept_bytes.emplace(index, byte);
    }
  };

  for (Step step; input.read(step);) {
    const std::uint64_t previous_limit = window.get_limit();
    const std::uint64_t distance = std::uint64_t{step.distance} << (step.shift % 40);
    const std::uint64_t offset = std::max<std::uint64_t>(delivered_offset + distance, 128) - 128;
    if (step.operation == 0) {
      reassembler->start_delivery(check_delivery);
    } else if (step.operation == 1) {
      reassembler->raise_credit(distance);
    } else if (step.operation == 2) {
      delivered_offset = std::max(delivered_offset, offset);
      kept_bytes.erase(kept_bytes.begin(), kept_bytes.lower_bound(offset));
      reassembler->skip_to(offset, check_delivery);
    } else {
      add_range(offset, step.size, step.operation);
    }
    HAUL_CHECK(window.prefix_size == delivered_offset && window.get_limit() >= previous_limit);
    HAUL_CHECK(!reassembler->is_delivering() || !kept_bytes.contains(delivered_offset));
    HAUL_CHECK(budget.buffered_bytes == kept_bytes.size());
    HAUL_CHECK(budget.buffered_bytes <= budget.granted_bytes &&
               budget.granted_bytes <= budget.capacity);
  }
  reassembler.reset();
  HAUL_CHECK(budget.buffered_bytes == 0 && budget.granted_bytes == 0);
}

}  // namespace
}  // namespace haul::upload

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::upload::run_steps(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
