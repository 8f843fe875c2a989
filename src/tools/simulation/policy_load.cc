#include "tools/simulation/policy_load.h"

#include <fmt/core.h>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

constexpr std::uint64_t kSeedSalt = 0x401d;
constexpr Duration kDay = 24h;
constexpr Duration kCommandTimeout = 30s;
constexpr int kMaxTryCount = 20;

}  // namespace

PolicyLoad::PolicyLoad(SimulatedCluster& cluster, FaultTimeline& timeline)
    : cluster_(cluster), timeline_(timeline), random_(cluster.get_shape().seed ^ kSeedSalt) {}

void PolicyLoad::start_commands(TimePoint end) {
  start_command(make_rules_command(draw_rules()));
  run_next_step(end);
}

void PolicyLoad::run_next_step(TimePoint end) {
  if (cluster_.get_world().get_time() >= end) return;
  cluster_.get_world().get_scheduler().call_after(draw_log_uniform(random_, 10ms, 500ms),
                                                  [this, end] { run_next_step(end); });
  const double kind = random_.draw_fraction();
  if (kind < 0.55) {
    cluster_.skip_time(draw_log_uniform(random_, 1h, 60 * kDay));
  } else if (kind < 0.58) {
    start_command(make_rules_command(draw_rules()));
  } else if (kind < 0.75) {
    start_command(make_hold_command());
  } else if (!case_ids_.empty()) {
    const std::size_t age = random_.draw_below(std::min<std::size_t>(case_ids_.size(), 6));
    start_command(make_release_command(case_ids_[case_ids_.size() - 1 - age]));
  }
}

void PolicyLoad::start_command(Command command, ResultHandler handle_result) {
  SimulatedServer& server = cluster_.get_server(random_.draw_below(cluster_.get_server_count()));
  if (!server.is_running()) return handle_result(false);
  server.post_action([command = std::move(command), handle_result = std::move(handle_result)](
                         cluster::Node& node) { command(node.get_policy(), handle_result); });
}

void PolicyLoad::require_success(const std::string& description,
                                 const std::function<Command()>& make_command) {
  World& world = cluster_.get_world();
  for (int count = 0; count < kMaxTryCount && world.get_violations().empty(); ++count) {
    const auto result = std::make_shared<std::optional<bool>>();
    start_command(make_command(), [result](bool has_succeeded) { *result = has_succeeded; });
    cluster_.run_until(kCommandTimeout, [&] { return result->has_value(); });
    if (result->value_or(false)) return;
    cluster_.run_for(count * 1s);
  }
  if (world.get_violations().empty()) {
    world.report_violation("without any fault, " + description + " fails");
  }
}

catalog::RetentionRules PolicyLoad::draw_rules() {
  catalog::RetentionRules rules;
  for (const char* pattern : {"file-1*", "file-*", "*"}) {
    if (!random_.draw_bool(0.7)) continue;
    rules.rules.push_back({pattern, std::chrono::ceil<std::chrono::milliseconds>(
                                        draw_log_uniform(random_, kDay, 400 * kDay))});
  }
  return rules;
}

PolicyLoad::Command PolicyLoad::make_rules_command(const catalog::RetentionRules& rules) {
  std::string text;
  for (const auto& [pattern, max_age] : rules.rules) {
    text += fmt::format(" {}={}d", pattern.get_text(), max_age / kDay);
  }
  timeline_.log_event("retention set" + text);
  const std::size_t index = cluster_.get_policy_checker().record_rules(rules);
  return [this, rules, index](catalog::Policy& policy, const ResultHandler& handle_result) {
    policy.set_retention(rules, {}, [this, index, handle_result](const auto& result) {
      if (result) cluster_.get_policy_checker().confirm_rules(index);
      handle_result(result.has_value());
    });
  };
}

PolicyLoad::Command PolicyLoad::make_hold_command() {
  const catalog::Hold hold{
      .case_id = case_ids_.emplace_back(fmt::format("case-{}", case_ids_.size())),
      .truck = fmt::format("truck-{}", random_.draw_below(cluster_.get_shape().truck_count)),
      .name_prefix = draw_choice(random_, {"", "file-1", "file-2", "file-3"})};
  return [this, hold](catalog::Policy& policy, const ResultHandler& handle_result) {
    policy.add_hold(hold, [this, hold, handle_result](const auto& result) {
      if (result && !released_case_ids_.contains(hold.case_id)) {
        timeline_.log_event(fmt::format("{} holds {}/{}; {} deletions preceded it", hold.case_id,
                                        hold.truck, hold.name_prefix, result->deleted_keys.size()));
        cluster_.get_policy_checker().record_hold(hold);
        held_case_ids_.insert(hold.case_id);
        ++added_hold_count_;
      }
      handle_result(result.has_value());
    });
  };
}

PolicyLoad::Command PolicyLoad::make_release_command(const std::string& case_id) {
  if (held_case_ids_.erase(case_id) > 0) timeline_.log_event(case_id + " is released");
  released_case_ids_.insert(case_id);
  cluster_.get_policy_checker().record_release(case_id);
  return [case_id](catalog::Policy& policy, const ResultHandler& handle_result) {
    policy.release_holds(case_id, {}, [handle_result](const auto& result) {
      handle_result(result || result.error().cause == ErrorCause::kNotFound);
    });
  };
}

void PolicyLoad::require_rules(const catalog::RetentionRules& rules) {
  require_success("retention set", [&] { return make_rules_command(rules); });
}

void PolicyLoad::release_all_holds() {
  for (const std::string& case_id : case_ids_) {
    require_success("hold release", [&] { return make_release_command(case_id); });
  }
}

void PolicyLoad::check_hold_list() {
  Command command = [this](catalog::Policy& policy, const ResultHandler& handle_result) {
    policy.list_holds([this, handle_result](const Expected<std::vector<catalog::Hold>>& holds) {
      for (const std::string& case_id : held_case_ids_) {
        if (holds && std::ranges::count(*holds, case_id, &catalog::Hold::case_id) == 0) {
          cluster_.get_world().report_violation("hold list omits " + case_id);
        }
      }
      handle_result(holds.has_value());
    });
  };
  require_success("hold list", [&] { return command; });
}

}  // namespace haul::simulation
