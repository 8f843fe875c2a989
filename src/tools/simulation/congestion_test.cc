// The default congestion control and scheduler: link utilization and the share of a cell.
// tests/test_congestion.py checks the limits of that share, and roads.
#include "tools/emulator/ideal_time.h"
#include "tools/simulation/testing/scenario_test_fixture.h"

namespace haul::simulation {
namespace {

constexpr std::uint64_t kClipSize = 1'000'000;

class CongestionTest : public ScenarioTest {
 protected:
  CongestionTest() {
    scenario_.checks_every_commit = false;
    scenario_.workload.upload_bytes = 8'000'000;
  }

  double measure_time_over_ideal() {
    run_to_completion();
    return to_seconds(result_.elapsed_time) /
           to_seconds(emulator::compute_ideal_time(scenario_.workload).value());
  }

  // Three paths and three competing flows in one cell.
  void share_cell(emulator::CompetitorAlgorithm algorithm) {
    emulator::Workload& workload = scenario_.workload;
    workload.bottlenecks = {{"cell", {12}}};
    workload.paths.clear();
    workload.competing_flows.clear();
    for (std::size_t index = 0; index < 3; ++index) {
      workload.paths.push_back(
          {.name = "modem" + std::to_string(index), .bottleneck_index = 0, .rtt = 50ms});
      workload.competing_flows.push_back({index, algorithm});
    }
  }

  void share_volatile_cell() {
    share_cell(emulator::CompetitorAlgorithm::kReno);
    scenario_.workload.upload_bytes = 3'000'000;
    auto& cell = scenario_.workload.bottlenecks[0].queue;
    cell = {.rate_mbit = 3, .max_delay = 500ms};
    for (Duration time = 500ms; time < 100s; time += 1200ms) {
      cell.rate_steps.insert(cell.rate_steps.end(),
                             {{time, 0}, {time + 300ms, 8}, {time + 700ms, 2}});
    }
  }

  // The upload's rate over the mean competitor's, as the median of ten seeds.
  double measure_share() {
    constexpr int kSeedCount = 10;
    std::vector<double> shares;
    for (int seed = 1; seed <= kSeedCount; ++seed) {
      scenario_.workload.seed = seed;
      run_to_completion();
      double competitor_bytes = 0;
      for (const std::uint64_t bytes : result_.competitor_bytes) competitor_bytes += bytes;
      shares.push_back(result_.committed_bytes * result_.competitor_bytes.size() /
                       competitor_bytes);
    }
    std::ranges::sort(shares);
    return (shares[kSeedCount / 2 - 1] + shares[kSeedCount / 2]) / 2;
  }

  // The seconds to save 1 MB that is queued at `time` with a higher priority than the upload.
  double measure_urgent_time(Duration time) {
    UploadSimulation simulation(scenario_);
    World& world = simulation.get_world();
    const SeededFile& clip = world.get_files().add_file(
        {simulation.get_truck().get_config().name, "clip", kClipSize, 1});
    world.get_scheduler().call_at(TimePoint(time),
                                  [&] { simulation.get_truck().enqueue_file(clip, 1); });
    double seconds = HUGE_VAL;
    simulation.set_event_observer([&](const upload::UploadEvent& event) {
      if (event.kind == upload::EventKind::kCompleted && event.description.name == "clip")
        seconds = to_seconds(world.get_time() - TimePoint(time));
    });
    simulation.run();
    return seconds;
  }

