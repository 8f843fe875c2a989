// The window that competes with other flows.
#pragma once

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// One link's part of the window of one loss-based TCP flow. Sizes are in bytes. `total_window` is
// the sum of the loss windows of all links in the queue.
class LossWindow {
 public:
  static constexpr double kShallowQueueDecrease = 0.85;

  explicit LossWindow(double mss);

  // `link_window` is the window in force on this link.
  void increase(const AckSample& sample, const PathModel& model, double link_window,
                double total_window);
  void decrease(TimePoint now, const PathModel& model, double total_window);
  // Whether the queue has overflowed and the other flows have backed off, without an own loss.
  bool detect_missed_overflow(const Round& round);
  void handle_missed_overflow(TimePoint now);
  void handle_timeout(TimePoint now);
  void undo_timeout();
  // To at least `window`. The loss of segments that were sent before `now` no longer counts.
  void raise_window(TimePoint now, double window);
  // Ends slow start.
  void set_window(double window);
  // The window is large enough although nothing was lost: returns to the slowest growth.
  void reset_growth();

  [[nodiscard]] double get_window() const { return window_; }
  // Whether the loss of a segment sent at `send_time` starts a new episode.
  [[nodiscard]] bool is_new_episode(TimePoint send_time) const {
    return send_time > decrease_time_;
  }

 private:
  // Each phase leads only to later ones.
  enum class Phase : std::uint8_t {
    kSlowStart,
    kSearch,  // The queue has begun to fill, but its size is unknown.
    kAvoidance,
  };

  // In segments per round trip of `rtt` seconds, for all links in the queue.
  [[nodiscard]] double compute_increase(double segment_count, double rtt) const;
  [[nodiscard]] double compute_extra_decrease(const PathModel& model, double factor) const;

  double mss_;
  double window_;
  double initial_window_ = 0;  // Of the current episode.
  double loss_rtt_ = 0;        // At the last loss; 0 if the rate has varied since.
  double peak_rtt_ = 0;        // The highest mean of a round since the last decrease.
  double window_before_timeout_ = 0;
  double increase_scale_ = 1;         // Compensates for a smaller decrease.
  double seconds_since_plateau_ = 0;  // t - K of RFC 9438 equation 1.
  TimePoint decrease_time_;
  TimePoint increase_time_;
  Phase phase_ = Phase::kSlowStart;
};

}  // namespace haul::congestion
