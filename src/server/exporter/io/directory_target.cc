// A directory tree as the export target, usually a network mount.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file.h"
#include "server/exporter/io/mount_table.h"
#include "server/exporter/target.h"

namespace haul::exporter {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReadSize = 256 * kKibibyte;
// On the target's file system, so that a finished file can be renamed to its key.
constexpr std::string_view kTemporaryDirectory = ".haul/tmp";
constexpr std::size_t kMaxMountTableSize = 64 * kMebibyte;
constexpr auto kMaxTemporaryFileAge = 24h;

tl::unexpected<Error> make_path_error(std::string_view operation, const fs::path& path) {
  return make_system_error(ErrorCause::kUnavailable, "cannot {} {}", operation, path.native());
}

// Never creates `root`, which may be a mount point that is gone.
Expected<> create_subdirectories(fs::path root, const fs::path& relative_path) {
  for (const fs::path& component : relative_path) {
    root /= component;
    if (::mkdir(root.c_str(), 0755) != 0 && errno != EEXIST) return make_path_error("create", root);
  }
  return {};
}

class FileWriter final : public ObjectWriter {
 public:
  FileWriter(FileDescriptor file, fs::path temporary_path, fs::path root, fs::path key)
      : file_(std::move(file)),
        temporary_path_(std::move(temporary_path)),
        root_(std::move(root)),
        key_(std::move(key)) {}

  Expected<> write_part(Bytes data) override {
    if (!write_all(file_, data)) return make_path_error("write", temporary_path_);
    if (::fdatasync(file_.get()) != 0) return make_path_error("sync", temporary_path_);
    // The verification must read the device, not the cache.
    ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return {};
  }

  Expected<> finish() override {
    HAUL_TRY(create_subdirectories(root_, key_.parent_path()));
    if (::fchmod(file_.get(), 0644) != 0 ||
        ::rename(temporary_path_.c_str(), (root_ / key_).c_str()) != 0) {
      return make_path_error("create", root_ / key_);
    }
    // Another thread may have created an ancestor without having synced it yet.
    for (fs::path path = key_; !path.empty();) {
      path = path.parent_path();
      if (!sync_directory(root_ / path)) return make_path_error("sync", root_ / path);
    }
    return {};
  }

  void abort() override { ::unlink(temporary_path_.c_str()); }

 private:
  FileDescriptor file_;
  fs::path temporary_path_;
  fs::path root_;
  fs::path key_;
};

class DirectoryTarget final : public Target {
 public:
  DirectoryTarget(fs::path root, fs::path data_directory, bool is_trusted)
      : root_(std::move(root)),
        data_directory_(std::move(data_directory)),
        is_trusted_(is_trusted) {}

  Expected<std::unique_ptr<ObjectWriter>> start_object(const std::string& key,
                                                       std::uint64_t /*size*/) override {
    HAUL_TRY(check_still_external());
    HAUL_TRY(create_subdirectories(root_, kTemporaryDirectory));
    std::string path = root_ / kTemporaryDirectory / "XXXXXX";
    FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
    if (!file.is_valid()) return make_path_error("create", path);
    return std::make_unique<FileWriter>(std::move(file), path, root_, key);
  }

  Expected<> read_object(const std::string& key, std::uint64_t offset, std::uint64_t length,
                         const std::function<void(Bytes)>& consumer) override {
    HAUL_TRY(check_still_external());
    const fs::path path = root_ / key;
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_valid()) {
      return make_system_error(errno == ENOENT ? ErrorCause::kNotFound : ErrorCause::kUnavailable,
                               "cannot open {}", path.native());
    }
    Buffer buffer(std::min<std::uint64_t>(length, kReadSize));
    while (length > 0) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pread(
          file.get(), buffer.data(), std::min(length, buffer.size()), static_cast<off_t>(offset)));
      if (count < 0) return make_path_error("read", path);
      if (count == 0) break;
      consumer(Bytes(buffer).first(count));
      offset += count;
      length -= count;
    }
    return {};
  }

  // One page is one subdirectory, and the continuation is its name.
  Expected<KeyPage> list_keys(const std::string& directory_key,
                              const std::string& continuation) override {
    HAUL_TRY(check_still_external());
    KeyPage page;
    try {
      // An empty mount point must not read as a target without objects.
      if (!fs::exists(root_ / directory_key)) return check_external().map([&] { return page; });
      for (const fs::directory_entry& entry : fs::directory_iterator(root_ / directory_key)) {
        const std::string name = entry.path().filename();
        if (!entry.is_directory() || name <= continuation) continue;
        if (page.continuation.empty() || name < page.continuation) page.continuation = name;
      }
      if (page.continuation.empty()) return page;
      for (const fs::directory_entry& entry :
           fs::recursive_directory_iterator(root_ / directory_key / page.continuation)) {
        if (entry.is_regular_file()) page.keys.push_back(entry.path().lexically_relative(root_));
      }
    } catch (const fs::filesystem_error& error) {
      return make_error(ErrorCause::kUnavailable, "{}", error.what());
    }
    return page;
  }

  [[nodiscard]] bool is_durable_when_visible() const override { return false; }

  Expected<> check_external() override {
    if (const Expected<> result = check_root(); !result) {
      return make_error(ErrorCause::kUnavailable, "export directory {} {}", root_.native(),
                        result.error().message);
    }
    was_external_ = true;
    return {};
  }

 private:
  Expected<> check_still_external() { return was_external_ ? check_external() : Expected<>(); }

  // An error's message continues "the directory ...".
  [[nodiscard]] Expected<> check_root() const {
    struct statx root_status {};
    struct statx data_status {};
    if (::statx(AT_FDCWD, root_.c_str(), 0, STATX_MNT_ID, &root_status) != 0 ||
        ::statx(AT_FDCWD, data_directory_.c_str(), 0, 0, &data_status) != 0) {
      return make_system_error(ErrorCause::kUnavailable, "cannot be compared with {}",
                               data_directory_.native());
    }
    if (root_status.stx_dev_major == data_status.stx_dev_major &&
        root_status.stx_dev_minor == data_status.stx_dev_minor) {
      return make_error(ErrorCause::kUnavailable, "is on the same device as the data directory");
    }
    if (is_trusted_) return {};
    const Expected<std::string> mount_table = read_file("/proc/self/mountinfo", kMaxMountTableSize);
    HAUL_TRY(mount_table);
    return check_durable_mount(*mount_table, root_status.stx_mnt_id,
                               (root_status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0);
  }

  fs::path root_;
  fs::path data_directory_;
  bool is_trusted_;
  std::atomic<bool> was_external_ = false;
};

// Other servers share the directory, so only files that nobody has written for long are removed.
void remove_abandoned_files(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::file_time_type write_time = entry->last_write_time(error);
    if (!error && fs::file_time_type::clock::now() - write_time > kMaxTemporaryFileAge) {
      fs::remove(entry->path(), error);
    }
  }
}

}  // namespace

Expected<std::shared_ptr<Target>> open_directory_target(const fs::path& directory,
                                                        const fs::path& data_directory,
                                                        bool is_trusted) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) {
    return make_error(ErrorCause::kInvalidArgument, "cannot create export directory {}: {}",
                      directory.native(), error.message());
  }
  remove_abandoned_files(directory / kTemporaryDirectory);
  return std::make_shared<DirectoryTarget>((fs::absolute(directory) / "").lexically_normal(),
                                           data_directory, is_trusted);
}

}  // namespace haul::exporter
