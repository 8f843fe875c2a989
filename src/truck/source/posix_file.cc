#include "truck/source/posix_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

namespace haul::upload {
namespace {

ErrorCause classify_errno() {
  switch (errno) {
    case ENOENT:
    case ENOTDIR:
      return ErrorCause::kNotFound;
    case EACCES:
    case EPERM:
      return ErrorCause::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
      return ErrorCause::kNoSpace;
    default:
      return ErrorCause::kFailed;
  }
}

std::int64_t to_nanoseconds(const statx_timestamp& time) {
  return static_cast<std::int64_t>(std::uint64_t{1'000'000'000} * time.tv_sec + time.tv_nsec);
}

}  // namespace

tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& name) {
  return make_system_error(classify_errno(), "cannot {} {:?}", operation, name);
}

Expected<std::optional<FileStat>> read_stat_at(int descriptor, const char* base_name,
                                               const std::string& name) {
  struct statx status {};
  if (::statx(descriptor, base_name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT,
              STATX_BASIC_STATS | STATX_BTIME, &status) != 0) {
    return make_file_error("stat", name);
  }
  if (!S_ISREG(status.stx_mode)) return std::nullopt;
  return FileStat{
      .device = makedev(status.stx_dev_major, status.stx_dev_minor),
      .inode = status.stx_ino,
      .size = status.stx_size,
      .modification_time_ns = to_nanoseconds(status.stx_mtime),
      .change_time_ns = to_nanoseconds(status.stx_ctime),
      .birth_time_ns = (status.stx_mask & STATX_BTIME) != 0 ? to_nanoseconds(status.stx_btime) : 0};
}

Expected<std::size_t> read_at(const FileDescriptor& file, std::uint64_t offset, MutableBytes output,
                              const std::string& name) {
  std::size_t total = 0;
  while (total < output.size()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::pread(
        file.get(), &output[total], output.size() - total, static_cast<off_t>(offset + total)));
    if (size < 0) return make_file_error("read", name);
    if (size == 0) break;
    total += size;
  }
  return total;
}

bool rename_private_file(int old_directory, const std::string& old_path, int new_directory,
                         const std::string& new_path) {
  const auto call = [&](auto system_call, unsigned flags) {
    return system_call(old_directory, old_path.c_str(), new_directory, new_path.c_str(), flags) ==
           0;
  };
  if (call(::renameat2, RENAME_NOREPLACE)) return true;
  if (errno != EINVAL) return false;
  if (call(::linkat, 0)) return ::unlinkat(old_directory, old_path.c_str(), 0) == 0;
  // A file system without hard links, such as exFAT through FUSE, has no atomic way.
  if (::faccessat(new_directory, new_path.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0) errno = EEXIST;
  return errno == ENOENT && call(::renameat2, 0);
}

}  // namespace haul::upload
