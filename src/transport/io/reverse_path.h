// Receives a client's UDP datagrams on a link whose strict reverse-path filter (RFC 3704) would
// drop them, because the kernel routes to their source through another link.
#pragma once

#include <string>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace haul::runtime {

// Linux filters only IPv4.
bool has_strict_reverse_path_filter(const std::string& link_name);

// Returns a packet socket that gets the IPv4 packets for `udp_socket` before the kernel routes
// them. `udp_socket` then only sends. Needs CAP_NET_RAW.
Expected<FileDescriptor> divert_udp_input(const FileDescriptor& udp_socket, int link_index);

}  // namespace haul::runtime
