// Notices the mounts and unmounts below the spool directory, which inotify does not report.
#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "os/runtime/event_loop.h"

namespace haul::agent {

class MountWatch {
 public:
  // Blocks. `loop` must outlive the watch, which has no effect without /proc.
  MountWatch(runtime::EventLoop& loop, const std::filesystem::path& spool_directory,
             std::function<void()> change_handler);

 private:
  // The lines of the mount table for the mount points below the spool.
  [[nodiscard]] std::vector<std::string> read_mounts() const;

  std::string prefix_;
  FileDescriptor table_;
  std::vector<std::string> mounts_;
  runtime::EventLoop::Registration registration_;
};

}  // namespace haul::agent
