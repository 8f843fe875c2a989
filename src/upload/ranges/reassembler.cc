#include "upload/ranges/reassembler.h"

#include <algorithm>

namespace haul::upload {
namespace {

// Bounds the memory that tiny fragments take beyond their bytes.
constexpr std::uint64_t kCreditPerFragment = 256;

}  // namespace

Reassembler::~Reassembler() {
  budget_.granted_bytes -= window_.credit;
  for (const auto& [offset, bytes] : fragments_) budget_.buffered_bytes -= bytes.size();
}

void Reassembler::start_delivery(Sink sink) {
  is_delivering_ = true;
  deliver_fragments(sink);
}

bool Reassembler::add_range(std::uint64_t offset, const SharedBytes& data, Sink sink) {
  if (is_delivering_ && offset <= window_.prefix_size) {
    deliver_range(offset, data, sink);
    deliver_fragments(sink);
    return true;
  }
  const std::uint64_t limit = window_.get_limit();
  if (offset > limit || data.size() > limit - offset ||
      fragments_.size() * kCreditPerFragment > window_.credit) {
    return false;
  }
  store_fragments(offset, data.view);
  return true;
}

void Reassembler::skip_to(std::uint64_t offset, Sink sink) {
  if (offset <= window_.prefix_size) return;
  advance_prefix(offset);
  if (is_delivering_) return deliver_fragments(sink);
  while (!fragments_.empty() && fragments_.begin()->first < offset) {
    const auto fragment = fragments_.extract(fragments_.begin());
    const Bytes bytes = fragment.mapped();
    budget_.buffered_bytes -= bytes.size();
    store_fragments(fragment.key(), bytes);
  }
}

void Reassembler::raise_credit(std::uint64_t target_credit) {
  const std::uint64_t other_bytes = budget_.granted_bytes - window_.credit;
  const std::uint64_t share = (budget_.capacity - std::min(budget_.capacity, other_bytes)) / 2;
  const std::uint64_t credit = std::min({target_credit, kMaxCredit, share});
  if (credit <= window_.credit) return;
  budget_.granted_bytes += credit - std::exchange(window_.credit, credit);
}

void Reassembler::advance_prefix(std::uint64_t offset) {
  const std::uint64_t used_credit = std::min(window_.credit, offset - window_.prefix_size);
  window_.prefix_size = offset;
  window_.credit -= used_credit;
  budget_.granted_bytes -= used_credit;
}

void Reassembler::deliver_range(std::uint64_t offset, const SharedBytes& data, Sink sink) {
  const std::uint64_t prefix_size = window_.prefix_size;
  if (offset + data.size() <= prefix_size) return;
  advance_prefix(offset + data.size());
  sink(prefix_size, data.slice(prefix_size - offset));
}

void Reassembler::deliver_fragments(Sink sink) {
  while (!fragments_.empty() && fragments_.begin()->first <= window_.prefix_size) {
    auto fragment = fragments_.extract(fragments_.begin());
    budget_.buffered_bytes -= fragment.mapped().size();
    deliver_range(fragment.key(), SharedBytes::take(std::move(fragment.mapped())), sink);
  }
}

// Copies the bytes, since a view could keep a much larger buffer alive.
void Reassembler::store_fragments(std::uint64_t offset, Bytes data) {
  const std::uint64_t end_offset = offset + data.size();
  for (std::uint64_t gap_begin = std::max(offset, window_.prefix_size); gap_begin < end_offset;) {
    const auto next = fragments_.upper_bound(gap_begin);
    const std::uint64_t gap_end =
        next == fragments_.end() ? end_offset : std::min(end_offset, next->first);
    if (next != fragments_.begin()) {
      const auto& [previous_offset, previous_bytes] = *std::prev(next);
      gap_begin = std::max(gap_begin, previous_offset + previous_bytes.size());
    }
    if (gap_begin < gap_end) {
      const Bytes bytes = data.subspan(gap_begin - offset, gap_end - gap_begin);
      fragments_.try_emplace(gap_begin, bytes.begin(), bytes.end());
      budget_.buffered_bytes += bytes.size();
    }
    gap_begin = gap_end;
  }
}

}  // namespace haul::upload
