#include "transport/congestion/drain_experiment.h"

#include <algorithm>

namespace haul::congestion {
namespace {

constexpr double kPipeFraction = 0.85;
constexpr double kMaxFlightFraction = 0.5;
constexpr double kObservedRttFraction = 0.25;
// The queue counts as emptied if at most this fraction of it remains.
constexpr double kResidualQueueFraction = 0.2;
constexpr double kConstantRttTolerance = 0.02;
constexpr double kRttResolution = 0.002;

}  // namespace

DrainExperiment::DrainExperiment(TimePoint now, const PathModel& model)
    : model_(model),
      window_(std::max(std::min(kPipeFraction * model.get_recent_rate() * model.get_base_rtt(),
                                kMaxFlightFraction * model.get_bytes_in_flight()),
                       2 * model.get_mss())),
      initial_flight_size_(std::max(model.get_bytes_in_flight(), model.get_mss())),
      initial_rtt_(model.get_rtt()),
      initial_min_rtt_(model.get_min_rtt()),
      initial_queue_delay_(model.get_queue_delay()),
      min_rtt_(initial_rtt_),
      max_rtt_(initial_rtt_),
      start_time_(now) {}

std::optional<DrainExperiment::Result> DrainExperiment::handle_sample(const LinkSample& sample,
                                                                      bool stops_early) {
  if (sample.rtt > 0) min_rtt_ = std::min(min_rtt_, sample.rtt);
  max_rtt_ = std::max(max_rtt_, model_.get_rtt());
  acked_bytes_ += sample.acked_bytes;
  const double elapsed_seconds = to_seconds(sample.now - start_time_);
  if (sample.acked_bytes > 0 && sample.acked_send_time <= start_time_ &&
      elapsed_seconds > model_.get_base_rtt() / 2) {
    drain_rate_ = acked_bytes_ / elapsed_seconds;
  }
  if (sample.bytes_in_flight <= window_) drained_time_ = std::min(drained_time_, sample.now);
  const bool is_empty = min_rtt_ - model_.get_base_rtt() < model_.get_target_queue_delay() / 2;
  const bool is_observed =
      sample.rtt > 0 &&
      sample.acked_send_time - from_seconds(model_.get_base_rtt() * kObservedRttFraction) >=
          drained_time_;
  if ((is_empty && stops_early) || is_observed) return classify();
  return std::nullopt;
}

DrainExperiment::Result DrainExperiment::classify() const {
  const double noise = 2 * model_.get_jitter();
  // A new minimum means that the queue was already filled when the link was first used.
  const bool has_new_minimum = min_rtt_ < initial_min_rtt_ - 1.5 * kRttResolution - noise;
  const double residual_delay = min_rtt_ - model_.get_base_rtt();
  if (!has_new_minimum &&
      residual_delay <= kResidualQueueFraction * initial_queue_delay_ + kRttResolution + noise) {
    return Result::kOwnQueue;
  }
  return max_rtt_ - min_rtt_ < kConstantRttTolerance * min_rtt_ + noise ? Result::kLongerRoute
                                                                        : Result::kSharedQueue;
}

double DrainExperiment::estimate_share() const {
  const double flight_reduction = 1 - std::min(0.9, window_ / initial_flight_size_);
  return std::min((1 - min_rtt_ / initial_rtt_) / flight_reduction, 1.0);
}

}  // namespace haul::congestion
