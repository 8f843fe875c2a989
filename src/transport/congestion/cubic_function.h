// The window increase of CUBIC (RFC 9438), in segments.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"

namespace haul::congestion {

class CubicFunction {
 public:
  static constexpr double kDecreaseFactor = 0.7;
  static constexpr double kScale = 0.4;  // C.
  static constexpr double kRenoIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);

  // Returns the increase of `window` per round trip of length `rtt`.
  double compute_increase(TimePoint now, double window, double acked_segment_count, Duration rtt) {
    if (!epoch_start_time_) {
      epoch_start_time_ = now;
      reno_window_ = window;
      origin_window_ = std::max(max_window_, window);
      origin_seconds_ = std::cbrt((origin_window_ - window) / kScale);
    }
    reno_window_ += kRenoIncrease * acked_segment_count / window;
    const double offset = to_seconds(now - *epoch_start_time_ + rtt) - origin_seconds_;
    const double cubic_window = origin_window_ + kScale * offset * offset * offset;
    return std::clamp(std::max(cubic_window, reno_window_) - window, 0.01, window / 2);
  }

  // Returns the reduced window.
  double handle_loss(double window) {
    epoch_start_time_.reset();
    // Fast convergence (section 4.7).
    max_window_ = window < max_window_ ? window * (1 + kDecreaseFactor) / 2 : window;
    return window * kDecreaseFactor;
  }

  // Idle time does not count toward the function (section 5.8).
  void skip_time(TimePoint now, Duration idle_time) {
    if (epoch_start_time_) epoch_start_time_ = std::min(now, *epoch_start_time_ + idle_time);
  }

  [[nodiscard]] bool has_seen_loss() const { return max_window_ > 0; }

 private:
  std::optional<TimePoint> epoch_start_time_;
  double max_window_ = 0;
  double origin_window_ = 0;
  double origin_seconds_ = 0;
  double reno_window_ = 0;
};

}  // namespace haul::congestion
