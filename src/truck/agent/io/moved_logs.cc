#include "truck/agent/io/moved_logs.h"

#include <absl/strings/ascii.h>
#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <deque>

#include "os/runtime/event_loop.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/overflow_backups.h"
#include "truck/agent/spool/scanner.h"
#include "truck/agent/state/quarantine.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

// A log that no longer exists delays one start by this time.
constexpr Duration kSearchTimeout = 3s;
// A log that is not known to have moved was more probably compressed or deleted.
constexpr std::size_t kMaxNearDirectoryCount = 500;

struct Entry {
  std::string base_name;
  std::uint64_t inode = 0;
  bool may_be_directory = false;
};

std::vector<Entry> list_entries(const std::filesystem::path& directory) {
  std::vector<Entry> entries;
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(directory.c_str()), ::closedir);
  while (const dirent* entry = stream ? ::readdir(stream.get()) : nullptr) {
    const std::string name = entry->d_name;
    if (name != "." && name != "..")
      entries.push_back(
          {name, entry->d_ino, entry->d_type == DT_DIR || entry->d_type == DT_UNKNOWN});
  }
  return entries;
}

// Hidden or restored. It is in a parent directory if that of the log was deleted.
std::optional<std::string> find_backup_name(const std::filesystem::path& spool_directory,
                                            const FileRecord& record) {
  for (std::string directory = get_directory(record.name);;
       directory = get_parent_directory(directory)) {
    for (const Entry& entry : list_entries(spool_directory / directory)) {
      const std::string& name = entry.base_name;
      if (is_backup_path(is_quarantine_name(name) ? get_restored_name(name) : name, record,
                         BackupKind::kComplete))
        return name;
    }
    if (directory.empty()) return std::nullopt;
  }
}

bool is_at_recorded_path(SpoolFileSystem& spool, const FileRecord& record) {
  const FileStat stat = spool.read_stat(record.path).value_or(FileStat{});
  return stat.inode == record.stat.inode && stat.birth_time_ns == record.stat.birth_time_ns;
}

// Empty unless the canonical `path` is below `directory`.
std::string find_relative_path(const std::filesystem::path& directory, const std::string& path) {
  std::error_code error;
  const std::string prefix = std::filesystem::canonical(directory, error) / "";
  return !error && path.starts_with(prefix) ? path.substr(prefix.size()) : "";
}

// No scan will find the log, and the agent itself has not moved it.
bool is_rotated_out_of_spool(const LogSearch& search, const OpenLog& log) {
  const std::string path = log.file->read_path();
  const std::string spool_path = find_relative_path(search.spool_directory, path);
  return is_rotated_path(path, log.name) && path.find(kQuarantineName) == std::string::npos &&
         find_relative_path(search.saved_directory, path).empty() &&
         (spool_path.empty() || is_excluded(search.ignore_list, spool_path, false));
}

// Opens the logs of some records, by their inodes and birth times.
class LogFinder {
 public:
  explicit LogFinder(DescriptorCloser close_descriptor)
      : close_descriptor_(std::move(close_descriptor)) {}

  void add_record(const FileRecord& record) {
    missing_records_.emplace(record.stat.inode, &record);
  }

  // Returns the paths of the subdirectories.
  std::vector<std::filesystem::path> search_directory(const std::filesystem::path& directory) {
    std::vector<std::filesystem::path> subdirectories;
    for (const auto& [name, inode, may_be_directory] : list_entries(directory)) {
      if (missing_records_.contains(inode)) check_path(directory / name);
      if (may_be_directory) subdirectories.push_back(directory / name);
    }
    return subdirectories;
  }

  void search_file_system(const std::filesystem::path& first_directory,
                          std::size_t max_directory_count) {
    const TimePoint deadline = runtime::read_clock() + kSearchTimeout;
    std::error_code error;
    std::deque directories{std::filesystem::canonical(first_directory, error)};
    std::optional<dev_t> device;
    std::set<ino_t> visited_inodes;
    for (; !directories.empty() && !missing_records_.empty() && runtime::read_clock() < deadline;
         directories.pop_front()) {
      const std::filesystem::path directory = directories.front();
      struct stat status {};
      if (::lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
          device.value_or(status.st_dev) != status.st_dev ||
          !visited_inodes.insert(status.st_ino).second)
        continue;
      if (visited_inodes.size() > max_directory_count) return;
      device = status.st_dev;
      directories.push_back(directory.parent_path());
      std::ranges::move(search_directory(directory), std::back_inserter(directories));
    }
  }

