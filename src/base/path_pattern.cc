#include "base/path_pattern.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <utility>

#include "base/rotated_name.h"
#include "base/utf8_glob.h"

namespace haul {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kMaxPatternSize = 4096;
constexpr std::size_t kMaxGlobCount = 64;
constexpr std::size_t kNoIndex = std::string_view::npos;
constexpr std::string_view kWildcards = "*?[\\";

// The notations of other programs, each as an fnmatch(3) pattern for the unescaped text.
constexpr std::array<std::pair<const char*, const char*>, 9> kForeignNotations{{
    {"!*", R"(starts with "!", which negates only in spool.ignore; write "\!" for that character)"},
    {"*[@+!?*](*|*)*", R"(has an extended glob; write "{a,b}" for alternatives)"},
    {"*!(\\**)*", "has an extended glob, which cannot negate here"},
    {"*{[[:alnum:]]*..[[:alnum:]]*}*", R"(has a range in braces; write "[1-4]" or "{1,2,3,4}")"},
    {"^*\\**", R"(is a regular expression; expected a form such as "video/*.mp4")"},
    {"*\\**$", R"(is a regular expression; expected a form such as "video/*.mp4")"},
    {"\\~/*", "must be relative to the spool directory"},
    {"*.(*|*)*", R"x(has alternatives in parentheses; write "{a,b}")x"},
    {"*\\*.{[[:alnum:]]*}", R"(has braces without a comma; write "*.mp4" or "*.{mp4,mkv}")"},
}};
// Likewise, for several patterns in one string.
constexpr std::array kListNotations{R"(*\**[,;| ]\*.*)", R"(*/\*[,;| ]*[[:alnum:]]/*)",
                                    R"(*/[,;|]*[[:alnum:]]/*)",
                                    R"(*\*.[[:alnum:]]*[,;|]*[[:alnum:]]/*)"};

// The index after the character, escape or bracket expression at `index`.
std::size_t skip_element(std::string_view text, std::size_t index) {
  if (text[index] == '\\') return index + 2;
  if (text[index] != '[') return index + 1;
  std::size_t end = index + 1;
  if (end < text.size() && (text[end] == '!' || text[end] == '^')) ++end;
  for (const std::size_t first = end; end < text.size(); end += text[end] == '\\' ? 2 : 1) {
    if (text[end] == ']' && end > first) return end + 1;
  }
  return index + 1;
}

// Replaces each escape and bracket expression by one character without a meaning.
std::string mask_quoted_elements(std::string_view text) {
  std::string masked;
  for (std::size_t index = 0, end = 0; index < text.size(); index = end) {
    end = skip_element(text, index);
    masked += end == index + 1 ? text[index] : '_';
  }
  return masked;
}

// The indexes of the braces and commas of the first group that ends and has a comma, or none.
std::vector<std::size_t> find_brace_group(std::string_view text) {
  std::vector<std::vector<std::size_t>> open_groups;
  for (std::size_t index = 0; index < text.size(); index = skip_element(text, index)) {
    if (text[index] == '{') open_groups.emplace_back();
    if (open_groups.empty() || "{,}"sv.find(text[index]) == kNoIndex) continue;
    open_groups.back().push_back(index);
    if (text[index] != '}') continue;
    if (open_groups.back().size() > 2) return open_groups.back();
    open_groups.pop_back();
  }
  return {};
}

// Stops once it has more than kMaxGlobCount results, as does expand_double_asterisks().
void expand_braces(std::string_view text, std::vector<std::string>& results) {
  const std::vector<std::size_t> group = find_brace_group(text);
  if (group.empty()) results.emplace_back(text);
  for (std::size_t index = 1; index < group.size() && results.size() <= kMaxGlobCount; ++index) {
    const std::size_t start = group[index - 1] + 1;
    const std::string_view choice = text.substr(start, group[index] - start);
    std::string_view trimmed = choice.substr(index > 1 && choice.starts_with(' ') ? 1 : 0);
    if (trimmed.ends_with(' ') && !trimmed.ends_with("\\ ") &&
        text.substr(group[index]).starts_with(", "))
      trimmed.remove_suffix(1);
    expand_braces(fmt::format("{}{}{}", text.substr(0, group.front()), trimmed,
                              text.substr(group.back() + 1)),
                  results);
  }
}

// Since * also matches slashes, only the case of no directory needs another pattern.
std::vector<std::string> expand_double_asterisks(std::string_view text) {
  std::vector<std::string> results{""};
  while (!text.empty() && results.size() <= kMaxGlobCount) {
    const std::string_view component = text.substr(0, std::min(text.find('/'), text.size()) + 1);
    text.remove_prefix(component.size());
    for (std::size_t index = 0, count = results.size(); index < count; ++index) {
      if (component == "**/") results.push_back(results[index]);
      results[index] += component;
    }
  }
  return results;
}

std::vector<std::string> list_alternatives(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back()) && !text.ends_with("\\ "))
    text.remove_suffix(1);
  std::vector<std::string> alternatives;
  expand_braces(text, alternatives);
  return alternatives;
}

