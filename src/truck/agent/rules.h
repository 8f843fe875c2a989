// Which files go first, and over which links.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "upload/client/link_policy.h"

namespace haul::agent {

using upload::LinkPolicy;
// This priority may use the reserve of each quota.
using upload::kMaxPriority;

// Files of one class share a queue. Classes sort by descending priority.
struct UploadClass {
  std::uint8_t priority = 0;
  LinkPolicy link_policy = LinkPolicy::kAny;

  bool operator==(const UploadClass&) const = default;
  bool operator<(const UploadClass& other) const {
    return std::pair(other.priority, link_policy) < std::pair(priority, other.link_policy);
  }
};

inline constexpr Duration kDefaultSettleTime = 2s;
// Lets an urgent file overtake the backlog within 2 s, handshake included.
inline constexpr Duration kUrgentSettleTime = 250ms;
// For followed files, and for files with a temporary name.
inline constexpr Duration kLongSettleTime = 1h;

struct Rule {
  std::string pattern;
  UploadClass upload_class;
  // The age of a file at which its link policy becomes LinkPolicy::kAny.
  std::optional<Duration> deadline;
  // How long a file must be unmodified before it counts as finished.
  Duration settle_time = kDefaultSettleTime;
  bool follows = false;        // The upload starts while the file is still written.
  bool is_expendable = false;  // The file may be deleted unsaved when the spool is short of space.
};

// A shell pattern. Without a slash it applies to the base name; with one, to the whole of `name`,
// where * also matches slashes.
bool matches_pattern(const std::string& pattern, const std::string& name);

struct RuleSet {
  std::vector<Rule> rules;
  Rule default_rule;

  // The first rule that matches, or the default.
  [[nodiscard]] const Rule& find_rule(const std::string& name) const;
};

}  // namespace haul::agent
