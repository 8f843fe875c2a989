// The window that fills a link which no other flow uses.
#pragma once

#include "transport/congestion/ack_aggregation.h"
#include "transport/congestion/path_model.h"
#include "transport/congestion/windowed_filter.h"

namespace haul::congestion {

// The delivery rate times a target RTT. It keeps a short standing queue, which uses a rise of the
// link's rate at once, and shrinks toward zero while other flows keep the RTT above the target.
// Times are in seconds and sizes in bytes.
class DelayWindow {
 public:
  // `model` must outlive this object, and handle each ACK first.
  DelayWindow(const PathModel& model, double mss);

  void handle_round(const Round& round);
  void handle_ack(const AckSample& sample);
  void set_rate(double rate) { max_rate_.reset(rate); }
  void stop_probe() { probe_gain_ = 0; }

  [[nodiscard]] double get_window() const { return max_rate_.get_max() * get_target_rtt(); }
  [[nodiscard]] double get_rate() const { return max_rate_.get_max(); }
  [[nodiscard]] double get_target_rtt() const;
  // The bytes that wait for a burst of ACKs, as far as a shortened target does not cover them. They
  // occupy the window, but not the link.
  [[nodiscard]] double get_aggregation_size() const;
  // The base RTTs that are added to the target while the queue is empty.
  [[nodiscard]] double get_probe_gain() const { return probe_gain_; }
  // One ACK for more bytes would release a burst that overflows the queue.
  [[nodiscard]] double get_max_ack_size() const;
  // What the queue holds; infinite before an overflow.
  [[nodiscard]] double get_max_burst_size() const;
  // The part of `sample.lost_bytes` that no full queue explains.
  [[nodiscard]] double estimate_random_loss(const AckSample& sample) const;

 private:
  [[nodiscard]] bool has_standing_queue(const Round& round) const;
  [[nodiscard]] double get_target_delay() const;

  const PathModel& model_;
  WindowedMax<2> max_rate_;  // One slot per round.
  AckAggregation aggregation_;
  WindowedMax<8> max_aggregation_size_;  // One slot per round.
  // Of the aggregation size, which the window covers. It halves when the queue overflows.
  double aggregation_fraction_ = 1;
  double probe_gain_;
  double prior_rate_ = 0;  // At the end of the previous round.
  TimePoint ack_time_;
  double late_ack_seconds_ = 0;  // For how long ACKs have kept coming at twice the target RTT.
  double assumed_rate_ = 0;      // Of the initial window.
};

}  // namespace haul::congestion
