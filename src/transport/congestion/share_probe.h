// Measures the truck's share of a standing queue.
#pragma once

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// The sender pauses for half of the queueing delay, which leaves the link busy. Only other flows'
// packets enter the queue meanwhile, so the gap in the ACKs over the pause is their share.
class ShareProbe {
 public:
  // Returns the end of the pause, which every link in the queue must observe.
  TimePoint start_measurement(TimePoint now, const PathModel& model);
  void pause_until(TimePoint end_time, const PathModel& model);
  // For each ACK with an RTT. Returns the share, from 0 to 1, once it is known.
  std::optional<double> handle_ack(const AckSample& sample);
  // Schedules the next one.
  void finish_measurement(TimePoint now);

  // Whether the share still results from startup.
  [[nodiscard]] bool is_initial() const;
  // `target_rtt` is that of the delay window, in seconds.
  [[nodiscard]] bool is_due(TimePoint now, const PathModel& model, double target_rtt) const;
  [[nodiscard]] bool is_paused(TimePoint now) const { return now < pause_end_time_; }

 private:
  TimePoint pause_end_time_;
  TimePoint next_measurement_time_;
  TimePoint sampled_send_time_;  // Of the last RTT sample, as is `sampled_ack_time_`.
  TimePoint sampled_ack_time_;
  std::int64_t measurement_count_ = 0;
  double ack_interval_ = 0;  // In seconds, before the pause.
  bool is_measuring_ = false;
};

}  // namespace haul::congestion
