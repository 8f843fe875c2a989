#include "tools/simulation/policy_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace haul::simulation {

using storage::RemovalVerdict;

void PolicyChecker::record_release(const std::string& case_id) {
  std::erase_if(holds_, [&](const catalog::Hold& hold) { return hold.case_id == case_id; });
}

std::size_t PolicyChecker::record_rules(const catalog::RetentionRules& rules) {
  rule_sets_.push_back({rules, world_.get_time()});
  return rule_sets_.size() - 1;
}

void PolicyChecker::confirm_rules(std::size_t index) {
  for (std::size_t earlier = 0; earlier < index; ++earlier) {
    RuleSet& rule_set = rule_sets_[earlier];
    if (rule_set.finish_time <= rule_sets_[index].start_time) {
      rule_set.end_time = std::min(rule_set.end_time, world_.get_time());
    }
  }
  rule_sets_[index].finish_time = world_.get_time();
  initial_end_time_ = std::min(initial_end_time_, world_.get_time());
}

void PolicyChecker::abandon_rules(std::size_t index) {
  rule_sets_[index].finish_time = world_.get_time();
}

void PolicyChecker::check_shown_rules(const catalog::RetentionRules& shown, TimePoint start_time) {
  const auto is_same_rule = [](const catalog::RetentionRule& left,
                               const catalog::RetentionRule& right) {
    return left.pattern.get_text() == right.pattern.get_text() && left.max_age == right.max_age;
  };
  bool is_current = shown.rules.empty() && initial_end_time_ >= start_time;
  for (RuleSet& rule_set : rule_sets_) {
    if (std::ranges::equal(rule_set.rules.rules, shown.rules, is_same_rule)) {
      is_current |= rule_set.end_time >= start_time;
    } else if (rule_set.finish_time <= start_time) {
      rule_set.end_time = std::min(rule_set.end_time, world_.get_time());
    }
  }
  if (!shown.rules.empty()) initial_end_time_ = std::min(initial_end_time_, world_.get_time());
  if (!is_current) world_.report_violation("retention show has rules that were replaced");
}

void PolicyChecker::record_state(const storage::UploadRecord& record) {
  const storage::RemovalIntent& intent = record.state.removal_intent;
  if (intent.prepared.ballot == 0 && !record.state.removed_attempt.is_set() &&
      !versions_.contains(record.key)) {
    return;
  }
  Version& version = versions_[record.key];
  version.intent_times.try_emplace(intent.prepared.rules_revision, world_.get_time());
  version.intent_times.try_emplace(intent.accepted.rules_revision, world_.get_time());
  if (intent.accepted > version.state.removal_intent.accepted &&
      intent.accepted.verdict == RemovalVerdict::kDelete && intent.accepted.rules_revision != 0) {
    record_expiry(record.key, version.intent_times.at(intent.accepted.rules_revision));
  }
  if (record.state.removed_attempt > version.state.removed_attempt) {
    check_holds(record.key, "a tombstone covers");
  }
  version.state = merge_states(version.state, record.state);
}

void PolicyChecker::record_expiry(const upload::VersionKey& key, TimePoint intent_time) {
  std::optional<std::chrono::milliseconds> max_age;
  for (const RuleSet& rule_set : rule_sets_) {
    const auto& rules = rule_set.rules.rules;
    const auto rule = std::ranges::find_if(rules, [&](const catalog::RetentionRule& candidate) {
      return candidate.pattern.matches_file(key.name);
    });
    if (rule == rules.end() || rule_set.end_time < intent_time) continue;
    max_age = std::min(max_age.value_or(rule->max_age), rule->max_age);
  }
  if (!max_age) {
    return world_.report_violation("P8: no retention rule applies to " + describe_key(key));
  }
  expired_keys_.insert(key);
  age_checker_.record_removal(
      {.filter = {key.truck, key.name, std::nullopt, key.upload_id}, .age_limit = {{*max_age}}});
  history::Selector selector{key.truck, key.name};
  selector.upload_id = to_hex(key.upload_id);
  world_.get_history().removes.push_back({{intent_time}, std::move(selector)});
}

void PolicyChecker::check_holds(const upload::VersionKey& key, const char* subject) {
  for (const catalog::Hold& hold : holds_) {
    if (hold.truck != key.truck || !key.name.starts_with(hold.name_prefix)) continue;
    world_.report_violation(
        fmt::format("{} {}, which is held for case {}", subject, describe_key(key), hold.case_id));
  }
}

void PolicyChecker::check_deleted_object(
    const std::string& object_key,
    const std::function<bool(const upload::VersionKey&, std::uint64_t)>& has_copies) {
  for (const auto& [key, version] : versions_) {
    const storage::UploadState& state = version.state;
    const storage::ExportRecord* object = state.find_object();
    if (object != nullptr && object->key == object_key &&
        !(state.is_retained(*object) && has_copies(key, object->size))) {
      check_holds(key, "the archive deletes the object of");
    }
  }
}

void PolicyChecker::check_list(const history::List& list) {
  for (const auto& [key, version] : versions_) {
    const storage::UploadState& state = version.state;
    if (state.is_removed() && state.purged_attempt >= state.removed_attempt &&
        std::ranges::count(list.entries, to_version(key), &history::ListEntry::version) > 0) {
      world_.report_violation(describe_key(key) + " is listed again after its deletion");
    }
  }
}

}  // namespace haul::simulation
