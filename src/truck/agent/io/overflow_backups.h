// Final backups of deleted logs that did not fit into the spool. They stay in the state directory
// until a start has space for them. See journal/bugs/clean_stop_loses_log_without_space.md.
#pragma once

#include "truck/agent/io/posix_spool.h"

namespace haul::agent {

inline constexpr std::string_view kOverflowDirectoryName = "deleted_logs/";
// Stays free for the state itself.
inline constexpr std::uint64_t kReservedStateBytes = 64 * kMebibyte;

// Blocks. Fails unless the spool keeps its margin above `min_free_bytes` with `size` more bytes.
Expected<> check_backup_space(const std::filesystem::path& spool_directory, std::uint64_t size,
                              std::uint64_t min_free_bytes);
// Blocks. `path` and `temporary_base_name` are those of copy_into_spool().
Expected<> write_overflow_backup(const std::filesystem::path& state_directory, SpoolFile& file,
                                 const std::string& path, const std::string& temporary_base_name);
// Blocks. The same for the file `source_path` of the state directory, without using more space.
Expected<> move_to_overflow(const std::filesystem::path& state_directory,
                            const std::filesystem::path& source_path, const std::string& path);
// Blocks. Returns the new path, or an empty one if it fails.
std::filesystem::path rename_overflow_backup(const std::filesystem::path& state_directory,
                                             const std::string& path,
                                             const std::string& new_base_name);
// Blocks. Moves them into the spool, except those with `hidden_suffix`. Call it before the first
// scan. `min_free_bytes` limits only the backups of truncated logs.
void restore_overflow_backups(const std::filesystem::path& state_directory,
                              const std::filesystem::path& spool_directory,
                              const std::string& hidden_suffix, std::uint64_t min_free_bytes);
// Blocks. Counts the backups that wait for space in the spool.
std::size_t count_overflow_backups(const std::filesystem::path& state_directory,
                                   const std::string& hidden_suffix);
// Blocks. Moves one backup of a truncated log into the spool, without an allowance for the growth
// of the log, so call it only while uploads keep up. Returns false if none fits.
bool restore_truncated_backup(const std::filesystem::path& state_directory,
                              const std::filesystem::path& spool_directory,
                              const std::string& hidden_suffix, std::uint64_t min_free_bytes);

}  // namespace haul::agent
