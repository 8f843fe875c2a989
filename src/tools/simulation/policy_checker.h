// Checks that nothing is deleted while it is held or without a retention rule, and that no deleted
// version returns. It hands each deletion by a rule to the AgeChecker and to the history.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "server/catalog/policy.h"
#include "tools/simulation/age_checker.h"

namespace haul::simulation {

class PolicyChecker {
 public:
  PolicyChecker(World& world, AgeChecker& age_checker) : world_(world), age_checker_(age_checker) {}

  // Call it when `hold add` has succeeded. The hold has no time range.
  void record_hold(const catalog::Hold& hold) { holds_.push_back(hold); }
  // Call it before `hold release` starts.
  void record_release(const std::string& case_id);
  // Call it before `retention set` starts, and the next with the result when it has succeeded.
  std::size_t record_rules(const catalog::RetentionRules& rules);
  void confirm_rules(std::size_t index);
  // Call it when that command has failed, or its operator has stopped waiting.
  void abandon_rules(std::size_t index);
  // Call it with the result of a `retention show` that has started at `start_time`.
  void check_shown_rules(const catalog::RetentionRules& shown, TimePoint start_time);

  // A store's observer, before the AgeChecker.
  void record_state(const storage::UploadRecord& record);
  // `has_copies` tells whether enough disks have synced that many bytes of a version.
  void check_deleted_object(
      const std::string& object_key,
      const std::function<bool(const upload::VersionKey&, std::uint64_t)>& has_copies);
  // Call it with a complete list that began after every deletion had ended.
  void check_list(const history::List& list);

  [[nodiscard]] std::size_t count_expired_versions() const { return expired_keys_.size(); }

 private:
  struct RuleSet {
    catalog::RetentionRules rules;
    TimePoint start_time;
    TimePoint finish_time = kNever;  // Of its command, with any result.
    TimePoint end_time = kNever;     // A later command has set or shown other rules.
  };
  struct Version {
    storage::UploadState state;                       // Merged over all disks and all time.
    std::map<std::uint64_t, TimePoint> intent_times;  // By RemovalOrder::rules_revision.
  };

  void check_holds(const upload::VersionKey& key, const char* subject);
  void record_expiry(const upload::VersionKey& key, TimePoint intent_time);

  World& world_;
  AgeChecker& age_checker_;
  std::vector<catalog::Hold> holds_;
  std::vector<RuleSet> rule_sets_;
  TimePoint initial_end_time_ = kNever;  // As RuleSet::end_time, for the absence of rules.
  std::map<upload::VersionKey, Version> versions_;
  std::set<upload::VersionKey> expired_keys_;
};

}  // namespace haul::simulation
