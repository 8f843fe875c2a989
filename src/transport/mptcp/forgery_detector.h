// Notices that a DATA_ACK was forged or raised, so that the sender has freed data that the peer
// lacks.
#pragma once

#include <optional>

#include "base/time.h"
#include "transport/tcp/data_offset.h"

namespace haul::mptcp {

// The evidence is one lower DATA_ACK that persists, on segments that left the peer later.
class ForgeryDetector {
 public:
  void handle_current_ack(TimePoint now) {
    current_ack_time_ = now;
    lower_ack_count_ = 0;
  }

  // `echo_time` is that of the segment's timestamp. Returns true if the evidence suffices.
  bool handle_lower_ack(TimePoint now, tcp::DataOffset offset, std::optional<TimePoint> echo_time) {
    if (echo_time <= current_ack_time_) return false;  // Reordered.
    if (lower_ack_count_ == 0 || offset != lower_offset_) {
      lower_offset_ = offset;
      first_lower_ack_time_ = now;
      lower_ack_count_ = 0;
    }
    return ++lower_ack_count_ >= kMinAckCount && now - first_lower_ack_time_ >= kMinDuration;
  }
  [[nodiscard]] bool has_evidence() const { return lower_ack_count_ > 0; }

 private:
  // A middlebox may also lower single DATA_ACKs, which does no harm.
  static constexpr int kMinAckCount = 4;
  static constexpr Duration kMinDuration = 100ms;

  TimePoint current_ack_time_;
  TimePoint first_lower_ack_time_;
  tcp::DataOffset lower_offset_;
  int lower_ack_count_ = 0;
};

}  // namespace haul::mptcp
