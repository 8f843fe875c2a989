#include "tools/simulation/clock_faults.h"

#include <fmt/core.h>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

constexpr std::uint64_t kSeedSalt = 0xc10c;
// The kernel's limit is 0.1. A higher rate shifts a clock by seconds within one run.
constexpr double kMaxSlewRate = 0.9;
// What the uptime's margin allows.
constexpr double kMaxOscillatorError = 0.001;

}  // namespace

ClockFaults::ClockFaults(SimulatedCluster& cluster, FaultTimeline& timeline, TimePoint end,
                         RebootFunction reboot_server)
    : cluster_(cluster),
      timeline_(timeline),
      end_(end),
      reboot_server_(std::move(reboot_server)),
      random_(cluster.get_shape().seed ^ kSeedSalt) {
  if (cluster.get_shape().has_clock_faults) schedule_fault();
}

void ClockFaults::schedule_fault() {
  cluster_.get_world().get_scheduler().call_after(draw_log_uniform(random_, 200ms, 8s), [this] {
    if (timeline_.get_time() >= end_) return;
    inject_fault();
    schedule_fault();
  });
}

void ClockFaults::inject_fault() {
  enum class Kind : std::uint8_t { kStep, kSlew, kReboot };
  const Kind kind = draw_choice(random_, {Kind::kStep, Kind::kStep, Kind::kSlew, Kind::kReboot});
  const Duration offset = draw_log_uniform(random_, 1s, 10'000h) * draw_choice(random_, {-1, 0, 1});
  const double slew_rate = kMaxSlewRate * draw_choice(random_, {-1, 0, 1});
  const double affected_share = draw_choice(random_, {0.4, 1.0});
  const TimePoint now = timeline_.get_time();
  for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (!random_.draw_bool(affected_share)) continue;
    SimulatedClocks& clocks = cluster_.get_server(index).get_clocks();
    if (kind == Kind::kSlew) {
      clocks.slew_wall_clock(now, slew_rate);
      timeline_.log_event(
          fmt::format("the clock of {} is slewed by {} s/s", get_server_name(index), slew_rate));
      continue;
    }
    clocks.step_wall_clock(now, offset);
    timeline_.log_event(fmt::format("the clock of {} is stepped to an offset of {:.0f} s",
                                    get_server_name(index), to_seconds(offset)));
    if (kind == Kind::kReboot && cluster_.get_server(index).is_running()) {
      reboot_server_(index);
      clocks.boot_host(now, 1 + draw_uniform(random_, -kMaxOscillatorError, kMaxOscillatorError));
    }
  }
}

}  // namespace haul::simulation
