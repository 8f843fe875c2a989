#include "truck/agent/io/unsent_backups.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <random>

#include "base/file.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/log_backups.h"
#include "truck/agent/io/overflow_backups.h"
#include "truck/agent/spool/file_monitor.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

constexpr std::string_view kDirectoryName = "unsent_bytes";
constexpr Duration kCommitTimeout = 3s;
constexpr std::uint64_t kComparedSize = 64 * kKibibyte;
// Bounds the time for which an update delays a stop, or keeps the blocks of a deleted log.
constexpr std::uint64_t kMaxBytesPerUpdate = 16 * kMebibyte;
// A log differs from its backup from a truncation until the agent notices that.
constexpr unsigned kMaxFailureCount = 10;
constexpr std::size_t kMaxTruncatedNameCount = 1024;

// Whether `log` has the last bytes of `copy`, which holds its bytes between the two offsets. Those
// below `min_offset` are not compared.
bool has_copied_bytes(SpoolFile& log, const FileDescriptor& copy, std::uint64_t start_offset,
                      std::uint64_t end_offset, std::uint64_t min_offset = 0) {
  const std::size_t size = std::min(end_offset - std::max(start_offset, min_offset), kComparedSize);
  Buffer expected(size);
  Buffer actual(size);
  return upload::read_at(copy, end_offset - start_offset - size, expected, "") == size &&
         log.read(end_offset - size, actual) == size && actual == expected;
}

// Whether `log` has only zeros for the last bytes in [min_offset, end_offset), unlike `copy`, which
// holds its bytes from `start_offset` on.
bool is_zeroed(SpoolFile& log, const FileDescriptor& copy, std::uint64_t start_offset,
               std::uint64_t min_offset, std::uint64_t end_offset) {
  Buffer bytes(std::min(end_offset - min_offset, kComparedSize));
  const std::uint64_t offset = end_offset - bytes.size();
  return log.read(offset, bytes) == bytes.size() && find_nonzero_end(bytes) == 0 &&
         upload::read_at(copy, offset - start_offset, bytes, "") == bytes.size() &&
         find_nonzero_end(bytes) > 0;
}

// A truncation leaves such a hole if the writer lacks O_APPEND.
std::uint64_t read_leading_hole_size(const SpoolFile& log) {
  return static_cast<std::uint64_t>(
      std::max<off_t>(::lseek(log.get_descriptor(), 0, SEEK_DATA), 0));
}

}  // namespace

LogSnapshot make_log_snapshot(const std::map<std::uint64_t, FileRecord>& records,
                              const std::vector<OpenLog>& open_logs,
                              std::vector<FileRecord> lost_records) {
  LogSnapshot snapshot{.lost_records = std::move(lost_records)};
  const auto is_at_name = [](const FileRecord& record) {
    return record.path == record.name && !record.keeps_former_rule;
  };
  for (const auto& [number, record] : records) {
    if (!record.is_followed || record.is_complete) continue;
    // The offset of a rotated log may be that of other content.
    snapshot.committed_offsets[number] =
        is_at_name(record) ? record.resume_state.value_or(Sha256State{}).byte_count : 0;
  }
  for (const OpenLog& log : open_logs) {
    const auto entry = snapshot.committed_offsets.find(log.record_number.value_or(0));
    if (entry == snapshot.committed_offsets.end()) continue;
    if (log.is_in_spool && is_at_name(records.at(entry->first))) {
      entry->second = std::max(entry->second, log.committed_bytes);
      snapshot.logs.push_back(log);
    } else {
      snapshot.committed_offsets.erase(entry);
      snapshot.rotated_logs.push_back(log);
    }
  }
  return snapshot;
}

UnsentBackups::UnsentBackups(std::filesystem::path spool_directory,
                             std::filesystem::path state_directory, std::string hidden_suffix,
                             std::uint64_t budget_bytes)
    : spool_directory_(std::move(spool_directory)),
      state_directory_(std::move(state_directory)),
      hidden_suffix_(std::move(hidden_suffix)),
      budget_bytes_(budget_bytes) {}

