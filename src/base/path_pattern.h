// The one syntax of rules, requests and ignore lists. See "Patterns" in docs/agent.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace haul {

// What "?" and a bracket expression match. Release 0.3.0 compared bytes, and a rule that was
// written for it must delete no further file.
enum class MatchUnit : std::uint8_t { kCodePoint, kByte };

// Paths are relative to the spool. A default instance matches nothing.
class PathPattern {
 public:
  PathPattern() = default;
  // Precondition: parse() accepts `literal`.
  PathPattern(const char* literal);  // NOLINT(google-explicit-constructor)

  // Fails with kInvalidArgument, naming the construct, if `text` would not match what it seems to.
  static Expected<PathPattern> parse(std::string_view text);

  // Reads `text` without any expansion or check, as release 0.2 did.
  static PathPattern from_glob(std::string_view text);

  // Tests one directory entry, without its parents. `path` has no final slash.
  [[nodiscard]] bool matches_entry(const std::string& path, bool is_directory,
                                   MatchUnit unit = MatchUnit::kCodePoint) const;
  // Also true below a directory that the pattern names with a final slash or without a wildcard.
  [[nodiscard]] bool matches_file(const std::string& path,
                                  MatchUnit unit = MatchUnit::kCodePoint) const;
  // The same, but only a final slash names a directory: "core" may mean the files of that name.
  [[nodiscard]] bool matches_file_explicitly(const std::string& path,
                                             MatchUnit unit = MatchUnit::kCodePoint) const;
  // matches_file() for an upload's name, which may be absolute or have redundant components. A
  // rotated part of `haul log` also matches by the name of its log.
  [[nodiscard]] bool matches_name(const std::string& name) const;
  // False only if no file below `directory`, which is empty or ends in a slash, can match.
  [[nodiscard]] bool may_match_below(std::string_view directory) const;
  // One fnmatch(3) pattern for the base name or, with a slash, the path, as release 0.2 reads it.
  // It is the text itself if that needs no expansion, and may otherwise match further files.
  [[nodiscard]] std::string make_covering_glob() const;
  // Such patterns that together match what matches_file() does, or matches_file_explicitly().
  [[nodiscard]] std::vector<std::string> list_equivalent_globs(bool is_explicit) const;
  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  struct Glob {
    std::string text;          // For fnmatch(3), where * also matches slashes.
    bool is_anchored = false;  // Applies to the path instead of the base name.
    bool needs_directory = false;

    [[nodiscard]] bool has_wildcard() const;
    [[nodiscard]] bool matches_path(const std::string& path, MatchUnit unit) const;
    [[nodiscard]] bool matches_parent(const std::string& path, MatchUnit unit) const;
  };

  static Glob parse_glob(std::string_view text);

  std::string text_;
  std::vector<Glob> globs_;  // With and without each "**/" of each alternative.
};

}  // namespace haul
