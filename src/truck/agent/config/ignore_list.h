// The files and directories that the agent leaves alone, written as in .gitignore.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/path_pattern.h"

namespace haul::agent {

using PatternParser = std::function<Expected<PathPattern>(std::string_view)>;

class IgnoreList {
 public:
  // Fails with ErrorCause::kInvalidArgument for a pattern that would not match what it seems to.
  Expected<> add_pattern(std::string_view text, const PatternParser& parse = PathPattern::parse);
  // The last matching pattern decides. The caller does not descend into an ignored directory.
  [[nodiscard]] bool is_ignored(const std::string& path, bool is_directory) const;
  // True if is_ignored() selects the file at `path`, or a parent, that release 0.3.0 ignored. A
  // configuration does not tell for which release it was written, so no such file is expendable.
  [[nodiscard]] bool is_newly_selected(const std::string& path) const;

 private:
  struct Entry {
    PathPattern pattern;
    bool is_negated = false;
  };

  [[nodiscard]] bool selects_only_files(const Entry& entry, const std::string& directory) const;

  std::vector<Entry> entries_;
};

}  // namespace haul::agent
