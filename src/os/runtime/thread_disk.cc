#include "os/runtime/thread_disk.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <map>

#include "os/runtime/concurrent_reads.h"
#include "os/runtime/worker_pool.h"

namespace haul::runtime {
namespace {

// Enough for the store's batches, its journal and its maintenance, with threads left for reads.
constexpr std::size_t kDiskThreadCount = 16;

tl::unexpected<Error> make_disk_error(std::string_view operation,
                                      const std::filesystem::path& path) {
  ErrorCause cause = ErrorCause::kIo;
  if (errno == ENOENT) cause = ErrorCause::kNotFound;
  if (errno == ENOSPC || errno == EDQUOT) cause = ErrorCause::kNoSpace;
  return make_system_error(cause, "cannot {} {}", operation, path.native());
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::filesystem::path path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Expected<> read(std::uint64_t offset, MutableBytes output) override {
    return transfer_all("read", offset, output, ::pread);
  }

  Expected<> write(std::uint64_t offset, Bytes data) override {
    return transfer_all("write", offset, data, ::pwrite);
  }

  Expected<> sync() override {
    if (::fdatasync(descriptor_.get()) != 0) return make_disk_error("sync", path_);
    struct stat status {};
    if (::fstat(descriptor_.get(), &status) != 0) return make_disk_error("stat", path_);
    if (status.st_nlink == 0) {
      return make_error(ErrorCause::kDamaged, "{} was deleted", path_.native());
    }
    return {};
  }

  Expected<> punch_hole(std::uint64_t offset, std::uint64_t length) override {
    if (::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(offset), static_cast<off_t>(length)) != 0 &&
        errno != EOPNOTSUPP) {
      return make_disk_error("punch a hole in", path_);
    }
    return {};
  }

  Expected<std::uint64_t> get_size() override {
    struct stat status {};
    if (::fstat(descriptor_.get(), &status) != 0) return make_disk_error("stat", path_);
    return status.st_size;
  }

 private:
  template <typename Span, typename SystemCall>
  Expected<> transfer_all(std::string_view operation, std::uint64_t offset, Span bytes,
                          SystemCall system_call) {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          system_call(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (count < 0) return make_disk_error(operation, path_);
      if (count == 0) {
        return make_error(ErrorCause::kDamaged, "cannot {} {}: the file ends before offset {}",
                          operation, path_.native(), offset + bytes.size());
      }
      offset += count;
      bytes = bytes.subspan(count);
    }
    return {};
  }

  FileDescriptor descriptor_;
  std::filesystem::path path_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(FileDescriptor directory, std::filesystem::path path)
      : directory_(std::move(directory)), path_(std::move(path)) {}

  Expected<std::shared_ptr<File>> create_file(const std::string& name) override {
    return open_with_flags(name, O_CREAT | O_TRUNC);
  }

  Expected<std::shared_ptr<File>> open_file(const std::string& name) override {
    return open_with_flags(name, 0);
  }

  Expected<> rename_file(const std::string& old_name, const std::string& new_name) override {
    if (::renameat(directory_.get(), old_name.c_str(), directory_.get(), new_name.c_str()) != 0) {
      return make_disk_error("rename", path_ / old_name);
    }
    return {};
  }

  Expected<> remove_file(const std::string& name) override {
    if (::unlinkat(directory_.get(), name.c_str(), 0) != 0) {
      return make_disk_error("remove", path_ / name);
    }
    return {};
  }

