// Keeps the meaning of a configuration's patterns across releases. See journal/patterns.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace haul::fleet {

struct RuleTranslation {
  // With each rule repeated for every glob of its pattern, since an agent of release 0.2 expands
  // nothing. Empty if no rule needs that.
  std::optional<std::string> text;
  std::string warning;  // About a pattern that release 0.2 has stored and that is now refused.
};

RuleTranslation translate_rules(std::string_view configuration);

}  // namespace haul::fleet
