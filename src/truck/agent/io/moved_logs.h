// Finds the logs again that had left the spool before the process started.
#pragma once

#include <filesystem>

#include "truck/agent/config/ignore_list.h"
#include "truck/agent/io/posix_spool_file.h"
#include "truck/agent/state/handover.h"

namespace haul::agent {

struct LogSearch {
  std::filesystem::path spool_directory;
  DescriptorCloser close_descriptor;
  IgnoreList ignore_list;
  std::filesystem::path saved_directory;  // May be empty.
};

// Blocks. Whether the canonical `path` has a rotated name of the log, no scan will find it, and the
// agent itself has not moved it there.
bool is_rotated_out_of_spool(const LogSearch& search, const std::string& path,
                             const std::string& log_name);

// Blocks. Opens each log that is no longer at its path in the spool: through another process's
// descriptor if it is deleted, in the directory of its `moved_path`, or else in the directories of
// the spool's file system, the nearest first.
std::vector<OpenLog> reopen_logs(const LogSearch& search,
                                 const std::vector<LogLocation>& locations);

}  // namespace haul::agent
