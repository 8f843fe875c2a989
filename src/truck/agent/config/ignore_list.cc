#include "truck/agent/config/ignore_list.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "truck/agent/core/spool_path.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxPatternCount = 1024;
constexpr std::size_t kMaxAlternativeCount = 16;

// Here * also matches slashes, so only the case of no directory needs another pattern.
std::vector<std::string> expand_double_asterisks(std::string_view text) {
  std::vector<std::string> alternatives{""};
  while (!text.empty() && alternatives.size() <= kMaxAlternativeCount) {
    const std::string_view component = text.substr(0, std::min(text.find('/'), text.size()) + 1);
    text.remove_prefix(component.size());
    for (std::size_t index = 0, count = alternatives.size(); index < count; ++index) {
      if (component == "**/") alternatives.push_back(alternatives[index]);
      alternatives[index] += component;
    }
  }
  return alternatives;
}

}  // namespace

Expected<> IgnoreList::add_pattern(std::string_view text) {
  const auto refuse_pattern = [text](std::string_view reason) {
    return make_error(ErrorCause::kInvalidArgument, "the pattern {:?} {}", text, reason);
  };
  const auto consume_prefix = [&](std::string_view prefix) {
    const bool has_prefix = text.starts_with(prefix);
    if (has_prefix) text.remove_prefix(prefix.size());
    return has_prefix;
  };
  while (!text.empty() && absl::ascii_isspace(text.back()) && !text.ends_with("\\ ")) {
    text.remove_suffix(1);
  }
  Pattern pattern{.is_negated = consume_prefix("!")};
  pattern.is_anchored = consume_prefix("./") || consume_prefix("/");
  pattern.needs_directory = text.ends_with('/');
  if (pattern.needs_directory) text.remove_suffix(1);
  pattern.is_anchored |= text.find('/') != std::string_view::npos;
  pattern.alternatives = expand_double_asterisks(text);

  const std::string components = fmt::format("/{}/", text);
  for (const std::string_view component : {"//", "/./", "/../"}) {
    if (components.find(component) != std::string::npos) return refuse_pattern("matches no file");
  }
  if (::fnmatch("*[!\\\\]{*,*}*", components.c_str(), 0) == 0) {
    return refuse_pattern("has braces, which are not expanded; list each alternative");
  }
  if (pattern.alternatives.size() > kMaxAlternativeCount) {
    return refuse_pattern("has more than four \"**\"");
  }
  if (patterns_.size() == kMaxPatternCount) {
    return refuse_pattern(fmt::format("exceeds the limit of {} patterns", kMaxPatternCount));
  }
  patterns_.push_back(std::move(pattern));
  return {};
}

bool IgnoreList::is_ignored(const std::string& path, bool is_directory) const {
  const auto match =
      std::find_if(patterns_.rbegin(), patterns_.rend(), [&](const Pattern& pattern) {
        const std::string subject = pattern.is_anchored ? path : get_base_name(path);
        return (is_directory || !pattern.needs_directory) &&
               std::ranges::any_of(pattern.alternatives, [&](const std::string& alternative) {
                 return ::fnmatch(alternative.c_str(), subject.c_str(), 0) == 0;
               });
      });
  return match != patterns_.rend() && !match->is_negated;
}

}  // namespace haul::agent
