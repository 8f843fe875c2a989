// What the ACKs of one link say about its bandwidth and delay.
#pragma once

#include <cstdint>
#include <limits>

#include "transport/congestion/ack_aggregation.h"
#include "transport/congestion/windowed_filter.h"

namespace haul::congestion {

// An AckSample summed over the subflows of one link. Times are in seconds and sizes in bytes.
struct LinkSample {
  TimePoint now;
  TimePoint acked_send_time;
  TimePoint lost_send_time;
  double mss = 0;
  double acked_bytes = 0;
  double lost_bytes = 0;
  double bytes_in_flight = 0;
  double rtt = 0;            // 0 without a sample.
  double delivery_rate = 0;  // 0 without a sample.
  bool is_application_limited = false;
};

// One round trip: from a segment's transmission to its acknowledgement.
struct Round {
  TimePoint start_time;
  double acked_bytes = 0;
  double lost_bytes = 0;
  double min_rtt = 0;  // Of the smoothed RTT.
  double rtt_sum = 0;
  int rtt_count = 0;
  bool is_application_limited = false;

  [[nodiscard]] double get_mean_rtt() const {
    return rtt_count > 0 ? rtt_sum / rtt_count : min_rtt;
  }
  [[nodiscard]] double get_loss_rate() const {
    return lost_bytes > 0 ? lost_bytes / (lost_bytes + acked_bytes) : 0;
  }
};

class PathModel {
 public:
  PathModel(TimePoint now, double handshake_rtt, double mss);

  // Returns true if `sample` completed a round. `is_rate_reduced` marks a sample of data that the
  // controller sent below the bandwidth on purpose.
  bool handle_sample(const LinkSample& sample, bool is_rate_reduced);
  void add_handshake_rtt(double rtt);
  void reset_bandwidth(double bandwidth) { bandwidth_.reset(bandwidth); }
  void scale_rate(double factor) {
    recent_rate_ *= factor;
    reset_bandwidth(recent_rate_);
  }
  void reset_ack_excess() { ack_excess_.reset(0); }
  // What other links in the same queue imply.
  void set_base_rtt_limit(double rtt) { base_rtt_limit_ = rtt; }
  // After a change of route.
  void reset_base_rtt(double rtt);

  // The highest delivery rate of the last rounds; at least one segment per second.
  [[nodiscard]] double get_bandwidth() const { return std::max(bandwidth_.get_max(), mss_); }
  // The bandwidth-delay product.
  [[nodiscard]] double get_pipe_size() const { return get_bandwidth() * get_base_rtt(); }
  // The delivery rate over the last round trip in which the link was used fully.
  [[nodiscard]] double get_recent_rate() const { return recent_rate_; }
  [[nodiscard]] double get_rtt() const { return rtt_; }
  [[nodiscard]] double get_min_rtt() const { return std::min(min_rtt_, get_base_rtt()); }
  // The RTT with an empty queue. Unlike the minimum, it includes the mean jitter.
  [[nodiscard]] double get_base_rtt() const;
  [[nodiscard]] double get_measured_base_rtt() const;
  [[nodiscard]] double get_queue_delay() const { return rtt_ - get_base_rtt(); }
  // The queueing delay that lasted for the whole last round.
  [[nodiscard]] double get_standing_queue_delay() const {
    return last_round_.min_rtt - get_base_rtt();
  }
  // Enough to keep the link busy.
  [[nodiscard]] double get_target_queue_delay() const;
  [[nodiscard]] bool has_standing_queue() const {
    return get_standing_queue_delay() > get_target_queue_delay() / 2;
  }
  [[nodiscard]] double get_jitter() const { return jitter_; }
  // The RTT jumps often, so the link's rate varies within a round trip, as on a moving vehicle.
  [[nodiscard]] bool is_volatile() const;
  // Of the latest jump that confirmed volatility, by its length or by its distance from the first
  // one; TimePoint::min() if there was none.
  [[nodiscard]] TimePoint get_confirmed_jump_time() const { return confirmed_jump_time_; }
  // The most bytes that recently arrived ahead of the bandwidth, in a burst of ACKs.
  [[nodiscard]] double get_ack_excess() const { return ack_excess_.get_max(); }
  [[nodiscard]] const Round& get_current_round() const { return round_; }
  [[nodiscard]] const Round& get_last_round() const { return last_round_; }
  [[nodiscard]] double get_mss() const { return mss_; }
  [[nodiscard]] double get_bytes_in_flight() const { return bytes_in_flight_; }
  [[nodiscard]] TimePoint get_last_sample_time() const { return last_sample_time_; }
  [[nodiscard]] bool is_active(TimePoint now) const;

 private:
  void record_jump(TimePoint now, double rtt);
  void add_rtt(TimePoint now, double rtt);
  void add_rate(const LinkSample& sample, bool is_limited);

  WindowedMax<10> bandwidth_;
  WindowedMax<10> ack_excess_;
  AckAggregation aggregation_;
  Round round_;
  Round last_round_;
  double mss_;
  double bytes_in_flight_ = 0;
  double peak_bandwidth_ = 0;
  double recent_rate_ = 0;
  double rtt_;
  double latest_rtt_;
  double min_rtt_;
  double min_smoothed_rtt_;
  double base_rtt_limit_ = std::numeric_limits<double>::infinity();
  double jitter_ = 0;  // The mean difference between consecutive RTT samples.
  double jump_score_ = 0;
  TimePoint last_sample_time_;
  TimePoint rtt_time_;
  TimePoint first_jump_time_ = kNever;  // Of the first jump that made the link volatile.
  TimePoint confirmed_jump_time_ = TimePoint::min();
  TimePoint slot_start_time_;
  int rtt_sample_count_ = 0;
};

}  // namespace haul::congestion
