#include "transport/tcp/queue_delay_estimator.h"

#include <utility>

namespace haul::tcp {
namespace {

// The two clocks may differ by 500 ppm.
constexpr std::uint32_t kMillisecondsPerDriftStep = 2000;
// A longer delay follows a suspension of the peer, or another clock rate.
constexpr std::uint32_t kMaxQueueDelayMilliseconds = 10'000;
// A full segment alone takes 180 ms at 64 kbit/s.
constexpr std::size_t kMaxShortPayloadSize = 256;

// Longer than the gaps within a burst, and shorter than a radio's inactivity timer.
bool is_short_pause(std::uint32_t gap_ms) { return gap_ms >= 150 && gap_ms <= 5000; }

}  // namespace

QueueDelay QueueDelayEstimator::add_segment(TimePoint now, std::uint32_t timestamp,
                                            std::size_t payload_size) {
  const auto now_ms = static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
  const std::uint32_t send_gap_ms = timestamp - std::exchange(last_timestamp_, timestamp);
  const std::uint32_t arrival_gap_ms = now_ms - std::exchange(last_time_ms_, now_ms);
  const std::uint32_t offset_ms = now_ms - timestamp;
  // An offset below the base wraps around, and so replaces it too.
  std::uint32_t delay_ms =
      offset_ms - base_offset_ms_ - (now_ms - base_time_ms_) / kMillisecondsPerDriftStep;
  if (!has_base_ || delay_ms > kMaxQueueDelayMilliseconds) {
    base_offset_ms_ = offset_ms;
    base_time_ms_ = now_ms;
    delay_ms = 0;
  }
  const bool has_predecessor_arrived = send_gap_ms >= std::exchange(last_delay_ms_, delay_ms);
  return {std::chrono::milliseconds(delay_ms),
          std::exchange(has_base_, true) && has_predecessor_arrived &&
              is_short_pause(send_gap_ms) && is_short_pause(arrival_gap_ms) &&
              payload_size <= kMaxShortPayloadSize};
}

}  // namespace haul::tcp
