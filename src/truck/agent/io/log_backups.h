// Copies of logs that were deleted or moved out of the spool, to which only the agent's descriptors
// lead. See journal/bugs/killed_agent_loses_deleted_log.md.
#pragma once

#include <mutex>

#include "truck/agent/config/ignore_list.h"
#include "truck/agent/io/descriptor_store.h"
#include "truck/agent/io/posix_spool.h"
#include "truck/agent/state/backup_path.h"
#include "truck/agent/state/handover.h"

namespace haul::agent {

// Backups are removed at this distance from min_free_space, and created only at twice the distance.
std::uint64_t compute_space_margin(std::uint64_t capacity_bytes);

// A backup has the name of a quarantined file, and the spool of the process that wrote it does not
// list it. The first scan of any later process restores it, as a rotated copy of its log.
// A moved log has one only while no program has it open for writing.
// Thread-safe; the methods block.
class LogBackups {
 public:
  // `store` may be null. `suffix` continues the backups of an earlier process. Unless it is empty,
  // `state_directory` takes the final backups that do not fit into the spool.
  explicit LogBackups(std::filesystem::path spool_directory,
                      std::shared_ptr<DescriptorStore> store = nullptr,
                      std::filesystem::path state_directory = {},
                      const std::optional<std::string>& suffix = {});

  // For PosixSpoolOptions::hidden_suffix. Does not block.
  [[nodiscard]] const std::string& get_suffix() const { return suffix_; }
  // Backs up each such log whose size at the previous call is still uncommitted, or that does not
  // complete soon, and removes the backups of files that are not in `logs`. Backups use only space
  // well above `min_free_bytes`.
  void update_backups(TimePoint now, std::vector<OpenLog> logs, const IgnoreList& ignore_list,
                      std::uint64_t min_free_bytes, const std::stop_token& stop_token = {});
  // Backs up every such log, since the process ends. Only deleted logs ignore `min_free_bytes`.
  // Later updates have no effect. Returns the logs that have a writer, or no backup in the spool.
  std::vector<OpenLog> finish_backups(std::vector<OpenLog> logs, const IgnoreList& ignore_list,
                                      std::uint64_t min_free_bytes);
  // The log has left the spool, and has a writer or no backup.
  [[nodiscard]] bool needs_descriptor(const OpenLog& log, const IgnoreList& ignore_list) const;
  // Appends the new bytes of a deleted log to its backup, if it has one.
  void extend_backup(OpenLog log) const;
  // Hides and continues the backup of `log` that has `old_suffix`. Call it before the first scan.
  void adopt_backup(const OpenLog& log, const std::string& old_suffix);

 private:
  struct Backup {
    std::string path;                     // Empty while there is no copy.
    FileDescriptor directory;             // Of `path`; it may be renamed.
    std::filesystem::path overflow_path;  // Of an earlier process's copy in the state directory.
    FileStat copied_stat;
    bool is_appended = false;
    bool had_writer = false;  // Before the last full copy or comparison.
    std::uint64_t previous_log_size = 0;
    TimePoint due_time = kNever;
    TimePoint repair_time;
    TimePoint retry_time;
    bool has_warned = false;
  };

  // Whether a scan would find the file now.
  [[nodiscard]] bool is_in_spool(const OpenLog& log, const IgnoreList& ignore_list) const;
  [[nodiscard]] std::string make_backup_name(const OpenLog& log, BackupKind kind) const;
  [[nodiscard]] std::string make_backup_path(const OpenLog& log) const;
  [[nodiscard]] std::optional<std::string> find_backup_path(const OpenLog& log) const;
  [[nodiscard]] std::string find_existing_directory(const OpenLog& log) const;
  [[nodiscard]] std::filesystem::space_info read_space(const OpenLog& log) const;
  Expected<> update_backup(TimePoint now, const OpenLog& log, Backup& backup,
                           std::uint64_t min_free_bytes, const std::stop_token& stop_token);
  Expected<> finish_backup(const OpenLog& log, Backup& backup, std::uint64_t min_free_bytes);
  Expected<> finish_backup_from_memory(const OpenLog& log, Backup& backup);
  Expected<> write_backup(const OpenLog& log, Backup& backup, const std::stop_token& stop_token);
  static void remove_backup(Backup& backup);
  void remove_obsolete_backups(const std::vector<OpenLog>& logs);

  std::filesystem::path spool_directory_;
  std::shared_ptr<SpoolFileSystem> spool_;
  std::shared_ptr<DescriptorStore> store_;
  std::filesystem::path state_directory_;
  std::string suffix_;
  std::mutex mutex_;
  std::map<std::string, Backup> backups_;  // By make_backup_path().
  bool is_finished_ = false;
};

struct RecoveredLog {
  OpenLog log;
  std::string backup_suffix;
  std::uint64_t inode = 0;       // See InheritedLog.
  bool needs_descriptor = true;  // See LogBackups::needs_descriptor().
};

// Blocks, but copies nothing. Takes the logs that the previous process has left in `store`.
std::vector<RecoveredLog> open_inherited_logs(const std::filesystem::path& spool_directory,
                                              const std::shared_ptr<DescriptorStore>& store,
                                              const IgnoreList& ignore_list);

}  // namespace haul::agent
