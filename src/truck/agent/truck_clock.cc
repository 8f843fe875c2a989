#include "truck/agent/truck_clock.h"

#include <algorithm>

namespace haul::agent {
namespace {

// The monotonic clock stops during a suspend, so an old sample may lag.
constexpr Duration kServerSampleLifetime = 24h;
constexpr tls::UnixTime kDriftToleranceSeconds = 300;

}  // namespace

void TruckClock::set_identity(const tls::Identity& identity) {
  not_before_ = identity.not_before;
  not_after_ = identity.not_after;
}

void TruckClock::set_server_time(TimePoint now, tls::UnixTime server_time,
                                 tls::UnixTime system_time) {
  if (server_time < not_before_ || server_time > not_after_) return;
  server_sample_ = {now, server_time};
  // The bound outlives this run, so one clock that is ahead must not set it.
  lower_bound_ = {
      now, is_plausible(now, system_time) ? std::min(server_time, system_time) : server_time};
}

std::optional<tls::UnixTime> TruckClock::find_time(TimePoint now, tls::UnixTime system_time) const {
  if (server_sample_ && now - server_sample_->time < kServerSampleLifetime) {
    return server_sample_->extrapolate(now);
  }
  if (is_plausible(now, system_time)) return system_time;
  return std::nullopt;
}

tls::UnixTime TruckClock::get_lower_bound(TimePoint now) const {
  return std::max(lower_bound_.extrapolate(now), not_before_);
}

tls::UnixTime TruckClock::get_certificate_time(TimePoint now, tls::UnixTime system_time) const {
  return std::max(get_lower_bound(now), is_plausible(now, system_time) ? system_time : 0);
}

bool TruckClock::is_plausible(TimePoint now, tls::UnixTime system_time) const {
  return system_time >= get_lower_bound(now) - kDriftToleranceSeconds && system_time <= not_after_;
}

}  // namespace haul::agent
