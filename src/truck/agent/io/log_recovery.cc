#include "truck/agent/io/log_recovery.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <cerrno>
#include <thread>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/posix_spool.h"
#include "truck/agent/io/posix_spool_file.h"
#include "truck/agent/spool/file_monitor.h"
#include "truck/agent/state/backup_path.h"
#include "truck/agent/state/quarantine.h"

namespace haul::agent {
namespace {

namespace fs = std::filesystem;

// Below the state directory. The second has the files "RECORD-OFFSET" of release 0.2.
constexpr std::string_view kBackupDirectory = "deleted_logs/";
constexpr std::string_view kUnsentDirectory = "unsent_bytes/";
// Stays free for the state itself.
constexpr std::uint64_t kReservedStateBytes = 64 * kMebibyte;
constexpr std::uint64_t kComparedSize = 64 * kKibibyte;
// Writers stop at about the same time as the agent, and systemd closes descriptors asynchronously.
constexpr Duration kReleaseRetryInterval = 500ms;
constexpr int kMaxReleaseRetryCount = 4;

// Relative to `directory`.
template <typename Iterator>
std::vector<std::string> list_paths(const fs::path& directory) {
  std::vector<std::string> paths;
  std::error_code error;
  for (Iterator entry(directory, error), end; !error && entry != end; entry.increment(error))
    paths.push_back(entry->path().lexically_relative(directory));
  return paths;
}

// `path` has a hidden name.
Expected<> write_backup(const fs::path& root, SpoolFile& file, const std::string& path,
                        std::uint64_t reserved_bytes = 0) {
  std::error_code error;  // The copy reports it.
  fs::create_directories(root / get_directory(path), error);
  const std::uint64_t size = file.read_stat().value_or(FileStat{}).size + reserved_bytes;
  if (const auto space = fs::space(root / get_directory(path), error); space.available < size) {
    return make_error(ErrorCause::kNoSpace, "{:?} has free_bytes={}, but needs {}", root.string(),
                      space.available, size);
  }
  HAUL_TRY(copy_into_spool(root, file, path, make_incomplete_backup_name(path)));
  for (std::string directory = get_directory(path); !directory.empty();) {
    directory = get_parent_directory(directory);
    HAUL_TRY(make_unwatched_spool(root)->sync_directory(directory));
  }
  return {};
}

bool has_writer(const OpenLog& log) { return !probe_writers(*log.file, true).value_or(true); }

bool ends_with_bytes(SpoolFile& log, std::uint64_t offset, SpoolFile& backup) {
  const std::uint64_t size = backup.read_stat().value_or(FileStat{}).size;
  Buffer expected(std::min(size, kComparedSize));
  Buffer actual(expected.size());
  return backup.read(size - expected.size(), expected) == expected.size() &&
         log.read(offset + size - actual.size(), actual) == actual.size() && actual == expected;
}

// Unless its log still has those bytes, each becomes a backup with the offset in its name.
void convert_unsent_bytes(const LogRecovery& recovery, const std::vector<FileRecord>& records) {
  const auto state = make_unwatched_spool(recovery.state_directory);
  const auto spool = make_unwatched_spool(recovery.search.spool_directory);
  const std::string directory(kUnsentDirectory);
  for (const std::string& name :
       list_paths<fs::directory_iterator>(recovery.state_directory / directory)) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(name, '-');
    std::uint64_t number = 0;
    std::uint64_t offset = 0;
    const auto backup = state->open_file(directory + name);
    if (!backup || !absl::SimpleAtoi(fields.first, &number) ||
        !absl::SimpleAtoi(fields.second, &offset))
      continue;
    const auto record = std::ranges::find(records, number, &FileRecord::number);
    const auto log = spool->open_file(record != records.end() ? record->path : "");
    if (record == records.end() || (log && ends_with_bytes(**log, offset, **backup))) {
      std::ignore = state->remove_file(directory + name);
      continue;
    }
    const std::string target = std::string(kBackupDirectory) + get_directory(record->name);
    const std::string suffix = fmt::format(".0-{}-{}{}", offset, number, kTruncatedLogSuffix);
    std::error_code error;  // The next start tries again.
    fs::create_directories(recovery.state_directory / target, error);
    std::ignore = (*backup)->sync();
    std::ignore = state->rename_file(
        directory + name,
        target + make_hidden_backup_name(record->name, suffix, BackupKind::kIncomplete), true);
  }
  std::ignore = state->remove_directory(directory);
}

// A log that is open again makes its backups redundant.
void remove_backups(const fs::path& root, const OpenLog& log) {
  const std::string infix = fmt::format("-{}-", log.file->read_stat().value_or(FileStat{}).inode);
  const fs::path directory = root / get_directory(log.name);
  for (const std::string& name : list_paths<fs::directory_iterator>(directory)) {
    std::error_code error;
    if (name.ends_with(kDeletedLogSuffix) && name.find(infix) != std::string::npos &&
        is_quarantine_name(name) &&
        remove_backup_affixes(get_restored_name(name)) == get_base_name(log.name))
      fs::remove(directory / name, error);
  }
}

// The path of `file` relative to kBackupDirectory. Empty unless it is a backup in that directory.
std::string find_backup_path(const fs::path& state_directory, SpoolFile& file) {
  const fs::path path = file.read_path();
  if (!has_backup_suffix(path.native())) return {};
  std::error_code error;
  const fs::path relative_path = fs::relative(path, state_directory / kBackupDirectory, error);
  return relative_path.empty() || *relative_path.begin() == ".." ? "" : relative_path.native();
}

// Until `backup` is closed, restore_backups() skips it.
void lock_backup(const SpoolFile& backup) { ::flock(backup.get_descriptor(), LOCK_SH); }

// Returns the number of those that stay.
std::size_t restore_backups(const fs::path& directory, const fs::path& spool_directory,
                            spdlog::level::level_enum level) {
  const auto backups = make_unwatched_spool(directory);
  std::size_t waiting_count = 0;
  for (const std::string& path : list_paths<fs::recursive_directory_iterator>(directory)) {
    if (!has_backup_suffix(path)) continue;
    const auto backup = backups->open_file(path);
    if (backup && ::flock((*backup)->get_descriptor(), LOCK_EX | LOCK_NB) != 0 &&
        errno == EWOULDBLOCK) {
      ++waiting_count;
      continue;
    }
    const Expected<> result = backup.and_then(
        [&](const auto& file) { return write_backup(spool_directory, *file, path); });
    if (result && backups->remove_file(path) && backups->sync_directory(get_directory(path)))
      continue;
    ++waiting_count;
    if (!result)
      spdlog::log(level, "the backup {:?} stays in state_dir: {}", path, result.error().message);
  }
  return waiting_count;
}

Expected<> back_up_log(const LogRecovery& recovery, const OpenLog& log) {
  const std::string suffix =
      fmt::format(".0-{}-0{}", log.file->read_stat().value_or(FileStat{}).inode, kDeletedLogSuffix);
  const std::string path =
      get_directory(log.name) + make_hidden_backup_name(log.name, suffix, BackupKind::kComplete);
  const auto repeat_until = [](const auto& predicate) {
    for (int count = 0; count < kMaxReleaseRetryCount; ++count) {
      if (predicate()) return true;
      std::this_thread::sleep_for(kReleaseRetryInterval);
    }
    return predicate();
  };
  const auto write_into_spool = [&] {
    return write_backup(recovery.search.spool_directory, *log.file, path).has_value();
  };
  if (write_into_spool()) return {};
  // Through memory, the backup takes the blocks of the log itself.
  if (repeat_until([&] { return !has_writer(log); }) && move_into_memory(*log.file)) {
    recovery.store->remove_descriptor(log.file->get_descriptor());
    if (repeat_until(write_into_spool)) return {};
  }
  return write_backup(recovery.state_directory, *log.file, std::string(kBackupDirectory) + path,
                      kReservedStateBytes);
}

}  // namespace

