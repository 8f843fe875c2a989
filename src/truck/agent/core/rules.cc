#include "truck/agent/core/rules.h"

#include <algorithm>

namespace haul::agent {

const Rule& RuleSet::find_rule(const std::string& name) const {
  const auto match = std::ranges::find_if(
      rules, [&](const Rule& rule) { return rule.pattern.matches_file(name); });
  return match == rules.end() ? default_rule : *match;
}

}  // namespace haul::agent
