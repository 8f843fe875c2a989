#include "truck/agent/core/rules.h"

#include <gtest/gtest.h>

namespace haul::agent {
namespace {

TEST(RuleSetTest, OnlyAFinalSlashMakesADirectoryExpendable) {
  RuleSet rule_set;
  for (const char* pattern : {"core", "cache/"}) {
    Rule& rule = rule_set.rules.emplace_back();
    rule.pattern = pattern;
    rule.is_expendable = true;
  }
  EXPECT_TRUE(rule_set.find_rule("logs/core").is_expendable);
  EXPECT_FALSE(rule_set.find_rule("logs/core/incident.bag").is_expendable);
  EXPECT_TRUE(rule_set.find_rule("logs/cache/tile.png").is_expendable);
}

TEST(RuleSetTest, CodePointsMakeNoFurtherFileExpendable) {
  RuleSet rule_set;
  for (const char* pattern : {"Unf[aä]lle/", "d?p?t/", "*.mp4"}) {
    Rule& rule = rule_set.rules.emplace_back();
    rule.pattern = pattern;
    rule.is_expendable = rule_set.rules.size() > 1;
  }
  EXPECT_FALSE(rule_set.find_rule("Unfälle/a.mp4").is_expendable);
  EXPECT_FALSE(rule_set.find_rule("dépôt/a.bag").is_expendable);
  EXPECT_TRUE(rule_set.find_rule("dépôt/a.mp4").is_expendable);
}

TEST(RuleSetTest, CodePointsDeleteNoExpendableFileEarlier) {
  const auto selects_first_rule = [](Rule first, Rule second) {
    first.pattern = "cam-?.mp4";
    second.pattern = "*.mp4";
    first.is_expendable = second.is_expendable = true;
    const RuleSet rule_set{.rules = {first, second}};
    return &rule_set.find_rule("cam-ä.mp4") == &rule_set.rules.front();
  };
  for (const auto& [earlier, later] :
       {std::pair(Rule{.max_age = 2s}, Rule{.max_age = 1h}), std::pair(Rule{.max_age = 2s}, Rule()),
        std::pair(Rule(), Rule{.upload_class = {.priority = 1}}),
        std::pair(Rule{.is_on_request = true}, Rule())}) {
    EXPECT_FALSE(selects_first_rule(earlier, later));
    EXPECT_TRUE(selects_first_rule(later, earlier));
  }
}

}  // namespace
}  // namespace haul::agent