  void search_descriptors() {
    for (const Entry& process : list_entries("/proc")) {
      if (missing_records_.empty() || !absl::ascii_isdigit(process.base_name.front())) continue;
      const std::filesystem::path directory = fmt::format("/proc/{}/fd", process.base_name);
      for (const Entry& descriptor : list_entries(directory)) {
        std::error_code error;
        if (read_symlink(directory / descriptor.base_name, error).native().ends_with(" (deleted)"))
          check_path(directory / descriptor.base_name);
      }
    }
  }

  [[nodiscard]] const std::vector<OpenLog>& get_logs() const { return logs_; }
  [[nodiscard]] const auto& get_missing_records() const { return missing_records_; }

 private:
  // O_PATH has no effect on another file.
  void check_path(const std::filesystem::path& path) {
    const FileDescriptor handle(::open(path.c_str(), O_PATH | O_CLOEXEC));
    const std::optional<FileStat> stat =
        upload::read_stat_at(handle.get(), "", path).value_or(std::nullopt);
    if (!stat) return;
    const auto [first, last] = missing_records_.equal_range(stat->inode);
    const auto entry = std::find_if(first, last, [&](const auto& candidate) {
      return candidate.second->stat.birth_time_ns == stat->birth_time_ns;
    });
    if (entry == last) return;
    FileDescriptor file(
        ::open(get_descriptor_path(handle.get()).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!file.is_valid()) return;
    const FileRecord& record = *missing_records_.extract(entry).mapped();
    logs_.push_back(
        {make_posix_spool_file(std::move(file), record.path, close_counter_, close_descriptor_),
         *stat, record.name, record.path, false, record.number});
  }

  DescriptorCloser close_descriptor_;
  std::shared_ptr<WriteCloseCounter> close_counter_ = std::make_shared<WriteCloseCounter>();
  std::multimap<std::uint64_t, const FileRecord*> missing_records_;  // By inode.
  std::vector<OpenLog> logs_;
};

}  // namespace

std::vector<OpenLog> reopen_moved_logs(const LogSearch& search) {
  LogFinder finder(search.close_descriptor);
  for (const FileRecord& record : search.records) {
    if (record.moved_path.empty() || find_backup_name(search.spool_directory, record)) continue;
    finder.add_record(record);
    finder.search_directory(get_directory(record.moved_path));
  }
  finder.search_file_system(search.spool_directory, SIZE_MAX);
  for (const auto& [inode, record] : finder.get_missing_records()) {
    spdlog::warn("cannot reopen the moved log {:?}, last seen at {:?}", record->name,
                 record->moved_path);
  }
  return finder.get_logs();
}

std::vector<OpenLog> reopen_rotated_logs(const LogSearch& search) {
  const auto spool = make_unwatched_spool(search.spool_directory);
  LogFinder finder(search.close_descriptor);
  std::set<std::string> directories;
  for (const FileRecord& record : search.records) {
    if (!record.moved_path.empty() || is_at_recorded_path(*spool, record) ||
        find_backup_name(search.spool_directory, record))
      continue;
    finder.add_record(record);
    directories.insert(get_directory(record.path));
  }
  for (const std::string& directory : directories)
    finder.search_directory(search.spool_directory / directory);
  finder.search_file_system(search.spool_directory, kMaxNearDirectoryCount);
  std::vector<OpenLog> logs = finder.get_logs();
  std::erase_if(logs, [&](const OpenLog& log) { return !is_rotated_out_of_spool(search, log); });
  return logs;
}

std::vector<RecoveredLog> reopen_deleted_logs(const LogSearch& search) {
  const auto spool = make_unwatched_spool(search.spool_directory);
  LogFinder finder(search.close_descriptor);
  std::map<std::optional<std::uint64_t>, std::string> suffixes;  // By record number.
  for (const FileRecord& record : search.records) {
    if (is_at_recorded_path(*spool, record)) continue;
    std::optional<std::string> name = find_backup_name(search.spool_directory, record);
    if (!name) name = find_backup_name(search.state_directory / kOverflowDirectoryName, record);
    if (name && !is_quarantine_name(*name)) continue;  // It has been restored.
    if (name) suffixes[record.number] = name->substr(name->rfind('-'));
    finder.add_record(record);
  }
  finder.search_descriptors();
  std::vector<RecoveredLog> logs;
  for (const OpenLog& log : finder.get_logs())
    logs.push_back({log, suffixes[log.record_number], log.stat.inode});
  return logs;
}

}  // namespace haul::agent
