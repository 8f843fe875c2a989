#include "upload/client/rewrite_tracker.h"

#include <algorithm>

#include "base/backoff.h"

namespace haul::upload {
namespace {

constexpr ExponentialBackoff kAvoidanceBackoff{.first_delay = 1min, .max_delay = 16min};
// The repetitions of an interface are forgotten after this long without a rewrite.
constexpr Duration kMemoryTime = 30min;

}  // namespace

void RewriteTracker::record_rewrite(TimePoint now, const std::vector<InterfaceId>& suspects) {
  if (suspects.empty()) return;
  std::erase_if(records_,
                [now](const auto& entry) { return entry.second.avoid_until + kMemoryTime < now; });
  // An interface that was avoided carried little, so it is the last to be suspected.
  const InterfaceId selected = std::ranges::min(suspects, {}, [&](InterfaceId id) {
    return std::pair(is_avoided(now, id), records_[id].avoidance_count);
  });
  for (auto& [id, record] : records_) {
    if (record.is_guess) record.avoid_until = std::min(record.avoid_until, now);
  }
  Record& record = records_[selected];
  record.is_guess = suspects.size() > 1;
  record.avoid_until = now + kAvoidanceBackoff.get_delay(record.avoidance_count++);
}

bool RewriteTracker::is_avoided(TimePoint now, InterfaceId id) const {
  const auto record = records_.find(id);
  return record != records_.end() && now < record->second.avoid_until;
}

mptcp::InterfacePolicy RewriteTracker::demote_interfaces(
    TimePoint now, mptcp::InterfacePolicy policy,
    const std::vector<NetworkInterface>& interfaces) const {
  if (records_.empty()) return policy;
  mptcp::InterfacePolicy demoted = policy;
  bool has_clean_interface = false;
  for (const NetworkInterface& interface : interfaces) {
    if (get_interface_use(policy, interface.id) == mptcp::InterfaceUse::kDisabled) continue;
    if (is_avoided(now, interface.id)) {
      demoted.overrides[interface.id] = mptcp::InterfaceUse::kBackup;
    } else {
      has_clean_interface = true;
    }
  }
  return has_clean_interface ? demoted : policy;
}

}  // namespace haul::upload