// `glob` has no braces with commas, and no initial or final slash. Returns null if it is valid.
const char* find_defect(const std::string& glob, bool needs_directory) {
  const std::string components = fmt::format("/{}/", glob);
  for (const std::string_view part : {"//"sv, "/./"sv, "/../"sv, "\0"sv}) {
    if (components.find(part) != kNoIndex)
      return R"(matches no file, since it has a NUL or an empty, "." or ".." component)";
  }
  if ((glob.size() - glob.find_last_not_of('\\')) % 2 == 0) return "ends in a backslash";
  const std::string masked = mask_quoted_elements(glob);
  for (const auto& [notation, defect] : kForeignNotations) {
    if (::fnmatch(notation, masked.c_str(), 0) == 0) return defect;
  }
  if (glob.find(".*\\.") != kNoIndex || (glob.find("\\.") != kNoIndex && masked.ends_with('$')))
    return kForeignNotations[4].second;
  for (const char* notation : kListNotations) {
    if (::fnmatch(notation, (needs_directory ? masked + '/' : masked).c_str(), 0) == 0)
      return R"(is a list; write "*.{mp4,mkv}" or "{video,audio}/*" for alternatives)";
  }
  return nullptr;
}

// Reads an initial "^" as an anchor, and a backslash between names as a slash. Either may also be
// meant literally, so the result is a further glob.
std::string translate_foreign_path(std::string text) {
  if (text.starts_with('^') && text.size() > 1 && absl::ascii_isalnum(text[1])) text[0] = '/';
  for (std::size_t index = 0, end = 0; index + 1 < text.size(); index = end) {
    end = skip_element(text, index);
    if (index > 0 && text[index] == '\\' && absl::ascii_isalnum(text[index - 1]) &&
        (text[index + 1] == '*' || absl::ascii_isalnum(text[index + 1])))
      text[index] = '/';
  }
  return text;
}

// The end that all `globs` share after `start_index`, up to an escape or a bracket.
std::string find_common_suffix(const std::vector<std::string>& globs, std::size_t start_index) {
  std::string suffix = globs.front().substr(start_index);
  suffix.erase(0, suffix.find_last_of("[]\\") + 1);
  for (const std::string& glob : globs) {
    while (!std::string_view(glob).substr(start_index).ends_with(suffix)) suffix.erase(0, 1);
  }
  return suffix.erase(0, suffix.find_first_not_of('*'));
}

// A glob that matches what any of `globs` matches: their characters by position, up to a wildcard
// that they do not share, and their common end.
std::string merge_globs(const std::vector<std::string>& globs) {
  if (globs.size() == 1) return globs.front();
  std::string merged;
  for (std::size_t index = 0;; ++index) {
    std::string characters;
    for (const std::string& glob : globs) {
      const char character = index < glob.size() ? glob[index] : '\0';
      if (characters.find(character) == kNoIndex) characters += character;
    }
    if (characters == "\0"sv) return merged;
    if (characters.find_first_of(characters.size() == 1 ? "[\\"sv : "*?[]\\!^-\0"sv) != kNoIndex)
      return merged + '*' + find_common_suffix(globs, index);
    merged += characters.size() == 1 ? characters : '[' + characters + ']';
  }
}

// Release 0.2 compares a glob with the path only if it has a slash. No path starts with one, so it
// is harmless as a further choice for the first character.
void add_path_globs(std::string_view glob, std::vector<std::string>& results) {
  if (glob.empty()) return;
  const std::size_t end = std::min(skip_element(glob, 0), glob.size());
  const std::string_view rest = glob.substr(end);
  if (glob.find('/') != kNoIndex) {
    results.emplace_back(glob);
  } else if (glob[0] == '*') {
    results.push_back(fmt::format("[!/]{}", glob));
    add_path_globs(rest, results);
  } else if (glob[0] == '?') {
    results.push_back(fmt::format("[!/]{}", rest));
  } else if (glob[0] == '[' && end > 1) {
    const std::size_t index = end - (glob[end - 2] == '-' ? 2 : 1);
    results.push_back(fmt::format("{}/{}", glob.substr(0, index), glob.substr(index)));
  } else {
    results.push_back(fmt::format("[/\\{}]{}", glob[end - 1], rest));
  }
}

}  // namespace

PathPattern::PathPattern(const char* literal) : PathPattern(parse(literal).value()) {}

PathPattern::Glob PathPattern::parse_glob(std::string_view text) {
  Glob glob{.needs_directory = text.ends_with('/')};
  if (glob.needs_directory) text.remove_suffix(1);
  glob.is_anchored = text.find('/') != kNoIndex;
  glob.text = text.substr(text.starts_with("./") || text.starts_with('/') ? text.find('/') + 1 : 0);
  return glob;
}

Expected<PathPattern> PathPattern::parse(std::string_view text) {
  if (text.size() > kMaxPatternSize) {
    return make_error(ErrorCause::kInvalidArgument, "the pattern has {} bytes, expected at most {}",
                      text.size(), kMaxPatternSize);
  }
  PathPattern pattern;
  pattern.text_ = text;
  const std::vector<std::string> alternatives = list_alternatives(text);
  for (const std::string& alternative : alternatives) {
    const Glob glob = parse_glob(alternative);
    if (const char* defect = find_defect(glob.text, glob.needs_directory))
      return make_error(ErrorCause::kInvalidArgument, "the pattern {:?} {}", text, defect);
    for (std::string& expansion : expand_double_asterisks(glob.text))
      pattern.globs_.push_back({std::move(expansion), glob.is_anchored, glob.needs_directory});
    if (const std::string path = translate_foreign_path(alternative); path != alternative)
      pattern.globs_.push_back(parse_glob(path));
    if (pattern.globs_.size() > kMaxGlobCount) {
      return make_error(ErrorCause::kInvalidArgument,
                        R"(the braces and "**" of the pattern {:?} have more than {} combinations)",
                        text, kMaxGlobCount);
    }
  }
  // A name may contain the braces or the spaces themselves.
  if (alternatives.front() != text) pattern.globs_.push_back(parse_glob(text));
  return pattern;
}

PathPattern PathPattern::from_glob(std::string_view text) {
  PathPattern pattern;
  pattern.text_ = text;
  pattern.globs_.push_back(parse_glob(text));
  return pattern;
}

bool PathPattern::Glob::has_wildcard() const {
  return text.find_first_of("*?[", text.starts_with("**/") ? 3 : 0) != kNoIndex;
}

bool PathPattern::Glob::matches_path(const std::string& path, MatchUnit unit) const {
  // For a path without a slash, npos + 1 is 0.
  const char* subject = &path[is_anchored ? 0 : path.rfind('/') + 1];
  if (unit == MatchUnit::kByte) return ::fnmatch(text.c_str(), subject, 0) == 0;
  return matches_utf8_glob(text.c_str(), subject) ||
         (has_non_ascii_byte(subject) &&
          matches_utf8_glob(compose_accents(text).c_str(), compose_accents(subject).c_str()));
}

bool PathPattern::matches_entry(const std::string& path, bool is_directory, MatchUnit unit) const {
  return std::ranges::any_of(globs_, [&](const Glob& glob) {
    return (is_directory || !glob.needs_directory) && glob.matches_path(path, unit);
  });
}

bool PathPattern::Glob::matches_parent(const std::string& path, MatchUnit unit) const {
  for (std::size_t end = path.find('/'); end != kNoIndex; end = path.find('/', end + 1)) {
    if (matches_path(path.substr(0, end), unit)) return true;
  }
  return false;
}

bool PathPattern::matches_file_explicitly(const std::string& path, MatchUnit unit) const {
  return std::ranges::any_of(globs_, [&](const Glob& glob) {
    return glob.needs_directory ? glob.matches_parent(path, unit) : glob.matches_path(path, unit);
  });
}

bool PathPattern::matches_file(const std::string& path, MatchUnit unit) const {
  return matches_file_explicitly(path, unit) || std::ranges::any_of(globs_, [&](const Glob& glob) {
           return !glob.has_wildcard() && glob.matches_parent(path, unit);
         });
}

bool PathPattern::matches_name(const std::string& name) const {
  const auto matches_file_or_log = [this](const std::string& path) {
    if (matches_file(path)) return true;
    const std::optional<std::string> log_name = remove_rotation_time(path);
    return log_name && matches_file(*log_name);
  };
  if (matches_file_or_log(name)) return true;
  return (name.starts_with('/') || name.find("./") != kNoIndex || name.find("//") != kNoIndex) &&
         matches_file_or_log(std::filesystem::path(name).lexically_normal().relative_path());
}

bool PathPattern::may_match_below(std::string_view directory) const {
  return std::ranges::any_of(globs_, [&](const Glob& glob) {
    const std::size_t wildcard_index = glob.text.find_first_of(kWildcards);
    const std::string prefix =
        wildcard_index == kNoIndex ? glob.text + '/' : glob.text.substr(0, wildcard_index);
    const auto is_on_path = [](std::string_view left, std::string_view right) {
      return left.starts_with(right) || right.starts_with(left);
    };
    return !glob.is_anchored || is_on_path(prefix, directory) ||
           is_on_path(compose_accents(prefix), compose_accents(directory));
  });
}

std::vector<std::string> PathPattern::list_equivalent_globs(bool is_explicit) const {
  std::vector<std::string> results;
  for (const Glob& glob : globs_) {
    if (!glob.needs_directory)
      glob.is_anchored ? add_path_globs(glob.text, results) : results.push_back(glob.text);
    if (!glob.needs_directory && (is_explicit || glob.has_wildcard())) continue;
    // In a base name, an inner * must not match a slash, which one glob cannot express.
    if (is_explicit && !glob.is_anchored && glob.text.find('*', 1) < glob.text.size() - 1) continue;
    results.push_back(glob.text + "/*");
    if (!glob.is_anchored) results.push_back("*/" + results.back());
  }
  return results;
}

std::string PathPattern::make_covering_glob() const {
  std::vector<Glob> globs;
  for (const std::string& alternative : list_alternatives(text_))
    globs.push_back(parse_glob(alternative));
  const bool needs_path = std::ranges::any_of(
      globs, [](const Glob& glob) { return glob.is_anchored || glob.needs_directory; });
  std::vector<std::string> texts;
  texts.reserve(globs.size());
  for (const Glob& glob : globs) {
    texts.push_back(fmt::format("{}{}{}", needs_path && !glob.is_anchored ? "*" : "",
                                absl::StrReplaceAll(glob.text, {{"**/", "*"}}),
                                glob.needs_directory ? "/*" : ""));
  }
  std::string merged = merge_globs(texts);
  if (!needs_path || texts.size() == 1 || merged.find('/') != kNoIndex) return merged;
  // Without a slash, the start of a path would be compared with base names. No path starts with
  // one, so it is harmless as a further choice for the first character.
  if (merged.starts_with('[')) return "[/" + merged.substr(1);
  return absl::ascii_isalnum(merged[0]) ? fmt::format("[/{}]{}", merged[0], merged.substr(1)) : "*";
}

}  // namespace haul
