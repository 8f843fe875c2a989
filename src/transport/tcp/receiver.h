// Which bytes of a subflow have arrived, and when and how to acknowledge them. Holds no payload.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/range_set.h"
#include "base/time.h"
#include "transport/wire/options.h"

namespace haul::tcp {

// In-order segments are acknowledged after `segment_count` of them or after `delay`.
struct AckPolicy {
  std::uint16_t segment_count = 2;
  Duration delay = 5ms;
  // If set, the last segment that is expected within `delay` draws the ACK, which saves the timer.
  // Slower segments are acknowledged in pairs, up to this spacing.
  std::optional<Duration> max_pair_spacing;
  // The policy also covers a subflow's first segments, and those that only extend its last SACK
  // block. The peer sets PSH where it needs an ACK.
  bool is_strict = false;
};

// Offsets are relative to the peer's SYN, so the first byte is at 1.
class Receiver {
 public:
  static constexpr std::size_t kMaxOutOfOrderRangeCount = 4096;

  [[nodiscard]] std::uint64_t get_next_offset() const { return next_offset_; }
  // The end of the highest range that has arrived.
  [[nodiscard]] std::uint64_t get_highest_offset() const {
    return out_of_order_.empty() ? next_offset_ : out_of_order_.get_ranges().back().end;
  }
  [[nodiscard]] bool has_received(Range range) const { return !find_gap(range); }
  // The first part of `range` that has not arrived.
  [[nodiscard]] std::optional<Range> find_gap(Range range) const {
    return out_of_order_.find_gap({std::max(range.begin, next_offset_), range.end});
  }
  [[nodiscard]] bool can_record(Range range) const {
    return range.begin <= next_offset_ ||
           out_of_order_.get_ranges().size() < kMaxOutOfOrderRangeCount;
  }

  // Records a segment that the caller accepted, or a duplicate.
  void record_segment(TimePoint now, Range range, bool is_pushed, const AckPolicy& policy);
  // The same for a segment whose ACK may wait until `deadline`, unless it is out of order.
  void record_deferred_segment(TimePoint now, Range range, TimePoint deadline);
  void record_fin(std::uint64_t offset);
  [[nodiscard]] bool has_fin() const { return fin_offset_ != 0 && next_offset_ > fin_offset_; }

  void request_ack() { ack_deadline_ = TimePoint::min(); }
  [[nodiscard]] TimePoint get_ack_deadline() const { return ack_deadline_; }
  // Adds as many SACK blocks as fit in `options`. An ACK stays due until every changed block has
  // been reported, because only one or two fit beside a DATA_ACK.
  void add_sack_blocks(wire::Options& options, std::uint32_t initial_sequence);
  void discard_sack_blocks();
  // Call it after each pure ACK to a peer without SACK.
  void schedule_duplicate_acks();
  void handle_ack_sent();

 private:
  [[nodiscard]] bool extends_reported_block(Range range) const;
  void advance();
  void schedule_ack(TimePoint now, const AckPolicy& policy);

  std::uint64_t next_offset_ = 1;
  std::uint64_t fin_offset_ = 0;
  TimePoint ack_deadline_ = kNever;
  TimePoint last_segment_time_;
  std::uint16_t unacked_segment_count_ = 0;
  std::uint8_t quick_ack_count_ = 16;     // Slow start depends on prompt ACKs.
  std::uint8_t duplicate_ack_count_ = 0;  // Scheduled for `hole_offset_`.
  bool withholds_duplicate_acks_ = false;
  RangeSet out_of_order_;
  std::vector<std::uint64_t>
      unreported_offsets_;  // One offset in each changed block, oldest first.
  std::array<std::uint64_t, 2> reported_offsets_{};  // Of the latest blocks, newest first.
  Range duplicate_;                                  // For a D-SACK (RFC 2883), unless empty.
  std::uint64_t hole_offset_ = 0;  // Of the first hole at the last pure ACK; 0 without one.
};

}  // namespace haul::tcp
