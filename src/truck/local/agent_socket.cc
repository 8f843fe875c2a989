#include "truck/local/agent_socket.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace haul::local {
namespace {

// A program that uses the library may handle signals.
ssize_t repeat_if_interrupted(const auto& call) {
  while (true) {
    if (const ssize_t result = call(); result >= 0 || errno != EINTR) return result;
  }
}

}  // namespace

// sun_path holds 107 bytes, fewer than the path of a state directory may have.
sockaddr_un make_socket_address(int state_directory) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", state_directory, kSocketName);
  return address;
}

Expected<Buffer> exchange_message(const std::filesystem::path& state_directory,
                                  ControlCommand command, Bytes payload, Duration timeout) {
  const FileDescriptor directory(::open(state_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot open the state directory {:?}",
                             state_directory.string());
  }
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const timeval socket_timeout{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &socket_timeout, sizeof(socket_timeout));
  const sockaddr_un address = make_socket_address(directory.get());
  Buffer request(1 + payload.size(), static_cast<std::uint8_t>(command));
  std::ranges::copy(payload, request.begin() + 1);
  Buffer reply(kMaxMessageSize);
  const bool is_sent = repeat_if_interrupted([&] {
                         return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                                          sizeof(address));
                       }) == 0 &&
                       ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL) > 0;
  const ssize_t size = is_sent ? repeat_if_interrupted([&] {
    return ::recv(socket.get(), reply.data(), reply.size(), 0);
  })
                               : -1;
  if (size < 0) {
    return make_system_error(errno == EACCES ? ErrorCause::kFailed : ErrorCause::kUnavailable,
                             "cannot reach an agent with the state directory {:?}",
                             state_directory.string());
  }
  if (size == 0)
    return make_error(ErrorCause::kUnavailable, "the agent stopped or runs another release");
  reply.resize(size);
  return reply;
}

Expected<control::LocalReply> send_request(const std::filesystem::path& state_directory,
                                           const control::LocalRequest& request, Duration timeout) {
  const Expected<Buffer> message = exchange_message(state_directory, ControlCommand::kLocalRequest,
                                                    encode_tagged(request), timeout);
  HAUL_TRY(message);
  if (auto reply = decode_tagged<control::LocalReply>(Bytes(*message))) return std::move(*reply);
  return make_error(ErrorCause::kProtocolViolation, "the agent's reply is malformed");
}

}  // namespace haul::local
