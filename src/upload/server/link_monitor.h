// Measures how full the links are that one thread's bytes cross: the one from the trucks, and those
// to the other replicas. See journal/link-admission.md.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"
#include "transport/mptcp/input_sample.h"

namespace haul::upload {

// Performs no I/O and reads no clock.
class LinkMonitor {
 public:
  // See ingest::ReleasedReply.
  void record_release(std::uint64_t byte_count, Duration peer_delay);
  void record_input_sample(const mptcp::InputSample& sample);
  // `sending_load` is proportional to the number of pools that send.
  void finish_interval(TimePoint now, Duration elapsed, double sending_load);

  // Each is 0 for an idle link, and 1 at its target.
  [[nodiscard]] double get_input_congestion() const;
  [[nodiscard]] double get_peer_congestion() const;
  // Bytes per second.
  [[nodiscard]] double get_input_rate() const { return input_rate_; }
  [[nodiscard]] double get_release_rate() const { return release_rate_; }

 private:
  void update_peer_delay(TimePoint now, Duration elapsed);
  void update_queue_delay(TimePoint now, std::optional<Duration> sample);
  void update_base_queue_delay(TimePoint now);
  void update_capacity(TimePoint now, double sending_load);

  // In this interval.
  double released_bytes_ = 0;
  double delay_byte_seconds_ = 0;
  mptcp::InputSample input_;

  double release_rate_ = 0;
  Duration peer_delay_{};
  TimePoint peer_delay_time_;

  double input_rate_ = 0;
  double undelayed_rate_ = 0;  // A part of it.
  double loss_fraction_ = 0;
  Duration queue_delay_{};
  Duration last_queue_delay_sample_{};
  TimePoint queue_delay_time_;
  Duration stall_duration_{};    // For which little of the input has been released.
  Duration base_queue_delay_{};  // That the limit has not removed.
  // Since the excess over that base was last short.
  TimePoint long_delay_start_time_;
  Duration min_long_delay_{};

  // The input rate that a higher load has not raised; 0 while it is unknown.
  double capacity_ = 0;
  TimePoint capacity_time_;
  std::deque<std::pair<TimePoint, double>> loads_;  // The first is the one that has taken effect.
  // At the last change of the rate, or fall of the load.
  double reference_rate_ = 0;
  double reference_load_ = 0;
};

}  // namespace haul::upload
