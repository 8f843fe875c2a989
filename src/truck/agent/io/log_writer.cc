#include "truck/agent/io/log_writer.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <functional>
#include <utility>

#include "base/file.h"
#include "base/rotated_name.h"
#include "os/runtime/event_loop.h"
#include "truck/agent/core/rules.h"
#include "truck/agent/io/posix_spool_file.h"
#include "truck/source/posix_file.h"

namespace haul::agent {
namespace {

using upload::make_file_error;

// Leaves room for the time in a rotated name.
constexpr std::size_t kMaxBaseNameSize = NAME_MAX - 32;
// A longer line is split between two files.
constexpr std::uint64_t kMaxLineSize = kMebibyte;
// So is a line that has not ended this long after the maximum age of its file.
constexpr Duration kMaxLineDuration = 1min;
constexpr Duration kRetryInterval = 500ms;

Expected<> validate_options(const LogWriterOptions& options) {
  const std::filesystem::path name = options.name;
  if (name.is_absolute() || !name.has_filename() || name != name.lexically_normal() ||
      name == "." || *name.begin() == ".." || name.filename().native().size() > kMaxBaseNameSize) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the name {:?} must be a path below the spool directory, such as engine.log, "
                      "with a base name of up to {} bytes",
                      options.name, kMaxBaseNameSize);
  }
  if (options.max_size == 0)
    return make_error(ErrorCause::kInvalidArgument, "--max-size must be at least 1 byte");
  if (std::error_code error; !std::filesystem::is_directory(options.spool_directory, error)) {
    return make_error(ErrorCause::kInvalidArgument, "the spool directory {:?} does not exist",
                      options.spool_directory.native());
  }
  return {};
}

bool is_at_path(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat file_status {};
  struct stat path_status {};
  return ::fstat(file.get(), &file_status) == 0 && ::lstat(path.c_str(), &path_status) == 0 &&
         file_status.st_dev == path_status.st_dev && file_status.st_ino == path_status.st_ino;
}

class LogWriter {
 public:
  explicit LogWriter(const LogWriterOptions& options)
      : options_(options),
        path_(options.spool_directory / options.name),
        marker_path_(path_.parent_path() /
                     (std::string(kPipedLogMarkerPrefix) + path_.filename().native())) {}
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;

  ~LogWriter() {
    if (is_at_path(marker_, marker_path_)) ::unlink(marker_path_.c_str());
  }

