// A scenario with two modems that a test alters and runs.
#pragma once

#include <gmock/gmock.h>

#include "tools/simulation/summary.h"
#include "tools/simulation/upload_simulation.h"

namespace haul::simulation {

class ScenarioTest : public testing::Test {
 protected:
  // About 3 s without faults.
  ScenarioTest() {
    scenario_.workload = {.name = "test",
                          .upload_bytes = 2'000'000,
                          .paths = {{.name = "modem_a", .uplink = {4}, .rtt = 50ms},
                                    {.name = "modem_b", .uplink = {2}, .rtt = 70ms}}};
    scenario_.checks_every_commit = true;
  }

  emulator::PathConfig& get_path(std::size_t index) { return scenario_.workload.paths.at(index); }
  void add_middlebox(std::size_t path_index, emulator::MiddleboxBehavior behavior,
                     Duration from = {}) {
    get_path(path_index).middleboxes.push_back({std::move(behavior), from});
  }
  void add_middlebox_to_every_path(const emulator::MiddleboxBehavior& behavior) {
    for (auto& path : scenario_.workload.paths) path.middleboxes.push_back({behavior});
  }
  void add_total_outage(Duration begin, Duration length) {
    for (auto& path : scenario_.workload.paths) path.outages.push_back({begin, begin + length});
  }

  void run_simulation(UploadSimulation& simulation, UploadOutcome expected_outcome) {
    result_ = simulation.run();
    summary_ = describe_scenario(scenario_) + format_summary(scenario_, result_);
    EXPECT_THAT(result_.violations, testing::IsEmpty()) << summary_;
    EXPECT_EQ(result_.outcome, expected_outcome) << summary_;
  }
  void run_to_outcome(UploadOutcome expected_outcome) {
    UploadSimulation simulation(scenario_);
    run_simulation(simulation, expected_outcome);
  }
  void run_to_completion() { run_to_outcome(UploadOutcome::kCompleted); }
  // P2.
  void run_without_pause() {
    run_to_completion();
    EXPECT_LE(to_seconds(result_.longest_delivery_gap), 2) << summary_;
  }

  // No connection was replaced: the server saw only `expected_count` sessions, and one Open.
  void expect_session_count(std::uint64_t expected_count) const {
    EXPECT_EQ(result_.server_counters.authenticated_session_count, expected_count) << summary_;
    EXPECT_EQ(result_.server_counters.opened_upload_count, 1U) << summary_;
  }

  [[nodiscard]] std::uint64_t get_delivered_bytes(std::size_t path_index) const {
    return result_.paths.at(path_index).transport.delivered_bytes;
  }

  Scenario scenario_;
  UploadResult result_;
  std::string summary_;
};

}  // namespace haul::simulation
