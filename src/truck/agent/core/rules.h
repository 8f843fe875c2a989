// Which files go first, and over which links.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/path_pattern.h"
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
  bool is_raised =
      false;  // The priority comes from a request or a submission, so it gives no use of a reserve.

  bool operator==(const UploadClass&) const = default;
  bool operator<(const UploadClass& other) const {
    return std::tie(other.priority, link_policy, is_raised) <
           std::tie(priority, other.link_policy, other.is_raised);
  }
};

inline constexpr Duration kDefaultSettleTime = 2s;
// Lets an urgent file overtake the backlog within 2 s, handshake included.
inline constexpr Duration kUrgentSettleTime = 250ms;
// For followed files, and for files with a temporary name.
inline constexpr Duration kLongSettleTime = 1h;

struct Rule {
  PathPattern pattern;
  UploadClass upload_class;
  // The age of a file at which its link policy becomes LinkPolicy::kAny.
  std::optional<Duration> deadline;
  // How long a file must be unmodified before it counts as finished.
  Duration settle_time = kDefaultSettleTime;
  bool follows = false;        // The upload starts while the file is still written.
  bool is_expendable = false;  // The file may be deleted unsaved when the spool is short of space.
  bool is_on_request = false;  // The file stays in the spool until a request matches it.
  std::optional<Duration> segment_duration;  // Of the recording in each file.
  std::optional<Duration> max_age;  // In run time, after which an expendable file is deleted.
  bool captures = true;             // A followed file is uploaded from a copy, if there is space.
};

// While `haul log` writes NAME, an empty file with this prefix and that base name lies beside it.
inline constexpr std::string_view kPipedLogMarkerPrefix = ".haul-log-";

struct RuleSet {
  std::vector<Rule> rules;
  Rule default_rule;
  // By name. Learned from the spool, so it grows while the configuration is constant.
  mutable std::map<std::string, Rule> piped_log_rules;

  // The first rule that matches, or the default. A rotated file of `haul log` also has its log's
  // name.
  [[nodiscard]] const Rule& find_rule(const std::string& name) const;
  // From now on `name` is followed, with the other settings of its rule, unless it needs a request.
  void add_piped_log(const std::string& name) const;
};

}  // namespace haul::agent
