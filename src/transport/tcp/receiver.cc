#include "transport/tcp/receiver.h"

#include <algorithm>
#include <utility>

namespace haul::tcp {
namespace {

constexpr int kDuplicateAckThreshold = 3;

}  // namespace

void Receiver::record_segment(TimePoint now, Range range, bool is_pushed, const AckPolicy& policy) {
  if (range.begin == next_offset_ && out_of_order_.empty()) {
    next_offset_ = range.end;
    advance();
    schedule_ack(now, policy);
    if (is_pushed || (quick_ack_count_ > 0 && !policy.is_strict)) request_ack();
    return;
  }
  if (policy.is_strict && !is_pushed && extends_reported_block(range)) {
    schedule_ack(now, policy);
  } else if (!withholds_duplicate_acks_ || range.begin <= next_offset_) {
    request_ack();
  }
  if (has_received(range)) {
    duplicate_ = range;
    return;
  }
  out_of_order_.add(range);
  advance();
  if (const auto block = out_of_order_.find(range.begin)) {
    if (unreported_offsets_.empty() || !block->contains(unreported_offsets_.back())) {
      unreported_offsets_.push_back(range.begin);
    }
  }
}

// A peer with SACK knows of the loss once it has seen that many segments beyond the hole.
bool Receiver::extends_reported_block(Range range) const {
  if (out_of_order_.empty() || hole_offset_ != 0) return false;
  const Range block = out_of_order_.get_ranges().back();
  return range.begin == block.end && block.size() >= kDuplicateAckThreshold * range.size();
}

void Receiver::record_deferred_segment(TimePoint now, Range range, TimePoint deadline) {
  if (range.begin != next_offset_ || !out_of_order_.empty() || fin_offset_ != 0) {
    return record_segment(now, range, /*is_pushed=*/true, {});
  }
  next_offset_ = range.end;
  last_segment_time_ = now;
  ack_deadline_ = std::min(ack_deadline_, deadline);
}

void Receiver::schedule_ack(TimePoint now, const AckPolicy& policy) {
  const Duration spacing = now - std::exchange(last_segment_time_, now);
  if (++unacked_segment_count_ >= policy.segment_count) return request_ack();
  if (!policy.max_pair_spacing) {
    ack_deadline_ = std::min(ack_deadline_, now + policy.delay);
  } else if (unacked_segment_count_ == 1 && spacing <= policy.max_pair_spacing) {
    ack_deadline_ = std::min(ack_deadline_, now + std::max(policy.delay, spacing * 3 / 2));
  } else if (unacked_segment_count_ == 1 || now + spacing > ack_deadline_) {
    request_ack();
  }
}

void Receiver::record_fin(std::uint64_t offset) {
  if (fin_offset_ == 0 && offset >= next_offset_) fin_offset_ = offset;
  advance();
  request_ack();
}

void Receiver::advance() {
  if (!out_of_order_.empty() && out_of_order_.front().begin <= next_offset_) {
    next_offset_ = std::max(next_offset_, out_of_order_.front().end);
    out_of_order_.remove_below(next_offset_);
  }
  if (next_offset_ == fin_offset_) ++next_offset_;
}

void Receiver::add_sack_blocks(wire::Options& options, std::uint32_t initial_sequence) {
  if (out_of_order_.empty() && duplicate_.size() == 0) {
    discard_sack_blocks();
    return;
  }
  constexpr std::size_t kHeaderSize = 2;
  constexpr std::size_t kBlockSize = 8;
  const std::size_t used_size = wire::get_unpadded_size(options) + kHeaderSize;
  if (used_size + kBlockSize > wire::kMaxOptionsSize) return;
  const std::size_t max_count = (wire::kMaxOptionsSize - used_size) / kBlockSize;
  const auto add_block = [&](Range range) {
    const wire::SackBlock block{static_cast<std::uint32_t>(initial_sequence + range.begin),
                                static_cast<std::uint32_t>(initial_sequence + range.end)};
    const auto added = std::span(options.sack_blocks).first(options.sack_block_count);
    if (added.size() < max_count && std::ranges::find(added, block) == added.end()) {
      options.sack_blocks[options.sack_block_count++] = block;
    }
  };
  if (duplicate_.size() > 0) {
    add_block(duplicate_);
    if (const auto block = out_of_order_.find(duplicate_.begin)) add_block(*block);
    duplicate_ = {};
  }
  // Oldest first, since the sender infers a loss from any gap below a reported block.
  auto unreported = unreported_offsets_.begin();
  for (; unreported != unreported_offsets_.end() && options.sack_block_count < max_count;
       ++unreported) {
    const auto block = out_of_order_.find(*unreported);
    if (!block) continue;
    add_block(*block);
    if (!block->contains(reported_offsets_[0]))
      reported_offsets_ = {*unreported, reported_offsets_[0]};
  }
  unreported_offsets_.erase(unreported_offsets_.begin(), unreported);
  for (const std::uint64_t offset : reported_offsets_) {
    if (const auto block = out_of_order_.find(offset)) add_block(*block);
  }
  if (!out_of_order_.empty()) add_block(out_of_order_.front());
}

void Receiver::discard_sack_blocks() {
  unreported_offsets_.clear();
  duplicate_ = {};
}

// Such a peer repairs one segment per round trip, after three duplicate ACKs (RFC 5681 section
// 3.2), so a small hole gets them however few segments follow it. For the rest of a large hole, its
// retransmission timeout is faster.
void Receiver::schedule_duplicate_acks() {
  constexpr std::uint64_t kMaxSmallHoleSize = 32'768;
  const std::uint64_t prior_offset =
      std::exchange(hole_offset_, out_of_order_.empty() ? 0 : next_offset_);
  const bool is_large =
      hole_offset_ != 0 && out_of_order_.front().begin - next_offset_ > kMaxSmallHoleSize;
  if (hole_offset_ != prior_offset) {
    duplicate_ack_count_ = 0;
    withholds_duplicate_acks_ = is_large && prior_offset != 0;
  }
  if (hole_offset_ == 0 || is_large || duplicate_ack_count_ == kDuplicateAckThreshold) return;
  ++duplicate_ack_count_;
  request_ack();
}

void Receiver::handle_ack_sent() {
  if (unacked_segment_count_ > 0 && quick_ack_count_ > 0) --quick_ack_count_;
  unacked_segment_count_ = 0;
  if (unreported_offsets_.empty() && duplicate_.size() == 0) ack_deadline_ = kNever;
}

}  // namespace haul::tcp
