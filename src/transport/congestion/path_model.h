// What the ACKs of one link show: RTTs, the delivery rate and round trips.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "base/ring_queue.h"
#include "transport/congestion/controller.h"
#include "transport/congestion/windowed_filter.h"

namespace haul::congestion {

// The ACKs of one round trip. Times are in seconds and sizes in bytes.
struct Round {
  TimePoint start_time;
  double seconds = 0;  // Set when the round ends.
  double acked_bytes = 0;
  double lost_bytes = 0;
  double rtt_sum = 0;
  double min_rtt = std::numeric_limits<double>::infinity();
  double loss_rtt_sum = 0;  // Over the ACKs that reported a loss.
  int ack_count = 0;
  int rtt_count = 0;
  int loss_count = 0;  // ACKs that reported a loss.
  int hole_count = 0;
  bool follows_severe_loss = false;  // In the previous round, on a fast link.

  [[nodiscard]] double get_rate() const { return acked_bytes / seconds; }
  [[nodiscard]] double get_mean_rtt() const { return rtt_sum / rtt_count; }
  [[nodiscard]] double get_mean_loss_rtt() const { return loss_rtt_sum / loss_count; }
  // Whether there are too many holes for a stall or a burst.
  [[nodiscard]] bool has_scattered_loss() const;
  [[nodiscard]] bool has_heavy_loss(double flight_size) const;
  [[nodiscard]] bool has_heavy_loss() const { return has_heavy_loss(acked_bytes + lost_bytes); }
  // Twice as much as heavy loss.
  [[nodiscard]] bool has_severe_loss() const {
    return has_heavy_loss(2 * (acked_bytes + lost_bytes));
  }
  // Whether severe loss continues for a second round, unlike that of an outage. With sparse ACKs,
  // even that leaves few loss events.
  [[nodiscard]] bool has_lasting_loss(double flight_size) const;
  // Whether the loss is too heavy to be random, and too scattered or too long to be an outage.
  [[nodiscard]] bool is_overflow(double flight_size) const;
  [[nodiscard]] bool is_overflow() const { return is_overflow(acked_bytes + lost_bytes); }
};

// Times are in seconds, sizes in bytes and rates in bytes per second.
class PathModel {
 public:
  static constexpr double kMaxJitter = 0.02;  // A larger step of the RTT is a stall of the link.
  // The least queue that covers the link's own bursts and the delays of the hosts.
  static constexpr double kNominalDelay = 0.01;

  PathModel(TimePoint now, Duration handshake_rtt);

  // Returns the round that `sample` completes. `random_loss_bytes` count toward the delivery rate,
  // because a segment that is lost behind the queue has used the link.
  std::optional<Round> handle_ack(const AckSample& sample, double random_loss_bytes);
  void handle_route_change(double base_rtt);
  // What other links in the same queue imply, since this one may never have seen it empty.
  void set_base_rtt_limit(double rtt) { base_rtt_limit_ = rtt; }

  [[nodiscard]] double get_rate() const { return rate_; }
  // Whether the hosts' timers and aggregated ACKs move more bytes than a few segments of headroom.
  [[nodiscard]] bool is_fast() const { return rate_ >= kMinFastRate; }
  // False while only the application has limited the rate.
  [[nodiscard]] bool has_measured_rate() const { return idle_rtt_.has_value(); }
  // The mean bytes per ACK in the last round.
  [[nodiscard]] double get_ack_size() const { return ack_size_; }
  [[nodiscard]] double get_rtt() const { return rtt_; }
  [[nodiscard]] double get_latest_rtt() const { return latest_rtt_; }
  [[nodiscard]] double get_min_rtt() const { return min_rtt_; }
  // The RTT with an empty queue.
  [[nodiscard]] double get_base_rtt() const {
    return std::clamp(base_rtt_limit_, kMinBaseRttFraction * min_rtt_, min_rtt_);
  }
  // The mean difference between consecutive RTT samples.
  [[nodiscard]] double get_jitter() const { return jitter_; }
  [[nodiscard]] double get_queue_delay() const { return rtt_ - get_base_rtt(); }
  // The longest queueing delay since the last overflow, including that overflow.
  [[nodiscard]] double get_peak_queue_delay() const { return peak_rtt_ - get_base_rtt(); }
  [[nodiscard]] bool has_overflowed() const { return overflow_rtt_.get_max() > 0; }
  // The lowest mean RTT of a round. Unlike the base RTT, it includes the mean jitter.
  [[nodiscard]] double get_idle_rtt() const { return idle_rtt_.value_or(min_rtt_); }
  // The RTT at which the queue overflows; a lower bound before it has.
  [[nodiscard]] double get_full_rtt() const {
    return has_overflowed() ? overflow_rtt_.get_max() : peak_rtt_;
  }
  // Whether the queue stands at `rtt`, so that a loss is not random.
  [[nodiscard]] bool is_queue_full(double rtt) const;
  // Whether the link overflows at a delay that its own bursts also cause. A policer does.
  [[nodiscard]] bool has_tiny_queue() const {
    return has_overflowed() && get_full_rtt() - get_base_rtt() < kNominalDelay;
  }
  // Whether the queue has been so long that the link may have stopped.
  [[nodiscard]] bool may_stall() const {
    return get_peak_queue_delay() > kMaxRegularDelayFactor * get_base_rtt();
  }
  // Whether more recent rounds were lossy than one overflow explains.
  [[nodiscard]] bool has_persistent_loss() const;
  // Whether the loss so far already makes the current round an overflow.
  [[nodiscard]] bool is_overflowing() const { return round_.is_overflow(rate_ * get_base_rtt()); }
  [[nodiscard]] const Round& get_current_round() const { return round_; }

 private:
  static constexpr double kMinFastRate = 2'500'000;
  static constexpr double kMaxRegularDelayFactor = 4;  // Of the base RTT.
  // Of the minimum RTT. Limits the effect of a wrong set_base_rtt_limit().
  static constexpr double kMinBaseRttFraction = 1.0 / 3;

  struct Delivery {
    TimePoint time;
    double size = 0;
  };

  void add_delivery(const AckSample& sample, double size);
  void add_rtt(double rtt);
  Round finish_round(TimePoint now);

  RingQueue<Delivery> deliveries_;  // Since the latest acknowledged segment was sent.
  double delivered_bytes_ = 0;      // The sum of `deliveries_`.
  TimePoint prior_delivery_time_;   // Of the ACK before `deliveries_`.
  double rate_ = 0;
  double ack_size_ = 0;
  double rtt_;
  double min_rtt_;
  double latest_rtt_;
  double peak_rtt_;
  double base_rtt_limit_ = std::numeric_limits<double>::infinity();
  std::optional<double> idle_rtt_;
  WindowedMax<2> overflow_rtt_;  // One slot per overflow.
  double jitter_ = 0;
  double lossy_round_count_ = 0;  // With scattered loss.
  Round round_;
};

}  // namespace haul::congestion
