#include "server/exporter/io/shell_command.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "base/bytes.h"
#include "os/runtime/event_loop.h"

namespace haul::exporter {
namespace {

constexpr int kExitPollIntervalMs = 5;

// The child inherits neither the descriptors nor the blocked and ignored signals of the server.
Expected<pid_t> spawn_shell(const std::string& command, const FileDescriptor& output) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(
      &attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const std::array<const char*, 4> arguments{"sh", "-c", command.c_str(), nullptr};
  pid_t process_id = 0;
  const int error_number = ::posix_spawn(&process_id, "/bin/sh", &actions, &attributes,
                                         const_cast<char* const*>(arguments.data()), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return process_id;
  errno = error_number;
  return make_system_error(ErrorCause::kUnavailable, "cannot start /bin/sh");
}

// Appends to `output` until the process exits, and returns its wait status.
Expected<int> collect_output(pid_t process_id, const FileDescriptor& pipe, Duration timeout,
                             std::size_t max_output_size, std::string& output) {
  const TimePoint deadline = runtime::read_clock() + timeout;
  pollfd watch{.fd = pipe.get(), .events = POLLIN};
  std::array<char, 4 * kKibibyte> buffer{};
  while (runtime::read_clock() < deadline) {
    int status = 0;
    if (watch.fd < 0 && ::waitpid(process_id, &status, WNOHANG) == process_id) return status;
    if (::poll(&watch, 1, kExitPollIntervalMs) <= 0) continue;
    const ssize_t count = TEMP_FAILURE_RETRY(::read(watch.fd, buffer.data(), buffer.size()));
    if (count <= 0) {
      watch.fd = -1;
    } else if (output.append(buffer.data(), count).size() > max_output_size) {
      return make_error(ErrorCause::kLimitExceeded, "its output exceeds {} bytes", max_output_size);
    }
  }
  return make_error(ErrorCause::kTimeout, "it did not end within {:g} s", to_seconds(timeout));
}

}  // namespace

Expected<std::string> run_shell_command(const std::string& command, Duration timeout,
                                        std::size_t max_output_size) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return make_system_error(ErrorCause::kUnavailable, "cannot create a pipe");
  }
  const FileDescriptor read_end(ends[0]);
  const Expected<pid_t> process_id = spawn_shell(command, FileDescriptor(ends[1]));
  HAUL_TRY(process_id);
  std::string output;
  const Expected<int> status =
      collect_output(*process_id, read_end, timeout, max_output_size, output);
  if (!status) {
    ::kill(-*process_id, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(*process_id, nullptr, 0));
    return make_unexpected(status.error());
  }
  if (*status == 0) return output;
  if (WIFSIGNALED(*status)) {
    return make_error(ErrorCause::kFailed, "it was ended by signal {}", WTERMSIG(*status));
  }
  return make_error(ErrorCause::kFailed, "it exited with code {}", WEXITSTATUS(*status));
}

}  // namespace haul::exporter
