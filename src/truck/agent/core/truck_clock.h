// The wall time of a truck whose system clock may boot in 1970 or jump.
#pragma once

#include <optional>

#include "base/clock_step.h"
#include "transport/tls/identity.h"

namespace haul::agent {

// Keeps the latest forward steps. A backward step only takes those back, since the dates after it
// repeat earlier ones.
void add_clock_step(std::vector<ClockStep>& steps, const ClockStep& step);

// Reads no clock.
class TruckClock {
 public:
  // `lower_bound` is a result of get_lower_bound() from an earlier run, or 0.
  // `confirmed_time` is one of find_confirmed_time().
  TruckClock(TimePoint now, tls::UnixTime lower_bound,
             std::optional<tls::UnixTime> confirmed_time = std::nullopt);

  // `suspended_time` is the total since the boot, which `now` omits. Returns the step that
  // the system clock has made since the previous call, if any.
  std::optional<ClockStep> update(TimePoint now, Duration suspended_time, Duration system_time);

  // By the system clock at the last update(). An earlier run's reveals a step between the runs.
  [[nodiscard]] std::optional<Duration> get_boot_date() const { return boot_date_; }
  void set_boot_date(Duration date) { boot_date_ = date; }

  // A system time outside the validity of the truck's own certificate is not plausible.
  void set_identity(const tls::Identity& identity);
  // `server_time` lies within the validity of the certificate of the server that told it.
  void set_server_time(TimePoint now, tls::UnixTime server_time, tls::UnixTime system_time);

  [[nodiscard]] bool has_server_time(TimePoint now) const;
  // The last server's time, of any run, plus the time for which the agent has run since.
  [[nodiscard]] std::optional<tls::UnixTime> find_confirmed_time(TimePoint now) const;
  // A server's time from the last day, or else the system time if it is plausible.
  [[nodiscard]] std::optional<tls::UnixTime> find_time(TimePoint now,
                                                       tls::UnixTime system_time) const;
  // A single clock that is ahead cannot raise it, so it may be stored.
  [[nodiscard]] tls::UnixTime get_lower_bound(TimePoint now) const;
  // Certificates expire by the lower bound, or by the system time if that is later, unless it is
  // years past the expiry of the truck's own. No server's time overrides a later system time, since
  // the holder of an expired key could state any.
  [[nodiscard]] tls::UnixTime get_certificate_time(TimePoint now, tls::UnixTime system_time) const;

 private:
  struct Sample {
    TimePoint time;
    tls::UnixTime seconds = 0;
    Duration suspended_time{};
  };

  [[nodiscard]] Duration get_age(const Sample& sample, TimePoint now) const {
    return now - sample.time + suspended_time_ - sample.suspended_time;
  }
  [[nodiscard]] tls::UnixTime extrapolate(const Sample& sample, TimePoint now) const {
    return sample.seconds + std::chrono::floor<std::chrono::seconds>(get_age(sample, now)).count();
  }
  [[nodiscard]] bool is_plausible(TimePoint now, tls::UnixTime system_time) const;

  Sample lower_bound_;
  std::optional<Sample> server_sample_;
  std::optional<Sample> stored_sample_;  // Of an earlier run.
  Duration suspended_time_{};
  bool is_updated_ = false;
  std::optional<Duration> boot_date_;  // On the system clock, at the previous update().
  tls::UnixTime not_before_ = 0;
  tls::UnixTime not_after_ = 0;
};

}  // namespace haul::agent
