#include "truck/agent/io/control_socket.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "os/runtime/socket.h"
#include "truck/agent/io/descriptor_path.h"

namespace haul::agent {
namespace {

constexpr const char* kSocketName = "control.sock";
constexpr std::size_t kMaxPeerCount = 64;
constexpr std::size_t kMaxReplySize = 192 * kKibibyte;
constexpr timeval kCallTimeout{.tv_sec = 30};

using ReplyMessage = std::variant<AgentStatus, std::string>;  // Or an error.

// sun_path holds 107 bytes, fewer than the path of a state directory may have.
sockaddr_un make_address(int state_directory) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "{}/{}", get_descriptor_path(state_directory), kSocketName);
  return address;
}

}  // namespace

Expected<std::unique_ptr<ControlServer>> ControlServer::open(runtime::EventLoop& loop,
                                                             int state_directory, Handler handler) {
  auto listener = runtime::open_socket(AF_UNIX, SOCK_SEQPACKET);
  HAUL_TRY(listener);
  ::unlinkat(state_directory, kSocketName, 0);
  const sockaddr_un address = make_address(state_directory);
  if (::bind(listener->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      ::fchmodat(state_directory, kSocketName, 0660, 0) != 0 ||
      ::listen(listener->get(), kMaxPeerCount) != 0) {
    return make_system_error(ErrorCause::kInvalidArgument,
                             "cannot create {} in the state directory", kSocketName);
  }
  return std::unique_ptr<ControlServer>(
      new ControlServer(loop, std::move(*listener), std::move(handler)));
}

ControlServer::ControlServer(runtime::EventLoop& loop, FileDescriptor listener, Handler handler)
    : loop_(loop),
      listener_(std::move(listener)),
      handler_(std::move(handler)),
      watch_(loop.watch_descriptor(listener_.get(), EPOLLIN,
                                   [this](std::uint32_t) { accept_peer(); })) {}

void ControlServer::accept_peer() {
  const int descriptor = ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0) return;
  if (peers_.size() == kMaxPeerCount) peers_.pop_front();
  peers_.push_back({std::make_shared<FileDescriptor>(descriptor),
                    loop_.watch_descriptor(descriptor, EPOLLIN, [this, descriptor](std::uint32_t) {
                      read_command(descriptor);
                    })});
}

void ControlServer::read_command(int descriptor) {
  const auto peer =
      std::ranges::find(peers_, descriptor, [](const Peer& entry) { return entry.socket->get(); });
  const std::shared_ptr<FileDescriptor> socket = peer->socket;
  peers_.erase(peer);
  ControlCommand command{};
  if (::recv(descriptor, &command, sizeof(command), 0) <= 0 || command > ControlCommand::kResume) {
    return;
  }
  handler_(command, [socket](const Expected<AgentStatus>& status) {
    const Buffer reply = encode(status ? ReplyMessage(*status) : status.error().message);
    ::send(socket->get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  });
}

Expected<AgentStatus> call_agent(const std::filesystem::path& state_directory,
                                 ControlCommand command) {
  const FileDescriptor directory(::open(state_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot open the state directory {:?}",
                             state_directory.string());
  }
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  runtime::set_socket_option(socket, SOL_SOCKET, SO_SNDTIMEO, kCallTimeout);
  runtime::set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, kCallTimeout);
  const sockaddr_un address = make_address(directory.get());
  Buffer buffer(kMaxReplySize);
  const bool is_sent =
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
      ::send(socket.get(), &command, sizeof(command), MSG_NOSIGNAL) > 0;
  const ssize_t size = is_sent ? ::recv(socket.get(), buffer.data(), buffer.size(), 0) : -1;
  if (size < 0) {
    return make_system_error(errno == EACCES ? ErrorCause::kFailed : ErrorCause::kUnavailable,
                             "cannot reach an agent with the state directory {:?}",
                             state_directory.string());
  }
  const auto reply = decode<ReplyMessage>(Bytes(buffer).first(size));
  if (!reply)
    return make_error(ErrorCause::kUnavailable, "the agent stopped or runs another release");
  if (const auto* status = std::get_if<AgentStatus>(&*reply)) return *status;
  return make_error(ErrorCause::kFailed, "{}", std::get<std::string>(*reply));
}

}  // namespace haul::agent
