#include "truck/agent/config/ignore_list.h"

#include <algorithm>
#include <span>

#include "base/rotated_name.h"
#include "truck/agent/core/spool_path.h"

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

// In ["*", "!*.mp4"], "*" would hide every subdirectory from the negation. A list that may name its
// directories, as ["*", "!video/", "!*.mp4"] does, keeps the others ignored.
bool IgnoreList::selects_only_files(const Entry& entry, const std::string& directory) const {
  if (entry.is_negated || entry.pattern.get_text() != "*") return false;
  bool may_match_below = false;
  for (const Entry& later : std::span(entries_).subspan(&entry - entries_.data() + 1)) {
    if (!later.is_negated) continue;
    const std::string& text = later.pattern.get_text();
    if (!get_base_name(text).starts_with('*')) return false;
    may_match_below |= later.pattern.may_match_below(directory + '/');
  }
  return may_match_below;
}

bool IgnoreList::is_ignored(const std::string& path, bool is_directory) const {
  // The parts of a piped log are uploaded if that log is.
  const std::optional<std::string> log_path =
      is_directory || entries_.empty() ? std::nullopt : remove_rotation_time(path);
  const auto match = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    if (is_directory && selects_only_files(entry, path)) return false;
    return entry.pattern.matches_entry(path, is_directory) ||
           (entry.is_negated && log_path && entry.pattern.matches_entry(*log_path, is_directory));
  });
  return match != entries_.rend() && !match->is_negated;
}

bool IgnoreList::is_newly_selected(const std::string& path) const {
  const auto is_new_entry = [this](const std::string& entry_path, bool is_directory) {
    const auto match = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
      return entry.pattern.matches_entry(entry_path, is_directory, MatchUnit::kByte);
    });
    return match != entries_.rend() && !match->is_negated && !is_ignored(entry_path, is_directory);
  };
  for (std::size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    if (is_new_entry(path.substr(0, end), /*is_directory=*/true)) return true;
  }
  return is_new_entry(path, /*is_directory=*/false);
}

}  // namespace haul::agent
