#include "truck/agent/core/rules.h"

#include <algorithm>

#include "base/rotated_name.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxPipedLogCount = 65'536;

bool matches_rule(const Rule& rule, const std::string& name, MatchUnit unit) {
  return rule.is_expendable ? rule.pattern.matches_file_explicitly(name, unit)
                            : rule.pattern.matches_file(name, unit);
}

// Both rules are expendable.
bool may_delete_earlier(const Rule& rule, const Rule& other) {
  return rule.max_age.value_or(Duration::max()) < other.max_age.value_or(Duration::max()) ||
         rule.upload_class.priority < other.upload_class.priority ||
         (rule.is_on_request && !other.is_on_request);
}

}  // namespace

const Rule& RuleSet::find_rule(const std::string& name) const {
  if (const auto log = piped_log_rules.find(name); log != piped_log_rules.end()) return log->second;
  const std::optional<std::string> log_name = remove_rotation_time(name);
  const auto find_first_rule = [&](MatchUnit unit) -> const Rule& {
    const auto match = std::ranges::find_if(rules, [&](const Rule& rule) {
      return matches_rule(rule, name, unit) || (log_name && matches_rule(rule, *log_name, unit));
    });
    return match == rules.end() ? default_rule : *match;
  };
  const Rule& rule = find_first_rule(MatchUnit::kCodePoint);
  if (!rule.is_expendable) return rule;
  // A configuration does not tell for which release it was written, so both units must agree.
  const Rule& bytewise_rule = find_first_rule(MatchUnit::kByte);
  return bytewise_rule.is_expendable && !may_delete_earlier(rule, bytewise_rule) ? rule
                                                                                 : bytewise_rule;
}

void RuleSet::add_piped_log(const std::string& name) const {
  const Rule& rule = find_rule(name);
  if (rule.follows || rule.is_on_request || piped_log_rules.size() >= kMaxPipedLogCount) return;
  piped_log_rules.emplace(name, rule).first->second.follows = true;
}

}  // namespace haul::agent
