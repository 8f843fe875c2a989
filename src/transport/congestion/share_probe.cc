#include "transport/congestion/share_probe.h"

#include <utility>

namespace haul::congestion {
namespace {

constexpr double kMinExcessDelay = 0.06;
constexpr Duration kMaxPause = 200ms;
constexpr Duration kInterval = 1s;
constexpr Duration kUrgentInterval = 300ms;
constexpr double kMinShare = 0.01;

}  // namespace

TimePoint ShareProbe::start_measurement(TimePoint now, const PathModel& model) {
  is_measuring_ = true;
  return now + std::min(from_seconds(model.get_queue_delay() / 2), kMaxPause);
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
  if (send_gap <= 0s) return std::nullopt;
  return std::max(1 - to_seconds(ack_gap) / to_seconds(send_gap), kMinShare);
}

void ShareProbe::schedule_measurement(TimePoint now, bool is_urgent) {
  next_measurement_time_ = now + (is_urgent ? kUrgentInterval : kInterval);
}

bool ShareProbe::is_due(TimePoint now, double excess_delay) const {
  return !is_measuring_ && now >= next_measurement_time_ && excess_delay > kMinExcessDelay;
}

}  // namespace haul::congestion
