#include "tools/local_cluster/launcher.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "admin/client/client.h"
#include "base/file.h"
#include "os/config/stderr_queue.h"
#include "os/runtime/event_loop.h"

namespace haul::local_cluster {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kPollInterval = 20ms;

Expected<int> start_process(const LocalServer& server) {
  const FileDescriptor log(
      ::open(server.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_valid()) {
    return make_system_error(ErrorCause::kFailed, "cannot open {}", server.log_file.string());
  }
  std::vector<std::string> command = server.command;
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  const int process_id = ::fork();
  if (process_id < 0) return make_system_error(ErrorCause::kUnavailable, "fork failed");
  if (process_id > 0) return process_id;
  // Even SIGKILL of the launcher leaves no server behind.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  ::dup2(log.get(), STDOUT_FILENO);
  ::dup2(log.get(), STDERR_FILENO);
  ::execv(arguments[0], arguments.data());
  ::_exit(127);
}

class Launcher {
 public:
  explicit Launcher(Layout layout) : layout_(std::move(layout)) {}

  Expected<> run_servers() {
    for (LocalServer& server : layout_.servers) {
      const Expected<int> process_id = start_process(server);
      HAUL_TRY(process_id);
      server.process_id = *process_id;
    }
    const auto credentials = tls::Credentials::load(layout_.operator_credentials);
    HAUL_TRY(credentials);
    const TimePoint deadline = runtime::read_clock() + kStartTimeout;
    for (const LocalServer& server : layout_.servers) {
      HAUL_TRY(wait_until_ready(server, *credentials, deadline));
    }
    if (is_interrupted_) return {};
    const std::filesystem::path path = layout_.directory / "cluster.json";
    HAUL_TRY(write_file_atomically(path, format_layout(layout_)));
    for (const LocalServer& server : layout_.servers) {
      fmt::print("{}: pid {}, listen {}, admin {}\n", server.entry.name, server.process_id,
                 server.listen_address.to_string(), server.admin_address.to_string());
    }
    fmt::print("The cluster is ready; see {}. Press Ctrl-C to stop it.\n", path.string());
    static_cast<void>(std::fflush(stdout));
    loop_.run_until([&] { return is_interrupted_; });
    return {};
  }

  void stop_servers() {
    is_interrupted_ = true;
    for (const int signal_number : {SIGTERM, SIGKILL}) {
      for (const LocalServer& server : layout_.servers) {
        if (server.process_id == 0) continue;
        ::kill(server.process_id, signal_number);
        ::kill(server.process_id, SIGCONT);
      }
      loop_.run_until(
          [&] {
            return std::ranges::all_of(layout_.servers,
                                       [](const auto& server) { return server.process_id == 0; });
          },
          runtime::read_clock() + kStopTimeout);
    }
  }

 private:
  Expected<> wait_until_ready(const LocalServer& server, const tls::CredentialsPtr& credentials,
                              TimePoint deadline) {
    admin::Client client(server.admin_address.to_string(), credentials);
    while (!is_interrupted_) {
      if (first_exit_) return make_unexpected(*first_exit_);
      const Expected<> readiness = client.check_readiness();
      if (readiness) break;
      if (runtime::read_clock() >= deadline) {
        return make_error(ErrorCause::kUnavailable, "{} is not ready after {} s: {}",
                          server.entry.name, to_seconds(kStartTimeout), readiness.error().message);
      }
      loop_.run_until([&] { return is_interrupted_; }, runtime::read_clock() + kPollInterval);
    }
    return {};
  }

  void handle_signal(int signal_number) {
    is_interrupted_ |= signal_number != SIGCHLD;
    for (LocalServer& server : layout_.servers) {
      int status = 0;
      if (server.process_id == 0 || ::waitpid(server.process_id, &status, WNOHANG) <= 0) continue;
      server.process_id = 0;
      if (is_interrupted_) continue;
      const std::string message = fmt::format(
          "{} ended with {} {}; its log is {}", server.entry.name,
          WIFSIGNALED(status) ? "signal" : "exit code",
          WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status), server.log_file.string());
      config::write_stderr(message + '\n');
      if (!first_exit_) first_exit_ = Error{ErrorCause::kFailed, message};
    }
  }

  Layout layout_;
  runtime::EventLoop loop_;
  bool is_interrupted_ = false;
  std::optional<Error> first_exit_;
  runtime::EventLoop::Registration signal_watch_ = loop_.watch_signals(
      {SIGINT, SIGTERM, SIGCHLD}, [this](int signal_number) { handle_signal(signal_number); });
};

}  // namespace

Expected<> run_cluster(const Options& options) {
  runtime::block_signals({SIGINT, SIGTERM, SIGCHLD, SIGPIPE});
  std::error_code ignored_error;  // lock_directory() reports it.
  std::filesystem::create_directories(options.directory, ignored_error);
  const Expected<FileDescriptor> lock = lock_directory(options.directory, "working", "cluster");
  HAUL_TRY(lock);
  std::filesystem::remove(options.directory / "cluster.json", ignored_error);
  Expected<Layout> layout = prepare_layout(options);
  HAUL_TRY(layout);
  Launcher launcher(std::move(*layout));
  Expected<> result = launcher.run_servers();
  launcher.stop_servers();
  return result;
}

}  // namespace haul::local_cluster
