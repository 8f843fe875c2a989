// The part that all loss-based algorithms have in common.
#pragma once

#include <cstdint>

#include "transport/congestion/controller.h"

namespace haul::congestion {

// Slow start (RFC 5681), one reduction per loss episode, undo and pacing. Subclasses supply the
// congestion avoidance increase and the reduction. Windows are in segments.
class WindowController : public Controller {
 public:
  void handle_send(TimePoint now, std::uint32_t size, std::uint64_t bytes_in_flight) override;
  void handle_ack(const AckSample& sample) override;
  void handle_timeout(TimePoint now) override;
  void handle_spurious_loss(TimePoint now) override;

  [[nodiscard]] std::uint64_t get_window() const override;
  [[nodiscard]] double get_pacing_rate() const override;
  [[nodiscard]] double get_bandwidth_estimate() const override;

 protected:
  static constexpr double kMinimumWindow = 2;

  explicit WindowController(const PathInfo& path);

  // Returns the change of the window in congestion avoidance for `acked_segment_count` segments.
  virtual double compute_increase(TimePoint now, double acked_segment_count) = 0;
  // Called once per loss episode or timeout; returns the new slow start threshold.
  virtual double start_loss_episode() = 0;

  [[nodiscard]] double get_segment_window() const { return window_; }
  [[nodiscard]] double get_rtt_seconds() const { return rtt_seconds_; }
  [[nodiscard]] bool is_timed_out() const { return is_timed_out_; }
  [[nodiscard]] bool is_in_slow_start() const { return window_ < slow_start_threshold_; }
  // The window as far as it is used: its flight size if the sender does not fill it.
  [[nodiscard]] double get_used_window() const;
  void exit_slow_start() { slow_start_threshold_ = window_; }

 private:
  void reduce_window(TimePoint now);
  void record_flight_size(TimePoint now, std::uint64_t bytes_in_flight);

  double window_;
  double slow_start_threshold_;
  double window_before_loss_ = 0;
  double rtt_seconds_;
  // The largest flight size, in segments, of the current and of the previous round trip.
  float peak_flight_size_ = 0;
  float previous_peak_flight_size_ = 0;
  TimePoint flight_round_start_time_ = TimePoint::min();
  TimePoint episode_start_time_ = TimePoint::min();
  std::uint32_t mss_;
  bool is_timed_out_ = false;
  bool is_in_fast_recovery_ = false;
};

}  // namespace haul::congestion
