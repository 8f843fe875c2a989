#include "server/fleet/rule_translation.h"

#include <toml++/toml.h>

#include <sstream>

#include "base/path_pattern.h"

namespace haul::fleet {

RuleTranslation translate_rules(std::string_view configuration) {
  toml::table root;
  try {
    root = toml::parse(configuration);
  } catch (const toml::parse_error&) {
    return {};  // The truck reports the error.
  }
  const toml::array* rules = root.get_as<toml::array>("rule");
  if (rules == nullptr || !rules->is_array_of_tables()) return {};
  RuleTranslation translation;
  toml::array expanded_rules;
  for (const toml::node& node : *rules) {
    toml::table rule = *node.as_table();
    const std::string text = rule["pattern"].value_or("");
    const Expected<PathPattern> pattern = PathPattern::parse(text);
    if (!pattern) translation.warning = pattern.error().message;
    const std::vector<std::string> globs =
        pattern ? pattern->list_equivalent_globs(rule["expendable"].value_or(false))
                : std::vector{text};
    for (const std::string& glob : globs) {
      rule.insert_or_assign("pattern", glob);
      expanded_rules.push_back(rule);
    }
  }
  if (expanded_rules == *rules) return translation;
  root.insert_or_assign("rule", std::move(expanded_rules));
  std::ostringstream stream;
  stream << root;
  translation.text = stream.str();
  return translation;
}

}  // namespace haul::fleet
