#include "tools/load/content.h"

#include <algorithm>
#include <cmath>
#include <thread>

namespace haul::load {
namespace {

// A prime, so that no power-of-two displacement of a block goes unnoticed.
constexpr std::size_t kPoolSize = 1'000'003;
constexpr std::size_t kSequenceCount = 4;
constexpr std::uint64_t kCheckpointInterval = 16 * kKibibyte;

class SequenceSource final : public upload::SealedSource {
 public:
  SequenceSource(const Content& content, std::size_t sequence_index, std::string name,
                 const upload::Seal& seal, SharedOrdinal& ordinal)
      : SealedSource(std::move(name), seal),
        content_(content),
        sequence_index_(sequence_index),
        ordinal_(ordinal),
        description_(SealedSource::get_description()) {
    description_.supplies_ordinal = true;
  }

  [[nodiscard]] const upload::SourceDescription& get_description() const override {
    return description_;
  }
  [[nodiscard]] upload::Ordinal get_ordinal() const override { return ordinal_.value; }
  void set_ready_handler(const std::function<void()>& handler) override {
    ordinal_.ready_handlers.erase(this);
    if (handler && !ordinal_.value.is_assigned()) ordinal_.ready_handlers[this] = handler;
  }

  Expected<Bytes> read(std::uint64_t offset) override {
    const Bytes data = content_.read_sequence(sequence_index_, offset);
    return data.first(std::min<std::uint64_t>(data.size(), get_seal().size - offset));
  }

 private:
  const Content& content_;
  std::size_t sequence_index_;
  SharedOrdinal& ordinal_;
  upload::SourceDescription description_;
};

std::uint64_t draw_log_uniform(RandomSource& random, double minimum, double maximum) {
  return static_cast<std::uint64_t>(minimum * std::pow(maximum / minimum, random.draw_fraction()));
}

}  // namespace

std::uint64_t draw_file_size(RandomSource& random) {
  const double fraction = random.draw_fraction();
  if (fraction < 0.80) return draw_log_uniform(random, 10e3, 5e6);
  if (fraction < 0.85) return draw_log_uniform(random, 5e6, 30e6);
  return draw_log_uniform(random, 30e6, kMaxDrawnFileSize);
}

Content::Content(RandomSource& random, std::uint64_t max_file_size)
    : pool_(kPoolSize), checkpoints_(kSequenceCount) {
  random.fill_bytes(pool_);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < kSequenceCount; ++index) {
    threads.emplace_back([this, index, max_file_size] {
      Sha256State state;
      for (std::uint64_t offset = 0; offset <= max_file_size; offset += kCheckpointInterval) {
        hash_until(index, offset, state);
        checkpoints_[index].push_back(state);
      }
    });
  }
}

std::shared_ptr<upload::Source> Content::create_source(RandomSource& random, std::string name,
                                                       std::uint64_t size,
                                                       SharedOrdinal& ordinal) const {
  const std::size_t index = random.draw_below(kSequenceCount);
  Sha256State state = checkpoints_[index][size / kCheckpointInterval];
  hash_until(index, size, state);
  return std::make_shared<SequenceSource>(*this, index, std::move(name),
                                          upload::Seal{size, state.compute_digest()}, ordinal);
}

Bytes Content::read_sequence(std::size_t sequence_index, std::uint64_t offset) const {
  return Bytes(pool_).subspan((sequence_index * (kPoolSize / kSequenceCount) + offset) % kPoolSize);
}

void Content::hash_until(std::size_t sequence_index, std::uint64_t end_offset,
                         Sha256State& state) const {
  while (state.byte_count < end_offset) {
    const Bytes data = read_sequence(sequence_index, state.byte_count);
    state.update(data.first(std::min<std::uint64_t>(data.size(), end_offset - state.byte_count)));
  }
}

}  // namespace haul::load
