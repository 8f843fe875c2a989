#include "transport/congestion/share_probe.h"

#include <utility>

namespace haul::congestion {
namespace {

constexpr double kMinExcessDelay = 0.06;
constexpr int kInitialMeasurementCount = 2;
constexpr Duration kMaxPause = 200ms;
constexpr Duration kInterval = 1s;

}  // namespace

TimePoint ShareProbe::start_measurement(TimePoint now, const PathModel& model) {
  is_measuring_ = true;
  ack_interval_ = std::min(model.get_ack_size() / std::max(model.get_rate(), 1.0), model.get_rtt());
  return now + std::min(from_seconds(model.get_queue_delay() / 2),
                        kMaxPause + from_seconds(2 * ack_interval_));
}

void ShareProbe::pause_until(TimePoint end_time, const PathModel& model) {
  pause_end_time_ = end_time;
  next_measurement_time_ = end_time + from_seconds(2 * model.get_rtt());
}

std::optional<double> ShareProbe::handle_ack(const AckSample& sample) {
  const Duration send_gap =
      sample.acked_send_time - std::exchange(sampled_send_time_, sample.acked_send_time);
  const Duration ack_gap = sample.now - std::exchange(sampled_ack_time_, sample.now);
  if (!is_measuring_ || sample.acked_send_time < pause_end_time_) return std::nullopt;
  is_measuring_ = false;
  // On a slow link, much of either gap is the usual interval.
  if (to_seconds(send_gap) <= 2 * ack_interval_) return std::nullopt;
  return std::clamp(to_seconds(send_gap - ack_gap) / (to_seconds(send_gap) - ack_interval_), 0.0,
                    1.0);
}

void ShareProbe::finish_measurement(TimePoint now) {
  ++measurement_count_;
  next_measurement_time_ = now + kInterval;
}

bool ShareProbe::is_initial() const { return measurement_count_ < kInitialMeasurementCount; }

bool ShareProbe::is_due(TimePoint now, const PathModel& model, double target_rtt) const {
  // A queue that was never seen empty hides part of its delay, so startup is checked at less.
  const double min_rtt =
      is_initial() ? model.get_base_rtt() + kMinExcessDelay / 2 : target_rtt + kMinExcessDelay;
  return !is_measuring_ && now >= next_measurement_time_ && model.get_rtt() > min_rtt;
}

}  // namespace haul::congestion
