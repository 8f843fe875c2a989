#include "tools/simulation/policy_load.h"

#include <fmt/core.h>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

using catalog::Policy;
using Holds = std::vector<catalog::Hold>;

constexpr std::uint64_t kSeedSalt = 0x401d;
constexpr Duration kDay = 24h;
constexpr Duration kCommandTimeout = 30s;
constexpr int kMaxTryCount = 20;

template <typename Value>
catalog::Callback<Value> discard_value(catalog::Callback<> callback) {
  return [callback = std::move(callback)](const Expected<Value>& result) {
    callback(result.map([](const Value&) {}));
  };
}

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
  } else if (kind < 0.59) {
    start_command(make_rules_command(draw_rules()));
  } else if (kind < 0.62) {
    start_command(make_show_command());
  } else if (kind < 0.67) {
    start_command(make_list_command());
  } else if (kind < 0.78 || cases_.empty()) {
    start_command(make_case_command(add_case(), /*is_addition=*/true));
  } else {
    const std::size_t age = random_.draw_below(std::min<std::size_t>(cases_.size(), 6));
    start_command(make_case_command(cases_[cases_.size() - 1 - age], kind < 0.82));
  }
}

// An operator who interrupts a command often continues at once.
void PolicyLoad::start_command(const Command& command) {
  command(random_.draw_bool(0.2) ? draw_log_uniform(random_, 1ms, 1s) : kCommandTimeout,
          [this](bool has_succeeded) {
            if (has_succeeded || !random_.draw_bool(0.5)) return;
            (random_.draw_bool(0.5) ? make_show_command() : make_list_command())(kCommandTimeout,
                                                                                 [](bool) {});
          });
}

void PolicyLoad::require_success(const std::string& description,
                                 const std::function<Command()>& make_command) {
  World& world = cluster_.get_world();
  for (int count = 0; count < kMaxTryCount && world.get_violations().empty(); ++count) {
    const auto result = std::make_shared<std::optional<bool>>();
    make_command()(kCommandTimeout, [result](bool has_succeeded) { *result = has_succeeded; });
    cluster_.run_until(kCommandTimeout, [&] { return result->has_value(); });
    if (result->value_or(false)) return;
    cluster_.run_for(count * 1s);
  }
  if (world.get_violations().empty()) {
    world.report_violation("without any fault, " + description + " fails");
  }
}

// The network delays some requests beyond the timeout of their command.
void PolicyLoad::post_request(std::function<void(Policy&)> request,
                              const Callback<>& fail_request) {
  const Duration delay = random_.draw_bool(0.15) ? draw_log_uniform(random_, 10ms, 8s) : 0s;
  const std::size_t index = random_.draw_below(cluster_.get_server_count());
  cluster_.get_world().get_scheduler().call_after(
      delay, [this, index, request = std::move(request), fail_request] {
        SimulatedServer& server = cluster_.get_server(index);
        if (!server.is_running())
          return fail_request(make_error(ErrorCause::kUnavailable, "the server is down"));
        server.post_action([request](cluster::Node& node) { request(node.get_policy()); });
      });
}

std::pair<catalog::Callback<>, std::function<bool()>> PolicyLoad::start_timeout(
    Duration timeout, Callback<> handle_result) {
  const auto handler = std::make_shared<Callback<>>(std::move(handle_result));
  const auto finish_command = [handler](const Expected<>& result) {
    if (*handler) std::exchange(*handler, nullptr)(result);
  };
  cluster_.get_world().get_scheduler().call_after(timeout, [finish_command] {
    finish_command(make_error(ErrorCause::kUnavailable, "the operator has stopped waiting"));
  });
  return {finish_command, [handler] { return *handler != nullptr; }};
}

void PolicyLoad::start_change(Duration timeout, const Reservation& reserve, const Change& change,
                              Callback<> handle_result) {
  const auto command = start_timeout(timeout, std::move(handle_result));
  const auto send_change = [this, change, command](const Expected<std::string>& tag) {
    if (!tag) return command.first(make_unexpected(tag.error()));
    if (!command.second()) return;
    post_request([=](Policy& policy) { change(policy, *tag, command.first); }, command.first);
  };
  post_request([=](Policy& policy) { reserve(policy, send_change); }, command.first);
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
  return [this, rules, text](Duration timeout, const ResultHandler& handle_result) {
    timeline_.log_event("retention set" + text);
    PolicyChecker& checker = cluster_.get_policy_checker();
    start_change(
        timeout, &Policy::reserve_retention,
        [rules](Policy& policy, const std::string& tag, const Callback<>& callback) {
          policy.set_retention(rules, tag, discard_value<catalog::RetentionRules>(callback));
        },
        [&checker, index = checker.record_rules(rules), handle_result](const Expected<>& result) {
          result ? checker.confirm_rules(index) : checker.abandon_rules(index);
          handle_result(result.has_value());
        });
  };
}

