// P2 when the surviving path is long, cannot join, or alters segments.
#include "tools/simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

using namespace emulator;
using Scope = StripOptionsConfig::Scope;

class FailoverTest : public ScenarioTest {
 protected:
  FailoverTest() { scenario_.checks_every_commit = false; }

  void set_link(std::size_t path_index, double rate_mbit, Duration rtt, Duration queue_delay) {
    get_path(path_index).uplink = {.rate_mbit = rate_mbit, .max_delay = queue_delay};
    get_path(path_index).rtt = rtt;
  }

  // In seconds.
  double measure_longest_gap(std::uint64_t upload_bytes) {
    scenario_.workload.upload_bytes = upload_bytes;
    run_to_completion();
    return to_seconds(result_.longest_delivery_gap);
  }
};

TEST_F(FailoverTest, LongPathDeliversAfter3Point5RoundTripsFromTheStart) {
  get_path(1).rtt = 700ms;
  scenario_.workload.upload_bytes = 600'000;
  for (const Scope scope : {Scope::kAll, Scope::kSynAck, Scope::kData}) {
    for (const Duration outage_time : {200ms, 600ms, 1000ms}) {
      get_path(1).middleboxes = {{StripOptionsConfig{scope}}};
      get_path(0).outages = {{outage_time}};
      run_to_completion();
      EXPECT_LE(to_seconds(result_.longest_delivery_gap), 2.4) << summary_;
    }
  }
}

TEST_F(FailoverTest, LongPathThatJoinsCostsOneHandshakeAndNoCopy) {
  get_path(1).rtt = 700ms;
  scenario_.workload.upload_bytes = 4'000'000;
  run_without_pause();
  EXPECT_EQ(result_.client_counters.opened_connection_count, 2U) << summary_;
  expect_session_count(2);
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

TEST_F(FailoverTest, LongPlainPathContinuesWhenTheOtherCollapses) {
  set_link(0, 4, 200ms, 30ms);
  set_link(1, 2, 700ms, 30ms);
  add_middlebox(1, StripOptionsConfig{});
  get_path(0).uplink.rate_steps = {{500ms, 0.03}};
  EXPECT_LT(measure_longest_gap(3'000'000), 2) << summary_;
}

TEST_F(FailoverTest, LongPlainPathContinuesWhenAQueuedPathCollapses) {
  set_link(0, 4, 200ms, 100ms);
  set_link(1, 2, 700ms, 30ms);
  add_middlebox(1, StripOptionsConfig{});
  get_path(0).uplink.rate_steps = {{1s, 0.03}};
  EXPECT_LT(measure_longest_gap(2'000'000), 2) << summary_;
}

TEST_F(FailoverTest, LongPlainPathContinuesWhenAFastPlainPathCollapses) {
  set_link(0, 8, 20ms, 30ms);
  set_link(1, 4, 700ms, 30ms);
  add_middlebox_to_every_path(StripOptionsConfig{});
  get_path(0).uplink.rate_steps = {{2500ms, 0.05}};
  EXPECT_LT(measure_longest_gap(3'000'000), 1.2) << summary_;
}

// Behind `block_after_hole`, each loss leaves a long flight that another connection overtakes.
TEST_F(FailoverTest, PlainConnectionThatBlocksAfterEachLossIsOvertaken) {
  set_link(0, 8, 20ms, 100ms);
  set_link(1, 2, 700ms, 100ms);
  add_middlebox_to_every_path(StripOptionsConfig{});
  get_path(0).loss = 0.05;
  add_middlebox(0, BlockAfterHoleConfig{});
  EXPECT_LT(measure_longest_gap(2'000'000), 1.2) << summary_;
}

TEST_F(FailoverTest, MultipathConnectionThatBlocksAfterEachLossIsOvertaken) {
  set_link(0, 2, 50ms, 100ms);
  set_link(1, 4, 700ms, 30ms);
  get_path(0).loss = 0.05;
  add_middlebox(0, BlockAfterHoleConfig{});
  add_middlebox(1, StripOptionsConfig{});
  EXPECT_LT(measure_longest_gap(2'000'000), 1.1) << summary_;
}

TEST_F(FailoverTest, LongPathDeliversWhileTheOtherHasAnMtuBlackHole) {
  set_link(0, 8, 200ms, 30ms);
  set_link(1, 4, 700ms, 100ms);
  get_path(0).mtu = 1400;
  EXPECT_LT(measure_longest_gap(1'000'000), 2) << summary_;
  expect_session_count(2);
}

TEST_F(FailoverTest, RepliesThatAProxyCoalescesFitASmallMtu) {
  scenario_.workload.paths.pop_back();
  set_link(0, 8, 200ms, 1s);
  get_path(0).mtu = 1320;
  get_path(0).outages = {{2s, 3500ms, Directions::kDownlink}};
  add_middlebox(0, TerminatingProxyConfig{});
  scenario_.file_count = 300;
  measure_longest_gap(3'000'000);
  EXPECT_EQ(result_.paths[0].network.downlink.mtu_drop_count, 0U) << summary_;
}

TEST_F(FailoverTest, DataThatAProxyOnACollapsedLinkAcknowledgedIsCopied) {
  set_link(0, 8, 50ms, 100ms);
  set_link(1, 2, 300ms, 30ms);
  add_middlebox(0, ProactiveAckConfig{});
  add_middlebox(0, PolicerConfig{1, 20'000});
  get_path(0).uplink.rate_steps = {{1s, 0.05}};
  EXPECT_LT(measure_longest_gap(3'000'000), 2) << summary_;
}

TEST_F(FailoverTest, BlockingDataIsCopiedBetweenStallTimeouts) {
  set_link(0, 2, 700ms, 1s);
  set_link(1, 2, 700ms, 100ms);
  get_path(0).mtu = 1400;
  get_path(0).uplink.rate_steps = {{1s, 0.05}};
  EXPECT_LT(measure_longest_gap(3'000'000), 1.15) << summary_;
}

TEST_F(FailoverTest, CopyWhoseMappingIsLostIsRepeatedWhileItsFirstPathIsSilent) {
  add_middlebox(1, MergeConfig{10ms});
  for (Duration time = 150ms; time < 500ms; time += 25ms) {
    get_path(0).outages = {{time}};
    scenario_.workload.upload_bytes = 400'000;
    run_without_pause();
    expect_session_count(1);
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

TEST_F(FailoverTest, MergingPlainPathContinuesWhenMultipathFails) {
  set_link(0, 8.43, 105240us, 81540us);
  set_link(1, 8.65, 23120us, 100ms);
  add_middlebox(0, MergeConfig{.hold = 10ms, .mtu = 1500});
  add_middlebox(0, StripOptionsConfig{});
  get_path(1).outages = {{1740ms}};
  EXPECT_LT(measure_longest_gap(8'430'000), 1.7) << summary_;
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
