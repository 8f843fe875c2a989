#include "server/exporter/io/object_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file.h"
#include "base/time.h"

namespace haul::exporter {
namespace {

namespace fs = std::filesystem;

// On the target's file system, so that a finished file can be renamed to its key.
constexpr std::string_view kTemporaryDirectory = ".haul/tmp";
constexpr auto kMaxTemporaryFileAge = 24h;
constexpr std::size_t kMaxPageKeyCount = 1000;

tl::unexpected<Error> make_path_error(std::string_view operation, const fs::path& path) {
  ErrorCause cause = ErrorCause::kIo;
  if (errno == EACCES || errno == EPERM) cause = ErrorCause::kPermissionDenied;
  if (errno == ENOSPC || errno == EDQUOT) cause = ErrorCause::kNoSpace;
  return make_system_error(cause, "cannot {} {}", operation, path.native());
}

Expected<FileDescriptor> open_existing_file(const fs::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC));
  if (file.is_valid()) return file;
  if (errno != ENOENT) return make_path_error("open", path);
  return make_system_error(ErrorCause::kNotFound, "cannot open {}", path.native());
}

Expected<ObjectInfo> read_object_info(const FileDescriptor& file, const fs::path& path) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return make_path_error("stat", path);
  return ObjectInfo{
      static_cast<std::uint64_t>(status.st_size),
      fmt::format("{:x}-{:x}.{:x}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec)};
}

std::string make_temporary_prefix(const std::string& key) {
  return to_hex(compute_sha256(to_bytes(key)));
}

// Fails with EEXIST if `new_path` exists. NFS lacks RENAME_NOREPLACE, and some SMB and FUSE mounts
// also lack hard links; there only the caller's earlier comparison of tags applies.
bool rename_without_replacing(const char* old_path, const char* new_path) {
  if (::renameat2(AT_FDCWD, old_path, AT_FDCWD, new_path, RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL) return false;
  if (::link(old_path, new_path) == 0) return ::unlink(old_path) == 0;
  return (errno == EPERM || errno == EOPNOTSUPP || errno == ENOSYS) &&
         ::rename(old_path, new_path) == 0;
}

}  // namespace

Expected<> ObjectDirectory::create_subdirectories(const fs::path& relative_path) const {
  fs::path path = root_;
  for (const fs::path& component : relative_path) {
    path /= component;
    if (::mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) return make_path_error("create", path);
  }
  return {};
}

Expected<std::string> ObjectDirectory::create_temporary_file(const std::string& key) const {
  HAUL_TRY(create_subdirectories(kTemporaryDirectory));
  std::string path = root_ / kTemporaryDirectory / (make_temporary_prefix(key) + "XXXXXX");
  const FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file.is_valid() || ::fchmod(file.get(), 0644) != 0) return make_path_error("create", path);
  return path;
}

Expected<> ObjectDirectory::write_payload(const std::string& temporary_path, std::uint64_t offset,
                                          const Payload& payload) {
  const Expected<FileDescriptor> file = open_existing_file(temporary_path, O_WRONLY);
  HAUL_TRY(file);
  if (::lseek(file->get(), static_cast<off_t>(offset), SEEK_SET) < 0) {
    return make_path_error("seek in", temporary_path);
  }
  for (const SharedBytes& chunk : payload.chunks) {
    if (!write_all(*file, chunk.view)) return make_path_error("write", temporary_path);
  }
  if (::fdatasync(file->get()) != 0) return make_path_error("sync", temporary_path);
  return {};
}

Expected<WriteResult> ObjectDirectory::publish_file(const std::string& temporary_path,
                                                    const ObjectHeader& header) const {
  const Expected<ObjectInfo> existing = head_object(header.key);
  if (!existing && existing.error().cause != ErrorCause::kNotFound) {
    return make_unexpected(existing.error());
  }
  if (existing.value_or(ObjectInfo()).tag != header.replaced_tag) return WriteResult();
  HAUL_TRY(create_subdirectories(fs::path(header.key).parent_path()));
  const fs::path path = root_ / header.key;
  if (existing ? ::rename(temporary_path.c_str(), path.c_str()) != 0
               : !rename_without_replacing(temporary_path.c_str(), path.c_str())) {
    if (errno == EEXIST) return WriteResult();
    return make_path_error("create", path);
  }
  return head_object(header.key).map([](const ObjectInfo& info) {
    return WriteResult({.tag = info.tag});
  });
}

