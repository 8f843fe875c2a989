// The wall clock and the oscillator of one simulated host.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "transport/tls/authority/authority.h"

namespace haul::simulation {

// The date that a correct wall clock shows at `time`.
inline std::int64_t to_unix_seconds(TimePoint time) {
  return tls::kSimulatedWallTime.seconds + time.time_since_epoch() / 1s;
}

class SimulatedClocks {
 public:
  // From `now` on, the wall clock differs from the true time by `offset`.
  void step_wall_clock(TimePoint now, Duration offset) {
    offset_ = offset;
    change_time_ = now;
  }
  // From `now` on, that difference grows by `rate` seconds per second.
  void slew_wall_clock(TimePoint now, double rate) {
    step_wall_clock(now, get_offset(now));
    slew_rate_ = rate;
  }
  // Restarts the raw clock at 0. It advances by `oscillator_rate` seconds per second.
  void boot_host(TimePoint now, double oscillator_rate) {
    boot_time_ = now;
    oscillator_rate_ = oscillator_rate;
  }

  // Both clocks advance by `duration` at once.
  void skip_time(Duration duration) {
    skipped_time_ += duration;
    boot_time_ -= duration;
  }

  [[nodiscard]] std::int64_t read_unix_seconds(TimePoint now) const {
    return to_unix_seconds(now + skipped_time_ + get_offset(now));
  }
  [[nodiscard]] Duration read_raw_clock(TimePoint now) const {
    return from_seconds(to_seconds(now - boot_time_) * oscillator_rate_);
  }

 private:
  [[nodiscard]] Duration get_offset(TimePoint now) const {
    return offset_ + from_seconds(to_seconds(now - change_time_) * slew_rate_);
  }

  Duration skipped_time_{};
  Duration offset_{};
  TimePoint change_time_;
  double slew_rate_ = 0;
  TimePoint boot_time_;
  double oscillator_rate_ = 1;
};

}  // namespace haul::simulation
