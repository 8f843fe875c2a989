// A spool directory over which another file system has been mounted. Its unsaved logs continue in
// the new spool, since no path leads to them any more.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/file_descriptor.h"
#include "truck/agent/state/handover.h"

namespace haul::agent {

// Thread-safe; the methods block.
class CoveredSpool {
 public:
  // `logs` are those of the last agent of `directory`, which has ended.
  CoveredSpool(FileDescriptor directory, std::vector<OpenLog> logs);

  // Call it before an agent loads the captures of `spool_directory`. A capture that does not fit
  // stays where it is.
  void move_captures(const std::filesystem::path& spool_directory) const;
  // Only the first call returns them.
  std::vector<OpenLog> take_logs();
  // Deletes `source`, which is saved and closed, if it is one of those logs.
  void remove_saved_log(SpoolFile& source) const;

 private:
  FileDescriptor directory_;
  std::filesystem::path path_;  // Through `directory_`.
  std::vector<std::string> log_paths_;
  std::mutex mutex_;
  std::vector<OpenLog> logs_;
};

}  // namespace haul::agent
