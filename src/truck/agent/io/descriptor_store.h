// Duplicates of the logs' descriptors in systemd's file descriptor store, which outlives a killed
// process. See sd_notify(3) and sd_listen_fds(3).
#pragma once

#include <mutex>

#include "base/file_descriptor.h"
#include "truck/agent/state/handover.h"

namespace haul::agent {

struct InheritedLog {
  FileDescriptor descriptor;
  OpenLog log;  // Without `file`.
};

// Each log is stored together with a file in memory that describes it. Has no effect without
// NOTIFY_SOCKET. Thread-safe, and does not block.
class DescriptorStore {
 public:
  // Reads the environment, so construct it once, before any thread starts.
  DescriptorStore();

  // Each stays in the store until remove_descriptor().
  std::vector<InheritedLog> take_inherited_logs();
  // Replaces the logs of the previous call, and repeats what has failed.
  void store_logs(const std::vector<OpenLog>& logs);
  // Adds one log, or updates its description.
  void store_log(const OpenLog& log);
  // Call it before closing `descriptor`, since a duplicate keeps the blocks of a deleted file.
  void remove_descriptor(int descriptor);
  // Leaves `descriptor` in the store for the next process, even after remove_descriptor().
  void retain_descriptor(int descriptor);

 private:
  struct Entry {
    std::string name;
    FileDescriptor description_file;
    std::string description;
    bool is_inherited = false;  // Until store_logs() gets it.
  };

  void adopt_descriptors();
  void store_descriptor(int descriptor, const std::string& description);
  [[nodiscard]] bool send_message(std::string text, std::span<const int> descriptors = {}) const;
  void send_removals();

  FileDescriptor socket_;
  std::mutex mutex_;
  std::vector<InheritedLog> inherited_logs_;
  std::map<int, Entry> entries_;            // By the log's descriptor.
  std::vector<std::string> removed_names_;  // Until their removal is sent.
  std::uint64_t next_number_ = 0;
};

}  // namespace haul::agent
