#include "truck/agent/io/inotify.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <span>

#include "truck/agent/io/descriptor_path.h"

namespace haul::agent {
namespace {

// Without IN_MODIFY: a file that is open for writing has its own watch, or is not ready.
constexpr std::uint32_t kDirectoryEvents =
    IN_CREATE | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVED_FROM | IN_MOVED_TO | IN_DELETE;
// Drains a queue of the default size, so that all renames during a stall precede the next open.
constexpr int kMaxReadCount = 32;
// No lookup ends the entry of an ignored file.
constexpr std::size_t kMaxFormerPathCount = 65'536;

bool has_file_system_type(const FileDescriptor& directory, std::span<const std::uint32_t> types) {
  struct statfs status {};
  return ::fstatfs(directory.get(), &status) == 0 &&
         std::ranges::count(types, static_cast<std::uint32_t>(status.f_type)) > 0;
}

bool may_ignore_case(const FileDescriptor& directory) {
  constexpr auto kTypes =
      std::to_array<std::uint32_t>({MSDOS_SUPER_MAGIC, EXFAT_SUPER_MAGIC, FUSE_SUPER_MAGIC});
  return has_file_system_type(directory, kTypes);
}

// The kernel reports no write of another host, or of the program that serves a FUSE mount.
bool has_remote_writers(const FileDescriptor& directory) {
  constexpr auto kTypes =
      std::to_array<std::uint32_t>({NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC,
                                    FUSE_SUPER_MAGIC, CEPH_SUPER_MAGIC});
  return has_file_system_type(directory, kTypes);
}

}  // namespace

bool read_inotify_events(const FileDescriptor& inotify,
                         const std::function<void(const inotify_event&)>& handler) {
  alignas(inotify_event) std::array<char, 65'536> buffer;
  const ssize_t size = ::read(inotify.get(), buffer.data(), buffer.size());
  for (ssize_t offset = 0; offset < size;) {
    const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
    offset += static_cast<ssize_t>(sizeof(event) + event.len);
    handler(event);
  }
  return size > 0;
}

bool DirectoryWatcher::watch_directory(const FileDescriptor& descriptor,
                                       const std::string& directory) {
  const int watch = ::inotify_add_watch(
      inotify_.get(), get_descriptor_path(descriptor.get()).c_str(), kDirectoryEvents);
  const bool is_complete = watch >= 0 && !has_remote_writers(descriptor);
  const bool is_caseless = may_ignore_case(descriptor);
  const std::scoped_lock lock(mutex_);
  if (watch >= 0) {
    directories_[watch] = directory;
    if (is_caseless) caseless_watches_.insert(watch);
  } else if (!std::exchange(has_warned_, true)) {
    spdlog::warn(
        "cannot watch the spool directory {:?}, so it is polled; raise the fs.inotify limits",
        directory);
  }
  return is_complete;
}

SpoolChanges DirectoryWatcher::read_changes() {
  SpoolChanges changes;
  const std::scoped_lock lock(mutex_);
  const auto add_event = [&](const inotify_event& event) {
    changes.has_lost_events |= (event.mask & IN_Q_OVERFLOW) != 0;
    if ((event.mask & IN_IGNORED) != 0) {
      directories_.erase(event.wd);
      caseless_watches_.erase(event.wd);
    }
    const auto directory = directories_.find(event.wd);
    if (directory == directories_.end() || event.len == 0) return;
    const bool is_directory = (event.mask & IN_ISDIR) != 0;
    // A scan forgets the files under the old name.
    changes.needs_scan |= is_directory && (event.mask & IN_MOVED_FROM) != 0;
    changes.paths[directory->second + event.name] = is_directory;
    if (!is_directory && (event.mask & (IN_MOVED_FROM | IN_DELETE)) != 0)
      changes.renamed_paths.push_back(directory->second + event.name);
    if (!is_directory && (event.mask & IN_MOVED_FROM) != 0 &&
        caseless_watches_.contains(event.wd)) {
      if (former_paths_.size() == kMaxFormerPathCount) former_paths_.clear();
      former_paths_.insert(directory->second + event.name);
    }
  };
  for (int count = 0; count < kMaxReadCount && read_inotify_events(inotify_, add_event); ++count) {
  }
  changes.needs_scan |= changes.has_lost_events;
  return changes;
}

bool DirectoryWatcher::is_former_path(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  return former_paths_.contains(path);
}

void DirectoryWatcher::forget_former_path(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  former_paths_.erase(path);
}

int WriteCloseCounter::add_watch(const FileDescriptor& file) {
  const std::scoped_lock lock(mutex_);
  if (!inotify_.is_valid()) inotify_ = FileDescriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!inotify_.is_valid()) return -1;
  const int watch =
      ::inotify_add_watch(inotify_.get(), get_descriptor_path(file.get()).c_str(), IN_CLOSE_WRITE);
  if (watch >= 0) ++watches_[watch].user_count;
  return watch;
}

void WriteCloseCounter::remove_watch(int watch) {
  const std::scoped_lock lock(mutex_);
  if (--watches_.at(watch).user_count > 0) return;
  watches_.erase(watch);
  ::inotify_rm_watch(inotify_.get(), watch);
}

std::uint64_t WriteCloseCounter::count_closes(int watch) {
  const std::scoped_lock lock(mutex_);
  const auto count_event = [this](const inotify_event& event) {
    if ((event.mask & IN_Q_OVERFLOW) != 0) ++overflow_count_;
    if (watches_.contains(event.wd)) ++watches_.at(event.wd).close_count;
  };
  while (read_inotify_events(inotify_, count_event)) {
  }
  return watches_.at(watch).close_count + overflow_count_;
}

}  // namespace haul::agent
