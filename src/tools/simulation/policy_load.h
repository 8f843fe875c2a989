// Lets years pass in a simulated cluster, while an operator changes holds and retention rules.
#pragma once

#include <deque>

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
  // Reports a violation unless `hold list` agrees with what earlier commands have confirmed.
  void check_hold_list();

  [[nodiscard]] std::size_t get_added_hold_count() const { return added_hold_count_; }

 private:
  template <typename Value = void>
  using Callback = catalog::Callback<Value>;
  // It is called once: when the command ends, or when its operator stops waiting.
  using ResultHandler = std::function<void(bool has_succeeded)>;
  using Command = std::function<void(Duration timeout, const ResultHandler&)>;
  using Reservation = std::function<void(catalog::Policy&, Callback<std::string>)>;
  using Change = std::function<void(catalog::Policy&, const std::string& tag, Callback<>)>;

  // It has one hold.
  struct Case {
    catalog::Hold hold;
    std::size_t started_count = 0;  // Of its changes, as is the next.
    std::size_t running_count = 0;
    std::optional<bool> is_held = false;  // Empty unless the latest command has confirmed it.
    // An addition has succeeded, and only failed releases have followed.
    bool was_protected = false;
  };

  void run_next_step(TimePoint end);
  void start_command(const Command& command);
  void require_success(const std::string& description,
                       const std::function<Command()>& make_command);
  void post_request(std::function<void(catalog::Policy&)> request, const Callback<>& fail_request);
  // Returns the handler of the command's result, and whether its operator still waits.
  std::pair<Callback<>, std::function<bool()>> start_timeout(Duration timeout,
                                                             Callback<> handle_result);
  void start_change(Duration timeout, const Reservation& reserve, const Change& change,
                    Callback<> handle_result);
  catalog::RetentionRules draw_rules();
  Command make_rules_command(const catalog::RetentionRules& rules);
  Command make_show_command();
  Case& add_case();
  Command make_case_command(Case& hold_case, bool is_addition);
  Command make_list_command();
  void check_listed_case(Case& hold_case, bool is_listed);

  SimulatedCluster& cluster_;
  FaultTimeline& timeline_;
  SeededRandom random_;
  std::deque<Case> cases_;
  std::size_t added_hold_count_ = 0;
};

}  // namespace haul::simulation
