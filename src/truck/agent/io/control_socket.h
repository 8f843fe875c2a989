// The Unix socket in the state directory through which status, pause and resume reach the agent.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>

#include "os/runtime/event_loop.h"
#include "truck/agent/core/status.h"

namespace haul::agent {

enum class ControlCommand : std::uint8_t { kStatus, kPause, kResume };

// Only the agent's user and group can connect.
class ControlServer {
 public:
  using Reply = std::function<void(const Expected<AgentStatus>& status)>;
  using Handler = std::function<void(ControlCommand command, Reply reply)>;

  // Replaces an old socket, so the caller must hold the lock on `state_directory`, a descriptor.
  static Expected<std::unique_ptr<ControlServer>> open(runtime::EventLoop& loop,
                                                       int state_directory, Handler handler);

 private:
  struct Peer {
    std::shared_ptr<FileDescriptor> socket;
    runtime::EventLoop::Registration watch;
  };

  ControlServer(runtime::EventLoop& loop, FileDescriptor listener, Handler handler);
  void accept_peer();
  void read_command(int descriptor);

  runtime::EventLoop& loop_;
  FileDescriptor listener_;
  Handler handler_;
  std::deque<Peer> peers_;  // That have not sent their command.
  runtime::EventLoop::Registration watch_;
};

// Blocks. Fails with ErrorCause::kUnavailable if no agent answers.
Expected<AgentStatus> call_agent(const std::filesystem::path& state_directory,
                                 ControlCommand command);

}  // namespace haul::agent