  [[nodiscard]] double get_reinjected_share() const {
    return result_.client_transport_counters[mptcp::Counter::kReinjectedBytes] /
           static_cast<double>(scenario_.workload.upload_bytes);
  }
};

TEST_F(CongestionTest, FillsLinksWithRandomLossThatLiaLeavesIdle) {
  get_path(0).loss = 0.02;
  get_path(1).loss = 0.03;
  EXPECT_LT(measure_time_over_ideal(), 1.15);
  scenario_.congestion_control = "lia";
  EXPECT_GT(measure_time_over_ideal(), 1.8);
}

TEST_F(CongestionTest, UsesALongLossyPathWithLittleReinjection) {
  get_path(1).rtt = 700ms;
  get_path(1).loss = 0.05;
  EXPECT_LT(measure_time_over_ideal(), 1.12);
  EXPECT_LT(get_reinjected_share(), 0.03);
}

TEST_F(CongestionTest, ReinjectsLittleBehindAWindowClamp) {
  get_path(0).uplink.rate_mbit = 8;
  get_path(1).uplink.rate_mbit = 4;
  get_path(1).rtt = 170ms;
  add_middlebox(0, emulator::ClampWindowConfig{});
  EXPECT_LT(measure_time_over_ideal(), 1.1);
  EXPECT_LT(get_reinjected_share(), 0.03) << summary_;
}

TEST_F(CongestionTest, IsAsFastAsTheBestPathUnderASmallReceiveWindow) {
  scenario_.receive_buffer_size = 128 * kKibibyte;
  get_path(1).rtt = 700ms;
  get_path(1).loss = 0.05;
  run_to_completion();
  const double multipath_seconds = to_seconds(result_.elapsed_time);
  scenario_.workload.paths.pop_back();
  run_to_completion();
  EXPECT_LT(multipath_seconds, 1.05 * to_seconds(result_.elapsed_time));
}

TEST_F(CongestionTest, DoesNotWaitForALinkWhoseRateCollapses) {
  get_path(0).uplink.max_delay = 500ms;
  get_path(0).uplink.rate_steps = {{7s, 0.03}};
  EXPECT_LT(measure_time_over_ideal(), 1.1);
  EXPECT_LT(to_seconds(result_.longest_delivery_gap), 2);
}

TEST_F(CongestionTest, UsesALinkAgainSoonAfterItsCollapse) {
  get_path(0).uplink = {.rate_mbit = 8, .rate_steps = {{1s, 0.04}, {11s, 8}}};
  get_path(0).rtt = 100ms;
  EXPECT_LT(measure_time_over_ideal(), 1.2);
}

TEST_F(CongestionTest, RetransmitsLittleWhenAStalledLinkDeliversItsQueue) {
  get_path(0).uplink.max_delay = 500ms;
  get_path(0).uplink.rate_steps = {{2s, 0}, {3s, 4}, {5s, 0}, {6500ms, 4}, {8s, 0}, {9s, 4}};
  EXPECT_LT(measure_time_over_ideal(), 1.08);
  EXPECT_LT(result_.paths[0].transport.retransmitted_bytes, 100'000U);
}

TEST_F(CongestionTest, UrgentClipDoesNotWaitForALinkThatStallsNearItsEnd) {
  get_path(0).uplink.max_delay = 1s;
  get_path(0).uplink.rate_steps = {{4s, 0}, {8s, 4}};
  // The links carry the clip in 2.2 s.
  EXPECT_LT(measure_urgent_time(3s), 1.2 * 2.2);
}

TEST_F(CongestionTest, SendsThroughHandoversThatDropTheFlight) {
  scenario_.workload.paths = {
      {.name = "modem", .uplink = {.rate_mbit = 4, .max_delay = 1s}, .rtt = 150ms}};
  for (Duration time = 3s; time < 20s; time += 2s)
    get_path(0).outages.push_back({time, time + 100ms});
  EXPECT_LT(measure_time_over_ideal(), 1.13);
}

TEST_F(CongestionTest, FillsALinkWithHandoversBehindAProxyWithoutSack) {
  scenario_.workload.paths = {
      {.name = "modem", .uplink = {.rate_mbit = 4, .max_delay = 1s}, .rtt = 80ms}};
  add_middlebox(0, emulator::TerminatingProxyConfig{});
  for (Duration time = 3s; time < 20s; time += 3s)
    get_path(0).outages.push_back({time, time + 100ms});
  EXPECT_LT(measure_time_over_ideal(), 1.13);
}

TEST_F(CongestionTest, SendsLessThanTwoSegmentsPerRoundTripToAThrottledSim) {
  scenario_.workload.upload_bytes = 1'000'000;
  scenario_.workload.paths.pop_back();
  get_path(0).uplink.policer = {0.128, 30'000};
  EXPECT_LT(measure_time_over_ideal(), 1.25);
  EXPECT_LT(result_.paths[0].transport.retransmitted_bytes, 750'000U);
}

// The queue holds 13 packets, which is 0.7 ms at the highest rate.
TEST_F(CongestionTest, FillsWifiWhoseRateRisesSixtyfold) {
  scenario_.models_host_timing = true;
  scenario_.workload.upload_bytes = 100'000'000;
  scenario_.workload.paths = {{.name = "wifi",
                               .uplink = {.rate_mbit = 4,
                                          .rate_steps = {{1s, 25}, {2500ms, 90}, {4s, 240}},
                                          .max_delay = 40ms},
                               .rtt = 14ms,
                               .jitter = 1ms}};
  EXPECT_LT(measure_time_over_ideal(), 1.15);
  EXPECT_EQ(result_.client_transport_counters[mptcp::Counter::kMtuReductions], 0U);
}

TEST_F(CongestionTest, FillsAVerySlowLink) {
  scenario_.workload.upload_bytes = 200'000;
  scenario_.workload.paths = {
      {.name = "modem", .uplink = {.rate_mbit = 0.05, .max_delay = 1s}, .rtt = 300ms}};
  EXPECT_LT(measure_time_over_ideal(), 1.25);
}

TEST_F(CongestionTest, FillsACellThatOnlyItsOwnModemsUse) {
  share_cell(emulator::CompetitorAlgorithm::kReno);
  scenario_.workload.competing_flows.clear();
  EXPECT_LT(measure_time_over_ideal(), 1.12);
}

TEST_F(CongestionTest, TakesAboutOneShareOfACellWhoseRateIsVolatile) {
  share_volatile_cell();
  EXPECT_NEAR(measure_share(), 1, 0.3);
}

TEST_F(CongestionTest, OneModemTakesAboutOneShareOfACellWhoseRateIsVolatile) {
  share_volatile_cell();
  scenario_.workload.paths.resize(1);
  for (auto& flow : scenario_.workload.competing_flows) flow.path_index = 0;
  EXPECT_NEAR(measure_share(), 1, 0.3);
}

TEST_F(CongestionTest, TakesSeveralSharesWithoutCoupling) {
  share_cell(emulator::CompetitorAlgorithm::kReno);
  scenario_.congestion_control = "reno";
  EXPECT_GT(measure_share(), 1.8);
}

}  // namespace
}  // namespace haul::simulation
