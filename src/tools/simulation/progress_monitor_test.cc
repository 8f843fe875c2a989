// Plants a stall in the deliveries that the monitor sees, on each kind of path.
#include "tools/simulation/progress_monitor.h"

#include <gtest/gtest.h>

namespace haul::simulation {
namespace {

using namespace emulator;

// The truck sends `packet_count` packets of 1,000 bytes at the start.
bool detects_stall(const PathConfig& path, Duration stall_time, int packet_count = 0) {
  const Scenario scenario{.workload = {.paths = {path}}};
  World world(scenario.workload);
  ProgressMonitor monitor(world, scenario);
  monitor.handle_start();
  for (; packet_count > 0; --packet_count) world.send_from_client(0, Buffer(1000));
  world.get_scheduler().run_until(TimePoint(stall_time), [&] {
    monitor.check_deadlines();
    return false;
  });
  return monitor.get_gap_violation().has_value();
}

struct ScriptedSegment {
  Duration time;
  std::size_t path_index = 0;
  std::uint8_t flags = wire::kAck;  // With kAck alone, the segment has data.
  Direction direction = Direction::kUplink;
  bool has_dss = false;
};

// The seconds until a violation is reported, when the last delivery is at 5 s.
double measure_allowance(const std::vector<ScriptedSegment>& script) {
  const Scenario scenario{.workload = {.paths = {{.rtt = 700ms}, {.outages = {{6s}}}}}};
  World world(scenario.workload);
  GapChecker checker(world, scenario);
  checker.handle_start();
  world.get_scheduler().call_at(TimePoint(5s), [&] { checker.handle_progress(); });
  for (const ScriptedSegment& step : script) {
    world.get_scheduler().call_at(TimePoint(step.time), [&] {
      const Buffer payload(step.flags == wire::kAck ? 1 : 0);
      wire::Segment segment{.source = {get_client_address(step.path_index), 5000},
                            .destination = {get_server_address(0), 4433},
                            .flags = step.flags,
                            .payload = payload};
      if (step.has_dss) segment.options.dss.emplace().data_ack.emplace();
      if (step.direction == Direction::kUplink)
        return world.send_from_client(step.path_index, wire::build_packet(segment));
      std::swap(segment.source, segment.destination);
      world.send_from_server(step.path_index, wire::build_packet(segment));
    });
  }
  world.get_scheduler().run_until(TimePoint(20s), [&] {
    if (world.get_time() > TimePoint(5s)) checker.check_gap();
    return checker.get_violation().has_value();
  });
  return to_seconds(world.get_time() - TimePoint(5s));
}

constexpr double kHandshakeSeconds = 3.5 * 0.7;

TEST(GapCheckerTest, AVoluntaryConnectionEarnsNoTime) {
  EXPECT_NEAR(measure_allowance({{6900ms, 0, wire::kSyn}}), 2, 0.05);
  EXPECT_NEAR(measure_allowance({{1s}, {6s, 0, wire::kRst}, {6s, 0, wire::kSyn}}), 2, 0.05);
}

TEST(GapCheckerTest, AResetOfTheLastSubflowEarnsTheHandshakesOnEveryPath) {
  const ScriptedSegment data{.time = 1s, .path_index = 1, .has_dss = true};
  const ScriptedSegment reset{5500ms, 1, wire::kRst};
  EXPECT_NEAR(measure_allowance({data, reset}), 0.5 + kHandshakeSeconds, 0.1);
  EXPECT_NEAR(measure_allowance({data, {.time = 1s, .has_dss = true}, reset}), 2, 0.05);
}

TEST(GapCheckerTest, AResetOfAPlainConnectionByTheNetworkCountsOnceAndOnlyOnItsPath) {
  constexpr Direction kDownlink = Direction::kDownlink;
  EXPECT_NEAR(measure_allowance(
                  {{1s}, {5s, 0, wire::kRst, kDownlink}, {6s}, {6s, 0, wire::kRst, kDownlink}}),
              0.35 + kHandshakeSeconds, 0.1);
  EXPECT_NEAR(measure_allowance({{1s, 1}, {5500ms, 1, wire::kRst, kDownlink}}), 2, 0.05);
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
      {.name = "lossy", .rtt = 500ms, .loss = 0.01},
      {.name = "proxy", .middleboxes = {{TerminatingProxyConfig{}}}},
      {.name = "rebinding_nat", .middleboxes = {{NatConfig{.rebind_times = {1s}}}}}};
  for (const PathConfig& path : paths) {
    EXPECT_FALSE(detects_stall(path, 1900ms)) << path.name;
    EXPECT_TRUE(detects_stall(path, 2100ms)) << path.name;
  }
}

TEST(ProgressMonitorTest, AllowsTheHandshakesOfALongPath) {
  EXPECT_FALSE(detects_stall({.rtt = 700ms}, 2450ms));
  EXPECT_TRUE(detects_stall({.rtt = 700ms}, 2550ms));
  EXPECT_TRUE(detects_stall({.rtt = 700ms, .loss = 0.01}, 2550ms));
}

TEST(ProgressMonitorTest, TheOwnQueueExcusesAStallOnlyAfterTheLinkSlowsDown) {
  PathConfig path{.uplink = {.rate_mbit = 1, .max_delay = 3s}};
  EXPECT_TRUE(detects_stall(path, 2100ms, 350));
  path.uplink.rate_steps = {{100ms, 0.5}};
  EXPECT_FALSE(detects_stall(path, 2100ms, 350));
}

TEST(ProgressMonitorTest, ManyLossesExtendAGapOnlyOnce) {
  const PathConfig path{.uplink = {.max_delay = 1s}, .rtt = 700ms, .loss = 0.01};
  EXPECT_FALSE(detects_stall(path, 4100ms, 1000));
  EXPECT_TRUE(detects_stall(path, 4300ms, 1000));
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
