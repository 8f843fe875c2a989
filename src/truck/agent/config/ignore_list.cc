#include "truck/agent/config/ignore_list.h"

#include <algorithm>

#include "base/rotated_name.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxPatternCount = 1024;

}  // namespace

Expected<> IgnoreList::add_pattern(std::string_view text, const PatternParser& parse) {
  if (entries_.size() == kMaxPatternCount) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the pattern {:?} exceeds the limit of {} patterns", text, kMaxPatternCount);
  }
  const bool is_negated = text.starts_with('!');
  return parse(text.substr(is_negated ? 1 : 0)).map([&](PathPattern pattern) {
    entries_.push_back({std::move(pattern), is_negated});
  });
}

bool IgnoreList::is_ignored(const std::string& path, bool is_directory) const {
  // The parts of a piped log are uploaded if that log is.
  const std::optional<std::string> log_path =
      is_directory || entries_.empty() ? std::nullopt : remove_rotation_time(path);
  const auto match = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.pattern.matches_entry(path, is_directory) ||
           (entry.is_negated && log_path && entry.pattern.matches_entry(*log_path, is_directory));
  });
  return match != entries_.rend() && !match->is_negated;
}

}  // namespace haul::agent