std::vector<OpenLog> LogRecovery::recover_logs(std::vector<LogLocation> locations,
                                               const std::vector<FileRecord>& records) const {
  // Without a capture to compare, only the birth time shows that an inode is still the log.
  for (const FileRecord& record : records) {
    if (!record.is_truncated && record.stat.birth_time_ns != 0)
      locations.push_back({record.name, record.path, record.moved_path, record.stat, false});
  }
  std::vector<OpenLog> logs = covered_spool ? covered_spool->take_logs() : std::vector<OpenLog>{};
  const auto close_counter = std::make_shared<WriteCloseCounter>();
  for (auto& [descriptor, log] : store->take_inherited_logs()) {
    log.file = make_posix_spool_file(std::move(descriptor), log.path, close_counter,
                                     search.close_descriptor);
    logs.push_back(log);
  }
  for (const OpenLog& log : logs) {
    const FileStat stat = log.file->read_stat().value_or(FileStat{});
    std::erase_if(locations, [&](const LogLocation& location) {
      return location.stat.inode == stat.inode && location.stat.birth_time_ns == stat.birth_time_ns;
    });
  }
  std::ranges::copy(reopen_logs(search, locations), std::back_inserter(logs));
  convert_unsent_bytes(*this, records);
  for (const OpenLog& log : logs) {
    if (!find_backup_path(state_directory, *log.file).empty()) {
      lock_backup(*log.file);
      continue;
    }
    remove_backups(search.spool_directory, log);
    remove_backups(state_directory / kBackupDirectory, log);
  }
  *waiting_backup_count = restore_backups(state_directory / kBackupDirectory,
                                          search.spool_directory, spdlog::level::err);
  return logs;
}

