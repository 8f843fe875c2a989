// Replaces the notifications of the directories that have none.
#pragma once

#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// Reports each new name, and each change of a followed log, since a rotation may soon destroy it.
// Scans find the other changes. Runs one job per volume, so an unresponsive one delays no other.
class DirectoryPoller final : public Task {
 public:
  using ChangeHandler = std::function<void(const std::string& path, bool is_directory)>;

  // `context` must outlive the poller.
  DirectoryPoller(SpoolContext& context, ChangeHandler change_handler);

  // The caller observes `entries` itself. A directory is polled until it is removed or missing.
  void add_directory(const std::string& directory, std::uint64_t volume_id,
                     const std::vector<DirectoryEntry>& entries);
  void remove_directory(const std::string& directory) { directories_.erase(directory); }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  // By base name; empty for a log that is missing, or that no poll has read.
  using LogStats = std::map<std::string, std::optional<FileStat>>;

  struct Directory {
    std::uint64_t volume_id = 0;
    std::vector<std::size_t> name_hashes;  // Sorted.
    LogStats logs;
  };

  struct Poll {
    std::string path;
    Directory directory;
    std::vector<DirectoryEntry> new_entries;
    bool is_missing = false;

    // Blocks. Updates `directory`, unless it is unreadable.
    void read_directory(SpoolFileSystem& file_system);
  };

  void add_log(const std::string& path, Directory& directory, const DirectoryEntry& entry) const;
  void start_polls(std::uint64_t volume_id);
  void apply_poll(Poll poll);

  SpoolContext& context_;
  ChangeHandler change_handler_;
  std::map<std::string, Directory> directories_;
  std::map<std::uint64_t, TimePoint> poll_times_;  // By volume; kNever while its job runs.
  upload::JobScope jobs_;
};

}  // namespace haul::agent
