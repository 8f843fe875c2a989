// The files and directories that the agent leaves alone, written as in .gitignore.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"

namespace haul::agent {

class IgnoreList {
 public:
  // Fails with ErrorCause::kInvalidArgument for a pattern that would not match what it seems to.
  Expected<> add_pattern(std::string_view text);
  // The last matching pattern decides. The caller does not descend into an ignored directory.
  [[nodiscard]] bool is_ignored(const std::string& path, bool is_directory) const;

 private:
  struct Pattern {
    std::vector<std::string> alternatives;  // With and without each "**/".
    bool is_anchored = false;               // Applies to the path instead of the base name.
    bool is_negated = false;
    bool needs_directory = false;
  };

  std::vector<Pattern> patterns_;
};

}  // namespace haul::agent
