#include "tools/emulator/ideal_time.h"

#include <gtest/gtest.h>

namespace haul::emulator {
namespace {

// With this MTU, headers take 10% of each packet, so 80 Mbit/s carry 9 MB/s.
const PathConfig kPath{.uplink = {.rate_mbit = 80}, .rtt = 100ms, .mtu = 720};

double compute_seconds(const Workload& workload) {
  return to_seconds(compute_ideal_time(workload).value());
}

TEST(IdealTimeTest, AddsTheHandshakeAndTheConfirmation) {
  EXPECT_NEAR(compute_seconds({.upload_bytes = 9'000'000, .paths = {kPath}}), 1.2, 1e-5);
  EXPECT_NEAR(compute_seconds({.upload_bytes = 0, .paths = {kPath}}), 0.2, 1e-5);
}

TEST(IdealTimeTest, StartsEachPathAfterItsOwnHandshakeInAnyOrder) {
  PathConfig slow = kPath;
  slow.rtt = 300ms;
  // (T - 0.1 - 0.1) + (T - 0.2 - 0.3) = 10.
  EXPECT_NEAR(compute_seconds({.upload_bytes = 90'000'000, .paths = {kPath, slow}}), 5.35, 1e-5);
  EXPECT_NEAR(compute_seconds({.upload_bytes = 90'000'000, .paths = {slow, kPath}}), 5.35, 1e-5);
}

TEST(IdealTimeTest, ChargesOnlyTheOptionsThatTheMiddleboxesLeave) {
  PathConfig path = kPath;
  path.middleboxes = {{StripOptionsConfig{}}};
  EXPECT_NEAR(compute_seconds({.upload_bytes = 66'800'000, .paths = {path}}), 7.4, 1e-5);
  path.middleboxes = {{TerminatingProxyConfig{}}};
  EXPECT_NEAR(compute_seconds({.upload_bytes = 68'000'000, .paths = {path}}), 7.4, 1e-5);
}

TEST(IdealTimeTest, AccountsForLossRateStepsAndOverlappingOutages) {
  PathConfig path = kPath;
  path.loss = 0.5;
  path.uplink.rate_steps = {{1100ms, 160}};
  path.outages = {{2100ms, 4100ms}, {3s, 5100ms}};
  // 4.5 MB by 1.1 s, 13.5 MB by 2.1 s, and the rest from 5.1 s on.
  EXPECT_NEAR(compute_seconds({.upload_bytes = 22'500'000, .paths = {path}}), 6.2, 1e-5);
  path.outages = {{.begin = 2s}};
  EXPECT_EQ(compute_ideal_time({.upload_bytes = 22'500'000, .paths = {path}}), std::nullopt);
}

TEST(IdealTimeTest, CountsASharedBottleneckOnceAndDividesItAmongFlows) {
  PathConfig path = kPath;
  path.bottleneck_index = 0;
  EXPECT_NEAR(compute_seconds({.upload_bytes = 9'000'000,
                               .upload_delay = 5s,
                               .bottlenecks = {{"cell", kPath.uplink}},
                               .competing_flows = {{0}, {1}},
                               .paths = {path, path}}),
              3.2, 1e-5);
}

TEST(IdealTimeTest, FollowsATrace) {
  PathConfig path = kPath;
  path.uplink.trace = std::make_shared<Trace>(Trace{{1s}});
  EXPECT_NEAR(compute_seconds({.upload_bytes = 4000, .paths = {path}}), 3.1, 1e-5);
}

}  // namespace
}  // namespace haul::emulator
