// Lets years pass in a simulated cluster, while an operator changes holds and retention rules.
#pragma once

#include <set>

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

class PolicyLoad {
 public:
  PolicyLoad(SimulatedCluster& cluster, FaultTimeline& timeline);

  // Starts the commands and the skips of time, and starts none after `end`.
  void start_commands(TimePoint end);
  // These repeat their commands until they succeed, and report a violation if they never do.
  void require_rules(const catalog::RetentionRules& rules);
  void release_all_holds();
  // Reports a violation unless `hold list` shows each hold whose command has succeeded.
  void check_hold_list();

  [[nodiscard]] std::size_t get_added_hold_count() const { return added_hold_count_; }

 private:
  using ResultHandler = std::function<void(bool has_succeeded)>;
  using Command = std::function<void(catalog::Policy&, const ResultHandler&)>;

  void run_next_step(TimePoint end);
  void start_command(
      Command command, ResultHandler handle_result = [](bool) {});
  void require_success(const std::string& description,
                       const std::function<Command()>& make_command);
  catalog::RetentionRules draw_rules();
  Command make_rules_command(const catalog::RetentionRules& rules);
  Command make_hold_command();
  Command make_release_command(const std::string& case_id);

  SimulatedCluster& cluster_;
  FaultTimeline& timeline_;
  SeededRandom random_;
  std::vector<std::string> case_ids_;  // Every one that was used.
  std::set<std::string> released_case_ids_;
  std::set<std::string> held_case_ids_;
  std::size_t added_hold_count_ = 0;
};

}  // namespace haul::simulation
