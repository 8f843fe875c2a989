// The Unix socket in the state directory through which other programs reach the agent.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>

#include "os/runtime/event_loop.h"
#include "truck/agent/core/status.h"
#include "truck/local/agent_socket.h"

namespace haul::agent {

using local::ControlCommand;

// Only the agent's user and group can connect.
class ControlServer {
 public:
  using Reply = std::function<void(const Expected<AgentStatus>& status)>;
  using Handler = std::function<void(ControlCommand command, Reply reply)>;
  using LocalResponder = std::function<void(const control::LocalReply& reply)>;
  using LocalHandler =
      std::function<void(const control::LocalRequest& request, LocalResponder respond)>;

  // Replaces an old socket, so the caller must hold the lock on `state_directory`, a descriptor.
  static Expected<std::unique_ptr<ControlServer>> open(runtime::EventLoop& loop,
                                                       int state_directory, Handler handler,
                                                       LocalHandler local_handler);

 private:
  struct Peer {
    std::shared_ptr<FileDescriptor> socket;
    runtime::EventLoop::Registration watch;
  };

  ControlServer(runtime::EventLoop& loop, FileDescriptor listener, Handler handler,
                LocalHandler local_handler);
  void accept_peer();
  void read_command(int descriptor);

  runtime::EventLoop& loop_;
  FileDescriptor listener_;
  Handler handler_;
  LocalHandler local_handler_;
  std::deque<Peer> peers_;  // That have not sent their command.
  runtime::EventLoop::Registration watch_;
};

// Blocks. Fails with ErrorCause::kUnavailable if no agent answers.
Expected<AgentStatus> call_agent(const std::filesystem::path& state_directory,
                                 ControlCommand command);

}  // namespace haul::agent
