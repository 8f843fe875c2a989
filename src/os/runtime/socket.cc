#include "os/runtime/socket.h"

namespace haul::runtime {

NativeAddress to_native_address(const SocketAddress& address) {
  NativeAddress native{.v6 = {}};
  const Bytes bytes = address.ip.get_bytes();
  if (address.ip.is_v4()) {
    native.v4.sin_family = AF_INET;
    native.v4.sin_port = htons(address.port);
    std::memcpy(&native.v4.sin_addr, bytes.data(), sizeof(in_addr));
  } else {
    native.v6.sin6_family = AF_INET6;
    native.v6.sin6_port = htons(address.port);
    std::memcpy(&native.v6.sin6_addr, bytes.data(), sizeof(in6_addr));
  }
  return native;
}

SocketAddress from_native_address(const NativeAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(&address.v4.sin_addr);
    return {IpAddress::from_bytes({bytes, sizeof(in_addr)}), ntohs(address.v4.sin_port)};
  }
  return {IpAddress::from_bytes(address.v6.sin6_addr.s6_addr), ntohs(address.v6.sin6_port)};
}

Expected<FileDescriptor> open_socket(int family, int type, int protocol) {
  FileDescriptor socket(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  if (socket.is_valid()) return socket;
  return make_system_error(ErrorCause::kFailed, "cannot open a socket with family={} type={}",
                           family, type);
}

Expected<> bind_socket(const FileDescriptor& socket, const SocketAddress& address) {
  const NativeAddress native = to_native_address(address);
  if (::bind(socket.get(), &native.generic, native.get_size()) == 0) return {};
  return make_system_error(ErrorCause::kInvalidArgument, "cannot bind {}", address.to_string());
}

Expected<> bind_to_link(const FileDescriptor& socket, int link_index) {
  if (link_index == 0 || set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, link_index)) {
    return {};
  }
  return make_system_error(ErrorCause::kUnavailable, "cannot bind to link_index={}", link_index);
}

Duration measure_packet_age(const timespec& timestamp) {
  return std::chrono::system_clock::now().time_since_epoch() -
         std::chrono::seconds(timestamp.tv_sec) - std::chrono::nanoseconds(timestamp.tv_nsec);
}

SocketAddress get_local_address(const FileDescriptor& socket) {
  NativeAddress native{.v6 = {}};
  socklen_t size = sizeof(native);
  HAUL_CHECK(::getsockname(socket.get(), &native.generic, &size) == 0);
  return from_native_address(native);
}

void request_buffer_size(const FileDescriptor& socket, int byte_count) {
  if (!set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, byte_count)) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, byte_count);
  }
  if (!set_socket_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, byte_count)) {
    set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, byte_count);
  }
}

}  // namespace haul::runtime
