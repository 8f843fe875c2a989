// P1 and P2 through middleboxes.
#include "tools/simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

using namespace emulator;
using mptcp::Counter;
using StripScope = StripOptionsConfig::Scope;
using RewriteMode = RewritePayloadConfig::Mode;

struct MiddleboxCase {
  const char* name;
  MiddleboxBehavior behavior;
  Duration from{};
};

const MiddleboxCase kMiddleboxCases[] = {
    {"Nat", NatConfig{}},
    {"NatRebinding", NatConfig{.rebind_times = {1s, 2s}}},
    {"StripAll", StripOptionsConfig{}},
    {"StripSyn", StripOptionsConfig{StripScope::kSyn}},
    {"StripSynAck", StripOptionsConfig{StripScope::kSynAck}},
    {"StripData", StripOptionsConfig{StripScope::kData}},
    {"StripMidStream", StripOptionsConfig{StripScope::kData}, 1s},
    {"RewriteSequence", RewriteSequenceConfig{}},
    {"RewriteSequenceButNotSack", RewriteSequenceConfig{false}},
    {"SplitCopyingOptions", SplitConfig{}},
    {"SplitKeepingFirstOptions", SplitConfig{.options = SplitConfig::Options::kFirst}},
    {"MergeKeepingFirstOptions", MergeConfig{10ms}},
    {"MergeKeepingLastOptions", MergeConfig{10ms, MergeConfig::Options::kLast}},
    {"DropUnseenAck", DropUnseenAckConfig{}},
    {"ProactiveAck", ProactiveAckConfig{}},
    {"FlipBits", RewritePayloadConfig{0.01}},
    {"SwapWords", RewritePayloadConfig{0.01, RewriteMode::kSwapWords}},
    {"SwapDownlinkWords",
     RewritePayloadConfig{0.2, RewriteMode::kSwapWords, Directions::kDownlink}},
    {"ResizePayload", ResizePayloadConfig{0.01}},
    {"InjectReset", InjectResetConfig{1s}},
    {"DropSynWithOptions", DropSynConfig{}},
    {"MirrorOptions", MirrorOptionsConfig{}},
    {"RewriteDataAck", RewriteDataAckConfig{0.02}},
    {"ForgeDataAck", ForgeDataAckConfig{0.005}},
    {"ReplayCache", ReplayCacheConfig{}},
    {"BlockAfterHole", BlockAfterHoleConfig{}},
    {"ClampWindow", ClampWindowConfig{}},
    {"ClampMss", ClampMssConfig{}},
    {"TerminatingProxy", TerminatingProxyConfig{}},
    {"Policer", PolicerConfig{1, 20'000}},
    {"Reorder", ReorderConfig{0.05}},
    {"Duplicate", DuplicateConfig{0.05}},
};

class EachMiddleboxTest : public ScenarioTest, public testing::WithParamInterface<MiddleboxCase> {
 protected:
  void add_case_to_path(std::size_t index) {
    add_middlebox(index, GetParam().behavior, GetParam().from);
  }
};

TEST_P(EachMiddleboxTest, OnFirstPathCausesNoPause) {
  add_case_to_path(0);
  run_without_pause();
}

TEST_P(EachMiddleboxTest, OnSecondPathCausesNoPause) {
  add_case_to_path(1);
  run_without_pause();
}

// With no clean path, an explicit failure is allowed, but neither wrong bytes nor a silent stall.
TEST_P(EachMiddleboxTest, OnEveryPathGivesVerifiedProgressOrAFailure) {
  scenario_.workload.upload_bytes = 1'000'000;
  add_case_to_path(0);
  add_case_to_path(1);
  const UploadResult result = UploadSimulation(scenario_).run();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_NE(result.outcome, UploadOutcome::kTimedOut) << format_summary(scenario_, result);
}

INSTANTIATE_TEST_SUITE_P(Middleboxes, EachMiddleboxTest, testing::ValuesIn(kMiddleboxCases),
                         [](const auto& parameter) { return parameter.param.name; });

using MiddleboxFaultTest = ScenarioTest;

TEST_F(MiddleboxFaultTest, DssChecksumCatchesFlippedBitsBeforeTls) {
  add_middlebox(1, RewritePayloadConfig{0.05}, 1s);
  run_without_pause();
  EXPECT_GT(result_.server_transport_counters[Counter::kResetChecksumFailure], 0U) << summary_;
  EXPECT_EQ(result_.server_counters.record_failure_count, 0U) << summary_;
}

TEST_F(MiddleboxFaultTest, TlsCatchesSwappedWordsAndTheirPathIsAvoided) {
  scenario_.workload.upload_bytes = 4'000'000;
  add_middlebox(1, RewritePayloadConfig{0.05, RewriteMode::kSwapWords}, 1s);
  run_without_pause();
  EXPECT_THAT(result_.server_counters.record_failure_count, testing::AnyOf(1U, 2U)) << summary_;
}

// The proxy acknowledges segments on the subflow that the outage then keeps from the server.
TEST_F(MiddleboxFaultTest, DataAcknowledgedOnlyOnASubflowIsReinjected) {
  get_path(1).rtt = 400ms;
  add_middlebox(1, ProactiveAckConfig{}, 2s);
  get_path(1).outages = {{2300ms}};
  run_without_pause();
  expect_session_count(1);
}

// The server acknowledges a merged segment on its subflow, but has a mapping for only one half.
TEST_F(MiddleboxFaultTest, DataWhoseMappingIsLostIsSentAgainOnTheSameConnection) {
  add_middlebox_to_every_path(MergeConfig{10ms});
  run_without_pause();
  EXPECT_GT(result_.client_transport_counters[Counter::kReinjectedBytes], 0U) << summary_;
  EXPECT_EQ(result_.client_counters.opened_connection_count, 1U) << summary_;
}

TEST_F(MiddleboxFaultTest, OptionsVanishAtEachOfTheFirst50Segments) {
  scenario_.workload.upload_bytes = 150'000;
  scenario_.checks_every_commit = false;
  for (const bool has_second_path : {true, false}) {
    if (!has_second_path) scenario_.workload.paths.pop_back();
    for (std::uint32_t count = 0; count < 50 && !HasFailure(); ++count) {
      get_path(0).middleboxes = {{.behavior = StripOptionsConfig{}, .skipped_packet_count = count}};
      run_without_pause();
      EXPECT_LE(to_seconds(result_.elapsed_time), 3) << summary_;
    }
  }
}

TEST_F(MiddleboxFaultTest, ThreeHundredNatRebindingsLeaveStateBounded) {
  constexpr int kRebindCount = 300;
  constexpr Duration kInterval = 400ms;
  NatConfig nat;
  for (int index = 1; index <= kRebindCount; ++index) nat.rebind_times.push_back(index * kInterval);
  add_middlebox(1, nat);
  get_path(0).uplink.rate_mbit = get_path(1).uplink.rate_mbit = 0.4;
  scenario_.workload.upload_bytes = 11'000'000;
  scenario_.workload.timeout = 300s;
  scenario_.checks_every_commit = false;

  UploadSimulation simulation(scenario_);
  for (const Duration time : nat.rebind_times) {
    simulation.get_world().get_scheduler().call_at(TimePoint(time), [&] {
      for (const mptcp::Endpoint* endpoint :
           {simulation.get_truck().get_endpoint(), simulation.get_server().get_endpoint()}) {
        EXPECT_LE(endpoint->get_connection_count(), 3U);
        EXPECT_LE(endpoint->get_subflow_count(), 8U);
        EXPECT_LE(endpoint->get_buffered_bytes(), kMebibyte);
      }
    });
  }
  run_simulation(simulation, UploadOutcome::kCompleted);
  EXPECT_GT(result_.elapsed_time, kRebindCount * kInterval);
  EXPECT_GT(result_.client_transport_counters[Counter::kJoinsCompleted], 30U) << summary_;
}

}  // namespace
}  // namespace haul::simulation
