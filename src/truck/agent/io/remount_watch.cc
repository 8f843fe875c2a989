#include "truck/agent/io/remount_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>

#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/state_directory.h"

namespace haul::agent {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kStateMountTimeout = 60s;
// In a state directory that a mount has covered.
constexpr const char* kMountPointMarker = "mount_point";

FileDescriptor open_path(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

bool has_marker(const FileDescriptor& directory) {
  return ::faccessat(directory.get(), kMountPointMarker, F_OK, 0) == 0;
}

std::filesystem::path read_path(const FileDescriptor& directory) {
  std::error_code error;
  return std::filesystem::read_symlink(get_descriptor_path(directory.get()), error);
}

// False if either is invalid.
bool are_different(const FileDescriptor& left, const FileDescriptor& right) {
  struct stat left_status {};
  struct stat right_status {};
  return ::fstat(left.get(), &left_status) == 0 && ::fstat(right.get(), &right_status) == 0 &&
         (left_status.st_dev != right_status.st_dev || left_status.st_ino != right_status.st_ino);
}

}  // namespace

class RemountWatch::Directories {
 public:
  Directories(std::filesystem::path spool_path, std::filesystem::path state_path)
      : spool_path_(std::move(spool_path)), state_path_(std::move(state_path)) {}

  // Blocks.
  bool detect_remount() {
    return detect_state_remount() || are_different(spool_, open_path(spool_path_));
  }

  // Blocks. An unmounted or renamed directory has another path.
  FileDescriptor take_covered_spool() {
    const FileDescriptor current = open_path(spool_path_);
    if (!are_different(spool_, current) || read_path(spool_) != read_path(current)) return {};
    return std::move(spool_);
  }

 private:
  // After an unmount the agent keeps its state, until a directory with another one appears.
  bool detect_state_remount() {
    FileDescriptor current = open_path(state_path_);
    if (!state_.is_valid() || read_path(state_).native().ends_with(" (deleted)")) {
      state_ = std::move(current);
      return has_journal(state_);
    }
    if (!are_different(state_, current) || has_marker(current)) return false;
    const bool is_covered = read_path(state_) == read_path(current);
    if (is_covered) ::mknodat(state_.get(), kMountPointMarker, S_IFREG | 0640, 0);
    return is_covered || has_journal(current);
  }

  std::filesystem::path spool_path_;
  std::filesystem::path state_path_;
  FileDescriptor spool_ = open_path(spool_path_);
  FileDescriptor state_ = open_path(state_path_);
};

RemountWatch::RemountWatch(runtime::EventLoop& loop, Executor& executor,
                           const std::filesystem::path& spool_directory,
                           const std::filesystem::path& state_directory)
    : directories_(std::make_shared<Directories>(spool_directory, state_directory)),
      jobs_(std::bind_front(&Executor::submit, &executor)),
      timer_(loop.add_timer(kCheckInterval, [this](TimePoint) {
        if (has_remount_ || std::exchange(is_checking_, true)) return;
        jobs_.submit_job([directories = directories_] { return directories->detect_remount(); },
                         [this](bool has_remount) {
                           is_checking_ = false;
                           has_remount_ = has_remount;
                         });
      })) {}

FileDescriptor RemountWatch::take_covered_spool() {
  HAUL_CHECK(has_remount_);
  return directories_->take_covered_spool();
}

bool wait_for_state_mount(const std::filesystem::path& state_directory) {
  const auto is_mounted = [&] { return !has_marker(open_path(state_directory)); };
  if (is_mounted()) return true;
  spdlog::info("waiting up to {} s for the file system of state_dir={:?}", kStateMountTimeout / 1s,
               state_directory.native());
  runtime::EventLoop loop;
  bool is_stopping = false;
  const auto signals = loop.watch_signals({SIGINT, SIGTERM}, [&](int) { is_stopping = true; });
  const auto timer = loop.add_timer(kCheckInterval, [](TimePoint) {});
  if (!loop.run_until([&] { return is_stopping || is_mounted(); },
                      runtime::read_clock() + kStateMountTimeout)) {
    spdlog::warn(
        "nothing is mounted at state_dir={:?}, so its own state is used; delete its file {:?} to "
        "skip this wait",
        state_directory.native(), kMountPointMarker);
  }
  return !is_stopping;
}

}  // namespace haul::agent
