// P2 and P5 while paths fail.
#include "tools/simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

using namespace emulator;
using mptcp::Counter;

using PathFaultTest = ScenarioTest;

TEST_F(PathFaultTest, BothPathsCarryData) {
  run_without_pause();
  EXPECT_GT(get_delivered_bytes(0), 1'000'000U) << summary_;
  EXPECT_GT(get_delivered_bytes(1), 400'000U) << summary_;
}

TEST_F(PathFaultTest, Ipv6PathJoinsAnIpv4Connection) {
  scenario_.ipv6_path_indexes = {1};
  run_without_pause();
  EXPECT_GT(get_delivered_bytes(1), 300'000U) << summary_;
}

TEST_F(PathFaultTest, FirstPathIsDeadFromTheStart) {
  get_path(0).outages = {{0s}};
  scenario_.workload.upload_bytes = 200'000;
  run_without_pause();
  EXPECT_LE(to_seconds(result_.elapsed_time), 2) << summary_;
}

TEST_F(PathFaultTest, FirstPathIsDeadFromTheStartAndThe700MsPathStripsOptions) {
  get_path(0).outages = {{0s}};
  get_path(1).rtt = 700ms;
  add_middlebox(1, StripOptionsConfig{});
  scenario_.workload.upload_bytes = 200'000;
  run_without_pause();
}

TEST_F(PathFaultTest, EitherPathFailsInEitherDirection) {
  for (const std::size_t index : {0, 1}) {
    for (const auto directions : {Directions::kBoth, Directions::kUplink, Directions::kDownlink}) {
      get_path(index).outages = {{.begin = 1s, .directions = directions}};
      get_path(1 - index).outages.clear();
      run_without_pause();
      EXPECT_EQ(result_.server_counters.authenticated_session_count, 1U) << summary_;
    }
  }
}

TEST_F(PathFaultTest, FastPathFailsAndOnlyThe700MsPathSurvives) {
  get_path(1).rtt = 700ms;
  get_path(0).outages = {{5s}};
  scenario_.workload.upload_bytes = 4'000'000;
  run_without_pause();
}

TEST_F(PathFaultTest, FastPathFailsAfterFallbackAndOnlyThe700MsPathSurvives) {
  add_middlebox_to_every_path(StripOptionsConfig{});
  get_path(1).rtt = 700ms;
  get_path(0).outages = {{5s}};
  scenario_.workload.upload_bytes = 4'000'000;
  run_without_pause();
}

TEST_F(PathFaultTest, MtuBlackHoleIsDetectedWithoutIcmp) {
  get_path(0).mtu = get_path(1).mtu = 1200;
  run_without_pause();
  EXPECT_GT(result_.client_transport_counters[Counter::kMtuReductions], 0U) << summary_;
}

class NewAddressTest : public ScenarioTest, public testing::WithParamInterface<int> {};

// The other path is so slow that a timely end proves that the returned path is used.
TEST_P(NewAddressTest, PathReturnsWithANewAddress) {
  const Duration return_time = 1s + std::chrono::seconds(GetParam());
  get_path(0).uplink.rate_mbit = 8;
  get_path(1).uplink = {.rate_mbit = 0.1};
  scenario_.workload.upload_bytes = 3'000'000 + 12'000 * GetParam();
  scenario_.workload.timeout = return_time + 8s;
  scenario_.faults = {{FaultKind::kAddressChange, 1s, return_time, 0}};
  scenario_.checks_every_commit = false;
  run_to_completion();
  EXPECT_GT(result_.elapsed_time, return_time);
}

INSTANTIATE_TEST_SUITE_P(AfterSeconds, NewAddressTest, testing::Values(5, 45, 600),
                         testing::PrintToStringParamName());

TEST_F(PathFaultTest, OnlyPathReturnsWithANewAddress) {
  scenario_.workload.paths.pop_back();
  scenario_.faults = {{FaultKind::kAddressChange, 1s, 46s, 0}};
  run_to_completion();
  EXPECT_LE(to_seconds(result_.longest_delivery_gap), 47) << summary_;
}

TEST_F(PathFaultTest, PlainPathBehindA30SecondNatTimeoutOutlivesTheOther) {
  add_middlebox_to_every_path(StripOptionsConfig{});
  add_middlebox(1, NatConfig{30s});
  get_path(0).uplink.rate_mbit = 0.6;
  get_path(1).uplink.rate_mbit = 0.4;
  get_path(0).outages = {{70s}};
  scenario_.workload.upload_bytes = 9'000'000;
  scenario_.checks_every_commit = false;
  run_without_pause();
  EXPECT_GT(result_.elapsed_time, 70s);
  EXPECT_GT(result_.client_counters.payload_bytes, scenario_.workload.upload_bytes) << summary_;
}

TEST_F(PathFaultTest, ThreeSecondQueueClosesNoWorkingPath) {
  get_path(0).uplink = {.rate_mbit = 1};
  get_path(1).uplink = {.rate_mbit = 1, .max_delay = 3s};
  scenario_.workload.competing_flows = {{1, CompetitorAlgorithm::kCubic}};
  scenario_.workload.upload_bytes = 4'000'000;
  run_to_completion();
  EXPECT_EQ(result_.server_transport_counters[Counter::kJoinsAccepted], 1U) << summary_;
  EXPECT_TRUE(result_.is_multipath) << summary_;
  expect_session_count(1);
}

TEST_F(PathFaultTest, RttSpikeOnTheOnlyPathKeepsItsConnection) {
  scenario_.workload.paths.pop_back();
  get_path(0).rtt_steps = {{1s, 8s}, {3s, 50ms}};
  run_to_completion();
  EXPECT_EQ(result_.server_counters.authenticated_session_count, 1U) << summary_;
}

TEST_F(PathFaultTest, FirstThreeSynsAreLostAndTheUploadStillBecomesMultipath) {
  add_middlebox_to_every_path(DropSynConfig{DropSynConfig::Scope::kAll, 3});
  scenario_.workload.upload_bytes = 4'000'000;
  run_without_pause();
  EXPECT_TRUE(result_.is_multipath) << summary_;
  EXPECT_GT(get_delivered_bytes(0), 300'000U) << summary_;
  EXPECT_GT(get_delivered_bytes(1), 300'000U) << summary_;
}

// The old connection's last segments take 3 s to arrive, and no RST precedes them.
TEST_F(PathFaultTest, ResumeOvertakesTheDelayedSegmentsOfAHalfOpenConnection) {
  get_path(0).rtt_steps = {{1s, 6s}};
  scenario_.faults = {{FaultKind::kTruckKill, 1100ms, 1101ms}};
  run_without_pause();
  EXPECT_GE(result_.server_counters.opened_upload_count, 2U) << summary_;
  EXPECT_GT(result_.elapsed_time, 4200ms);
}

TEST_F(PathFaultTest, ACopyOvertakesTheDelayedSegmentsOfAPlainTcpConnection) {
  add_middlebox_to_every_path(StripOptionsConfig{});
  get_path(0).rtt_steps = {{1s, 6s}};
  run_without_pause();
  EXPECT_GT(result_.client_counters.payload_bytes, scenario_.workload.upload_bytes) << summary_;
}

TEST_F(PathFaultTest, TotalOutageOf59SecondsIsSurvived) {
  add_total_outage(1s, 59s);
  run_to_completion();
}

TEST_F(PathFaultTest, TotalOutageOf59SecondsIsSurvivedAfterNatMappingsExpire) {
  add_middlebox_to_every_path(NatConfig{30s});
  add_total_outage(1s, 59s);
  run_to_completion();
}

TEST_F(PathFaultTest, TotalOutageOf59SecondsIsSurvivedAfterFallbackAndNatExpiry) {
  add_middlebox_to_every_path(StripOptionsConfig{});
  add_middlebox_to_every_path(NatConfig{30s});
  add_total_outage(1s, 59s);
  run_to_completion();
}

// Each of these faults begins at 1 s.
class DeadlineTest : public ScenarioTest {
 protected:
  void run_to_explicit_failure() {
    run_to_outcome(UploadOutcome::kFailed);
    ASSERT_TRUE(result_.failure);
    EXPECT_TRUE(result_.failure->error.is_temporary());
    EXPECT_GT(result_.failure->committed_offset, 0U);
    EXPECT_EQ(result_.failure->committed_offset, result_.committed_bytes);
    EXPECT_GE(to_seconds(result_.elapsed_time), 61) << summary_;
  }
};

TEST_F(DeadlineTest, TotalOutageOf62SecondsFails) {
  add_total_outage(1s, 62s);
  run_to_explicit_failure();
}

TEST_F(DeadlineTest, ProxyThatAcknowledgesWhileTheServerIsGoneFails) {
  add_middlebox_to_every_path(TerminatingProxyConfig{10'000'000});
  scenario_.faults = {{FaultKind::kServerPowerLoss, 1s}};
  run_to_explicit_failure();
}

TEST_F(DeadlineTest, ProactiveAcksWhileTheServerIsPausedFail) {
  add_middlebox_to_every_path(ProactiveAckConfig{});
  scenario_.faults = {{FaultKind::kServerPause, 1s}};
  run_to_explicit_failure();
}

TEST_F(DeadlineTest, BlockedDiskFails) {
  scenario_.faults = {{FaultKind::kDiskBlock, 1s}};
  run_to_explicit_failure();
}

}  // namespace
}  // namespace haul::simulation
