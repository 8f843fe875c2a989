#include "transport/congestion/queue_sharing.h"

#include <algorithm>
#include <limits>

namespace haul::congestion {

void QueueSharing::record_comparison(InterfaceId other, double other_min_rtt,
                                     const std::optional<DelaySignature::Comparison>& comparison) {
  const bool was_shared = shares_queue_with(other).value_or(false);
  if (!comparison) {
    // A wrong verdict of separate queues takes several shares, so it lasts only while it is seen.
    if (!was_shared) verdicts_.erase(other);
    return;
  }
  Verdict& verdict = verdicts_[other];
  const double limit = other_min_rtt + comparison->max_rtt_difference;
  verdict = {comparison->shares_queue,
             was_shared ? std::min(limit, verdict.base_rtt_limit) : limit};
}

std::optional<bool> QueueSharing::shares_queue_with(InterfaceId other) const {
  const auto entry = verdicts_.find(other);
  return entry == verdicts_.end() ? std::nullopt : std::optional(entry->second.shares_queue);
}

double QueueSharing::compute_base_rtt_limit() const {
  double limit = std::numeric_limits<double>::infinity();
  for (const auto& [other, verdict] : verdicts_) {
    if (verdict.shares_queue) limit = std::min(limit, verdict.base_rtt_limit);
  }
  return limit;
}

}  // namespace haul::congestion
