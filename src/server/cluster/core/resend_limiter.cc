#include "server/cluster/core/resend_limiter.h"

namespace haul::cluster {
namespace {

constexpr Duration kResendInterval = 20ms;

}  // namespace

void ResendLimiter::handle_loss(TimePoint now, ServerId peer) {
  const auto [interval, is_new] = intervals_.try_emplace(peer, Interval{now + kResendInterval});
  interval->second.has_loss = !is_new;
  if (is_new) resend_requests_(peer);
}

void ResendLimiter::handle_timeout(TimePoint now) {
  for (auto entry = intervals_.begin(); entry != intervals_.end();) {
    const auto [peer, interval] = *entry++;
    if (now < interval.end) continue;
    intervals_.erase(peer);
    if (interval.has_loss) handle_loss(now, peer);
  }
}

TimePoint ResendLimiter::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [peer, interval] : intervals_) deadline = std::min(deadline, interval.end);
  return deadline;
}

}  // namespace haul::cluster
