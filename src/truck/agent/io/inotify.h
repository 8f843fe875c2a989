// The two uses of inotify: changes in the spool's directories, and writers that close one file.
#pragma once

#include <sys/inotify.h>

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace haul::agent {

// Returns false if there was no event.
bool read_inotify_events(const FileDescriptor& inotify,
                         const std::function<void(const inotify_event&)>& handler);

struct SpoolChanges {
  std::map<std::string, bool> paths;       // Whether each is a directory.
  std::vector<std::string> renamed_paths;  // The old path of each renamed or deleted file.
  bool has_lost_events = false;
  bool needs_scan = false;
};

// Thread-safe.
class DirectoryWatcher {
 public:
  // Returns false, and warns once, if the kernel refuses. Also false if it cannot see every writer.
  bool watch_directory(const FileDescriptor& descriptor, const std::string& directory);
  // Readable while there are changes; negative if inotify is unavailable.
  [[nodiscard]] int get_descriptor() const { return inotify_.get(); }
  SpoolChanges read_changes();
  // Whether a file has been renamed from `path` on a file system that may ignore case, where that
  // path can still lead to it. True until forget_former_path().
  bool is_former_path(const std::string& path);
  void forget_former_path(const std::string& path);

 private:
  FileDescriptor inotify_{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  std::mutex mutex_;
  std::map<int, std::string> directories_;
  std::set<int> caseless_watches_;
  std::set<std::string> former_paths_;
  bool has_warned_ = false;
};

// The kernel queues IN_CLOSE_WRITE before it stops counting the writer, so after a lease was
// granted the count includes every earlier writer. Thread-safe.
class WriteCloseCounter {
 public:
  // Returns a watch, which is negative and has set errno after a failure.
  int add_watch(const FileDescriptor& file);
  void remove_watch(int watch);
  std::uint64_t count_closes(int watch);

 private:
  struct Watch {
    std::size_t user_count = 0;
    std::uint64_t close_count = 0;
  };

  std::mutex mutex_;
  FileDescriptor inotify_;
  std::map<int, Watch> watches_;
  std::uint64_t overflow_count_ = 0;
};

}  // namespace haul::agent
