#include "truck/agent/io/outside_copies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <deque>
#include <set>

#include "base/file.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxDepth = 3;
constexpr std::size_t kMaxTreeEntryCount = 100'000;
constexpr std::size_t kMaxDirectoryEntryCount = 20'000;
constexpr std::size_t kMaxCopyCount = 16;
constexpr std::size_t kMaxConfigSize = kMebibyte;

// It does not wait for the server of a mount.
std::optional<std::pair<std::uint32_t, std::uint32_t>> read_device(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) != 0)
    return std::nullopt;
  return std::pair(status.stx_dev_major, status.stx_dev_minor);
}

// The regular files down to `max_depth` directories below `root`, the nearest first.
std::vector<fs::path> list_files(const fs::path& root, int max_depth) {
  std::vector<fs::path> paths;
  const auto device = read_device(root);
  std::size_t entry_count = 0;
  for (std::deque directories{std::pair(root, 0)}; !directories.empty(); directories.pop_front()) {
    const auto [directory, depth] = directories.front();
    std::error_code error;
    const std::size_t max_entry_count =
        std::min(entry_count + kMaxDirectoryEntryCount, kMaxTreeEntryCount);
    for (fs::directory_iterator entry(directory, error), end;
         !error && entry != end && entry_count < max_entry_count;
         entry.increment(error), ++entry_count) {
      std::error_code type_error;
      if (entry->is_symlink(type_error)) continue;
      if (entry->is_regular_file(type_error)) paths.push_back(entry->path());
      if (depth < max_depth && entry->is_directory(type_error) && read_device(*entry) == device)
        directories.emplace_back(entry->path(), depth + 1);
    }
  }
  return paths;
}

std::set<std::string> read_old_directories(const std::vector<fs::path>& logrotate_paths) {
  std::vector<fs::path> paths = logrotate_paths;
  for (const fs::path& path : logrotate_paths)
    std::ranges::copy(list_files(path, 0), std::back_inserter(paths));
  std::set<std::string> directories;
  for (const fs::path& path : paths) {
    const std::string text = read_file(path, kMaxConfigSize).value_or("");
    for (absl::string_view line : absl::StrSplit(text, '\n')) {
      line = absl::StripAsciiWhitespace(line);
      if (!absl::ConsumePrefix(&line, "olddir")) continue;
      const std::size_t start = line.find_first_not_of(" \t=\"'");
      if (start != absl::string_view::npos)
        directories.emplace(line.substr(start, line.find_last_not_of("\"'") + 1 - start));
    }
  }
  return directories;
}

// True for "can.log.1" and "can.1.log.gz", but not for "can-2.log.1", a copy of another log.
bool has_name_or_extension(fs::path path, const fs::path& log_name) {
  if (path.extension() == ".gz") path.replace_extension();
  return path.filename().native().starts_with(log_name.filename().native()) ||
         path.extension() == log_name.extension();
}

// Returns a file without a name in `directory`, which is invalid after any failure.
FileDescriptor decompress_file(const FileDescriptor& input, const fs::path& directory,
                               std::uint64_t max_size) {
  const FileDescriptor output(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> stream(
      ::gzopen(get_descriptor_path(input.get()).c_str(), "rbe"), ::gzclose);
  if (!stream || !output.is_valid()) return {};
  Buffer bytes(256 * kKibibyte);
  for (std::uint64_t size = 0;;) {
    const int count = ::gzread(stream.get(), bytes.data(), bytes.size());
    // Only a descriptor without write access lets the file count as closed.
    if (count == 0)
      return FileDescriptor(
          ::open(get_descriptor_path(output.get()).c_str(), O_RDONLY | O_CLOEXEC));
    size += count;
    if (count < 0 || size > max_size || ::write(output.get(), bytes.data(), count) != count)
      return {};
  }
}

}  // namespace

void CopySearch::operator()(const CopyQuery& query, const CopyVisitor& visitor) const {
  const fs::path& spool_directory = search.spool_directory;
  std::set<std::pair<std::int64_t, fs::path>> copies;  // By modification time.
  const auto search_directory = [&](const fs::path& directory, int max_depth) {
    std::error_code error;
    for (const fs::path& path : list_files(fs::canonical(directory, error), max_depth)) {
      if (!has_name_or_extension(path, query.log_name) ||
          !is_rotated_out_of_spool(search, path, query.log_name))
        continue;
      const auto stat = upload::read_stat_at(AT_FDCWD, path.c_str(), path).value_or(std::nullopt);
      if (stat && stat->modification_time_ns >= query.min_modification_time_ns)
        copies.emplace(stat->modification_time_ns, path);
    }
  };
  // A relative `olddir` starts at the directory of the log.
  for (const std::string& directory : read_old_directories(logrotate_paths))
    search_directory(spool_directory / get_directory(query.log_name) / directory, 0);
  search_directory(spool_directory / "..", kMaxDepth);
  const auto close_counter = std::make_shared<WriteCloseCounter>();
  std::size_t copy_count = 0;
  for (const auto& [time_ns, path] : copies) {
    if (++copy_count > kMaxCopyCount) return;
    FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file.is_valid() && path.extension() == ".gz")
      file = decompress_file(file, spool_directory, query.max_decompressed_size);
    if (file.is_valid() && visitor(make_posix_spool_file(std::move(file), path, close_counter,
                                                         search.close_descriptor)))
      return;
  }
}

}  // namespace haul::agent
