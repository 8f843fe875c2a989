#include "truck/agent/core/truck_clock.h"

#include <algorithm>
#include <utility>

namespace haul::agent {
namespace {

constexpr Duration kServerSampleLifetime = 24h;
constexpr tls::UnixTime kDriftToleranceSeconds = 300;
// For this long after the truck's certificate has expired, its clock may be right. A clock that is
// further ahead, as after a boot in 2090, must not stop uploads.
constexpr tls::UnixTime kMaxExpiredTruckSeconds = 5 * 365 * 86'400;
constexpr Duration kSampleTolerance = 5s;
constexpr std::size_t kMaxStepCount = 8;

}  // namespace

void add_clock_step(std::vector<ClockStep>& steps, const ClockStep& step) {
  if (step.size_ns > 0) {
    steps.push_back(step);
    if (steps.size() > kMaxStepCount) steps.erase(steps.begin());
    return;
  }
  for (Duration boot_date(step.start_ns), size(-step.size_ns); !steps.empty(); steps.pop_back()) {
    ClockStep& last = steps.back();
    const Duration last_size(last.size_ns);
    // It belongs to another boot.
    if (std::chrono::abs(Duration(last.start_ns) + last_size - boot_date) >= kMinClockStepSize)
      return;
    if (last_size - size >= kMinClockStepSize) {
      last.size_ns -= size.count();
      return;
    }
    boot_date -= last_size;
    size = std::max(size - last_size, Duration{});
  }
}

TruckClock::TruckClock(TimePoint now, tls::UnixTime lower_bound,
                       std::optional<tls::UnixTime> confirmed_time)
    : lower_bound_{now, lower_bound} {
  if (confirmed_time) stored_sample_ = {now, *confirmed_time};
}

std::optional<ClockStep> TruckClock::update(TimePoint now, Duration suspended_time,
                                            Duration system_time) {
  if (!std::exchange(is_updated_, true)) {
    lower_bound_.suspended_time = suspended_time;
    if (stored_sample_) stored_sample_->suspended_time = suspended_time;
  }
  suspended_time_ = suspended_time;
  const Duration boot_date = system_time - now.time_since_epoch() - suspended_time;
  const Duration old_boot_date = std::exchange(boot_date_, boot_date).value_or(boot_date);
  return detect_clock_step(old_boot_date, boot_date, system_time - boot_date + kSampleTolerance);
}

void TruckClock::set_identity(const tls::Identity& identity) {
  not_before_ = identity.not_before;
  not_after_ = identity.not_after;
}

void TruckClock::set_server_time(TimePoint now, tls::UnixTime server_time,
                                 tls::UnixTime system_time) {
  if (server_time < not_before_ || server_time > not_after_) return;
  // A connection from before a suspend continues its time on the monotonic clock.
  if (server_sample_ && suspended_time_ - server_sample_->suspended_time > kSampleTolerance) {
    const std::chrono::seconds advance(server_time - server_sample_->seconds);
    if (std::chrono::abs(advance - (now - server_sample_->time)) <= kSampleTolerance) return;
  }
  server_sample_ = {now, server_time, suspended_time_};
  // The bound outlives this run, so one clock that is ahead must not set it.
  lower_bound_ = {now,
                  is_plausible(now, system_time) ? std::min(server_time, system_time) : server_time,
                  suspended_time_};
}

bool TruckClock::has_server_time(TimePoint now) const {
  return server_sample_ && get_age(*server_sample_, now) < kServerSampleLifetime;
}

std::optional<tls::UnixTime> TruckClock::find_confirmed_time(TimePoint now) const {
  const std::optional<Sample>& sample = server_sample_ ? server_sample_ : stored_sample_;
  return sample ? std::optional(extrapolate(*sample, now)) : std::nullopt;
}

std::optional<tls::UnixTime> TruckClock::find_time(TimePoint now, tls::UnixTime system_time) const {
  if (has_server_time(now)) return find_confirmed_time(now);
  if (is_plausible(now, system_time)) return system_time;
  return std::nullopt;
}

tls::UnixTime TruckClock::get_lower_bound(TimePoint now) const {
  return std::max(extrapolate(lower_bound_, now), not_before_);
}

tls::UnixTime TruckClock::get_certificate_time(TimePoint now, tls::UnixTime system_time) const {
  if (system_time - kMaxExpiredTruckSeconds > not_after_) return get_lower_bound(now);
  return std::max(get_lower_bound(now), system_time);
}

bool TruckClock::is_plausible(TimePoint now, tls::UnixTime system_time) const {
  return system_time >= get_lower_bound(now) - kDriftToleranceSeconds && system_time <= not_after_;
}

}  // namespace haul::agent
