#include "truck/agent/rules.h"

#include <fnmatch.h>

#include <algorithm>

namespace haul::agent {

bool matches_pattern(const std::string& pattern, const std::string& name) {
  const std::size_t slash_index = name.rfind('/');
  const bool skips_directories =
      pattern.find('/') == std::string::npos && slash_index != std::string::npos;
  return ::fnmatch(pattern.c_str(), &name[skips_directories ? slash_index + 1 : 0], 0) == 0;
}

const Rule& RuleSet::find_rule(const std::string& name) const {
  const auto match = std::ranges::find_if(
      rules, [&](const Rule& rule) { return matches_pattern(rule.pattern, name); });
  return match == rules.end() ? default_rule : *match;
}

}  // namespace haul::agent
