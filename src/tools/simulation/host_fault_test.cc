// P3 and P4: forged and refused joins, and crashes of either host.
#include "tools/simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

using mptcp::Counter;

using JoinFaultTest = ScenarioTest;

TEST_F(JoinFaultTest, UnknownTokensBadHmacsAndReplaysNeitherAttachNorDisturb) {
  run_to_completion();
  const double undisturbed_seconds = to_seconds(result_.elapsed_time);
  scenario_.faults = {{FaultKind::kForgedJoins}};
  run_to_completion();

  const mptcp::Counters& counters = result_.server_transport_counters;
  EXPECT_GT(counters[Counter::kJoinRefusedUnknownToken], 20U) << summary_;
  EXPECT_GT(counters[Counter::kJoinRefusedBadHmac], 40U) << summary_;
  EXPECT_EQ(counters[Counter::kJoinsAccepted], 1U) << summary_;
  EXPECT_EQ(result_.client_counters.opened_connection_count, 1U) << summary_;
  EXPECT_LE(to_seconds(result_.elapsed_time), undisturbed_seconds * 1.02) << summary_;
}

TEST_F(JoinFaultTest, ForgedJoinsDoNotKeepARealJoinOut) {
  scenario_.faults = {{FaultKind::kForgedJoins}, {FaultKind::kAddressChange, 1s, 1100ms, 1}};
  scenario_.join_policy.max_subflow_count = 3;
  run_without_pause();
  EXPECT_EQ(result_.server_transport_counters[Counter::kJoinsAccepted], 2U) << summary_;
}

TEST_F(JoinFaultTest, DeniedSourcePrefixNeverAttaches) {
  scenario_.join_policy.denied_prefixes = {{emulator::get_client_address(1), 32}};
  run_without_pause();
  EXPECT_GT(result_.server_transport_counters[Counter::kJoinRefusedSourcePrefix], 0U) << summary_;
  EXPECT_EQ(get_delivered_bytes(1), 0U) << summary_;
  expect_session_count(1);
}

TEST_F(JoinFaultTest, JoinBeyondTheSubflowLimitNeverAttaches) {
  scenario_.join_policy.max_subflow_count = 1;
  run_without_pause();
  EXPECT_GT(result_.server_transport_counters[Counter::kJoinRefusedSubflowLimit], 0U) << summary_;
  EXPECT_EQ(result_.server_transport_counters[Counter::kJoinsAccepted], 0U) << summary_;
  expect_session_count(2);
}

using CrashTest = ScenarioTest;

TEST_F(CrashTest, UploadResumesAfterEachKindOfCrash) {
  for (const FaultKind kind :
       {FaultKind::kServerKill, FaultKind::kServerPowerLoss, FaultKind::kTruckKill}) {
    scenario_.faults = {{kind, 2s, 2500ms}};
    run_to_completion();
    EXPECT_LT(result_.server_counters.appended_bytes, 2'500'000U) << summary_;
    EXPECT_LE(to_seconds(result_.elapsed_time), 6) << summary_;
  }
}

TEST_F(CrashTest, ManySmallFilesSurviveRepeatedPowerLoss) {
  scenario_.file_count = 40;
  for (Duration time = 500ms; time < 10s; time += 1500ms) {
    scenario_.faults.push_back({FaultKind::kServerPowerLoss, time, time + 10ms});
  }
  run_to_completion();
}

}  // namespace
}  // namespace haul::simulation
