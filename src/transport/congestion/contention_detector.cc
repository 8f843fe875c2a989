#include "transport/congestion/contention_detector.h"

#include <utility>

namespace haul::congestion {
namespace {

constexpr int kMinSteadyRoundCount = 4;  // Earlier losses are attributed to the probe.
// Other flows refill a shallow queue within this many round trips.
constexpr double kRefillRttCount = 50;

}  // namespace

bool ContentionDetector::handle_round(TimePoint now, const Round& round,
                                      bool is_neighbor_contended) {
  steady_round_count_ = round.is_overflow() ? 0 : steady_round_count_ + 1;
  const bool has_loss = round.loss_count > 0;
  const bool has_full_queue_loss = has_loss && model_.is_queue_full(round.get_mean_loss_rtt());
  const bool had_full_queue_loss = std::exchange(had_full_queue_loss_, has_full_queue_loss);
  if (has_loss && !has_full_queue_loss) end_time_ = TimePoint::min();
  if (!has_shallow_queue()) return false;
  if (now < end_time_) return has_full_queue_loss || model_.is_queue_full(round.get_mean_rtt());
  if (is_neighbor_contended && (has_full_queue_loss || model_.is_queue_full(round.get_mean_rtt())))
    return true;
  // Loss that persists after an overflow is no probe's.
  const bool persists =
      has_full_queue_loss && steady_round_count_ > 1 && model_.has_persistent_loss();
  // An overflow after a fall of the link's rate begins with light loss too, so the decision waits
  // for one round.
  return had_full_queue_loss && (persists || steady_round_count_ > kMinSteadyRoundCount);
}

bool ContentionDetector::mark_contended(TimePoint now) {
  const Duration lifetime = from_seconds(kRefillRttCount * model_.get_base_rtt());
  return std::exchange(end_time_, now + lifetime) <= now;
}

void ContentionDetector::handle_share(double share, bool is_dominant) {
  is_minority_ = share < 0.5;
  if (is_dominant) end_time_ = TimePoint::min();
}

bool ContentionDetector::has_shallow_queue() const {
  return model_.get_peak_queue_delay() < model_.get_base_rtt() && !model_.has_tiny_queue();
}

}  // namespace haul::congestion
