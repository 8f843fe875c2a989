#include "truck/agent/core/rules.h"

#include <algorithm>

namespace haul::agent {
namespace {

constexpr std::size_t kMaxPipedLogCount = 65'536;

}  // namespace

const Rule& RuleSet::find_rule(const std::string& name) const {
  if (const auto log = piped_log_rules.find(name); log != piped_log_rules.end()) return log->second;
  const auto match = std::ranges::find_if(rules, [&](const Rule& rule) {
    return rule.is_expendable ? rule.pattern.matches_file_explicitly(name)
                              : rule.pattern.matches_file(name);
  });
  return match == rules.end() ? default_rule : *match;
}

void RuleSet::add_piped_log(const std::string& name) const {
  const Rule& rule = find_rule(name);
  if (rule.follows || rule.is_on_request || piped_log_rules.size() >= kMaxPipedLogCount) return;
  piped_log_rules.emplace(name, rule).first->second.follows = true;
}

}  // namespace haul::agent
