#include "transport/tcp/queue_delay_estimator.h"

#include <utility>

namespace haul::tcp {
namespace {

// The two clocks may differ by 500 ppm.
constexpr std::uint32_t kMillisecondsPerDriftStep = 2000;
// A longer delay follows a suspension of the peer, or another clock rate.
constexpr std::uint32_t kMaxQueueDelayMilliseconds = 10'000;

// Longer than a full segment takes at 0.1 Mbit/s, and shorter than a radio's inactivity timer.
bool is_short_pause(std::uint32_t gap_ms) { return gap_ms >= 150 && gap_ms <= 5000; }

}  // namespace

std::optional<Duration> QueueDelayEstimator::add_timestamp(TimePoint now, std::uint32_t timestamp) {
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
  if (!std::exchange(has_base_, true) || !is_short_pause(send_gap_ms) ||
      !is_short_pause(arrival_gap_ms)) {
    return std::nullopt;
  }
  return std::chrono::milliseconds(delay_ms);
}

}  // namespace haul::tcp
