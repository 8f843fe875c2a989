#include "transport/congestion/contention_detector.h"

#include <cmath>
#include <utility>

namespace haul::congestion {
namespace {

constexpr double kShallowQueueRttFraction = 1.2;
// A loss is congestion above the first fraction of a full queue's delay, and random below the
// second.
constexpr double kFullQueueFraction = 0.7;
constexpr double kRandomLossQueueFraction = 0.5;
// A policer overflows within this many seconds, plus a multiple of the jitter, of the idle RTT.
constexpr double kDelayResolution = 0.001;
constexpr double kPolicerJitterFactor = 2.5;
constexpr int kMinSteadyRoundCount = 4;  // Earlier losses are attributed to the probe.
constexpr Duration kContentionLifetime = 10s;
// Other flows refill a shallow queue within this many round trips.
constexpr double kRefillRttCount = 50;

}  // namespace

bool ContentionDetector::handle_round(TimePoint now, const Round& round) {
  steady_round_count_ = round.is_overflow() ? 0 : steady_round_count_ + 1;
  const bool has_loss = round.loss_count > 0;
  const bool has_full_queue_loss =
      has_loss && exceeds_queue_fraction(round.get_mean_loss_rtt(), kFullQueueFraction);
  const bool had_full_queue_loss = std::exchange(had_full_queue_loss_, has_full_queue_loss);
  // Light loss behind a policer may be random, so it does not prolong the contention.
  if (has_policer()) return round.is_overflow();
  if (has_loss && !exceeds_queue_fraction(round.get_mean_loss_rtt(), kRandomLossQueueFraction))
    mark_uncontended();
  if (is_contended(now)) {
    return has_full_queue_loss ||
           exceeds_queue_fraction(round.get_mean_rtt(), kRandomLossQueueFraction);
  }
  // An overflow after a fall of the link's rate begins with light loss too, so the decision waits
  // for one round.
  return had_full_queue_loss && steady_round_count_ > kMinSteadyRoundCount && has_shallow_queue();
}

bool ContentionDetector::mark_contended(TimePoint now) {
  const Duration lifetime =
      has_policer()
          ? kContentionLifetime
          : std::min(kContentionLifetime, from_seconds(kRefillRttCount * model_.get_base_rtt()));
  // A policer is verified again after each lifetime, which does not interrupt the contention.
  return std::exchange(end_time_, now + lifetime) <= (has_policer() ? now - lifetime : now);
}

bool ContentionDetector::has_shallow_queue() const {
  return model_.get_peak_queue_delay() < kShallowQueueRttFraction * model_.get_base_rtt();
}

bool ContentionDetector::has_policer() const {
  return model_.has_overflowed() &&
         model_.get_full_rtt() - model_.get_idle_rtt() <
             kDelayResolution + kPolicerJitterFactor * model_.get_jitter();
}

bool ContentionDetector::exceeds_queue_fraction(double rtt, double fraction) const {
  return rtt > std::lerp(model_.get_idle_rtt(), model_.get_full_rtt(), fraction);
}

}  // namespace haul::congestion
