// Carries the logs that have left the spool from one process to the next, and returns to the spool
// what release 0.2 has left in the state directory.
#pragma once

#include <atomic>

#include "truck/agent/core/capture_file_system.h"
#include "truck/agent/io/covered_spool.h"
#include "truck/agent/io/descriptor_store.h"
#include "truck/agent/io/moved_logs.h"

namespace haul::agent {

// The methods block.
struct LogRecovery {
  LogSearch search;
  std::filesystem::path state_directory;
  std::shared_ptr<DescriptorStore> store;
  // Of the backups in the state directory that the spool had no space for.
  std::shared_ptr<std::atomic<std::size_t>> waiting_backup_count;
  std::shared_ptr<CoveredSpool> covered_spool;  // May be null.

  // See AgentConfig::recover_logs.
  [[nodiscard]] std::vector<OpenLog> recover_logs(std::vector<LogLocation> locations,
                                                  const std::vector<FileRecord>& records) const;
  // Moves the waiting backups into the spool if it has space for them now. A scan then finds them.
  void restore_waiting_backups() const;
  // As a CopyFinder, for the complete waiting backups of the log `log_name`. Each stays in the
  // state directory while it is open. Returns true if `visitor` has ended the search.
  [[nodiscard]] bool visit_waiting_backups(const std::string& log_name,
                                           const CopyVisitor& visitor) const;
  // See AgentConfig::remove_redundant_backup.
  void remove_redundant_backup(SpoolFile& source) const;
  // Call it when the process ends, after the agent's destruction. It backs up each deleted log with
  // uncaptured bytes, and leaves the descriptors that are still needed in the store.
  void preserve_logs(const std::vector<OpenLog>& logs) const;
};

}  // namespace haul::agent
