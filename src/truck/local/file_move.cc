#include "truck/local/file_move.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <csignal>

#include "base/file.h"
#include "truck/control/local_messages.h"
#include "truck/source/posix_file.h"

namespace haul::local {
namespace {

using upload::FileStat;
using upload::make_file_error;

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
constexpr std::size_t kCopySize = 64 * kMebibyte;

struct OpenFile {
  FileDescriptor descriptor;
  FileStat stat;
  bool may_have_writer = false;  // The caller may not take a lease on it.
};

Expected<FileStat> read_stat(const FileDescriptor& file, const std::string& name) {
  const Expected<std::optional<FileStat>> stat = upload::read_stat_at(file.get(), "", name);
  HAUL_TRY(stat);
  if (*stat) return **stat;
  return make_error(ErrorCause::kInvalidArgument, "{:?} is not a regular file", name);
}

// Returns 0, or errno. The default signal of a lease would end the process.
int probe_lease(const FileDescriptor& file) {
  ::fcntl(file.get(), F_SETSIG, SIGURG);
  if (::fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) return errno;
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return 0;
}

Expected<OpenFile> open_source(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file.is_valid() && errno == ELOOP)
    return make_error(ErrorCause::kInvalidArgument, "{:?} is a symbolic link", path.native());
  if (!file.is_valid()) return make_file_error("open", path);
  const Expected<FileStat> stat = read_stat(file, path);
  HAUL_TRY(stat);
  const int lease_error = probe_lease(file);
  if (lease_error == EAGAIN)
    return make_error(ErrorCause::kInvalidArgument, "{:?} is open for writing; close it first",
                      path.native());
  if (::faccessat(AT_FDCWD, path.parent_path().c_str(), W_OK, AT_EACCESS) != 0)
    return make_file_error("remove", path);
  return OpenFile{std::move(file), *stat, lease_error == EACCES};
}

// The caller is in the agent's group, or it could not have reached the agent. If it does not own
// the file, the agent reports any failure.
void grant_access(const FileDescriptor& file, const MoveTarget& target, mode_t group_bits) {
  struct stat status {};
  if (target.user_id == 0 || ::fstat(file.get(), &status) != 0 || status.st_uid == target.user_id ||
      ((status.st_mode << 3U) & group_bits) == group_bits)
    return;
  if (::fchown(file.get(), -1, target.group_id) == 0)
    ::fchmod(file.get(), status.st_mode | group_bits);
}

// Creates the missing directories, durably. Like the agent, it follows no link below the spool.
Expected<FileDescriptor> open_target_directory(const MoveTarget& target) {
  FileDescriptor directory(::open(target.spool_directory.c_str(), kDirectoryFlags));
  if (!directory.is_valid())
    return make_system_error(ErrorCause::kFailed, "cannot open {:?}",
                             target.spool_directory.native());
  for (const std::filesystem::path& name : std::filesystem::path(target.path).parent_path()) {
    const bool is_new = ::mkdirat(directory.get(), name.c_str(), 0777) == 0;
    const bool exists = is_new || errno == EEXIST;
    FileDescriptor child(
        exists ? ::openat(directory.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW) : -1);
    if (!child.is_valid() || ::fsync(directory.get()) != 0) {
      return make_system_error(ErrorCause::kFailed,
                               "cannot create the directory {:?} of {:?} in the spool",
                               name.native(), target.path);
    }
    if (is_new) grant_access(child, target, S_IRWXG);
    directory = std::move(child);
  }
  return directory;
}

// One file for each directory, so a crash leaves at most that one, which the next copy reuses.
Expected<FileDescriptor> lock_staged_file(const FileDescriptor& directory,
                                          const std::string& name) {
  while (true) {
    FileDescriptor file(
        ::openat(directory.get(), name.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
    if (!file.is_valid()) return make_file_error("create", name);
    if (::flock(file.get(), LOCK_EX) != 0) {
      if (errno == EINTR) continue;
      return make_file_error("lock", name);
    }
    const Expected<FileStat> stat = read_stat(file, name);
    HAUL_TRY(stat);
    // The previous holder may have renamed it.
    const auto named_stat = upload::read_stat_at(directory.get(), name.c_str(), name);
    if (named_stat && *named_stat && is_same_file(**named_stat, *stat)) return file;
  }
}

Expected<FileStat> copy_content(const OpenFile& source, const std::string& source_name,
                                const FileDescriptor& copy) {
  ssize_t size = ::ftruncate(copy.get(), 0) == 0 ? 1 : -1;
  for (off_t offset = 0; size > 0 || (size < 0 && errno == EINTR);)
    size = ::sendfile(copy.get(), source.descriptor.get(), &offset, kCopySize);
  const std::int64_t time_ns = std::max<std::int64_t>(source.stat.modification_time_ns, 0);
  const timespec time{time_ns / 1'000'000'000, time_ns % 1'000'000'000};
  if (size < 0) return make_file_error("copy", source_name);
  ::futimens(copy.get(), std::array{time, time}.data());
  if (::fsync(copy.get()) != 0) return make_file_error("copy", source_name);
  if (!is_unmodified(read_stat(source.descriptor, source_name).value_or(FileStat{}), source.stat))
    return make_error(ErrorCause::kFailed, "{:?} has changed during its copy", source_name);
  return read_stat(copy, source_name);
}

// Returns false if only a copy can move it: it is on another mount, or its file system cannot
// rename it without a race with the program that uses `old_path`.
Expected<bool> rename_into_spool(int old_directory, const std::string& old_path, bool is_private,
                                 const FileDescriptor& directory, const std::string& path) {
  const std::string base_name = std::filesystem::path(path).filename();
  if (is_private ? upload::rename_private_file(old_directory, old_path, directory.get(), base_name)
                 : ::renameat2(old_directory, old_path.c_str(), directory.get(), base_name.c_str(),
                               RENAME_NOREPLACE) == 0)
    return true;
  if (errno == EXDEV || (errno == EINVAL && !is_private)) return false;
  if (errno == EEXIST)
    return make_error(ErrorCause::kUnavailable, "the spool still has a file {:?}", path);
  return make_file_error("move the file to", path);
}

Expected<> copy_into_spool(const OpenFile& source, const std::string& source_name,
                           const FileDescriptor& directory, const MoveTarget& target,
                           const MoveAnnouncer& announce) {
  // After a rename, the agent looks for a writer itself.
  if (source.may_have_writer) {
    return make_error(ErrorCause::kInvalidArgument,
                      "cannot tell whether {:?} is still being written; submit it as its owner, "
                      "with CAP_LEASE, or from the spool's file system",
                      source_name);
  }
  const std::string staged_name(control::kStagedFileName);
  const Expected<FileDescriptor> copy = lock_staged_file(directory, staged_name);
  HAUL_TRY(copy);
  grant_access(*copy, target, S_IRGRP | S_IWGRP);
  const Expected<bool> is_renamed =
      copy_content(source, source_name, *copy)
          .and_then(std::bind_front(announce, source.stat))
          .and_then([&] {
            return rename_into_spool(directory.get(), staged_name, /*is_private=*/true, directory,
                                     target.path);
          });
  if (is_renamed == true) return {};
  ::unlinkat(directory.get(), staged_name.c_str(), 0);
  return make_unexpected(is_renamed ? Error{ErrorCause::kFailed, "the copy is on another mount"}
                                    : is_renamed.error());
}

// Leaves a file that has replaced `source` at `path`. Only a rename takes a name atomically, so the
// final comparison follows one.
Expected<> remove_source(const OpenFile& source, const std::filesystem::path& path) {
  const auto is_source = [&](const std::filesystem::path& name) {
    const auto stat = upload::read_stat_at(AT_FDCWD, name.c_str(), name);
    return stat && *stat && is_same_file(**stat, source.stat);
  };
  if (!is_source(path)) return {};
  if (!is_unmodified(read_stat(source.descriptor, path).value_or(FileStat{}), source.stat))
    return make_error(ErrorCause::kFailed,
                      "the spool has the file, but {:?} has changed since and remains",
                      path.native());
  const std::filesystem::path private_path =
      path.parent_path() / fmt::format(".haul-submitted-{}-{}", ::getpid(), source.stat.inode);
  const bool is_renamed = ::rename(path.c_str(), private_path.c_str()) == 0;
  if (is_renamed && (is_source(private_path)
                         ? ::unlink(private_path.c_str()) == 0
                         : upload::rename_private_file(AT_FDCWD, private_path, AT_FDCWD, path)))
    return {};
  return make_system_error(ErrorCause::kFailed, "the spool has the file, but {:?} remains",
                           (is_renamed ? private_path : path).native());
}

}  // namespace

Expected<> move_file(const std::filesystem::path& source_path, const MoveTarget& target,
                     const MoveAnnouncer& announce, bool& is_moved) {
  std::error_code error;  // open_source() reports it.
  const std::filesystem::path path = std::filesystem::absolute(source_path, error);
  const Expected<OpenFile> source = open_source(path);
  HAUL_TRY(source);
  const Expected<FileDescriptor> directory = open_target_directory(target);
  HAUL_TRY(directory);
  if (struct stat status{};
      ::fstat(directory->get(), &status) == 0 && status.st_dev == source->stat.device) {
    grant_access(source->descriptor, target, S_IRGRP);
    if (::fsync(source->descriptor.get()) != 0) return make_file_error("sync", path);
    HAUL_TRY(announce(source->stat, source->stat));
    const Expected<bool> is_renamed =
        rename_into_spool(AT_FDCWD, path, /*is_private=*/false, *directory, target.path);
    HAUL_TRY(is_renamed);
    is_moved = *is_renamed;
  }
  const bool needs_copy = !is_moved;
  if (needs_copy) HAUL_TRY(copy_into_spool(*source, path, *directory, target, announce));
  is_moved = true;
  if (::fsync(directory->get()) != 0) return make_file_error("sync the directory of", target.path);
  if (needs_copy) HAUL_TRY(remove_source(*source, path));
  if (!sync_directory(path.parent_path()))
    return make_system_error(ErrorCause::kFailed, "the spool has the file, but {:?} may remain",
                             path.native());
  return {};
}

}  // namespace haul::local
