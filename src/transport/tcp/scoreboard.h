// The segments of a subflow that are not cumulatively acknowledged, and the state of each.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/range_set.h"
#include "base/ring_queue.h"
#include "base/time.h"
#include "transport/tcp/data_offset.h"

namespace haul::tcp {

// The data mapping that a segment belongs to. TCP only keeps `offset_in_mapping` right when it
// splits a segment.
struct MappingLabel {
  DataOffset data_offset;  // Of the mapping's first byte.
  std::uint16_t size = 0;
  std::uint16_t offset_in_mapping = 0;
  std::uint16_t checksum = 0;
  bool is_copy = false;  // The data had an earlier mapping.

  [[nodiscard]] DataRange get_range() const { return {data_offset, data_offset + size}; }
};

enum class SegmentState : std::uint8_t { kUnsent, kInFlight, kLost, kSacked };

// What a segment asks of the receiver. See AckPredictor.
enum class AckRequest : std::uint8_t { kDefault, kDeferred, kImmediate };

// The sender's totals when a segment left, from which its ACK yields a delivery rate.
struct DeliverySnapshot {
  std::uint64_t delivered_bytes = 0;
  TimePoint delivery_time;
  TimePoint delivered_send_time;
};

struct SentSegment {
  std::uint64_t offset = 0;  // Relative to the SYN.
  SharedBytes payload;       // Empty for a FIN.
  MappingLabel label;
  TimePoint first_send_time;
  TimePoint send_time;
  DeliverySnapshot snapshot;
  std::uint16_t payload_sum = 0;
  SegmentState state = SegmentState::kUnsent;
  std::uint8_t retransmission_count = 0;  // Saturates.
  bool is_retransmitted = false;
  bool is_application_limited = false;
  AckRequest ack_request = AckRequest::kDefault;
  bool is_counted_as_delivered = false;  // By the congestion control, before its ACK.

  [[nodiscard]] std::uint32_t get_size() const { return std::max<std::size_t>(payload.size(), 1); }
  [[nodiscard]] Range get_range() const { return {offset, offset + get_size()}; }
  [[nodiscard]] DataRange get_data_range() const {
    const DataOffset begin = label.data_offset + label.offset_in_mapping;
    return {begin, begin + payload.size()};
  }
};

// Each query costs amortized constant or logarithmic time.
class Scoreboard {
 public:
  [[nodiscard]] std::size_t size() const { return segments_.size(); }
  [[nodiscard]] bool empty() const { return segments_.empty(); }
  SentSegment& operator[](std::size_t index) { return segments_[index]; }
  const SentSegment& operator[](std::size_t index) const { return segments_[index]; }
  // The first segment that ends after `offset`, or size().
  [[nodiscard]] std::size_t find_index(std::uint64_t offset) const;

  [[nodiscard]] std::uint64_t get_bytes_in_flight() const { return bytes_in_flight_; }
  [[nodiscard]] std::size_t get_sent_count() const { return segments_.size() - unsent_count_; }
  [[nodiscard]] bool has_lost() const { return lost_count_ > 0; }
  [[nodiscard]] bool has_sendable() const { return lost_count_ > 0 || unsent_count_ > 0; }

  void append(SentSegment segment);
  void pop_front();
  // Precondition: the last segment is unsent.
  void pop_back();
  // The first lost segment, else the first unsent one. Precondition: has_sendable().
  SentSegment& get_next_sendable();
  // The in-flight segment that was transmitted longest ago.
  SentSegment* find_oldest_in_flight();

  void mark_sent(SentSegment& segment, TimePoint now);
  void set_state(SentSegment& segment, SegmentState state);
  // Splits each lost or unsent segment above `max_size`. Invalidates references.
  void split_segments(std::size_t max_size);

 private:
  struct Retransmission {
    std::uint64_t offset = 0;
    TimePoint send_time;
  };

  RingQueue<SentSegment> segments_;
  RingQueue<Retransmission> retransmissions_;  // In transmission order; may hold stale entries.
  std::uint64_t bytes_in_flight_ = 0;
  std::uint32_t unsent_count_ = 0;
  std::uint32_t lost_count_ = 0;
  std::uint32_t lost_search_index_ = 0;      // No segment before it is lost.
  std::uint32_t original_search_index_ = 0;  // None before it is in flight for the first time.
};

}  // namespace haul::tcp