  Expected<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      return make_error(ErrorCause::kIo, "cannot list {}: {}", path_.native(), error.message());
    }
    return names;
  }

  Expected<> sync_directory() override {
    if (::fsync(directory_.get()) != 0) return make_disk_error("sync", path_);
    return {};
  }

  Expected<DiskSpace> get_space() override {
    struct statvfs status {};
    if (::fstatvfs(directory_.get(), &status) != 0) return make_disk_error("stat", path_);
    return DiskSpace{.capacity_bytes = status.f_blocks * status.f_frsize,
                     .free_bytes = status.f_bavail * status.f_frsize};
  }

  Expected<> read_files(std::span<const FileRead> reads) override {
    while (!reads.empty()) {
      const auto group = reads.first(std::min(reads.size(), ConcurrentReads::kMaxReadCount + 1));
      reads = reads.subspan(group.size());
      ConcurrentReads concurrent_reads;
      start_reads(group.subspan(1), concurrent_reads);
      HAUL_TRY(FileSystem::read_files(group.first(1)));
      if (!concurrent_reads.wait_for_reads()) HAUL_TRY(FileSystem::read_files(group.subspan(1)));
    }
    return {};
  }

 private:
  // A file that cannot be opened for direct I/O fails its read.
  void start_reads(std::span<const FileRead> reads, ConcurrentReads& concurrent_reads) const {
    std::map<std::string_view, FileDescriptor> descriptors;
    for (const FileRead& read : reads) {
      FileDescriptor& descriptor = descriptors[read.file_name];
      if (!descriptor.is_valid()) {
        descriptor = FileDescriptor(
            ::openat(directory_.get(), read.file_name.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
      }
      concurrent_reads.add_read(descriptor.get(), read.offset, read.output);
    }
    concurrent_reads.start_reads();
  }

  Expected<std::shared_ptr<File>> open_with_flags(const std::string& name, int flags) {
    FileDescriptor descriptor(
        ::openat(directory_.get(), name.c_str(), flags | O_RDWR | O_CLOEXEC, 0640));
    // After errors=remount-ro the stored files must stay readable. Writes then fail with EBADF.
    if (!descriptor.is_valid() && errno == EROFS && flags == 0) {
      descriptor = FileDescriptor(::openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    }
    if (!descriptor.is_valid()) return make_disk_error("open", path_ / name);
    // A file system without O_DIRECT refuses this call and stays buffered, which is also correct.
    ::fcntl(descriptor.get(), F_SETFL, O_DIRECT);
    return std::make_shared<PosixFile>(std::move(descriptor), path_ / name);
  }

  FileDescriptor directory_;
  std::filesystem::path path_;
};

class ThreadExecutor final : public Executor {
 public:
  ThreadExecutor(EventLoop& loop, std::size_t thread_count, const std::string& thread_name)
      : loop_(loop), pool_(thread_count, thread_name) {}

  void submit(std::function<void()> job, std::function<void()> completion) override {
    pool_.submit(loop_, std::move(job), std::move(completion));
  }

 private:
  EventLoop& loop_;
  WorkerPool pool_;
};

class ThreadDisk final : public Disk {
 public:
  ThreadDisk(EventLoop& loop, FileDescriptor directory, const std::filesystem::path& path)
      : file_system_(std::move(directory), path), executor_(loop, kDiskThreadCount, "haul-disk") {}

  FileSystem& get_file_system() override { return file_system_; }
  void submit(std::function<void()> job, std::function<void()> completion) override {
    executor_.submit(std::move(job), std::move(completion));
  }

 private:
  PosixFileSystem file_system_;
  ThreadExecutor executor_;  // Declared last, so its jobs end before the file system does.
};

std::vector<std::filesystem::path> read_mount_points(const char* table_path) {
  std::vector<std::filesystem::path> paths;
  const std::unique_ptr<FILE, decltype(&::endmntent)> table(::setmntent(table_path, "re"),
                                                            ::endmntent);
  mntent entry{};
  std::array<char, 8192> text{};
  while (table && ::getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr) {
    paths.push_back((std::filesystem::path(entry.mnt_dir) / "").lexically_normal());
  }
  return paths;
}

// The directory under an unmounted disk would otherwise become a new, empty store.
Expected<> check_mount_points(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::is_empty(path, error) && !error) return {};
  const std::string real_path = std::filesystem::weakly_canonical(path, error) / "";
  const std::vector<std::filesystem::path> mounted = read_mount_points("/proc/self/mounts");
  for (const std::filesystem::path& expected : read_mount_points("/etc/fstab")) {
    if (expected != "/" && real_path.starts_with(expected.native()) &&
        std::ranges::count(mounted, expected) == 0) {
      return make_error(
          ErrorCause::kUnavailable,
          "data directory {} is on {}, which /etc/fstab lists but which is not mounted",
          path.native(), expected.native());
    }
  }
  return {};
}

// Syncs the parent of each directory that it creates, so a power loss cannot unlink the data.
Expected<> create_synced_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::exists(path, error) || !path.has_relative_path()) return {};
  HAUL_TRY(create_synced_directory(path.parent_path()));
  const FileDescriptor parent(::open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  if ((::mkdir(path.c_str(), 0750) != 0 && errno != EEXIST) || ::fsync(parent.get()) != 0) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot create directory {}",
                             path.native());
  }
  return {};
}

}  // namespace

Expected<std::unique_ptr<Disk>> open_thread_disk(EventLoop& loop,
                                                 const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(directory, error);
  HAUL_TRY(check_mount_points(path));
  HAUL_TRY(create_synced_directory(path));
  FileDescriptor descriptor(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() || ::access(path.c_str(), W_OK) != 0) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot use data directory {}",
                             path.native());
  }
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_disk_error("lock", path);
    return make_error(ErrorCause::kInvalidArgument,
                      "data directory {} is in use by another process", path.native());
  }
  return std::make_unique<ThreadDisk>(loop, std::move(descriptor), path);
}

std::unique_ptr<Executor> make_thread_executor(EventLoop& loop, std::size_t thread_count,
                                               const std::string& thread_name) {
  return std::make_unique<ThreadExecutor>(loop, thread_count, thread_name);
}

}  // namespace haul::runtime
