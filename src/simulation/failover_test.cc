// P2 when the surviving path is long, cannot join, or alters segments.
#include "simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

using namespace emulator;
using Scope = StripOptionsConfig::Scope;

class FailoverTest : public ScenarioTest {
 protected:
  FailoverTest() { scenario_.checks_every_commit = false; }
};

TEST_F(FailoverTest, LongPathDeliversAfter3Point5RoundTripsFromTheStart) {
  get_path(1).rtt = 700ms;
  scenario_.workload.upload_bytes = 600'000;
  scenario_.checks_delivery_gap = true;
  for (const Scope scope : {Scope::kAll, Scope::kSynAck, Scope::kData}) {
    for (const Duration outage_time : {200ms, 600ms, 1000ms}) {
      get_path(1).middleboxes = {{StripOptionsConfig{scope}}};
      get_path(0).outages = {{outage_time}};
      run_to_completion();
      EXPECT_LE(to_seconds(result_.longest_delivery_gap), 2.4) << summary_;
    }
  }
}

TEST_F(FailoverTest, LongPathThatJoinsCostsOneHandshakeAndNoTakeover) {
  get_path(1).rtt = 700ms;
  scenario_.workload.upload_bytes = 4'000'000;
  run_without_pause();
  EXPECT_EQ(result_.client_counters.opened_connection_count, 2U) << summary_;
  EXPECT_EQ(result_.client_counters.takeover_count, 0U) << summary_;
  EXPECT_EQ(result_.client_counters.payload_bytes, 4'000'000U) << summary_;
}

TEST_F(FailoverTest, ShortPathThatLosesTheRaceCostsNoHandshake) {
  get_path(1).rtt = 300ms;
  run_without_pause();
  EXPECT_EQ(result_.client_counters.opened_connection_count, 1U) << summary_;
}

TEST_F(FailoverTest, ServerThatAnswersEverySynLateGetsNoSecondHandshake) {
  scenario_.faults = {{FaultKind::kServerPause, 0s, 400ms}};
  run_without_pause();
  EXPECT_EQ(result_.client_counters.opened_connection_count, 1U) << summary_;
}

TEST_F(FailoverTest, StandbyTakesOverFromAPathTooSlowToCompleteARecord) {
  add_middlebox(1, StripOptionsConfig{});
  get_path(1).uplink.rate_mbit = 1;
  get_path(0).uplink.max_delay = 3s;
  get_path(0).uplink.rate_steps = {{4s, 0.04}};
  scenario_.workload.upload_bytes = 2'600'000;
  run_without_pause();
}

TEST_F(FailoverTest, CopyWhoseMappingIsLostIsRepeatedWhileItsFirstPathIsSilent) {
  add_middlebox(1, MergeConfig{10ms});
  for (Duration time = 150ms; time < 500ms; time += 25ms) {
    get_path(0).outages = {{time}};
    scenario_.workload.upload_bytes = 400'000;
    run_without_pause();
    EXPECT_EQ(result_.client_counters.takeover_count, 0U) << summary_;
  }
}

TEST_F(FailoverTest, SurvivorDropsMergedSegments) {
  get_path(0).outages = {{1s}};
  get_path(1).uplink.rate_mbit = 8;
  for (const bool strips_options : {false, true}) {
    for (const Duration hold : {5ms, 20ms}) {
      get_path(1).middleboxes = {{MergeConfig{.hold = hold, .mtu = 1500}}};
      if (strips_options) add_middlebox(1, StripOptionsConfig{});
      run_without_pause();
      EXPECT_LE(to_seconds(result_.elapsed_time), 10) << summary_;
    }
  }
}

TEST_F(FailoverTest, BurstsOfLossAreNotTakenForMerging) {
  scenario_.workload.paths.pop_back();
  get_path(0).loss = 0.03;
  get_path(0).loss_burst_packets = 4;
  run_to_completion();
  EXPECT_EQ(result_.client_transport_counters[mptcp::Counter::kMtuReductions], 0U) << summary_;
}

}  // namespace
}  // namespace haul::simulation
