#include "truck/agent/io/posix_captures.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/vfs.h>

#include <atomic>
#include <map>
#include <mutex>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

using upload::make_file_error;

// Random bytes in a private mapping of a file's first page. A truncation to size 0 discards that
// page, and a write does not. Thread-safe.
class TruncationToken {
 public:
  TruncationToken() = default;
  TruncationToken(const TruncationToken&) = delete;
  TruncationToken& operator=(const TruncationToken&) = delete;
  ~TruncationToken() {
    if (page_ != MAP_FAILED) ::munmap(page_, sizeof(Token));
  }

  // Returns false while the file is empty, and nullopt if it cannot be mapped.
  std::optional<bool> arm_page(int descriptor) {
    const std::scoped_lock lock(mutex_);
    if (page_ != MAP_FAILED) return true;
    page_ = ::mmap(nullptr, sizeof(Token), PROT_READ | PROT_WRITE, MAP_PRIVATE, descriptor, 0);
    if (page_ == MAP_FAILED) return std::nullopt;
    std::ignore = ::getrandom(token_.data(), token_.size(), GRND_INSECURE);
    if (copy_token(token_.data(), page_)) return true;
    ::munmap(std::exchange(page_, MAP_FAILED), sizeof(Token));
    return false;
  }

  bool is_intact() {
    const std::scoped_lock lock(mutex_);
    Token token{};
    return page_ == MAP_FAILED || (copy_token(page_, token.data()) && token == token_);
  }

 private:
  using Token = std::array<char, 16>;

  // Through a pipe, so that a page beyond the end of the file gives EFAULT instead of SIGBUS.
  static bool copy_token(const void* source, void* target) {
    static std::mutex mutex;
    static const std::array<int, 2> pipe = [] {
      std::array<int, 2> descriptors{-1, -1};
      std::ignore = ::pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC);
      return descriptors;
    }();
    const std::scoped_lock lock(mutex);
    Token discarded{};
    const bool is_copied = ::write(pipe[1], source, sizeof(Token)) == sizeof(Token) &&
                           ::read(pipe[0], target, sizeof(Token)) == sizeof(Token);
    if (!is_copied) std::ignore = ::read(pipe[0], discarded.data(), sizeof(Token));
    return is_copied;
  }

  std::mutex mutex_;
  void* page_ = MAP_FAILED;
  Token token_{};
};

// Whether the token survives a write and the eviction of the file's pages, but no truncation.
bool test_token(const FileDescriptor& file) {
  const auto write_byte = [&] { return ::pwrite(file.get(), "x", 1, 0) == 1; };
  TruncationToken token;
  return write_byte() && token.arm_page(file.get()) == true && write_byte() &&
         ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED) == 0 && token.is_intact() &&
         ::ftruncate(file.get(), 0) == 0 && write_byte() && !token.is_intact();
}

std::int64_t read_file_system_type(int descriptor) {
  struct statfs status {};
  ::fstatfs(descriptor, &status);
  return status.f_type;
}

class PosixWritableFile final : public WritableFile {
 public:
  PosixWritableFile(FileDescriptor descriptor, std::string path, DescriptorCloser close_descriptor)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        close_descriptor_(std::move(close_descriptor)) {}
  PosixWritableFile(const PosixWritableFile&) = delete;
  PosixWritableFile& operator=(const PosixWritableFile&) = delete;
  ~PosixWritableFile() override { close_descriptor_(std::move(descriptor_)); }

  Expected<FileStat> read_stat() override {
    return upload::read_stat_at(descriptor_.get(), "", path_).map([](const auto& stat) {
      return stat.value_or(FileStat{});
    });
  }
  Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override {
    return upload::read_at(descriptor_, offset, output, path_);
  }
  Expected<> write(std::uint64_t offset, Bytes bytes) override {
    while (!bytes.empty()) {
      const ssize_t size =
          ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (size <= 0) return make_file_error("write", path_);
      offset += size;
      bytes = bytes.subspan(size);
    }
    return {};
  }
  Expected<> resize(std::uint64_t size) override {
    if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0) return {};
    return make_file_error("resize", path_);
  }
  Expected<> sync() override {
    if (::fdatasync(descriptor_.get()) == 0) return {};
    return make_file_error("sync", path_);
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  DescriptorCloser close_descriptor_;
};

class Captures final : public PosixCaptures, public std::enable_shared_from_this<Captures> {
 public:
  Captures(std::filesystem::path spool_directory, DescriptorCloser close_descriptor,
           bool uses_token)
      : spool_directory_(std::move(spool_directory)),
        close_descriptor_(std::move(close_descriptor)),
        uses_token_(uses_token) {}

