#include "truck/agent/io/state_directory.h"

#include <fcntl.h>

#include "base/file.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

using upload::make_file_error;

// A descriptor that stays open for writing would keep the file system from being remounted
// read-only, so each call opens the file. fdatasync() still reports a write error that nobody has
// seen.
class StateFile final : public File {
 public:
  explicit StateFile(std::filesystem::path path) : path_(std::move(path)) {}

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
    return upload::read_stat_at(AT_FDCWD, path_.c_str(), path_).map([](const auto& stat) {
      return stat ? stat->size : 0;
    });
  }

  Expected<> check_access(int flags) { return check_result("open", open_path(flags).is_valid()); }

 private:
  [[nodiscard]] FileDescriptor open_path(int flags) const {
    return FileDescriptor(::open(path_.c_str(), flags | O_CLOEXEC, 0640));
  }

  [[nodiscard]] Expected<> check_result(std::string_view operation, bool has_succeeded) const {
    if (!has_succeeded) return make_file_error(operation, path_);
    return {};
  }

  std::filesystem::path path_;
};

class StateFileSystem final : public FileSystem {
 public:
  explicit StateFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Expected<std::shared_ptr<File>> create_file(const std::string& name) override {
    std::error_code error;  // open_with_flags() reports it.
    std::filesystem::create_directories(directory_, error);
    std::ignore = haul::sync_directory(directory_ / "..");
    return open_with_flags(name, O_WRONLY | O_CREAT | O_TRUNC);
  }

  Expected<std::shared_ptr<File>> open_file(const std::string& name) override {
    return open_with_flags(name, O_RDONLY);
  }

  Expected<> rename_file(const std::string& old_name, const std::string& new_name) override {
    if (::rename((directory_ / old_name).c_str(), (directory_ / new_name).c_str()) == 0) return {};
    return make_file_error("rename", directory_ / old_name);
  }

  Expected<> remove_file(const std::string& name) override {
    if (::unlink((directory_ / name).c_str()) == 0) return {};
    return make_file_error("delete", directory_ / name);
  }

  Expected<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_file_error("list", directory_);
    return names;
  }

  Expected<> sync_directory() override {
    if (!haul::sync_directory(directory_)) return make_file_error("sync", directory_);
    return {};
  }

  Expected<DiskSpace> get_space() override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(directory_, error);
    if (error) return make_file_error("stat", directory_);
    return DiskSpace{space.capacity, space.available};
  }

 private:
  Expected<std::shared_ptr<File>> open_with_flags(const std::string& name, int flags) {
    auto file = std::make_shared<StateFile>(directory_ / name);
    HAUL_TRY(file->check_access(flags));
    return file;
  }

  std::filesystem::path directory_;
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

std::unique_ptr<Disk> make_state_disk(std::filesystem::path directory, Executor& executor) {
  return std::make_unique<StateDisk>(std::move(directory), executor);
}

}  // namespace haul::agent
