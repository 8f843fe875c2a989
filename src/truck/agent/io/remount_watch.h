// Notices another file system at spool_dir or state_dir. The agent's locks, watches and loaded
// state belong to the previous one, so it must then start again.
#pragma once

#include <filesystem>
#include <memory>

#include "base/disk.h"
#include "base/file_descriptor.h"
#include "os/runtime/event_loop.h"
#include "truck/source/job_scope.h"

namespace haul::agent {

class RemountWatch {
 public:
  // Blocks. Call it before the directories are used. The references must outlive the watch.
  RemountWatch(runtime::EventLoop& loop, Executor& executor,
               const std::filesystem::path& spool_directory,
               const std::filesystem::path& state_directory);

  [[nodiscard]] bool has_remount() const { return has_remount_; }
  // Blocks. The former spool directory if a mount has covered it, and otherwise invalid.
  // Precondition: has_remount().
  [[nodiscard]] FileDescriptor take_covered_spool();

 private:
  class Directories;

  std::shared_ptr<Directories> directories_;  // A job's while `is_checking_`.
  bool is_checking_ = false;
  bool has_remount_ = false;
  upload::JobScope jobs_;
  runtime::EventLoop::Registration timer_;
};

// Blocks for a bounded time if a mount has once covered the present `state_directory`. Returns
// false after SIGINT or SIGTERM.
bool wait_for_state_mount(const std::filesystem::path& state_directory);

}  // namespace haul::agent