  Expected<std::shared_ptr<WritableFile>> open_file(const std::string& path,
                                                    bool creates_file) override {
    const FileDescriptor directory(
        ::open((spool_directory_ / remove_final_slash(get_directory(path))).c_str(),
               O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!directory.is_valid()) return make_file_error("open", path);
    FileDescriptor file(::openat(
        directory.get(), get_base_name(path).c_str(),
        O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC | (creates_file ? O_CREAT : 0), 0600));
    if (!file.is_valid()) return make_file_error("open", path);
    return std::make_shared<PosixWritableFile>(std::move(file), path, close_descriptor_);
  }

  std::shared_ptr<LogWatch> watch_log(const std::shared_ptr<SpoolFile>& log) override {
    return std::make_shared<Watch>(shared_from_this(), log, has_token(*log));
  }

  [[nodiscard]] int get_descriptor() const override { return inotify_.get(); }

  std::set<std::uint64_t> read_writes() override {
    std::set<std::uint64_t> inodes;
    const std::scoped_lock lock(mutex_);
    read_inotify_events(inotify_, [&](const inotify_event& event) {
      if (const auto entry = inodes_.find(event.wd); entry != inodes_.end())
        inodes.insert(entry->second);
    });
    return inodes;
  }

 private:
  class Watch final : public LogWatch {
   public:
    Watch(std::shared_ptr<Captures> owner, std::shared_ptr<SpoolFile> log, bool has_token)
        : owner_(std::move(owner)), log_(std::move(log)), has_token_(has_token) {
      const std::uint64_t inode = log_->read_stat().value_or(FileStat{}).inode;
      const std::scoped_lock lock(owner_->mutex_);
      // Without a watch, the polls find the writes.
      watch_ = ::inotify_add_watch(owner_->inotify_.get(),
                                   get_descriptor_path(log_->get_descriptor()).c_str(), IN_MODIFY);
      if (watch_ >= 0) owner_->inodes_.emplace(watch_, inode);
    }
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() override {
      const std::scoped_lock lock(owner_->mutex_);
      if (watch_ < 0) return;
      owner_->inodes_.erase(owner_->inodes_.find(watch_));
      if (!owner_->inodes_.contains(watch_)) ::inotify_rm_watch(owner_->inotify_.get(), watch_);
    }

    [[nodiscard]] bool has_token() const override { return has_token_; }
    bool arm_token() override {
      const auto is_armed = has_token_ ? token_.arm_page(log_->get_descriptor()) : std::nullopt;
      has_token_ = is_armed.has_value();
      return is_armed.value_or(true);
    }
    bool is_intact() override { return token_.is_intact(); }
    // Unlike SEEK_DATA, it does not take a block that was read into the page cache for data.
    bool is_unwritten(std::uint64_t offset) override {
      alignas(fiemap) std::array<std::uint8_t, sizeof(fiemap) + sizeof(fiemap_extent)> storage{};
      auto* map = reinterpret_cast<fiemap*>(storage.data());
      map->fm_start = offset;
      map->fm_length = map->fm_extent_count = 1;
      map->fm_flags = FIEMAP_FLAG_SYNC;
      return ::ioctl(log_->get_descriptor(), FS_IOC_FIEMAP, map) == 0 &&
             map->fm_mapped_extents == 1 &&
             (map->fm_extents[0].fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0;
    }
    std::uint64_t find_data(std::uint64_t offset) override {
      // Before the search, since the log may grow after it.
      const std::uint64_t size = log_->read_stat().value_or(FileStat{}).size;
      const off_t result = ::lseek(log_->get_descriptor(), static_cast<off_t>(offset), SEEK_DATA);
      return result >= 0 ? result : errno == ENXIO ? std::max(size, offset) : offset;
    }
    // The first two never write a page back, and an overlay does not reveal what it is based on.
    bool write_back_pages() override {
      const std::int64_t type = read_file_system_type(log_->get_descriptor());
      return type != TMPFS_MAGIC && type != RAMFS_MAGIC && type != OVERLAYFS_SUPER_MAGIC &&
             ::sync_file_range(log_->get_descriptor(), 0, 0,
                               SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE |
                                   SYNC_FILE_RANGE_WAIT_AFTER) == 0;
    }

   private:
    std::shared_ptr<Captures> owner_;
    std::shared_ptr<SpoolFile> log_;
    std::atomic<bool> has_token_;
    int watch_ = -1;
    TruncationToken token_;
  };

  // Each type of file system is tested when its first log is opened, with a file that has no name.
  // FAT and most network file systems have no such files.
  bool has_token(SpoolFile& log) {
    const std::int64_t type = read_file_system_type(log.get_descriptor());
    const std::scoped_lock lock(test_mutex_);
    if (!uses_token_ || (token_results_.contains(type) && token_results_[type])) return uses_token_;
    for (const auto& directory :
         {spool_directory_, std::filesystem::path(log.read_path()).parent_path()}) {
      const FileDescriptor file(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
      if (file.is_valid() && read_file_system_type(file.get()) == type && test_token(file))
        return token_results_[type] = true;
    }
    // The next log tests again, since the disk may be full.
    if (token_results_.try_emplace(type, false).second) {
      spdlog::info(
          "the file system of {:?} reports no truncations, so a change at the end of a log counts "
          "as one",
          log.read_path());
    }
    return false;
  }

  std::filesystem::path spool_directory_;
  DescriptorCloser close_descriptor_;
  bool uses_token_;
  FileDescriptor inotify_{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  std::mutex mutex_;
  std::multimap<int, std::uint64_t> inodes_;  // By watch, once for each of its users.
  std::mutex test_mutex_;
  std::map<std::int64_t, bool> token_results_;  // By the type of the file system.
};

}  // namespace

std::shared_ptr<PosixCaptures> make_posix_captures(std::filesystem::path spool_directory,
                                                   DescriptorCloser close_descriptor,
                                                   bool uses_token) {
  return std::make_shared<Captures>(std::move(spool_directory), std::move(close_descriptor),
                                    uses_token);
}

}  // namespace haul::agent
