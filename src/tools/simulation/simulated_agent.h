// One truck that runs the production agent, on a simulated spool and state disk.
#pragma once

#include "tools/simulation/agent_checker.h"
#include "tools/simulation/truck_host.h"
#include "truck/agent/agent.h"

namespace haul::simulation {

struct AgentShape {
  bool is_fat = false;
  Duration settle_time = 250ms;
  Duration log_settle_time = 3s;  // The agent follows *.log.
  Duration max_job_delay = 2ms;   // Before a job on the spool runs, and again before it completes.
  // As on a network file system. Unless it is 0, the spool says that it has no watches.
  double lost_notification_probability = 0;
};

class SimulatedAgent final : private Task, private Executor {
 public:
  SimulatedAgent(World& world, TruckConfig config, const AgentShape& shape);
  ~SimulatedAgent() override { kill_process(); }

  // Does nothing while a process runs.
  void start_process();
  void kill_process();
  void lose_power();
  // As after SIGHUP or a new configuration from a server. Does nothing without a process.
  void reload_config();
  // Kills the process between two changes of the spool, and then calls `handler`.
  void kill_during_removal(std::function<void()> handler) { crash_handler_ = std::move(handler); }
  // A running process starts again, as the service does.
  void mount_spool();
  void set_link_up(bool is_up);
  // Call it once the spool is empty.
  void check_log_losses() { log_checker_.check_losses(); }

  [[nodiscard]] const std::string& get_name() const { return host_.get_config().name; }
  SimulatedSpool& get_spool() { return *spool_; }
  AgentChecker& get_checker() { return checker_; }
  // Schedules a turn, because the caller may change the disk's conditions.
  storage::SimulatedDisk& get_state_disk();
  [[nodiscard]] bool is_spool_empty() const { return spool_->get_files().empty(); }
  // The files that are left and the agent's last error.
  [[nodiscard]] std::string describe_state() const;

 private:
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void submit(std::function<void()> job, std::function<void()> completion) override;
  bool poll_crash();
  void report_link_devices();
  void schedule_action(std::function<void()> action);

  World& world_;
  AgentShape shape_;
  SeededRandom random_;
  std::shared_ptr<SimulatedSpool> spool_;
  LogChecker log_checker_;
  AgentChecker checker_;
  storage::SimulatedDisk state_disk_;
  TruckHost host_;
  std::multimap<TimePoint, std::function<void()>> actions_;  // They end with the process.
  std::function<void()> crash_handler_;
  bool has_crashed_ = false;
  std::size_t initial_record_count_ = 0;
  agent::AgentConfig config_;
  std::unique_ptr<agent::Agent> agent_;
};

}  // namespace haul::simulation
