// Keeps a server's packets out of the kernel's IP layer, which would route each one, track its
// connection and look up its socket, only to discard it.
#pragma once

#include <vector>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace haul::runtime {

// The skb mark of a bypassing packet, whose packet type is PACKET_OTHERHOST.
inline constexpr std::uint32_t kIpBypassMark = 0x6861'756c;

// Attaches an eBPF program to the ingress of a link until the result is closed. The program gives
// the TCP packets for `addresses` the type PACKET_OTHERHOST, which packet sockets receive and the
// IP layer discards at once. Needs CAP_BPF, CAP_NET_ADMIN and Linux 6.6.
Expected<FileDescriptor> attach_ip_bypass(int link_index,
                                          const std::vector<SocketAddress>& addresses);

}  // namespace haul::runtime