PolicyLoad::Command PolicyLoad::make_show_command() {
  return [this](Duration timeout, const ResultHandler& handle_result) {
    const Callback<> finish_command =
        start_timeout(timeout, [handle_result](const Expected<>& result) {
          handle_result(result.has_value());
        }).first;
    const auto check_rules = [this, start_time = cluster_.get_world().get_time(),
                              finish_command](const Expected<catalog::RetentionRules>& rules) {
      if (rules) cluster_.get_policy_checker().check_shown_rules(*rules, start_time);
      discard_value<catalog::RetentionRules>(finish_command)(rules);
    };
    post_request([check_rules](Policy& policy) { policy.get_retention(check_rules); },
                 finish_command);
  };
}

PolicyLoad::Case& PolicyLoad::add_case() {
  cases_.push_back(
      {{.case_id = fmt::format("case-{}", cases_.size()),
        .truck = fmt::format("truck-{}", random_.draw_below(cluster_.get_shape().truck_count)),
        .name_prefix = draw_choice(random_, {"", "file-1", "file-2", "file-3"})}});
  return cases_.back();
}

PolicyLoad::Command PolicyLoad::make_case_command(Case& hold_case, bool is_addition) {
  const catalog::Hold& hold = hold_case.hold;
  const Reservation reserve = [&hold, is_addition](Policy& policy, Callback<std::string> callback) {
    is_addition ? policy.reserve_hold(hold, std::move(callback))
                : policy.reserve_release(hold.case_id, std::move(callback));
  };
  const Change change = [&hold, is_addition](Policy& policy, const std::string& tag,
                                             const Callback<>& callback) {
    is_addition ? policy.add_hold(hold, tag, discard_value<catalog::HoldResult>(callback))
                : policy.release_holds(hold.case_id, tag, discard_value<Holds>(callback));
  };
  return [=, this, &hold_case, &hold](Duration timeout, const ResultHandler& handle_result) {
    const char* verb = is_addition ? "add" : "release";
    timeline_.log_event(fmt::format("hold {} {} starts", verb, hold.case_id));
    if (!is_addition) cluster_.get_policy_checker().record_release(hold.case_id);
    if (is_addition && hold_case.is_held != true) hold_case.was_protected = false;
    if (hold_case.is_held != is_addition) hold_case.is_held.reset();
    const bool is_first = hold_case.running_count++ == 0;
    const auto record_result = [=, this, &hold_case, &hold,
                                number = ++hold_case.started_count](const Expected<>& result) {
      const bool has_succeeded = result || result.error().cause == ErrorCause::kNotFound;
      timeline_.log_event(fmt::format("hold {} {} on {}/{}: {}", verb, hold.case_id, hold.truck,
                                      hold.name_prefix, result ? "done" : result.error().message));
      --hold_case.running_count;
      // Concurrent commands may take effect in either order.
      if (has_succeeded && is_first && number == hold_case.started_count) {
        hold_case.is_held = hold_case.was_protected = is_addition;
        if (is_addition) cluster_.get_policy_checker().record_hold(hold);
        added_hold_count_ += is_addition ? 1 : 0;
      }
      handle_result(has_succeeded);
    };
    start_change(timeout, reserve, change, record_result);
  };
}

PolicyLoad::Command PolicyLoad::make_list_command() {
  return [this](Duration timeout, const ResultHandler& handle_result) {
    std::vector<std::pair<Case*, std::size_t>> idle_cases;
    for (Case& hold_case : cases_) {
      if (hold_case.running_count == 0)
        idle_cases.emplace_back(&hold_case, hold_case.started_count);
    }
    const Callback<> finish_command =
        start_timeout(timeout, [handle_result](const Expected<>& result) {
          handle_result(result.has_value());
        }).first;
    const auto check_holds = [this, idle_cases, finish_command](const Expected<Holds>& holds) {
      for (const auto& [hold_case, started_count] : idle_cases) {
        if (!holds || hold_case->started_count != started_count) continue;
        check_listed_case(*hold_case, std::ranges::count(*holds, hold_case->hold.case_id,
                                                         &catalog::Hold::case_id) > 0);
      }
      discard_value<Holds>(finish_command)(holds);
    };
    post_request([check_holds](Policy& policy) { policy.list_holds(check_holds); }, finish_command);
  };
}

void PolicyLoad::check_listed_case(Case& hold_case, bool is_listed) {
  const std::string text =
      fmt::format("hold list {} {}", is_listed ? "shows" : "omits", hold_case.hold.case_id);
  if (hold_case.is_held == !is_listed) return cluster_.get_world().report_violation(text);
  if (hold_case.is_held.has_value()) return;
  timeline_.log_event(text);
  hold_case.is_held = is_listed;
  hold_case.was_protected &= is_listed;
  if (hold_case.was_protected) cluster_.get_policy_checker().record_hold(hold_case.hold);
}

void PolicyLoad::require_rules(const catalog::RetentionRules& rules) {
  require_success("retention set", [&] { return make_rules_command(rules); });
}

void PolicyLoad::release_all_holds() {
  for (Case& hold_case : cases_) {
    require_success("hold release",
                    [&] { return make_case_command(hold_case, /*is_addition=*/false); });
  }
}

void PolicyLoad::check_hold_list() {
  require_success("hold list", [&] { return make_list_command(); });
  require_success("retention show", [&] { return make_show_command(); });
}

}  // namespace haul::simulation
