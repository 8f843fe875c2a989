// Runs a scenario in virtual time, and checks the promises P1 to P5 after every event.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/simulation/competing_flows.h"
#include "tools/simulation/join_forger.h"
#include "tools/simulation/progress_monitor.h"
#include "tools/simulation/scenario.h"
#include "tools/simulation/simulated_server.h"
#include "tools/simulation/simulated_truck.h"

namespace haul::simulation {

enum class UploadOutcome : std::uint8_t { kCompleted, kFailed, kTimedOut };

struct PathResult {
  upload::LinkStatus transport;
  emulator::PathStatistics network;
  Duration median_rtt{};  // For other traffic on the path during the upload, without jitter.
};

// Counters are those of the last truck process and the last server process.
struct UploadResult {
  UploadOutcome outcome = UploadOutcome::kTimedOut;
  std::optional<upload::UploadEvent> failure;  // The first one.
  Duration elapsed_time{};                     // From queueing to the last completion or failure.
  Duration longest_delivery_gap{};
  std::uint64_t committed_bytes = 0;
  bool is_multipath = false;
  std::vector<PathResult> paths;
  std::vector<std::uint64_t> competitor_bytes;  // Delivered during `elapsed_time`.
  upload::ClientCounters client_counters;
  upload::ServerCounters server_counters;
  mptcp::Counters client_transport_counters;
  mptcp::Counters server_transport_counters;
  std::uint64_t forged_third_ack_count = 0;
  std::map<std::string, double> lost_seconds;  // Set by run_scenario(); see LostTimeRecorder.
  std::vector<std::string> violations;
};

class UploadSimulation {
 public:
  // Precondition: scenario.congestion_control names an algorithm.
  explicit UploadSimulation(Scenario scenario);

  // Ends when every file has completed or failed, at the first violation, or at the workload's
  // timeout. Then reads back what the server has. Call it once.
  UploadResult run();

  // For observers and scripted actions, which register before run().
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const ProgressMonitor& get_monitor() const { return monitor_; }
  World& get_world() { return world_; }
  SimulatedTruck& get_truck() { return truck_; }
  SimulatedServer& get_server() { return server_; }
  void set_event_observer(std::function<void(const upload::UploadEvent&)> observer) {
    event_observer_ = std::move(observer);
  }

 private:
  SimulatedServerConfig make_server_config();
  void start_uploads();
  void sample_rtts();
  void handle_event(const SeededFile& file, const upload::UploadEvent& event);
  void check_commit(const SeededFile& file, std::uint64_t offset, bool is_complete);
  void set_fault_active(const Fault& fault, bool is_active);
  void set_interface_fault_active(const Fault& fault, bool is_active);
  void start_server();
  void collect_result();
  void read_back_files();

  Scenario scenario_;
  World world_;
  ProgressMonitor monitor_;
  SimulatedServer server_;
  SimulatedTruck truck_;
  std::optional<JoinForger> forger_;
  std::optional<CompetingFlows> competitors_;
  std::optional<ScheduledTask> competitor_task_;
  std::vector<const SeededFile*> files_;
  std::map<const SeededFile*, std::uint64_t> verified_offsets_;
  std::vector<std::vector<Duration>> rtt_samples_;  // By path index.
  std::uint32_t address_change_count_ = 0;
  std::function<void(const upload::UploadEvent&)> event_observer_;
  UploadResult result_;
};

// Whether the outcome is what the workload expects, with no violation.
bool meets_expectation(const UploadResult& result, const emulator::Workload& workload);

}  // namespace haul::simulation
