#include "truck/agent/io/moved_logs.h"

#include <absl/strings/ascii.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <deque>

#include "os/runtime/event_loop.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/posix_spool.h"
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

// Empty unless the canonical `path` is below `directory`.
std::string find_relative_path(const std::filesystem::path& directory, const std::string& path) {
  std::error_code error;
  const std::string prefix = std::filesystem::canonical(directory, error) / "";
  return !error && path.starts_with(prefix) ? path.substr(prefix.size()) : "";
}

// Opens logs by their inodes and birth times.
class LogFinder {
 public:
  explicit LogFinder(DescriptorCloser close_descriptor)
      : close_descriptor_(std::move(close_descriptor)) {}

  void add_location(const LogLocation& location) {
    missing_logs_.emplace(location.stat.inode, location);
  }

  // Returns the paths of the subdirectories.
  std::vector<std::filesystem::path> search_directory(const std::filesystem::path& directory) {
    std::vector<std::filesystem::path> subdirectories;
    for (const auto& [name, inode, may_be_directory] : list_entries(directory)) {
      if (missing_logs_.contains(inode)) check_path(directory / name);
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
    for (; !directories.empty() && !missing_logs_.empty() && runtime::read_clock() < deadline;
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
      if (missing_logs_.empty() || !absl::ascii_isdigit(process.base_name.front())) continue;
      const std::filesystem::path directory = fmt::format("/proc/{}/fd", process.base_name);
      for (const Entry& descriptor : list_entries(directory)) {
        std::error_code error;
        if (read_symlink(directory / descriptor.base_name, error).native().ends_with(" (deleted)"))
          check_path(directory / descriptor.base_name);
      }
    }
  }

  [[nodiscard]] const std::vector<OpenLog>& get_logs() const { return logs_; }
  [[nodiscard]] const auto& get_missing_logs() const { return missing_logs_; }

 private:
  // O_PATH has no effect on another file.
  void check_path(const std::filesystem::path& path) {
    const FileDescriptor handle(::open(path.c_str(), O_PATH | O_CLOEXEC));
    const std::optional<FileStat> stat =
        upload::read_stat_at(handle.get(), "", path).value_or(std::nullopt);
    if (!stat) return;
    const auto [first, last] = missing_logs_.equal_range(stat->inode);
    const auto entry = std::find_if(first, last, [&](const auto& candidate) {
      return candidate.second.stat.birth_time_ns == stat->birth_time_ns;
    });
    if (entry == last) return;
    FileDescriptor file(
        ::open(get_descriptor_path(handle.get()).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!file.is_valid()) return;
    const LogLocation location = missing_logs_.extract(entry).mapped();
    logs_.push_back(
        {make_posix_spool_file(std::move(file), location.path, close_counter_, close_descriptor_),
         location.name, location.path, false, location.has_capture});
  }

  DescriptorCloser close_descriptor_;
  std::shared_ptr<WriteCloseCounter> close_counter_ = std::make_shared<WriteCloseCounter>();
  std::multimap<std::uint64_t, LogLocation> missing_logs_;  // By inode.
  std::vector<OpenLog> logs_;
};

}  // namespace

bool is_rotated_out_of_spool(const LogSearch& search, const std::string& path,
                             const std::string& log_name) {
  if (!is_rotated_path(path, log_name) || path.find(kQuarantineName) != std::string::npos)
    return false;
  const std::string spool_path = find_relative_path(search.spool_directory, path);
  return find_relative_path(search.saved_directory, path).empty() &&
         (spool_path.empty() || is_excluded(search.ignore_list, spool_path, false));
}

std::vector<OpenLog> reopen_logs(const LogSearch& search,
                                 const std::vector<LogLocation>& locations) {
  const auto spool = make_unwatched_spool(search.spool_directory);
  LogFinder deleted_logs(search.close_descriptor);
  for (const LogLocation& location : locations) {
    const FileStat stat = spool->read_stat(location.path).value_or(FileStat{});
    if (location.stat.inode != 0 &&
        (stat.inode != location.stat.inode || stat.birth_time_ns != location.stat.birth_time_ns))
      deleted_logs.add_location(location);
  }
  deleted_logs.search_descriptors();
  LogFinder moved_logs(search.close_descriptor);
  LogFinder rotated_logs(search.close_descriptor);
  for (const auto& [inode, location] : deleted_logs.get_missing_logs()) {
    const bool has_moved = !location.moved_path.empty();
    LogFinder& finder = has_moved ? moved_logs : rotated_logs;
    finder.add_location(location);
    finder.search_directory(has_moved ? std::filesystem::path(get_directory(location.moved_path))
                                      : search.spool_directory / get_directory(location.path));
  }
  moved_logs.search_file_system(search.spool_directory, SIZE_MAX);
  rotated_logs.search_file_system(search.spool_directory, kMaxNearDirectoryCount);
  std::vector<OpenLog> logs = deleted_logs.get_logs();
  std::ranges::copy(moved_logs.get_logs(), std::back_inserter(logs));
  std::ranges::copy_if(rotated_logs.get_logs(), std::back_inserter(logs), [&](const OpenLog& log) {
    return is_rotated_out_of_spool(search, log.file->read_path(), log.name);
  });
  return logs;
}

}  // namespace haul::agent
