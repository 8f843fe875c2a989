#include "truck/agent/core/rules.h"

#include <algorithm>

#include "base/rotated_name.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxPipedLogCount = 65'536;

bool matches_rule(const Rule& rule, const std::string& name) {
  return rule.is_expendable ? rule.pattern.matches_file_explicitly(name)
                            : rule.pattern.matches_file(name);
}

}  // namespace

const Rule& RuleSet::find_rule(const std::string& name) const {
  if (const auto log = piped_log_rules.find(name); log != piped_log_rules.end()) return log->second;
  const std::optional<std::string> log_name = remove_rotation_time(name);
  const auto match = std::ranges::find_if(rules, [&](const Rule& rule) {
    return matches_rule(rule, name) || (log_name && matches_rule(rule, *log_name));
  });
  return match == rules.end() ? default_rule : *match;
}

void RuleSet::add_piped_log(const std::string& name) const {
  const Rule& rule = find_rule(name);
  if (rule.follows || rule.is_on_request || piped_log_rules.size() >= kMaxPipedLogCount) return;
  piped_log_rules.emplace(name, rule).first->second.follows = true;
}

}  // namespace haul::agent
