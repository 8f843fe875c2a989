#include "transport/congestion/cubic.h"

#include <algorithm>

#include "transport/congestion/cubic_function.h"
#include "transport/congestion/window_controller.h"

namespace haul::congestion {
namespace {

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
    if (bytes_in_flight == 0) function_.skip_time(now, now - last_send_time_);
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
    function_ = {};  // Section 4.8.
  }

 private:
  double compute_increase(TimePoint now, double acked_segment_count) override {
    const double window = get_segment_window();
    double increase = function_.compute_increase(now, window, acked_segment_count, min_rtt_);
    // Before the first loss Linux grows by at least 5% per round trip.
    if (!function_.has_seen_loss()) increase = std::max(increase, window / 20);
    return increase * acked_segment_count / window;
  }

  double start_loss_episode() override { return function_.handle_loss(get_segment_window()); }

  HybridSlowStart slow_start_;
  CubicFunction function_;
  Duration min_rtt_;
  TimePoint last_send_time_;
};

}  // namespace

std::unique_ptr<Controller> create_cubic_controller(const PathInfo& path) {
  return std::make_unique<CubicController>(path);
}

}  // namespace haul::congestion
