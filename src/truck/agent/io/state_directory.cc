#include "truck/agent/io/state_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <mutex>
#include <utility>

#include "base/file.h"
#include "truck/agent/io/descriptor_path.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

using upload::make_file_error;

// Keeps the directory that its path first led to. Otherwise the agent would overwrite the state on
// a file system that is mounted later. Thread-safe.
class PinnedDirectory {
 public:
  explicit PinnedDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // For messages.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  // For system calls. While the directory is missing or deleted, it takes any without a journal.
  std::filesystem::path resolve_path() {
    const std::scoped_lock lock(mutex_);
    const bool is_first_call = !std::exchange(was_resolved_, true);
    if (struct stat status{}; !descriptor_.is_valid() ||
                              (::fstat(descriptor_.get(), &status) == 0 && status.st_nlink == 0)) {
      FileDescriptor current(::open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
      if (!current.is_valid()) return path_;
      if (!is_first_call && has_journal(current)) return get_descriptor_path(descriptor_.get());
      // Earlier results stay valid.
      descriptor_.is_valid() ? void(::dup3(current.get(), descriptor_.get(), O_CLOEXEC))
                             : void(descriptor_ = std::move(current));
    }
    return get_descriptor_path(descriptor_.get());
  }

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  FileDescriptor descriptor_;
  bool was_resolved_ = false;
};

// A descriptor that stays open for writing would keep the file system from being remounted
// read-only, so each call opens the file. fdatasync() still reports a write error that nobody has
// seen.
class StateFile final : public File {
 public:
  StateFile(std::shared_ptr<PinnedDirectory> directory, const std::string& name)
      : directory_(std::move(directory)), path_(directory_->get_path() / name) {}

  Expected<> read(std::uint64_t offset, MutableBytes output) override {
    const Expected<std::size_t> size = upload::read_at(open_path(O_RDONLY), offset, output, path_);
    HAUL_TRY(size);
    if (*size == output.size()) return {};
    return make_error(ErrorCause::kDamaged, "{} ends at offset {}", path_.native(), offset + *size);
  }

  Expected<> write(std::uint64_t offset, Bytes data) override {
    const FileDescriptor file = open_path(O_WRONLY);
    return check_result("write",
                        file.is_valid() &&
                            ::lseek(file.get(), static_cast<off_t>(offset), SEEK_SET) >= 0 &&
                            write_all(file, data));
  }

  Expected<> sync() override {
    const FileDescriptor file = open_path(O_RDONLY);
    return check_result("sync", file.is_valid() && ::fdatasync(file.get()) == 0);
  }

  Expected<> punch_hole(std::uint64_t, std::uint64_t) override { return {}; }

  Expected<std::uint64_t> get_size() override {
    return upload::read_stat_at(AT_FDCWD, resolve_path().c_str(), path_).map([](const auto& stat) {
      return stat ? stat->size : 0;
    });
  }

  Expected<> check_access(int flags) { return check_result("open", open_path(flags).is_valid()); }

 private:
  [[nodiscard]] std::filesystem::path resolve_path() const {
    return directory_->resolve_path() / path_.filename();
  }

  [[nodiscard]] FileDescriptor open_path(int flags) const {
    return FileDescriptor(::open(resolve_path().c_str(), flags | O_CLOEXEC, 0640));
  }

  [[nodiscard]] Expected<> check_result(std::string_view operation, bool has_succeeded) const {
    if (!has_succeeded) return make_file_error(operation, path_);
    return {};
  }

  std::shared_ptr<PinnedDirectory> directory_;
  std::filesystem::path path_;
};

class StateFileSystem final : public FileSystem {
 public:
  explicit StateFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Expected<std::shared_ptr<File>> create_file(const std::string& name) override {
    std::error_code error;  // open_with_flags() reports it.
    std::filesystem::create_directories(resolve_path(), error);
    std::ignore = haul::sync_directory(resolve_path() / "..");
    return open_with_flags(name, O_WRONLY | O_CREAT | O_TRUNC);
  }

  Expected<std::shared_ptr<File>> open_file(const std::string& name) override {
    return open_with_flags(name, O_RDONLY);
  }

  Expected<> rename_file(const std::string& old_name, const std::string& new_name) override {
    if (::rename((resolve_path() / old_name).c_str(), (resolve_path() / new_name).c_str()) == 0)
      return {};
    return make_file_error("rename", directory_ / old_name);
  }

  Expected<> remove_file(const std::string& name) override {
    if (::unlink((resolve_path() / name).c_str()) == 0) return {};
    return make_file_error("delete", directory_ / name);
  }

  Expected<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(resolve_path(), error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_file_error("list", directory_);
    return names;
  }

  Expected<> sync_directory() override {
    if (!haul::sync_directory(resolve_path())) return make_file_error("sync", directory_);
    return {};
  }

  Expected<DiskSpace> get_space() override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(resolve_path(), error);
    if (error) return make_file_error("stat", directory_);
    return DiskSpace{space.capacity, space.available};
  }

 private:
  std::filesystem::path resolve_path() { return pinned_directory_->resolve_path(); }

  Expected<std::shared_ptr<File>> open_with_flags(const std::string& name, int flags) {
    auto file = std::make_shared<StateFile>(pinned_directory_, name);
    HAUL_TRY(file->check_access(flags));
    return file;
  }

  std::filesystem::path directory_;
  std::shared_ptr<PinnedDirectory> pinned_directory_ =
      std::make_shared<PinnedDirectory>(directory_);
};

class StateDisk final : public Disk {
 public:
  StateDisk(std::filesystem::path directory, Executor& executor)
      : file_system_(std::make_shared<StateFileSystem>(std::move(directory))),
        executor_(executor) {}

  FileSystem& get_file_system() override { return *file_system_; }

  // A job that hangs outlives the disk.
  void submit(std::function<void()> job, std::function<void()> completion) override {
    executor_.submit([file_system = file_system_, job = std::move(job)] { job(); },
                     std::move(completion));
  }

 private:
  std::shared_ptr<StateFileSystem> file_system_;
  Executor& executor_;
};

}  // namespace

bool has_journal(const FileDescriptor& directory) {
  return ::faccessat(directory.get(), "journal.0", F_OK, 0) == 0 ||
         ::faccessat(directory.get(), "journal.1", F_OK, 0) == 0;
}

std::unique_ptr<Disk> make_state_disk(std::filesystem::path directory, Executor& executor) {
  return std::make_unique<StateDisk>(std::move(directory), executor);
}

}  // namespace haul::agent