void ObjectDirectory::remove_abandoned_files() const {
  std::error_code error;
  for (fs::directory_iterator entry(root_ / kTemporaryDirectory, error), end;
       !error && entry != end; entry.increment(error)) {
    const fs::file_time_type write_time = entry->last_write_time(error);
    if (!error && fs::file_time_type::clock::now() - write_time > kMaxTemporaryFileAge) {
      fs::remove(entry->path(), error);
    }
  }
}

Expected<ObjectInfo> ObjectDirectory::head_object(const std::string& key) const {
  // Unlike stat(), opening makes an NFS client ask its server.
  const Expected<FileDescriptor> file = open_existing_file(root_ / key, O_RDONLY);
  HAUL_TRY(file);
  for (fs::path path = key; !path.empty();) {
    path = path.parent_path();
    if (!sync_directory(root_ / path)) return make_path_error("sync", root_ / path);
  }
  return read_object_info(*file, root_ / key);
}

Expected<ObjectRange> ObjectDirectory::get_object(const std::string& key, std::uint64_t offset,
                                                  std::size_t length) const {
  const fs::path path = root_ / key;
  const Expected<FileDescriptor> file = open_existing_file(path, O_RDONLY);
  HAUL_TRY(file);
  const Expected<ObjectInfo> info = read_object_info(*file, path);
  HAUL_TRY(info);
  if (offset >= info->size) {
    return make_error(ErrorCause::kDamaged, "{} has no byte at offset {}", path.native(), offset);
  }
  Buffer content(std::min(length, info->size - offset));
  // A verification must read the device, not the cache.
  if (offset == 0) ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  for (MutableBytes unread = content; !unread.empty();) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pread(file->get(), unread.data(), unread.size(), static_cast<off_t>(offset)));
    if (count < 0) return make_path_error("read", path);
    if (count == 0) return make_error(ErrorCause::kIo, "{} shrank during a read", path.native());
    unread = unread.subspan(count);
    offset += count;
  }
  return ObjectRange{*info, SharedBytes::take(std::move(content))};
}

Expected<> ObjectDirectory::delete_object(const std::string& key) const {
  const std::string temporary_prefix = make_temporary_prefix(key);
  std::error_code list_error;
  for (fs::directory_iterator entry(root_ / kTemporaryDirectory, list_error), end;
       !list_error && entry != end; entry.increment(list_error)) {
    if (entry->path().filename().native().starts_with(temporary_prefix) &&
        ::unlink(entry->path().c_str()) != 0 && errno != ENOENT) {
      return make_path_error("delete", entry->path());
    }
  }
  if (::unlink((root_ / key).c_str()) != 0) {
    if (errno == ENOENT) return {};
    return make_path_error("delete", root_ / key);
  }
  // A concurrent deletion may remove a directory, and then syncs its parent.
  fs::path directory = fs::path(key).parent_path();
  while (!directory.empty() && ::rmdir((root_ / directory).c_str()) == 0) {
    directory = directory.parent_path();
  }
  if (sync_directory(root_ / directory) || errno == ENOENT) return {};
  return make_path_error("sync", root_ / directory);
}

Expected<KeyPage> ObjectDirectory::list_objects(const std::string& prefix,
                                                const std::string& after) const {
  KeyPage page;
  HAUL_TRY(collect_keys(prefix.substr(0, prefix.rfind('/') + 1), prefix, after, page));
  return page;
}

// `directory_key` is empty or ends with "/".
Expected<> ObjectDirectory::collect_keys(const std::string& directory_key,
                                         const std::string& prefix, const std::string& after,
                                         KeyPage& page) const {
  std::vector<std::string> keys;
  std::error_code error;
  for (fs::directory_iterator entry(root_ / directory_key, error), end; !error && entry != end;
       entry.increment(error)) {
    const bool is_directory = entry->is_directory(error);
    if (error) break;
    std::string key = directory_key + entry->path().filename().native() + (is_directory ? "/" : "");
    if (key.starts_with(prefix) && (key > after || (is_directory && after.starts_with(key)))) {
      keys.push_back(std::move(key));
    }
  }
  if (error && (error != std::errc::no_such_file_or_directory || !keys.empty())) {
    errno = error.value();
    return make_path_error("list", root_ / directory_key);
  }
  std::ranges::sort(keys);
  for (const std::string& key : keys) {
    page.is_truncated = page.keys.size() == kMaxPageKeyCount;
    if (page.is_truncated) break;
    if (key.ends_with('/')) {
      HAUL_TRY(collect_keys(key, prefix, after, page));
    } else {
      page.keys.push_back(key);
    }
  }
  return {};
}

}  // namespace haul::exporter
