#include "truck/agent/io/overflow_backups.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/log_backups.h"
#include "truck/agent/state/backup_path.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

void sync_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_valid()) ::fsync(directory.get());
}

void sync_parent_directories(const std::filesystem::path& root, const std::string& path) {
  for (std::string directory = get_directory(path); !directory.empty();) {
    directory = get_parent_directory(directory);
    sync_directory(root / directory);
  }
}

// Relative to `directory`.
std::vector<std::string> list_backups(const std::filesystem::path& directory,
                                      const std::string& hidden_suffix) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (has_backup_suffix(entry->path().native()) &&
        !entry->path().native().ends_with(hidden_suffix))
      paths.push_back(entry->path().lexically_relative(directory));
  }
  return paths;
}

Expected<> write_file(const std::filesystem::path& root, SpoolFile& file, const std::string& path,
                      const std::string& temporary_base_name, std::uint64_t reserved_bytes) {
  const Expected<FileStat> stat = file.read_stat();
  HAUL_TRY(stat);
  std::error_code error;  // The copy reports it.
  std::filesystem::create_directories(root / get_directory(path), error);
  if (const auto space = std::filesystem::space(root / get_directory(path), error);
      space.available < stat->size + reserved_bytes) {
    return make_error(ErrorCause::kNoSpace, "{:?} has free_bytes={}, but needs {}", root.string(),
                      space.available, stat->size + reserved_bytes);
  }
  HAUL_TRY(copy_into_spool(root, file, path, temporary_base_name, {}));
  sync_parent_directories(root, path);
  return {};
}

Expected<> restore_backup(const std::filesystem::path& overflow_directory,
                          const std::filesystem::path& spool_directory, const std::string& path,
                          const std::string& temporary_base_name, std::uint64_t min_free_bytes,
                          bool allows_for_growth) {
  const auto file = make_unwatched_spool(overflow_directory)->open_file(path);
  HAUL_TRY(file);
  const Expected<FileStat> stat = (*file)->read_stat();
  HAUL_TRY(stat);
  if (const Expected<FileStat> existing = make_unwatched_spool(spool_directory)->read_stat(path)) {
    // An inherited descriptor may have led to a later copy.
    if (existing->size >= stat->size &&
        existing->modification_time_ns >= stat->modification_time_ns)
      return {};
    if (repair_copy(spool_directory, **file, path, {})) return {};
  }
  // A truncated log will grow again by at least the size of its backup.
  if (path.ends_with(kTruncatedLogSuffix))
    HAUL_TRY(check_backup_space(spool_directory, (allows_for_growth ? 2 : 1) * stat->size,
                                min_free_bytes));
  return write_file(spool_directory, **file, path, temporary_base_name, 0);
}

}  // namespace

Expected<> check_backup_space(const std::filesystem::path& spool_directory, std::uint64_t size,
                              std::uint64_t min_free_bytes) {
  const Expected<SpoolSpace> space = make_unwatched_spool(spool_directory)->read_space();
  HAUL_TRY(space);
  const std::uint64_t required_bytes =
      size + min_free_bytes + compute_space_margin(space->capacity_bytes);
  if (space->free_bytes >= required_bytes) return {};
  return make_error(ErrorCause::kNoSpace, "the spool has free_bytes={}, but needs {}",
                    space->free_bytes, required_bytes);
}

Expected<> write_overflow_backup(const std::filesystem::path& state_directory, SpoolFile& file,
                                 const std::string& path, const std::string& temporary_base_name) {
  return write_file(state_directory, file, std::string(kOverflowDirectoryName) + path,
                    temporary_base_name, kReservedStateBytes);
}

Expected<> move_to_overflow(const std::filesystem::path& state_directory,
                            const std::filesystem::path& source_path, const std::string& path) {
  const std::string new_path = std::string(kOverflowDirectoryName) + path;
  const std::filesystem::path directory = state_directory / get_directory(new_path);
  std::error_code error;  // The rename reports it.
  std::filesystem::create_directories(directory, error);
  if (::rename(source_path.c_str(), (state_directory / new_path).c_str()) != 0)
    return upload::make_file_error("move", source_path);
  sync_directory(directory);
  sync_parent_directories(state_directory, new_path);
  return {};
}

std::filesystem::path rename_overflow_backup(const std::filesystem::path& state_directory,
                                             const std::string& path,
                                             const std::string& new_base_name) {
  const std::filesystem::path old_path = state_directory / kOverflowDirectoryName / path;
  const std::filesystem::path new_path = old_path.parent_path() / new_base_name;
  return ::rename(old_path.c_str(), new_path.c_str()) == 0 ? new_path : "";
}

void restore_overflow_backups(const std::filesystem::path& state_directory,
                              const std::filesystem::path& spool_directory,
                              const std::string& hidden_suffix, std::uint64_t min_free_bytes) {
  const std::filesystem::path directory = state_directory / kOverflowDirectoryName;
  std::error_code error;
  for (const std::string& path : list_backups(directory, hidden_suffix)) {
    if (const Expected<> result =
            restore_backup(directory, spool_directory, path, make_incomplete_backup_name(path),
                           min_free_bytes, /*allows_for_growth=*/true)) {
      std::filesystem::remove(directory / path, error);
    } else {
      // By the next start, the number may belong to another record.
      const std::filesystem::path new_path = directory / clear_record_number(path);
      std::filesystem::rename(directory / path, new_path, error);
      spdlog::error("the backup {:?} stays outside the spool for now: {}", new_path.string(),
                    result.error().message);
    }
    sync_directory(directory / get_directory(path));
  }
}

std::size_t count_overflow_backups(const std::filesystem::path& state_directory,
                                   const std::string& hidden_suffix) {
  return list_backups(state_directory / kOverflowDirectoryName, hidden_suffix).size();
}

bool restore_truncated_backup(const std::filesystem::path& state_directory,
                              const std::filesystem::path& spool_directory,
                              const std::string& hidden_suffix, std::uint64_t min_free_bytes) {
  const std::filesystem::path directory = state_directory / kOverflowDirectoryName;
  for (const std::string& path : list_backups(directory, hidden_suffix)) {
    if (!path.ends_with(kTruncatedLogSuffix)) continue;
    // A running scan must not restore the unfinished copy.
    const std::string temporary_name =
        make_hidden_backup_name(remove_backup_affixes(get_restored_name(get_base_name(path))),
                                ".0-0" + hidden_suffix, BackupKind::kIncomplete);
    if (!restore_backup(directory, spool_directory, path, temporary_name, min_free_bytes,
                        /*allows_for_growth=*/false))
      continue;
    ::unlink((directory / path).c_str());
    sync_directory(directory / get_directory(path));
    return true;
  }
  return false;
}

}  // namespace haul::agent
