#include "transport/congestion/yield_experiment.h"

#include <algorithm>
#include <utility>

namespace haul::congestion {
namespace {

constexpr double kYieldRttCount = 32;
// Of a confirmed yield over the one before, and of the first yield over a reclaim. The idle phase
// changes by its square.
constexpr int kDurationFactor = 4;
constexpr Duration kMaxDuration = 20s;
// A link that is alone loses nothing at this fraction of the rate at which it overflowed.
constexpr double kReclaimedFraction = 0.9;
constexpr double kMinHolesPerSegment = 0.05;  // Fewer may be random.

}  // namespace

bool YieldExperiment::handle_round(TimePoint now, const Round& round, double max_rate,
                                   Evidence neighbor_evidence) {
  if (is_yielding()) {
    continue_yield(now, round);
    return false;
  }
  if (is_reclaiming()) {
    continue_reclaim(now, round, neighbor_evidence);
    return false;
  }
  const bool is_suspected = model_.has_persistent_loss() || neighbor_evidence != Evidence::kNone;
  const bool is_due = now >= end_time_ || neighbor_evidence == Evidence::kConfirmed;
  if (!is_suspected || !is_due || !model_.has_tiny_queue() || !round.has_scattered_loss())
    return false;
  reclaimed_rate_ = kReclaimedFraction * max_rate;
  start_yield(now, compute_min_yield_duration());
  return true;
}

void YieldExperiment::align_with(const YieldExperiment& other) {
  if (is_yielding() && other.is_yielding() && other.end_time_ < end_time_ &&
      end_time_ - other.end_time_ < yield_duration_ / 2) {
    end_time_ = other.end_time_;
  }
}

void YieldExperiment::continue_yield(TimePoint now, const Round& round) {
  const Duration min_duration = compute_min_yield_duration();
  const Duration reclaim_duration = min_duration / kDurationFactor;
  // The first rounds of a yield still report the losses before it.
  if (round.loss_count > 0 && now - loss_time_ > reclaim_duration / 2) {
    loss_time_ = now;
    loss_rate_ = round.get_rate();
  }
  if (round.loss_count == 0) yield_rate_ = round.get_rate();
  // Other flows would have caused a loss, so a long yield also ends without one.
  if (now < std::min(end_time_, loss_time_ + kDurationFactor * min_duration)) return;
  phase_ = Phase::kReclaiming;
  end_time_ = now + reclaim_duration;
}

void YieldExperiment::continue_reclaim(TimePoint now, const Round& round,
                                       Evidence neighbor_evidence) {
  const double rate = model_.get_rate();
  // A link whose capacity has fallen delivers no more than at its last loss. Nor can other flows
  // have taken more than a first yield has left them.
  const bool has_displaced_flows =
      round.has_scattered_loss() &&
      round.hole_count * mss_ > kMinHolesPerSegment * round.acked_bytes &&
      kReclaimedFraction * rate > loss_rate_ &&
      (is_confirmed_ || rate > kReclaimedFraction * yield_rate_);
  if (has_displaced_flows || (neighbor_evidence == Evidence::kConfirmed && round.loss_count > 0)) {
    is_confirmed_ = true;
    // Each confirmation needs a lower rate, so a wrong one does not repeat itself.
    reclaimed_rate_ = kReclaimedFraction *
                      std::clamp(rate, kReclaimedFraction * reclaimed_rate_, reclaimed_rate_);
    idle_duration_ /= kDurationFactor * kDurationFactor;
    return start_yield(now, kDurationFactor * yield_duration_);
  }
  if (now < end_time_) return;
  // Flows that were just confirmed may only have backed off.
  if (!std::exchange(is_confirmed_, false)) {
    idle_duration_ = std::clamp(kDurationFactor * kDurationFactor * idle_duration_,
                                compute_min_yield_duration(), kMaxDuration);
  }
  phase_ = Phase::kIdle;
  end_time_ = now + idle_duration_;
}

void YieldExperiment::start_yield(TimePoint now, Duration duration) {
  phase_ = Phase::kYielding;
  yield_duration_ = std::min(duration, kMaxDuration);
  end_time_ = now + yield_duration_;
  loss_time_ = now;
  loss_rate_ = yield_rate_ = 0;
}

Duration YieldExperiment::compute_min_yield_duration() const {
  return std::min(from_seconds(kYieldRttCount * model_.get_base_rtt()), kMaxDuration);
}

}  // namespace haul::congestion