void UnsentBackups::update_backups(TimePoint now, LogSnapshot snapshot,
                                   std::uint64_t min_free_bytes) {
  if (!std::exchange(is_loaded_, true)) load_backups();
  for (const FileRecord& record : snapshot.lost_records)
    retire_backup(record.name, record.is_truncated, backups_[record.number], min_free_bytes);
  // A truncated log keeps its record if it is also rotated, or was waiting after a rewrite.
  for (const bool is_rotated : {false, true}) {
    for (const OpenLog& log : is_rotated ? snapshot.rotated_logs : snapshot.logs) {
      Backup& backup = backups_[log.record_number.value()];
      if (has_lost_bytes(log, backup, /*compares_bytes=*/is_rotated))
        retire_backup(log.name, /*is_truncated=*/true, backup, min_free_bytes);
    }
  }
  for (const auto& [number, offset] : snapshot.committed_offsets)
    backups_[number].committed_offset = std::max(backups_[number].committed_offset, offset);
  const std::optional<std::uint64_t> free_bytes = read_usable_bytes(min_free_bytes);
  for (auto entry = backups_.begin(); entry != backups_.end();) {
    Backup& backup = entry->second;
    const bool has_record = snapshot.committed_offsets.contains(entry->first);
    if (!has_record || !free_bytes || backup.committed_offset >= backup.end_offset)
      remove_backup(backup);
    entry = has_record ? std::next(entry) : backups_.erase(entry);
  }
  budget_bytes_ = std::min(budget_bytes_ + kBudgetBytesPerUpdate, kMaxBudgetBytes);
  // A fast log must not take the budget of the slow ones.
  std::ranges::sort(snapshot.logs, {}, [this](const OpenLog& log) {
    const Backup& backup = backups_.at(log.record_number.value());
    return log.stat.size -
           std::min(log.stat.size, std::max(backup.end_offset, backup.committed_offset));
  });
  std::uint64_t usable_bytes = std::min(free_bytes.value_or(0), kMaxBytesPerUpdate);
  for (const OpenLog& log : snapshot.logs) update_backup(now, log, usable_bytes);
}

void UnsentBackups::load_backups() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(state_directory_ / kDirectoryName, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(entry->path().filename().string(), '-');
    std::uint64_t number = 0;
    std::uint64_t offset = 0;
    std::error_code size_error;
    const std::uint64_t size = entry->file_size(size_error);
    if (!size_error && absl::SimpleAtoi(fields.first, &number) &&
        absl::SimpleAtoi(fields.second, &offset))
      backups_[number] = {entry->path(), offset, offset + size, offset, /*may_keep_record=*/true};
  }
}

std::optional<std::uint64_t> UnsentBackups::read_usable_bytes(std::uint64_t min_free_bytes) const {
  const Expected<SpoolSpace> space = make_unwatched_spool(state_directory_)->read_space();
  const Expected<SpoolSpace> spool_space = make_unwatched_spool(spool_directory_)->read_space();
  if (!space || !spool_space) return 0;
  const std::uint64_t margin =
      std::max(compute_space_margin(space->capacity_bytes), kReservedStateBytes);
  std::uint64_t free_bytes = space->free_bytes;
  if (space->device == spool_space->device) free_bytes -= std::min(free_bytes, min_free_bytes);
  if (free_bytes < margin) return std::nullopt;
  return free_bytes - std::min(free_bytes, 2 * margin);
}

void UnsentBackups::update_backup(TimePoint now, const OpenLog& log, std::uint64_t& usable_bytes) {
  const std::uint64_t number = log.record_number.value();
  Backup& backup = backups_.at(number);
  if (backup.committed_offset >= backup.due_offset) {
    backup.due_offset = log.stat.size;
    backup.due_time = now + kCommitTimeout;
  }
  backup.may_keep_record = log.is_waiting || (backup.may_keep_record && !backup.path.empty());
  if (backup.path.empty() && now < backup.due_time) return;
  if (backup.path.empty())
    backup.committed_offset = std::max(backup.committed_offset, read_leading_hole_size(*log.file));
  const bool has_budget = !truncated_names_.contains(log.name);
  const std::uint64_t offset = std::max(backup.end_offset, backup.committed_offset);
  const std::uint64_t size = std::min({log.stat.size - std::min(log.stat.size, offset),
                                       usable_bytes, has_budget ? budget_bytes_ : UINT64_MAX});
  if (size == 0) return;
  if (backup.path.empty()) {
    std::error_code error;  // The extension reports it.
    std::filesystem::create_directory(state_directory_ / kDirectoryName, error);
    backup.path = state_directory_ / kDirectoryName / fmt::format("{}-{}", number, offset);
    backup.start_offset = backup.end_offset = offset;
  }
  const Expected<> result = extend_backup(*log.file, backup, offset + size);
  usable_bytes -= backup.end_offset - offset;
  if (has_budget) budget_bytes_ -= backup.end_offset - offset;
  backup.failure_count = result ? 0 : backup.failure_count + 1;
  if (backup.failure_count < kMaxFailureCount) return;
  spdlog::debug("replacing the backup of {:?}: {}", log.name, result.error().message);
  remove_backup(backup);
}