  // The marker makes the agent follow the log, and its lock excludes a second writer.
  Expected<> lock_marker() {
    while (!is_at_path(marker_, marker_path_)) {
      std::error_code error;  // open() reports it.
      std::filesystem::create_directories(path_.parent_path(), error);
      FileDescriptor marker(
          ::open(marker_path_.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
      if (!marker.is_valid()) return make_file_error("create", marker_path_);
      if (::flock(marker.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
        return make_error(ErrorCause::kInvalidArgument, "another `haul log` writes {:?}",
                          path_.native());
      }
      marker_ = std::move(marker);
    }
    return {};
  }

  // Removes the written bytes from `data`, also if it fails.
  Expected<> write_bytes(Bytes& data) {
    while (!data.empty()) {
      // Another program may have moved the file, or mounted a file system over it.
      if (!is_at_path(file_, path_) || (is_full() && is_at_boundary())) HAUL_TRY(start_file());
      const ssize_t size = ::write(file_.get(), data.data(), select_write_size(data));
      if (size < 0) {
        Expected<> result = make_file_error("write", path_);
        // The agent frees the space of a log only once it is closed.
        if (result.error().cause == ErrorCause::kNoSpace && size_ > 0) std::ignore = close_file();
        return result;
      }
      size_ += size;
      is_at_line_start_ = data[size - 1] == '\n';
      data = data.subspan(size);
    }
    return {};
  }

  // When finish_expired_file() will rotate the file, unless bytes arrive before.
  [[nodiscard]] TimePoint get_expiry_time() const {
    if (!file_.is_valid() || options_.max_age > kNever - start_time_ - kMaxLineDuration)
      return kNever;
    return start_time_ + options_.max_age + (is_at_line_start_ ? 0s : kMaxLineDuration);
  }

  // The next write starts another file.
  Expected<> finish_expired_file() {
    if (runtime::read_clock() < get_expiry_time()) return {};
    // A full disk may refuse the longer name, which start_file() then tries again.
    if (is_at_path(file_, path_)) std::ignore = rotate_file();
    return close_file();
  }

  Expected<> close_file() {
    const FileDescriptor file = std::exchange(file_, {});
    if (file.is_valid() && ::fdatasync(file.get()) != 0) return make_file_error("sync", path_);
    return {};
  }

 private:
  [[nodiscard]] bool is_full() const {
    return size_ >= options_.max_size || runtime::read_clock() - start_time_ >= options_.max_age;
  }

  [[nodiscard]] bool is_at_boundary() const {
    return is_at_line_start_ || size_ - std::min(size_, options_.max_size) >= kMaxLineSize;
  }

  // Up to the end of the line that fills the file.
  [[nodiscard]] std::size_t select_write_size(Bytes data) const {
    const std::size_t end =
        to_string_view(data).find('\n', is_full() ? 0 : options_.max_size - size_ - 1);
    return end == std::string_view::npos ? data.size() : end + 1;
  }

  // Never appends to an earlier file, which the agent may be about to delete.
  Expected<> start_file() {
    HAUL_TRY(lock_marker());
    HAUL_TRY(rotate_file());
    HAUL_TRY(close_file());
    file_ = FileDescriptor(
        ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0666));
    if (!file_.is_valid()) return make_file_error("create", path_);
    lock_as_log_writer(file_);
    std::ignore = sync_directory(path_.parent_path());
    size_ = 0;
    start_time_ = runtime::read_clock();
    return {};
  }

  Expected<> rotate_file() const {
    std::error_code error;
    if (std::filesystem::is_directory(std::filesystem::symlink_status(path_, error)))
      return make_error(ErrorCause::kInvalidArgument, "{:?} is a directory", path_.native());
    std::filesystem::path target = path_;
    do {
      target.replace_filename(
          path_.stem().native() +
          absl::FormatTime(kRotationTimeFormat, absl::Now(), absl::UTCTimeZone()) +
          path_.extension().native());
    } while (std::filesystem::exists(target, error));
    if (::rename(path_.c_str(), target.c_str()) != 0 && errno != ENOENT)
      return make_file_error("rename", path_);
    return {};
  }

  const LogWriterOptions& options_;
  std::filesystem::path path_;
  std::filesystem::path marker_path_;
  FileDescriptor marker_;
  FileDescriptor file_;
  std::uint64_t size_ = 0;
  bool is_at_line_start_ = true;
  TimePoint start_time_;
};

// A signal usually reaches the producer too, whose last lines follow it at any time. So SIGHUP has
// no effect, and only a second SIGINT or SIGTERM has. An ignored signal stays ignored.
class StopSignals {
 public:
  StopSignals() {
    std::signal(SIGHUP, SIG_IGN);
    // The message about a signal may go to a pipe whose reader has ended.
    std::signal(SIGPIPE, SIG_IGN);
    sigset_t signals;
    ::sigemptyset(&signals);
    for (const int number : {SIGINT, SIGTERM}) {
      struct sigaction action {};
      if (::sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_IGN)
        ::sigaddset(&signals, number);
    }
    ::sigprocmask(SIG_BLOCK, &signals, nullptr);
    signals_ = FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
  }

  [[nodiscard]] bool should_stop() const { return signal_count_ >= 2; }

  // Returns true if `descriptor`, which may be -1, is readable.
  bool wait_for_input(int descriptor, Duration timeout) {
    std::array<pollfd, 2> entries{{{descriptor, POLLIN, 0}, {signals_.get(), POLLIN, 0}}};
    ::poll(entries.data(), entries.size(),
           static_cast<int>(std::clamp<Duration>(timeout, 0s, 1h) / 1ms + 1));
    signalfd_siginfo signal{};
    if (entries[1].revents != 0 && ::read(signals_.get(), &signal, sizeof(signal)) > 0 &&
        ++signal_count_ == 1)
      spdlog::warn("reading until the end of the input; a second signal discards the rest");
    return entries[0].revents != 0;
  }

 private:
  FileDescriptor signals_;
  int signal_count_ = 0;
};

Expected<> retry_while_full(const std::function<Expected<>()>& operation, StopSignals& signals) {
  for (bool is_first = true;; is_first = false) {
    Expected<> result = operation();
    if (result || result.error().cause != ErrorCause::kNoSpace || signals.should_stop())
      return result;
    if (is_first) spdlog::warn("waiting for free space: {}", result.error().message);
    signals.wait_for_input(-1, kRetryInterval);
  }
}

}  // namespace

Expected<> write_log(int input_descriptor, const LogWriterOptions& options) {
  HAUL_TRY(validate_options(options));
  StopSignals signals;
  LogWriter writer(options);
  HAUL_TRY(retry_while_full([&] { return writer.lock_marker(); }, signals));
  Buffer buffer(64 * kKibibyte);
  while (!signals.should_stop()) {
    HAUL_TRY(writer.finish_expired_file());
    if (!signals.wait_for_input(input_descriptor, writer.get_expiry_time() - runtime::read_clock()))
      continue;
    const ssize_t size = ::read(input_descriptor, buffer.data(), buffer.size());
    if (size == 0) return writer.close_file();
    if (size < 0 && errno == EAGAIN) continue;
    if (size < 0) return make_system_error(ErrorCause::kFailed, "cannot read the standard input");
    Bytes data = Bytes(buffer).first(size);
    HAUL_TRY(retry_while_full([&] { return writer.write_bytes(data); }, signals));
  }
  HAUL_TRY(writer.close_file());
  return make_error(ErrorCause::kFailed, "a second signal has ended {:?} before its input",
                    options.name);
}

}  // namespace haul::agent
