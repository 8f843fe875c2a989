// Copies of the unsent bytes of followed logs, for a truncation that leaves no copy in the spool.
// See journal/bugs/copytruncate_without_copy.md.
#pragma once

#include "truck/agent/io/posix_spool.h"
#include "truck/agent/state/handover.h"

namespace haul::agent {

// The agent's followed logs at one time.
struct LogSnapshot {
  std::vector<OpenLog> logs;          // Those with a record that are at their name.
  std::vector<OpenLog> rotated_logs;  // The others with a record.
  // An offset at or below the committed one, by record number. Other records need no backup.
  std::map<std::uint64_t, std::uint64_t> committed_offsets;
  // The logs that have lost their file since the previous snapshot. Their records must stay in the
  // state until the update ends, since a start removes each backup that has no record.
  std::vector<FileRecord> lost_records;
};

LogSnapshot make_log_snapshot(const std::map<std::uint64_t, FileRecord>& records,
                              const std::vector<OpenLog>& open_logs,
                              std::vector<FileRecord> lost_records);

// A backup is the file "RECORD-OFFSET" below the state directory, and outlives the process. It may
// lack the log's last lines, so it never completes the log's upload: it becomes a file of its own.
// Not thread-safe.
class UnsentBackups {
 public:
  // Most logs are never truncated, so their backups share this budget of written bytes.
  static constexpr std::uint64_t kMaxBudgetBytes = 128 * kMebibyte;
  static constexpr std::uint64_t kBudgetBytesPerUpdate = 16 * kKibibyte;

  // Does not block. `hidden_suffix` is PosixSpoolOptions::hidden_suffix.
  UnsentBackups(std::filesystem::path spool_directory, std::filesystem::path state_directory,
                std::string hidden_suffix, std::uint64_t budget_bytes = kMaxBudgetBytes);

  // Blocks. Call it once a second, and first before the agent creates a record.
  void update_backups(TimePoint now, LogSnapshot snapshot, std::uint64_t min_free_bytes);

 private:
  struct Backup {
    std::filesystem::path path;  // Empty while there is no copy.
    std::uint64_t start_offset = 0;
    std::uint64_t end_offset = 0;
    std::uint64_t committed_offset = 0;
    // A truncation may not end the record: the log has waited, or an earlier run made the copy.
    bool may_keep_record = false;
    // The log lags if `due_offset` is uncommitted at `due_time`.
    std::uint64_t due_offset = 0;
    TimePoint due_time;
    unsigned failure_count = 0;  // Of consecutive extensions.
  };

  void load_backups();
  // The bytes that backups may still take. Empty if they must be removed.
  [[nodiscard]] std::optional<std::uint64_t> read_usable_bytes(std::uint64_t min_free_bytes) const;
  void update_backup(TimePoint now, const OpenLog& log, std::uint64_t& usable_bytes);
  static Expected<> extend_backup(SpoolFile& log, Backup& backup, std::uint64_t end_offset);
  // The log is shorter than its backup. Or it has other bytes in the backup's middle, if
  // `compares_bytes`, and otherwise zeros for the backup's end.
  static bool has_lost_bytes(const OpenLog& log, const Backup& backup, bool compares_bytes);
  // Publishes the backup, and resets it.
  void retire_backup(const std::string& log_name, bool is_truncated, Backup& backup,
                     std::uint64_t min_free_bytes);
  Expected<> publish_backup(const std::string& log_name, bool is_truncated, const Backup& backup,
                            std::uint64_t min_free_bytes);
  static void remove_backup(Backup& backup);

  std::filesystem::path spool_directory_;
  std::filesystem::path state_directory_;
  std::string hidden_suffix_;
  std::uint64_t budget_bytes_;
  std::map<std::uint64_t, Backup> backups_;  // By record number.
  std::set<std::string> truncated_names_;    // The budget does not limit these logs.
  bool is_loaded_ = false;
};

}  // namespace haul::agent
