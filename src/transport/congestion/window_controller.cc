#include "transport/congestion/window_controller.h"

#include <algorithm>
#include <limits>

namespace haul::congestion {
namespace {

constexpr double kInitialWindow = 10;  // RFC 6928.
constexpr double kSlowStartPacingGain = 2;
constexpr double kAvoidancePacingGain = 1.2;
constexpr double kMinimumRttSeconds = 1e-6;

}  // namespace

WindowController::WindowController(const PathInfo& path)
    : window_(kInitialWindow),
      slow_start_threshold_(std::numeric_limits<double>::infinity()),
      rtt_seconds_(std::max(to_seconds(path.handshake_rtt), kMinimumRttSeconds)),
      mss_(std::max(path.mss, 1U)) {}

void WindowController::handle_send(TimePoint now, std::uint32_t size,
                                   std::uint64_t bytes_in_flight) {
  record_flight_size(now, bytes_in_flight + size);
}

void WindowController::handle_ack(const AckSample& sample) {
  is_timed_out_ = false;
  if (sample.mss > 0) mss_ = sample.mss;
  if (sample.smoothed_rtt > 0ns) {
    rtt_seconds_ = std::max(to_seconds(sample.smoothed_rtt), kMinimumRttSeconds);
  }
  if (sample.lost_bytes > 0 && sample.lost_send_time > episode_start_time_) {
    reduce_window(sample.now);
    window_ = slow_start_threshold_;
    is_in_fast_recovery_ = true;
    return;
  }
  if (sample.acked_bytes == 0) return;
  if (is_in_fast_recovery_ && sample.acked_send_time <= episode_start_time_) return;
  is_in_fast_recovery_ = false;

  // An unused window does not grow (RFC 7661 section 4.4).
  const double flight_size = std::max(peak_flight_size_, previous_peak_flight_size_);
  const double acked_segment_count = static_cast<double>(sample.acked_bytes) / mss_;
  if (is_in_slow_start()) {
    if (window_ < 2 * flight_size) {
      window_ = std::min(window_ + acked_segment_count, slow_start_threshold_);
    }
  } else if (window_ <= kAvoidancePacingGain * flight_size + 1) {
    window_ = std::max(window_ + compute_increase(sample.now, acked_segment_count), kMinimumWindow);
  }
}

void WindowController::handle_timeout(TimePoint now) {
  // A timeout during fast recovery belongs to the episode that has reduced the threshold already.
  if (!is_in_fast_recovery_) reduce_window(now);
  episode_start_time_ = now;
  window_ = 1;
  is_timed_out_ = true;
  is_in_fast_recovery_ = false;
}

void WindowController::handle_spurious_loss(TimePoint /*now*/) {
  window_ = std::max(window_, window_before_loss_);
  slow_start_threshold_ = std::max(slow_start_threshold_, window_);
  is_in_fast_recovery_ = false;
}

std::uint64_t WindowController::get_window() const {
  return static_cast<std::uint64_t>(window_) * mss_;
}

double WindowController::get_pacing_rate() const {
  const bool is_doubling = window_ < slow_start_threshold_ / 2;
  return (is_doubling ? kSlowStartPacingGain : kAvoidancePacingGain) * get_bandwidth_estimate();
}

double WindowController::get_bandwidth_estimate() const { return window_ * mss_ / rtt_seconds_; }

double WindowController::get_used_window() const {
  const double flight_size = std::max(peak_flight_size_, previous_peak_flight_size_);
  return window_ <= kAvoidancePacingGain * flight_size + 1 ? window_ : flight_size;
}

void WindowController::reduce_window(TimePoint now) {
  window_before_loss_ = window_;
  slow_start_threshold_ = std::max(start_loss_episode(), kMinimumWindow);
  episode_start_time_ = now;
}

void WindowController::record_flight_size(TimePoint now, std::uint64_t bytes_in_flight) {
  if (now - from_seconds(rtt_seconds_) > flight_round_start_time_) {
    const bool was_idle = now - from_seconds(3 * rtt_seconds_) > flight_round_start_time_;
    previous_peak_flight_size_ = was_idle ? 0 : peak_flight_size_;
    peak_flight_size_ = 0;
    flight_round_start_time_ = now;
  }
  peak_flight_size_ =
      std::max(peak_flight_size_, static_cast<float>(bytes_in_flight) / static_cast<float>(mss_));
}

}  // namespace haul::congestion
