// Moves another program's file into the spool. Every function blocks.
#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "truck/source/readable_file.h"

namespace haul::local {

struct MoveTarget {
  std::filesystem::path spool_directory;
  std::string path;  // Relative to it, and without an empty, "." or ".." component.
  // Of the agent, which must be able to read and remove the file.
  std::uint32_t user_id = 0;
  std::uint32_t group_id = 0;
};

// Runs just before the file appears in the spool with `stat`. An error prevents that.
using MoveAnnouncer =
    std::function<Expected<>(const upload::FileStat& source_stat, const upload::FileStat& stat)>;

// Durable once it succeeds. It replaces no file, and fails with kUnavailable if the path is taken.
// `is_moved` is set once the spool has the file, even if a later step fails.
Expected<> move_file(const std::filesystem::path& source_path, const MoveTarget& target,
                     const MoveAnnouncer& announce, bool& is_moved);

}  // namespace haul::local
