// Conversions between SocketAddress and sockaddr, and socket options.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/address.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace haul::runtime {

// A sockaddr_in or a sockaddr_in6.
union NativeAddress {
  sockaddr generic;
  sockaddr_in v4;
  sockaddr_in6 v6;

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(v4) : sizeof(v6);
  }
};

inline int get_address_family(const IpAddress& address) {
  return address.is_v4() ? AF_INET : AF_INET6;
}

NativeAddress to_native_address(const SocketAddress& address);
SocketAddress from_native_address(const NativeAddress& address);

// Returns false and sets errno on failure.
template <typename Value>
bool set_socket_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

// Non-blocking and close-on-exec.
Expected<FileDescriptor> open_socket(int family, int type, int protocol = 0);
// Fails with ErrorCause::kInvalidArgument if the address is in use, not local or not permitted.
Expected<> bind_socket(const FileDescriptor& socket, const SocketAddress& address);
// Restricts the socket to one interface, whatever the preferred route is. Index 0 does nothing.
Expected<> bind_to_link(const FileDescriptor& socket, int link_index);
// The time since the kernel stamped a packet. A step of the system clock distorts one result.
Duration measure_packet_age(const timespec& timestamp);

SocketAddress get_local_address(const FileDescriptor& socket);
// Exceeds net.core.rmem_max and net.core.wmem_max only with CAP_NET_ADMIN.
void request_buffer_size(const FileDescriptor& socket, int byte_count);

}  // namespace haul::runtime
