// Holds and retention rules: what may not be deleted, and what is deleted without an order.
#pragma once

#include <string>
#include <vector>

#include "base/path_pattern.h"
#include "base/time.h"
#include "server/catalog/catalog.h"

namespace haul::catalog {

inline constexpr std::size_t kMaxCaseIdSize = 128;
inline constexpr std::size_t kMaxHoldCountPerTruck = 1000;
inline constexpr std::size_t kMaxRetentionRuleCount = 256;
inline constexpr std::size_t kMaxRetentionFileSize = 64 * kKibibyte;
// A lower max_age needs the operator's confirmation.
inline constexpr Duration kShortMaxAge = 24h;

// Protects the matching versions of one truck, also those that are saved later.
struct Hold {
  std::string case_id;
  std::string truck;
  std::string name_prefix;
  // Of the recording, since 1970.
  std::optional<std::int64_t> since_ns;
  std::optional<std::int64_t> until_ns;
  // These two are for people.
  std::string operator_name;
  std::int64_t unix_seconds = 0;
  std::uint64_t reserved_revision = 0;  // Of its record; a read sets it.

  // A recording whose start or end is unknown extends without limit in that direction.
  // A rotated part of `haul log` also matches by the name of its log, and a name that starts with
  // "./" or "/" by its relative path.
  [[nodiscard]] bool covers_version(const CatalogEntry& entry) const;
  // The name of every version that it covers starts with exactly one of these.
  [[nodiscard]] std::vector<std::string> list_name_prefixes() const;

  HAUL_FIELDS(case_id, truck, name_prefix, since_ns, until_ns, operator_name, unix_seconds,
              reserved_revision)
  bool operator==(const Hold&) const = default;
};

Expected<> validate_case_id(const std::string& case_id);
// It changes whenever an addition or a release of one of `holds` begins.
std::string compute_hold_tag(const std::vector<Hold>& holds);
// Sorted and distinct.
std::vector<std::string> list_holding_cases(const std::vector<Hold>& holds,
                                            const CatalogEntry& entry);

// The versions that a new hold matches.
struct HoldResult {
  std::uint64_t version_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t earlier_removal_count = 0;
  // Their deletion was in progress, and was decided before the hold.
  std::vector<upload::VersionKey> deleted_keys;
};

struct RetentionRule {
  PathPattern pattern;
  std::chrono::milliseconds max_age{};

  // `entry` and `now_unix_seconds` are from a list with hidden versions.
  [[nodiscard]] bool has_expired(const CatalogEntry& entry, std::int64_t now_unix_seconds) const;
};

// A revision is a ballot, whose low bits tell the proposers of one round apart. Those of release
// 0.3.0 are rounds.
inline constexpr int kPolicyRoundShift = 32;
inline std::uint64_t get_policy_round(std::uint64_t revision) {
  return revision >> kPolicyRoundShift == 0 ? revision : revision >> kPolicyRoundShift;
}

struct RetentionRules {
  std::vector<RetentionRule> rules;
  std::uint64_t revision = 0;  // 0 until the first change. Its decimal digits are their tag.
  std::string operator_name;
  std::int64_t unix_seconds = 0;
  // Release 0.3.0 has stored them. They delete nothing that its narrower matching would keep.
  bool has_bytewise_patterns = false;

  // The index of the first rule that matches `entry`, unless that is removed.
  [[nodiscard]] std::optional<std::size_t> find_rule(const CatalogEntry& entry) const;
};

// Without the revision.
std::string encode_retention_rules(const RetentionRules& rules);
Expected<RetentionRules> decode_retention_rules(const std::string& content);

// Of one server, since its process started.
struct RetentionStatistics {
  std::uint64_t pass_count = 0;
  std::uint64_t deleted_version_count = 0;
  std::uint64_t deleted_byte_count = 0;
  std::string failure;  // Empty once a pass has had none.
};

// A change succeeds once two replicas, and the archive if there is one, have it. After a failure it
// may take effect until the next change or read succeeds.
//
// A change whose caller has stopped waiting may not have begun yet. It fails if another change has
// begun since `expected_tag` was read. The tag of a reservation also expires with the next read.
class Policy {
 public:
  using Tag = std::optional<std::string>;

  virtual ~Policy() = default;

  // Each returns the tag for that change.
  virtual void reserve_hold(Hold hold, Callback<std::string> callback) = 0;
  virtual void reserve_release(std::string case_id, Callback<std::string> callback) = 0;
  virtual void reserve_retention(Callback<std::string> callback) = 0;

  // After a success, nothing that `hold` covers is deleted. See models/decision.m.
  virtual void add_hold(Hold hold, Tag expected_tag, Callback<HoldResult> callback) = 0;
  void add_hold(Hold hold, Callback<HoldResult> callback) {
    add_hold(std::move(hold), std::nullopt, std::move(callback));
  }
  // By truck and case.
  virtual void list_holds(Callback<std::vector<Hold>> callback) = 0;
  // Returns the released ones. Fails with kNotFound if the case has none.
  virtual void release_holds(std::string case_id, Tag expected_tag,
                             Callback<std::vector<Hold>> callback) = 0;

  virtual void set_retention(RetentionRules rules, Tag expected_tag,
                             Callback<RetentionRules> callback) = 0;
  virtual void get_retention(Callback<RetentionRules> callback) = 0;
  [[nodiscard]] virtual RetentionStatistics get_retention_statistics() const = 0;
};

}  // namespace haul::catalog
