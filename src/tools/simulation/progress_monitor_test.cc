// Plants a stall in the deliveries that the monitor sees, on each kind of path.
#include "tools/simulation/progress_monitor.h"

#include <gtest/gtest.h>

namespace haul::simulation {
namespace {

using namespace emulator;

bool detects_stall(const PathConfig& path, Duration stall_time) {
  const Scenario scenario{.workload = {.paths = {path}}};
  World world(scenario.workload);
  ProgressMonitor monitor(world, scenario);
  monitor.handle_start();
  world.get_scheduler().run_until(TimePoint(stall_time), [&] {
    monitor.check_deadlines();
    return false;
  });
  return monitor.get_gap_violation().has_value();
}

TEST(ProgressMonitorTest, ReportsAStallOnEveryPathThatCanDeliver) {
  const std::vector<PathConfig> paths = {
      {.name = "clean"},
      {.name = "varying", .uplink = {.rate_steps = {{500ms, 0.1}, {1s, 9}}, .max_delay = 3s}},
      {.name = "small_mtu", .mtu = 1320},
      {.name = "bursts", .rtt = 55ms, .loss = 0.0002, .loss_burst_packets = 1.5},
      {.name = "proxy", .middleboxes = {{TerminatingProxyConfig{}}}},
      {.name = "rebinding_nat", .middleboxes = {{NatConfig{.rebind_times = {1s}}}}}};
  for (const PathConfig& path : paths) {
    EXPECT_FALSE(detects_stall(path, 1900ms)) << path.name;
    EXPECT_TRUE(detects_stall(path, 2100ms)) << path.name;
  }
}

TEST(ProgressMonitorTest, AllowsTheHandshakesOfALongPath) {
  EXPECT_FALSE(detects_stall({.rtt = 700ms}, 2600ms));
  EXPECT_TRUE(detects_stall({.rtt = 700ms}, 2800ms));
}

TEST(ProgressMonitorTest, AcceptsAStallWhileNoPathCanDeliver) {
  const std::vector<PathConfig> paths = {
      {.name = "trickle", .uplink = {0.03}},
      {.name = "long", .rtt = 1s},
      {.name = "down", .outages = {{1s}}},
      {.name = "portal", .middleboxes = {{CaptivePortalConfig{}}}}};
  for (const PathConfig& path : paths) EXPECT_FALSE(detects_stall(path, 30s)) << path.name;
}

}  // namespace
}  // namespace haul::simulation
