#include "truck/agent/io/posix_spool_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "truck/agent/io/descriptor_path.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

constexpr std::uint32_t kUbifsMagic = 0x2405'1905;
constexpr std::uint32_t kZfsMagic = 0x2fc1'2fc1;
// Their inode numbers last as long as their files.
constexpr std::array<std::uint32_t, 8> kPersistentInodeTypes{
    EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
    kUbifsMagic,      kZfsMagic,       TMPFS_MAGIC,       RAMFS_MAGIC};

tl::unexpected<Error> make_lease_error(std::string_view cause, std::string_view advice) {
  return make_error(ErrorCause::kFailed,
                    "cannot tell whether a program still writes it ({}, or set "
                    "spool.detect_writers = false): {}",
                    advice, cause);
}

// No file has a byte at this offset, so only a lock to the end of the file overlaps it.
struct flock make_log_writer_lock() {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = off_t{1} << 62, .l_len = 1};
}

class PosixSpoolFile final : public SpoolFile {
 public:
  PosixSpoolFile(FileDescriptor descriptor, std::string path,
                 std::shared_ptr<WriteCloseCounter> close_counter,
                 DescriptorCloser close_descriptor)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        close_counter_(std::move(close_counter)),
        close_descriptor_(std::move(close_descriptor)) {
    struct statfs status {};
    ::fstatfs(descriptor_.get(), &status);
    type_ = static_cast<std::uint32_t>(status.f_type);
    traits_.has_persistent_inode = has_persistent_inodes(type_);
    traits_.has_reliable_times =
        traits_.has_persistent_inode && type_ != TMPFS_MAGIC && type_ != RAMFS_MAGIC;
    if (!traits_.has_reliable_times) watch_ = close_counter_->add_watch(descriptor_);
  }
  PosixSpoolFile(const PosixSpoolFile&) = delete;
  PosixSpoolFile& operator=(const PosixSpoolFile&) = delete;

  ~PosixSpoolFile() override {
    if (watch_ >= 0) close_counter_->remove_watch(watch_);
    close_descriptor_(std::move(descriptor_));
  }

  Expected<FileStat> read_stat() override {
    return upload::read_stat_at(descriptor_.get(), "", path_).map([](const auto& stat) {
      return stat.value_or(FileStat{});
    });
  }

  Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override {
    return upload::read_at(descriptor_, offset, output, path_);
  }

  [[nodiscard]] FileTraits get_traits() const override { return traits_; }

  Expected<bool> acquire_lease() override {
    // A writer that arrives during the lease raises SIGURG, which is ignored, in place of SIGIO.
    if (::fcntl(descriptor_.get(), F_SETSIG, SIGURG) != 0 ||
        ::fcntl(descriptor_.get(), F_SETLEASE, F_RDLCK) != 0) {
      if (errno == EAGAIN) return false;
      return make_lease_error(std::generic_category().message(errno),
                              "run the agent as the file's owner or with CAP_LEASE");
    }
    if (type_ == OVERLAYFS_SUPER_MAGIC) {
      release_lease();
      return make_lease_error("overlayfs hides writable mappings",
                              "put the spool on a volume of its own");
    }
    if (traits_.has_reliable_times || watch_ >= 0) return true;
    release_lease();
    return make_lease_error("the file cannot be watched", "raise the fs.inotify limits");
  }

  bool release_lease() override {
    const bool is_intact = ::fcntl(descriptor_.get(), F_GETLEASE) == F_RDLCK;
    ::fcntl(descriptor_.get(), F_SETLEASE, F_UNLCK);
    return is_intact;
  }

  bool has_log_writer() override {
    struct flock lock = make_log_writer_lock();
    return ::fcntl(descriptor_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_WRLCK &&
           lock.l_start == make_log_writer_lock().l_start;
  }

  std::uint64_t count_write_closes() override {
    return watch_ < 0 ? 0 : close_counter_->count_closes(watch_);
  }

  Expected<FileUsage> read_usage() override {
    struct stat status {};
    if (::fstat(descriptor_.get(), &status) != 0) return upload::make_file_error("stat", path_);
    return FileUsage{static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE, status.st_nlink > 0};
  }

  std::string read_path() override {
    std::error_code error;
    const std::string path =
        std::filesystem::read_symlink(get_descriptor_path(descriptor_.get()), error);
    return path.ends_with(" (deleted)") ? "" : path;
  }

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get(); }

  Expected<> sync() override {
    if (::fdatasync(descriptor_.get()) != 0) return upload::make_file_error("sync", path_);
    return {};
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  std::shared_ptr<WriteCloseCounter> close_counter_;
  DescriptorCloser close_descriptor_;
  std::uint32_t type_ = 0;
  FileTraits traits_;
  int watch_ = -1;
};

}  // namespace

bool has_persistent_inodes(std::uint32_t file_system_type) {
  return std::ranges::count(kPersistentInodeTypes, file_system_type) > 0;
}

void lock_as_log_writer(const FileDescriptor& descriptor) {
  struct flock lock = make_log_writer_lock();
  ::fcntl(descriptor.get(), F_OFD_SETLK, &lock);
}

std::shared_ptr<SpoolFile> make_posix_spool_file(FileDescriptor descriptor, std::string path,
                                                 std::shared_ptr<WriteCloseCounter> close_counter,
                                                 DescriptorCloser close_descriptor) {
  return std::make_shared<PosixSpoolFile>(std::move(descriptor), std::move(path),
                                          std::move(close_counter), std::move(close_descriptor));
}

}  // namespace haul::agent
