// Finds out whose data is in a link's queue.
#pragma once

#include <cstdint>
#include <optional>

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// Lowers the flight size below the bandwidth-delay product for about one round trip and observes
// the RTT.
class DrainExperiment {
 public:
  enum class Result : std::uint8_t {
    kOwnQueue,     // The queue emptied.
    kSharedQueue,  // Other flows kept it filled.
    kLongerRoute,  // The RTT did not move, so there was no queue.
  };

  // `model` must outlive this object.
  DrainExperiment(TimePoint now, const PathModel& model);

  // Returns the result once it is known. With `stops_early`, one low RTT decides.
  std::optional<Result> handle_sample(const LinkSample& sample, bool stops_early);

  [[nodiscard]] double get_window() const { return window_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] double get_min_rtt() const { return min_rtt_; }
  [[nodiscard]] double get_max_rtt() const { return max_rtt_; }
  // The delivery rate of the data that was queued at the start.
  [[nodiscard]] double get_drain_rate() const { return drain_rate_; }
  // Our fraction of the data in flight through the queue: the RTT's relative fall over the flight
  // size's.
  [[nodiscard]] double estimate_share() const;

 private:
  [[nodiscard]] Result classify() const;

  const PathModel& model_;
  double window_;
  double initial_flight_size_;
  double initial_rtt_;
  double initial_min_rtt_;
  double initial_queue_delay_;
  double min_rtt_;
  double max_rtt_;
  double acked_bytes_ = 0;
  double drain_rate_ = 0;
  TimePoint start_time_;
  TimePoint drained_time_ = kNever;
};

}  // namespace haul::congestion