void LogRecovery::restore_waiting_backups() const {
  *waiting_backup_count = restore_backups(state_directory / kBackupDirectory,
                                          search.spool_directory, spdlog::level::debug);
}

bool LogRecovery::visit_waiting_backups(const std::string& log_name,
                                        const CopyVisitor& visitor) const {
  const fs::path directory = state_directory / kBackupDirectory / get_directory(log_name);
  for (const std::string& name : list_paths<fs::directory_iterator>(directory)) {
    if (!has_backup_suffix(name)) continue;
    const std::string suffix = name.substr(name.rfind('.', name.rfind('.') - 1));
    if (name != make_hidden_backup_name(log_name, suffix, BackupKind::kComplete)) continue;
    const fs::path path = directory / name;
    FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    if (!descriptor.is_valid()) continue;
    const auto backup =
        make_posix_spool_file(std::move(descriptor), path, std::make_shared<WriteCloseCounter>(),
                              search.close_descriptor);
    lock_backup(*backup);
    // With a unique `directory` and no modification time, it never starts an unread generation.
    if (visitor({.file = backup, .directory = path})) return true;
  }
  return false;
}

void LogRecovery::remove_redundant_backup(SpoolFile& source) const {
  if (covered_spool) covered_spool->remove_saved_log(source);
  const std::string path = find_backup_path(state_directory, source);
  if (path.empty()) return;
  const auto backups = make_unwatched_spool(state_directory / kBackupDirectory);
  // After a failure, it is restored and saved again.
  if (backups->remove_file(path)) std::ignore = backups->sync_directory(get_directory(path));
}

void LogRecovery::preserve_logs(const std::vector<OpenLog>& logs) const {
  for (const OpenLog& log : logs) {
    if (log.is_in_spool) continue;
    const bool is_deleted = !log.file->read_usage().value_or(FileUsage{}).is_linked;
    bool is_copied = !log.has_uncaptured_bytes;
    if (is_deleted && !is_copied) {
      const Expected<> result = back_up_log(*this, log);
      is_copied = result.has_value();
      if (!result)
        spdlog::error("cannot keep the deleted log {:?}: {}", log.name, result.error().message);
    }
    // Even a captured log needs its descriptor, to show that it has no further bytes.
    if (is_copied && log.has_uncaptured_bytes && !has_writer(log)) continue;
    store->store_log(log);
    store->retain_descriptor(log.file->get_descriptor());
  }
}

}  // namespace haul::agent
