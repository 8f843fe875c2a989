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

// The truck connects at 0 s, and again each second, after a RST in `reset_direction`.
Duration measure_allowance(Direction reset_direction) {
  const Scenario scenario{.workload = {.paths = {{.rtt = 600ms}}}};
  World world(scenario.workload);
  ProgressMonitor monitor(world, scenario);
  monitor.handle_start();
  const SocketAddress truck{get_client_address(0), 5000};
  const SocketAddress server{get_server_address(0), 4433};
  for (const Duration time : {0s, 1s, 2s, 3s}) {
    world.get_scheduler().call_at(TimePoint(time), [&] {
      wire::Segment segment{.source = truck, .destination = server, .flags = wire::kSyn};
      world.send_from_client(0, wire::build_packet(segment));
      segment.flags = wire::kRst;
      if (reset_direction == Direction::kUplink)
        return world.send_from_client(0, wire::build_packet(segment));
      std::swap(segment.source, segment.destination);
      world.send_from_server(0, wire::build_packet(segment));
    });
  }
  world.get_scheduler().run_until(TimePoint(10s), [&] {
    monitor.check_deadlines();
    return monitor.get_gap_violation().has_value();
  });
  return world.get_time().time_since_epoch();
}

TEST(ProgressMonitorTest, OnlyTheFirstReceivedResetRenewsTheAllowanceForHandshakes) {
  EXPECT_NEAR(to_seconds(measure_allowance(Direction::kUplink)), 2.35, 0.05);
  EXPECT_NEAR(to_seconds(measure_allowance(Direction::kDownlink)), 3.35, 0.05);
}

TEST(ProgressMonitorTest, AnEmptyFileIsDeliveredOnce) {
  const Scenario scenario{.workload = {.paths = {{}}}};
  World world(scenario.workload);
  ProgressMonitor monitor(world, scenario);
  monitor.handle_start();
  const SeededFile file("truck", "empty", 0, 1);
  for (const Duration time : {1s, 2s}) {
    world.get_scheduler().call_at(TimePoint(time), [&] { monitor.handle_delivery(file, 0); });
  }
  world.get_scheduler().run_until(TimePoint(10s), [&] {
    monitor.check_deadlines();
    return monitor.get_gap_violation().has_value();
  });
  EXPECT_NEAR(to_seconds(world.get_time().time_since_epoch()), 3, 0.05);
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
