// Measures the rate of a link from less than a round trip of segments.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "transport/congestion/controller.h"

namespace haul::congestion {

// A train consists of segments that were sent without a pause. The link carries at least the rate
// at which they were both sent and acknowledged.
class PacketTrain {
 public:
  // For each ACK with an RTT. Segments that were sent more than `max_gap` apart belong to different
  // trains. Returns bytes per second, once the ACKs after a train's first one cover a full segment.
  std::optional<double> measure_rate(const AckSample& sample, Duration max_gap) {
    if (std::exchange(send_time_, sample.acked_send_time) < sample.acked_send_time - max_gap) {
      first_send_time_ = sample.acked_send_time;
      first_ack_time_ = sample.now;
      acked_bytes_ = 0;
      return std::nullopt;
    }
    acked_bytes_ += sample.acked_bytes;
    const Duration span = std::max(sample.now - first_ack_time_, send_time_ - first_send_time_);
    if (acked_bytes_ < sample.mss || span <= 0s) return std::nullopt;
    return static_cast<double>(acked_bytes_) / to_seconds(span);
  }

 private:
  TimePoint send_time_ = TimePoint::min();  // Of the newest acknowledged segment.
  TimePoint first_send_time_;
  TimePoint first_ack_time_;
  std::uint64_t acked_bytes_ = 0;  // Since `first_ack_time_`.
};

}  // namespace haul::congestion
