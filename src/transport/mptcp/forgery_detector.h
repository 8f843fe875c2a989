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
  // Of the segment that carries a DATA_ACK.
  struct Origin {
    std::uint32_t initial_sequence = 0;  // Identifies the subflow, which has its own clock.
    std::optional<std::uint32_t> peer_timestamp;
    std::optional<TimePoint> echo_time;
  };

  void handle_current_ack(TimePoint now, const Origin& origin) {
    current_ack_time_ = now;
    current_ack_origin_ = origin;
    lower_ack_count_ = 0;
  }

  // Returns true if the evidence suffices.
  bool handle_lower_ack(TimePoint now, tcp::DataOffset offset, const Origin& origin) {
    if (!follows_current_ack(origin)) return false;  // Reordered.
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

  // The echo stops at a hole in the subflow, which a forged ACK leaves; the peer's clock does not.
  [[nodiscard]] bool follows_current_ack(const Origin& origin) const {
    const Origin& current = current_ack_origin_;
    return origin.echo_time > current_ack_time_ ||
           (origin.initial_sequence == current.initial_sequence && origin.peer_timestamp &&
            current.peer_timestamp &&
            static_cast<std::int32_t>(*origin.peer_timestamp - *current.peer_timestamp) > 0);
  }

  TimePoint current_ack_time_;
  Origin current_ack_origin_;
  TimePoint first_lower_ack_time_;
  tcp::DataOffset lower_offset_;
  int lower_ack_count_ = 0;
};

}  // namespace haul::mptcp
