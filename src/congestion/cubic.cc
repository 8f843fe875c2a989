#include "congestion/cubic.h"

#include <algorithm>
#include <cmath>

#include "congestion/window_controller.h"

namespace haul::congestion {
namespace {

constexpr double kCubicScale = 0.4;
constexpr double kDecreaseFactor = 0.7;
constexpr double kRenoFriendlyIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);

// HyStart (Ha and Rhee, 2011), with the thresholds that Linux uses.
class HybridSlowStart {
 public:
  // Returns true when a train of ACKs or a rise of the RTT shows that the path is full.
  bool detect_full_path(const AckSample& sample, Duration min_rtt) {
    if (sample.acked_send_time >= round_start_time_) {
      round_start_time_ = sample.now;
      train_end_time_ = sample.now;
      round_min_rtt_ = Duration::max();
      sample_count_ = 0;
    }
    if (sample.now - train_end_time_ <= 2ms) {
      train_end_time_ = sample.now;
      if (sample.now - round_start_time_ > (min_rtt + 1ms) / 2) return true;
    }
    if (!sample.rtt) return false;
    round_min_rtt_ = std::min(round_min_rtt_, *sample.rtt);
    return ++sample_count_ > 8 &&
           round_min_rtt_ > min_rtt + std::clamp<Duration>(min_rtt / 8, 4ms, 16ms);
  }

 private:
  TimePoint round_start_time_ = TimePoint::min();
  TimePoint train_end_time_;
  Duration round_min_rtt_{};
  int sample_count_ = 0;
};

class CubicController final : public WindowController {
 public:
  explicit CubicController(const PathInfo& path)
      : WindowController(path), min_rtt_(path.handshake_rtt) {}

  void handle_send(TimePoint now, std::uint32_t size, std::uint64_t bytes_in_flight) override {
    // Idle time does not count toward the cubic function (section 5.8).
    if (bytes_in_flight == 0 && epoch_start_time_) {
      epoch_start_time_ = std::min(now, *epoch_start_time_ + (now - last_send_time_));
    }
    last_send_time_ = now;
    WindowController::handle_send(now, size, bytes_in_flight);
  }

  void handle_ack(const AckSample& sample) override {
    if (sample.rtt) min_rtt_ = std::min(min_rtt_, *sample.rtt);
    if (is_in_slow_start() && sample.acked_bytes > 0 &&
        slow_start_.detect_full_path(sample, min_rtt_) && get_segment_window() >= 16) {
      exit_slow_start();
    }
    WindowController::handle_ack(sample);
  }

  void handle_timeout(TimePoint now) override {
    WindowController::handle_timeout(now);
    max_window_ = 0;  // Section 4.8.
  }

 private:
  double compute_increase(TimePoint now, double acked_segment_count) override {
    const double window = get_segment_window();
    if (!epoch_start_time_) {
      epoch_start_time_ = now;
      reno_window_ = window;
      origin_window_ = std::max(max_window_, window);
      origin_seconds_ = std::cbrt((origin_window_ - window) / kCubicScale);
    }
    reno_window_ += kRenoFriendlyIncrease * acked_segment_count / window;
    const double offset = to_seconds(now - *epoch_start_time_ + min_rtt_) - origin_seconds_;
    const double cubic_window = origin_window_ + kCubicScale * offset * offset * offset;
    double increase = std::max(cubic_window, reno_window_) - window;
    // Before the first loss Linux grows by at least 5% per round trip.
    if (max_window_ == 0) increase = std::max(increase, window / 20);
    return std::clamp(increase, 0.01, window / 2) * acked_segment_count / window;
  }

  double start_loss_episode() override {
    const double window = get_segment_window();
    epoch_start_time_.reset();
    // Fast convergence (section 4.7).
    max_window_ = window < max_window_ ? window * (1 + kDecreaseFactor) / 2 : window;
    return window * kDecreaseFactor;
  }

  HybridSlowStart slow_start_;
  Duration min_rtt_;
  TimePoint last_send_time_;
  std::optional<TimePoint> epoch_start_time_;
  double max_window_ = 0;
  double origin_window_ = 0;
  double origin_seconds_ = 0;
  double reno_window_ = 0;
};

}  // namespace

std::unique_ptr<Controller> create_cubic_controller(const PathInfo& path) {
  return std::make_unique<CubicController>(path);
}

}  // namespace haul::congestion
