#include "truck/agent/io/control_socket.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "os/runtime/socket.h"

namespace haul::agent {
namespace {

using local::kSocketName;

constexpr std::size_t kMaxPeerCount = 64;
constexpr std::size_t kMaxRequestSize = 16 * kKibibyte;

using ReplyMessage = std::variant<AgentStatus, std::string>;  // Or an error.

}  // namespace

Expected<std::unique_ptr<ControlServer>> ControlServer::open(runtime::EventLoop& loop,
                                                             int state_directory, Handler handler,
                                                             LocalHandler local_handler) {
  auto listener = runtime::open_socket(AF_UNIX, SOCK_SEQPACKET);
  HAUL_TRY(listener);
  ::unlinkat(state_directory, kSocketName, 0);
  const sockaddr_un address = local::make_socket_address(state_directory);
  if (::bind(listener->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      ::fchmodat(state_directory, kSocketName, 0660, 0) != 0 ||
      ::listen(listener->get(), kMaxPeerCount) != 0) {
    return make_system_error(ErrorCause::kInvalidArgument,
                             "cannot create {} in the state directory", kSocketName);
  }
  return std::unique_ptr<ControlServer>(
      new ControlServer(loop, std::move(*listener), std::move(handler), std::move(local_handler)));
}

ControlServer::ControlServer(runtime::EventLoop& loop, FileDescriptor listener, Handler handler,
                             LocalHandler local_handler)
    : loop_(loop),
      listener_(std::move(listener)),
      handler_(std::move(handler)),
      local_handler_(std::move(local_handler)),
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
  Buffer message(kMaxRequestSize);
  const ssize_t size = ::recv(descriptor, message.data(), message.size(), 0);
  const auto command = static_cast<ControlCommand>(message[0]);
  if (size <= 0 || command > ControlCommand::kLocalRequest) return;
  if (command == ControlCommand::kLocalRequest) {
    const auto request = decode_tagged<control::LocalRequest>(Bytes(message).subspan(1, size - 1));
    if (!request) return;
    return local_handler_(*request, [socket](const control::LocalReply& local_reply) {
      const Buffer reply = encode_tagged(local_reply);
      ::send(socket->get(), reply.data(), reply.size(), MSG_NOSIGNAL);
    });
  }
  handler_(command, [socket](const Expected<AgentStatus>& status) {
    const Buffer reply = encode(status ? ReplyMessage(*status) : status.error().message);
    ::send(socket->get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  });
}

Expected<AgentStatus> call_agent(const std::filesystem::path& state_directory,
                                 ControlCommand command) {
  const Expected<Buffer> message = local::exchange_message(state_directory, command);
  HAUL_TRY(message);
  const auto reply = decode<ReplyMessage>(Bytes(*message));
  if (!reply) return make_error(ErrorCause::kUnavailable, "the agent runs another release");
  if (const auto* status = std::get_if<AgentStatus>(&*reply)) return *status;
  return make_error(ErrorCause::kFailed, "{}", std::get<std::string>(*reply));
}

}  // namespace haul::agent
