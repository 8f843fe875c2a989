// Which files go first, and over which links.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace haul::agent {

enum class LinkPolicy : std::uint8_t { kAny, kPreferUnmetered, kUnmeteredOnly };

std::string_view to_string(LinkPolicy policy);

// Files of one class share a connection. Classes sort by descending priority.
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

struct Rule {
  std::string pattern;
  UploadClass upload_class;
  // The age of a file at which its link policy becomes LinkPolicy::kAny.
  std::optional<Duration> deadline;
  // How long a file must be unmodified before its upload starts.
  Duration settle_time = kDefaultSettleTime;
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
