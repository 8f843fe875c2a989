// Finds the copies that a rotation has made of a log outside the spool, as with logrotate's
// `olddir`.
#pragma once

#include <filesystem>

#include "truck/agent/core/capture_file_system.h"
#include "truck/agent/io/moved_logs.h"

namespace haul::agent {

struct CopySearch {
  LogSearch search;
  // Files, or directories of files. Each `olddir` in them is searched, and its block names its
  // logs.
  std::vector<std::filesystem::path> logrotate_paths{"/etc/logrotate.conf", "/etc/logrotate.d"};

  // A CopyFinder. It also searches three levels below the parent of the spool, on one file system.
  void operator()(const CopyQuery& query, const CopyVisitor& visitor) const;
};

}  // namespace haul::agent
