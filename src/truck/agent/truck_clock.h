// The wall time of a truck whose system clock may boot in 1970 or jump.
#pragma once

#include <optional>

#include "base/time.h"
#include "transport/tls/identity.h"

namespace haul::agent {

// Reads no clock.
class TruckClock {
 public:
  // `lower_bound` is a result of get_lower_bound() from an earlier run, or 0.
  TruckClock(TimePoint now, tls::UnixTime lower_bound) : lower_bound_{now, lower_bound} {}

  // A system time outside the validity of the truck's own certificate is not plausible.
  void set_identity(const tls::Identity& identity);
  // `server_time` lies within the validity of the certificate of the server that told it.
  void set_server_time(TimePoint now, tls::UnixTime server_time, tls::UnixTime system_time);

  // A server's time from the last day, or else the system time if it is plausible.
  [[nodiscard]] std::optional<tls::UnixTime> find_time(TimePoint now,
                                                       tls::UnixTime system_time) const;
  // A single clock that is ahead cannot raise it, so it may be stored.
  [[nodiscard]] tls::UnixTime get_lower_bound(TimePoint now) const;
  // Certificates expire by the lower bound, or by the system time if that is later and plausible.
  [[nodiscard]] tls::UnixTime get_certificate_time(TimePoint now, tls::UnixTime system_time) const;

 private:
  struct Sample {
    TimePoint time;
    tls::UnixTime seconds = 0;

    [[nodiscard]] tls::UnixTime extrapolate(TimePoint now) const {
      return seconds + std::chrono::floor<std::chrono::seconds>(now - time).count();
    }
  };

  [[nodiscard]] bool is_plausible(TimePoint now, tls::UnixTime system_time) const;

  Sample lower_bound_;
  std::optional<Sample> server_sample_;
  tls::UnixTime not_before_ = 0;
  tls::UnixTime not_after_ = 0;
};

}  // namespace haul::agent