// The log itself holds the bytes until its truncation, so the kernel's writeback suffices.
Expected<> UnsentBackups::extend_backup(SpoolFile& log, Backup& backup, std::uint64_t end_offset) {
  const FileDescriptor copy(::open(backup.path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!copy.is_valid()) return upload::make_file_error("open", backup.path);
  ::lseek(copy.get(), static_cast<off_t>(backup.end_offset - backup.start_offset), SEEK_SET);
  for (Buffer bytes; backup.end_offset < end_offset; backup.end_offset += bytes.size()) {
    bytes.resize(std::min(end_offset - backup.end_offset, kMebibyte));
    // In this order, no byte from after a truncation follows one from before it. The first half of
    // the log may hold a header that its writer updates.
    if (log.read(backup.end_offset, bytes) != bytes.size() ||
        !has_copied_bytes(log, copy, backup.start_offset, backup.end_offset, backup.end_offset / 2))
      return make_error(ErrorCause::kFailed, "the log changed near offset={}", backup.end_offset);
    if (!write_all(copy, bytes)) return upload::make_file_error("write", backup.path);
  }
  return {};
}

bool UnsentBackups::has_lost_bytes(const OpenLog& log, const Backup& backup, bool compares_bytes) {
  if (backup.committed_offset >= backup.end_offset) return false;
  if (log.stat.size < backup.end_offset) return true;
  if (!compares_bytes && !backup.may_keep_record) return false;
  // A writer may update a header or a trailer, and fill preallocated zeros.
  const std::uint64_t offset = std::midpoint(backup.committed_offset, backup.end_offset - 1);
  const FileDescriptor copy(::open(backup.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!compares_bytes)
    return is_zeroed(*log.file, copy, backup.start_offset, offset, backup.end_offset);
  Buffer expected(std::min(backup.end_offset - offset, kKibibyte));
  Buffer actual(expected.size());
  return upload::read_at(copy, offset - backup.start_offset, expected, "") == expected.size() &&
         (log.file->read(offset, actual) != actual.size() ||
          !std::ranges::equal(expected, actual, [](auto copied, auto present) {
            return copied == 0 || copied == present;
          }));
}

void UnsentBackups::retire_backup(const std::string& log_name, bool is_truncated, Backup& backup,
                                  std::uint64_t min_free_bytes) {
  if (const Expected<> result = publish_backup(log_name, is_truncated, backup, min_free_bytes);
      !result) {
    spdlog::error("cannot keep the unsent bytes of the truncated log {:?}: {}", log_name,
                  result.error().message);
  }
  remove_backup(backup);
  backup = {};
}

Expected<> UnsentBackups::publish_backup(const std::string& log_name, bool is_truncated,
                                         const Backup& backup, std::uint64_t min_free_bytes) {
  if (backup.committed_offset >= backup.end_offset) return {};
  FileDescriptor descriptor(::open(backup.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) return upload::make_file_error("open", backup.path);
  // A writer that updates a header also starts a new record, but that one sends the bytes.
  if (const auto log = make_unwatched_spool(spool_directory_)->open_file(log_name);
      log && has_copied_bytes(**log, descriptor, backup.start_offset, backup.end_offset))
    return {};
  if (is_truncated && truncated_names_.size() < kMaxTruncatedNameCount)
    truncated_names_.insert(log_name);
  const std::shared_ptr<SpoolFile> copy = make_posix_spool_file(
      std::move(descriptor), backup.path, std::make_shared<WriteCloseCounter>(), [](auto&&) {});
  const auto make_name = [&](std::uint64_t offset, const std::string& suffix) {
    return make_hidden_backup_name(log_name, fmt::format(".0-{}{}", offset, suffix),
                                   BackupKind::kIncomplete);
  };
  const std::string suffix = fmt::format("-{}{}", std::random_device()(), kTruncatedLogSuffix);
  const std::string temporary_name = make_name(backup.committed_offset, hidden_suffix_);
  const std::string path =
      get_directory(log_name) + get_restored_name(make_name(backup.committed_offset, suffix));
  const Expected<SpoolSpace> space = make_unwatched_spool(state_directory_)->read_space();
  const Expected<SpoolSpace> spool_space = make_unwatched_spool(spool_directory_)->read_space();
  const bool is_same_device = space && spool_space && space->device == spool_space->device;
  // The log will regain its size. On one device, read_usable_bytes() has allowed for that.
  Expected<> result = check_backup_space(
      spool_directory_,
      backup.end_offset - backup.committed_offset + (is_same_device ? 0 : backup.end_offset),
      min_free_bytes);
  if (!result && is_same_device) return result;  // It would keep the spool short of space.
  if (result) {
    const auto copied = copy_into_spool(spool_directory_, *copy, path, temporary_name, {},
                                        backup.committed_offset - backup.start_offset);
    if (!copied) result = make_error(copied.error().cause, "{}", copied.error().message);
  }
  if (result) {
    spdlog::warn("kept the unsent bytes of the truncated log {:?} as {:?}", log_name, path);
    return {};
  }
  std::ignore = copy->sync();  // Unsynced bytes are still better than none.
  HAUL_TRY(move_to_overflow(state_directory_, backup.path,
                            get_directory(log_name) + make_name(backup.start_offset, suffix)));
  spdlog::warn("the unsent bytes of the truncated log {:?} wait in state_dir: {}", log_name,
               result.error().message);
  return {};
}

void UnsentBackups::remove_backup(Backup& backup) {
  if (!backup.path.empty()) ::unlink(std::exchange(backup.path, {}).c_str());
  backup.start_offset = backup.end_offset = 0;
  backup.failure_count = 0;
}

}  // namespace haul::agent
