// Replaces most ACKs of a steady path by predictions. See journal/predicted-acks.md.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "transport/tcp/scoreboard.h"

namespace haul::tcp {

// The sender requests one ACK per interval, and compares its arrival with the time that the earlier
// ones predict. While they agree, it marks the other segments as needing no ACK, and each of them
// leaves the flight at its predicted time. The congestion window thus keeps its ACK clock, and
// every requested ACK corrects that clock.
class AckPredictor {
 public:
  // For the first transmission of a segment. `may_defer` is false if something waits for its ACK.
  AckRequest select_request(TimePoint now, std::uint32_t size, bool may_defer);

  // Of the segment at get_next_offset(). kNever before the first two requested ACKs.
  [[nodiscard]] TimePoint predict_ack_time(const SentSegment& segment) const;
  // A requested ACK that is later than this cancels the assumed deliveries.
  [[nodiscard]] TimePoint get_overdue_time(const SentSegment& segment) const;
  // Call it for each segment in order, when it is acknowledged or assumed to be delivered.
  void advance(const SentSegment& segment);
  // An ACK covers a requested segment, and all segments that advance() has seen.
  void handle_requested_ack(TimePoint now, Duration rtt, Duration min_rtt);
  // After a loss.
  void reset();

  [[nodiscard]] std::uint64_t get_next_offset() const { return next_offset_; }
  [[nodiscard]] bool is_steady() const { return steady_duration_ >= get_required_duration(); }

 private:
  [[nodiscard]] Duration get_required_duration() const;
  void correct_rate(TimePoint now);
  [[nodiscard]] Duration get_tolerance(TimePoint time) const;

  std::uint64_t next_offset_ = 0;
  TimePoint predicted_time_;      // Of the ACK for `next_offset_`.
  TimePoint ack_time_ = kNever;   // Of the last requested ACK.
  std::uint64_t byte_count_ = 0;  // Since that ACK.
  double seconds_per_byte_ = 0;   // 0 until it has been measured.
  Duration min_rtt_{};
  Duration min_requested_rtt_ = Duration::max();
  Duration steady_duration_{};  // Of right predictions, less that of wrong ones.
  int error_sign_ = 0;          // Of the last prediction; 0 within the tolerance.
  int backoff_count_ = 0;
  TimePoint request_time_;
  std::uint32_t unrequested_count_ = 0;
};

}  // namespace haul::tcp
