#include "truck/agent/io/log_backups.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/overflow_backups.h"
#include "truck/agent/spool/scanner.h"

namespace haul::agent {
namespace {

constexpr Duration kRetryInterval = 1min;
// Even a log without unsent bytes is needed for its Seal.
constexpr Duration kCompletionTimeout = 4s;
constexpr std::uint64_t kComparedBytesPerSecond = 16 * kMebibyte;
// A write through a mapping may leave the stat unchanged.
constexpr Duration kOpenLogRepairInterval = 10s;
constexpr std::uint64_t kMaxSpaceMargin = 512 * kMebibyte;
constexpr std::uint64_t kSpaceMarginDivisor = 20;  // Of the capacity.
// The service manager closes its descriptor of a log asynchronously.
constexpr Duration kReleaseRetryInterval = 500ms;
constexpr int kMaxReleaseRetryCount = 4;

bool is_disk_full(const Expected<>& result) {
  return !result && result.error().cause == ErrorCause::kNoSpace;
}

bool is_deleted(const OpenLog& log) {
  return !log.file->read_usage().value_or(FileUsage{}).is_linked;
}

bool may_have_writer(const OpenLog& log) {
  return !log.file->acquire_lease().value_or(false) || !log.file->release_lease();
}

// False if leases are unavailable.
bool has_known_writer(const OpenLog& log) {
  const Expected<bool> has_lease = log.file->acquire_lease();
  return has_lease && (!*has_lease || !log.file->release_lease());
}

// The next process would complete the upload with a copy of it, while the log itself grows.
bool is_moved_and_open(const OpenLog& log) { return !is_deleted(log) && may_have_writer(log); }

std::string describe_log(const OpenLog& log) {
  return fmt::format("the {} log {:?}", is_deleted(log) ? "deleted" : "moved", log.name);
}

Expected<> check_space(const std::filesystem::space_info& space, std::uint64_t required_bytes,
                       std::uint64_t min_free_bytes) {
  if (space.available >= required_bytes && space.available - required_bytes >= min_free_bytes)
    return {};
  return make_error(ErrorCause::kNoSpace, "free_bytes={} is not {} above min_free_space={}",
                    space.available, required_bytes, min_free_bytes);
}

// The path of the file `base_name` in `directory`, or else in its nearest parent that has one.
std::optional<std::string> find_in_parents(SpoolFileSystem& file_system, std::string directory,
                                           const std::string& base_name) {
  for (; !file_system.read_stat(directory + base_name);
       directory = get_parent_directory(directory)) {
    if (directory.empty()) return std::nullopt;
  }
  return directory + base_name;
}

// Also true if that is unknown.
bool may_be_same_directory(const FileDescriptor& left, const FileDescriptor& right) {
  struct stat left_stat {};
  struct stat right_stat {};
  return ::fstat(left.get(), &left_stat) != 0 || ::fstat(right.get(), &right_stat) != 0 ||
         (left_stat.st_dev == right_stat.st_dev && left_stat.st_ino == right_stat.st_ino);
}

}  // namespace

std::uint64_t compute_space_margin(std::uint64_t capacity_bytes) {
  return std::min(kMaxSpaceMargin, capacity_bytes / kSpaceMarginDivisor);
}

LogBackups::LogBackups(std::filesystem::path spool_directory,
                       std::shared_ptr<DescriptorStore> store,
                       std::filesystem::path state_directory,
                       const std::optional<std::string>& suffix)
    : spool_directory_(std::move(spool_directory)),
      spool_(make_unwatched_spool(spool_directory_)),
      store_(std::move(store)),
      state_directory_(std::move(state_directory)),
      suffix_(suffix.value_or(fmt::format("-{}{}", std::random_device()(), kDeletedLogSuffix))) {}

void LogBackups::update_backups(TimePoint now, std::vector<OpenLog> logs,
                                const IgnoreList& ignore_list, std::uint64_t min_free_bytes,
                                const std::stop_token& stop_token) {
  const std::scoped_lock lock(mutex_);
  if (is_finished_) return;
  std::erase_if(logs, [&](const OpenLog& log) { return is_in_spool(log, ignore_list); });
  std::erase_if(logs, is_moved_and_open);
  for (const OpenLog& log : logs) {
    Backup& backup = backups_[make_backup_path(log)];
    const bool is_lagging =
        log.committed_bytes < std::exchange(backup.previous_log_size, log.stat.size);
    backup.due_time = std::min(backup.due_time, is_lagging ? now : now + kCompletionTimeout);
    if (backup.path.empty() && (now < backup.due_time || now < backup.retry_time)) continue;
    const Expected<> result = update_backup(now, log, backup, min_free_bytes, stop_token);
    if (stop_token.stop_requested()) return;
    if (result) continue;
    // A restart would complete the upload with the outdated content.
    remove_backup(backup);
    backup.retry_time = now + kRetryInterval;
    if (!std::exchange(backup.has_warned, true)) {
      spdlog::warn("{} has no backup against a power loss: {}", describe_log(log),
                   result.error().message);
    }
  }
  remove_obsolete_backups(logs);
}

std::vector<OpenLog> LogBackups::finish_backups(std::vector<OpenLog> logs,
                                                const IgnoreList& ignore_list,
                                                std::uint64_t min_free_bytes) {
  const std::scoped_lock lock(mutex_);
  is_finished_ = true;
  std::erase_if(logs, [&](const OpenLog& log) { return is_in_spool(log, ignore_list); });
  std::vector<OpenLog> unfinished_logs;
  std::erase_if(logs, [&](const OpenLog& log) {
    if (!is_moved_and_open(log)) return false;
    unfinished_logs.push_back(log);
    spdlog::warn("{} has no backup, since a program may still write it", describe_log(log));
    return true;
  });
  remove_obsolete_backups(logs);
  // The space or the time may not suffice for all, and a moved log outlives the process.
  std::ranges::partition(logs, is_deleted);
  const auto handle_result = [&](const OpenLog& log, const Expected<>& result) {
    if (!result || has_known_writer(log)) unfinished_logs.push_back(log);
    if (result) {
      spdlog::info("kept {} as {:?}", describe_log(log), backups_[make_backup_path(log)].path);
    } else if (is_deleted(log) && !state_directory_.empty() &&
               write_overflow_backup(
                   state_directory_, *log.file,
                   find_existing_directory(log) + make_backup_name(log, BackupKind::kComplete),
                   make_backup_name(log, BackupKind::kIncomplete))) {
      spdlog::warn("kept {} in state_dir: {}", describe_log(log), result.error().message);
    } else {
      if (store_) store_->store_log(log, suffix_);  // It may have moved into memory.
      spdlog::error("cannot keep all of {}: {}", describe_log(log), result.error().message);
    }
  };
  std::vector<OpenLog> large_logs;
  for (OpenLog& log : logs) {
    log.stat = log.file->read_stat().value_or(log.stat);
    if (log.stat.size == 0) {
      if (has_known_writer(log)) unfinished_logs.push_back(log);
      continue;
    }
    const Expected<> result = finish_backup(log, backups_[make_backup_path(log)], min_free_bytes);
    is_disk_full(result) && is_deleted(log) ? large_logs.push_back(log)
                                            : handle_result(log, result);
  }
  // At a shutdown, the writers stop at about the same time as the agent.
  for (int count = 0;
       count < kMaxReleaseRetryCount && std::ranges::any_of(large_logs, has_known_writer); ++count)
    std::this_thread::sleep_for(kReleaseRetryInterval);
  // These are last, since a memory limit of the control group may kill the process.
  for (const OpenLog& log : large_logs)
    handle_result(log, finish_backup_from_memory(log, backups_[make_backup_path(log)]));
  return unfinished_logs;
}

bool LogBackups::needs_descriptor(const OpenLog& log, const IgnoreList& ignore_list) const {
  return !is_in_spool(log, ignore_list) && (has_known_writer(log) || !find_backup_path(log));
}

// It needs no lock, since a concurrent update writes the same bytes at the same offsets.
void LogBackups::extend_backup(OpenLog log) const {
  if (!is_deleted(log)) return;
  log.stat = log.file->read_stat().value_or(FileStat{});
  if (const auto path = find_backup_path(log))
    std::ignore = extend_copy(spool_directory_, *log.file, *path, {});
}

void LogBackups::adopt_backup(const OpenLog& log, const std::string& old_suffix) {
  const std::scoped_lock lock(mutex_);
  const LogBackups old_backups(spool_directory_, nullptr, {}, old_suffix);
  const std::string old_name = old_backups.make_backup_name(log, BackupKind::kComplete);
  const std::string name = make_backup_name(log, BackupKind::kComplete);
  Backup& backup = backups_[make_backup_path(log)];
  if (const auto path =
          find_in_parents(*make_unwatched_spool(state_directory_ / kOverflowDirectoryName),
                          get_directory(log.name), old_name))
    backup.overflow_path = rename_overflow_backup(state_directory_, *path, name);
  const std::string directory_path = get_directory(old_backups.find_backup_path(log).value_or(""));
  const Expected<FileStat> stat = spool_->read_stat(directory_path + old_name);
  if (!stat) return;
  FileDescriptor directory(
      ::open((spool_directory_ / directory_path).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // After a failure, the old backup is saved under its own name.
  if (::renameat(directory.get(), old_name.c_str(), directory.get(), name.c_str()) != 0) return;
  backup.path = directory_path + name;
  backup.directory = std::move(directory);
  backup.copied_stat = *stat;
}

// The backup takes the blocks of the log itself, unless another program keeps that open.
Expected<> LogBackups::finish_backup_from_memory(const OpenLog& log, Backup& backup) {
  if (has_known_writer(log))
    return make_error(ErrorCause::kNoSpace,
                      "size={} exceeds the spool's free space, and a writer holds the log's blocks",
                      log.stat.size);
  HAUL_TRY(move_into_memory(*log.file));
  if (store_) store_->remove_descriptor(log.file->get_descriptor());
  Expected<> result = finish_backup(log, backup, 0);
  for (int count = 0; count < kMaxReleaseRetryCount && is_disk_full(result); ++count) {
    std::this_thread::sleep_for(kReleaseRetryInterval);
    result = finish_backup(log, backup, 0);
  }
  return result;
}

// A second copy may not fit, or take too long, so an existing backup is extended first.
Expected<> LogBackups::finish_backup(const OpenLog& log, Backup& backup,
                                     std::uint64_t min_free_bytes) {
  const FileStat& stat = log.stat;
  // A killed process has left it.
  if (backup.path.empty()) backup.path = find_backup_path(log).value_or("");
  if (!backup.path.empty() && spool_->read_stat(backup.path)) {
    if (!backup.is_appended && !backup.had_writer && stat == backup.copied_stat) return {};
    // An extension misses a write in the middle of the log.
    if (extend_copy(spool_directory_, *log.file, backup.path, {}) &&
        repair_copy(spool_directory_, *log.file, backup.path, {})) {
      return {};
    }
  } else if (!is_deleted(log)) {
    // The next process would delete unsaved files for the copy of a log that still exists.
    HAUL_TRY(check_space(read_space(log), stat.size, min_free_bytes));
  }
  return write_backup(log, backup, {});
}

bool LogBackups::is_in_spool(const OpenLog& log, const IgnoreList& ignore_list) const {
  const auto has_path = [&](const std::string& path) {
    const Expected<FileStat> stat = spool_->read_stat(path);
    return stat && is_same_file(*stat, log.stat) && !is_excluded(ignore_list, path, false);
  };
  if (has_path(log.path)) return true;
  // The last rename may not have been observed. Symbolic links and mounts give the spool several
  // absolute paths, so every suffix is a candidate.
  for (std::string path = log.file->read_path(); path.find('/') != std::string::npos;) {
    path.erase(0, path.find('/') + 1);
    if (has_path(path)) return true;
  }
  return false;
}

std::string LogBackups::make_backup_name(const OpenLog& log, BackupKind kind) const {
  return make_hidden_backup_name(
      log.name, fmt::format(".{}-{}{}", log.record_number.value_or(0), log.stat.inode, suffix_),
      kind);
}

std::string LogBackups::make_backup_path(const OpenLog& log) const {
  return get_directory(log.name) + make_backup_name(log, BackupKind::kComplete);
}

std::optional<std::string> LogBackups::find_backup_path(const OpenLog& log) const {
  return find_in_parents(*spool_, get_directory(log.name),
                         make_backup_name(log, BackupKind::kComplete));
}

// The log's directory may have been deleted with it.
std::string LogBackups::find_existing_directory(const OpenLog& log) const {
  std::string directory = get_directory(log.name);
  std::error_code error;
  while (!directory.empty() && !std::filesystem::is_directory(spool_directory_ / directory, error))
    directory = get_parent_directory(directory);
  return directory;
}

std::filesystem::space_info LogBackups::read_space(const OpenLog& log) const {
  std::error_code error;  // The write reports it.
  return std::filesystem::space(spool_directory_ / find_existing_directory(log), error);
}

Expected<> LogBackups::update_backup(TimePoint now, const OpenLog& log, Backup& backup,
                                     std::uint64_t min_free_bytes,
                                     const std::stop_token& stop_token) {
  const Expected<FileStat> stat = log.file->read_stat();
  HAUL_TRY(stat);
  const bool has_copy = !backup.path.empty() && spool_->read_stat(backup.path);
  const std::filesystem::space_info space = read_space(log);
  const std::uint64_t margin = compute_space_margin(space.capacity);
  const std::uint64_t required_bytes =
      margin +
      (has_copy ? stat->size - std::min(stat->size, backup.copied_stat.size) : margin + stat->size);
  HAUL_TRY(check_space(space, required_bytes, min_free_bytes));
  const bool has_writer = may_have_writer(log);
  if (!has_copy) {
    HAUL_TRY(write_backup(log, backup, stop_token));
    backup.had_writer = has_writer;
  } else if (*stat != backup.copied_stat) {
    backup.is_appended = true;
    if (stat->size != backup.copied_stat.size)
      HAUL_TRY(extend_copy(spool_directory_, *log.file, backup.path, stop_token));
  } else if (backup.had_writer) {
    backup.is_appended |= !has_writer || now >= backup.repair_time + kOpenLogRepairInterval;
  }
  if (backup.is_appended && now >= backup.repair_time) {
    HAUL_TRY(repair_copy(spool_directory_, *log.file, backup.path, stop_token));
    backup.is_appended = false;
    backup.had_writer = has_writer;
    backup.repair_time = now + std::chrono::seconds(stat->size / kComparedBytesPerSecond);
  }
  backup.copied_stat = *stat;
  return {};
}

Expected<> LogBackups::write_backup(const OpenLog& log, Backup& backup,
                                    const std::stop_token& stop_token) {
  const std::string path =
      find_existing_directory(log) + make_backup_name(log, BackupKind::kComplete);
  Expected<FileDescriptor> directory =
      copy_into_spool(spool_directory_, *log.file, path,
                      make_backup_name(log, BackupKind::kIncomplete), stop_token);
  HAUL_TRY(directory);
  if (!may_be_same_directory(*directory, backup.directory)) remove_backup(backup);
  backup.directory = std::move(*directory);
  backup.path = path;
  backup.is_appended = false;
  return {};
}

void LogBackups::remove_backup(Backup& backup) {
  const std::string path = std::exchange(backup.path, {});
  const FileDescriptor directory = std::exchange(backup.directory, {});
  // After a failure, the next process uploads the backup.
  if (!path.empty() && ::unlinkat(directory.get(), get_base_name(path).c_str(), 0) == 0)
    ::fsync(directory.get());
}

void LogBackups::remove_obsolete_backups(const std::vector<OpenLog>& logs) {
  std::map<std::string, Backup> obsolete_backups = std::exchange(backups_, {});
  for (const OpenLog& log : logs) backups_.insert(obsolete_backups.extract(make_backup_path(log)));
  for (auto& [path, backup] : obsolete_backups) {
    remove_backup(backup);
    if (!backup.overflow_path.empty()) ::unlink(backup.overflow_path.c_str());
  }
}

std::vector<RecoveredLog> open_inherited_logs(const std::filesystem::path& spool_directory,
                                              const std::shared_ptr<DescriptorStore>& store,
                                              const IgnoreList& ignore_list) {
  const auto close_counter = std::make_shared<WriteCloseCounter>();
  std::vector<RecoveredLog> recovered_logs;
  for (auto& [descriptor, log, suffix, inode] : store->take_inherited_logs()) {
    log.file = make_posix_spool_file(
        std::move(descriptor), log.path, close_counter,
        [store](FileDescriptor closed) { store->remove_descriptor(closed.get()); });
    log.stat = log.file->read_stat().value_or(FileStat{});
    log.is_in_spool = false;
    // The configuration may have changed.
    if (is_excluded(ignore_list, log.path, false)) continue;
    recovered_logs.push_back(
        {log, suffix, inode,
         LogBackups(spool_directory, nullptr, {}, suffix).needs_descriptor(log, ignore_list)});
  }
  return recovered_logs;
}

}  // namespace haul::agent
