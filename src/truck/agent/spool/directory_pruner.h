// Deletes the empty directories that a recorder leaves behind.
#pragma once

#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// A recorder may rely on an empty directory. Without SpoolPolicy::empty_directory_timeout, the
// pruner therefore acts only when directories threaten to exhaust the inodes or the inotify
// watches, and only on a series of numbered siblings, of which it keeps the one used last.
class DirectoryPruner {
 public:
  explicit DirectoryPruner(SpoolContext& context) : context_(context) {}

  // See ScanObserver.
  void handle_directory(const std::string& directory, bool is_changed);
  void handle_scan_end(TimePoint start_time);
  // Call it about once a second.
  void prune_directories(const SpoolSpace& space);

 private:
  struct Directory {
    TimePoint use_time;
    TimePoint observation_time;
    bool is_occupied = false;  // The last attempt to remove it failed.
  };

  [[nodiscard]] std::set<std::string> list_series_members() const;

  SpoolContext& context_;
  std::map<std::string, Directory> directories_;
  std::size_t job_count_ = 0;
  upload::JobScope jobs_{context_.jobs.make_executor(JobPurpose::kPrune, 0, 0)};
};

}  // namespace haul::agent
