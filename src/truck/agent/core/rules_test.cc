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

}  // namespace
}  // namespace haul::agent
