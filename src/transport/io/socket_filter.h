// Classic BPF programs that select and steer packets in the kernel. Attaching them needs no
// privilege. Each program sees a packet from its IP header.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace haul::runtime {

using SocketFilter = std::vector<sock_filter>;

// Keeps a program under the kernel's limit of 4,096 instructions.
inline constexpr std::size_t kMaxFilterAddressCount = 256;

inline IpPrefix make_host_prefix(const IpAddress& address) {
  return {address, static_cast<std::uint8_t>(address.get_bytes().size() * 8)};
}

// Accepts unfragmented TCP packets of one family that were sent to this host's link address, to one
// of `destinations` and to one of `ports` (any port if empty). Uses only the first
// kMaxFilterAddressCount destinations of the family. `accepts_icmp` adds the ICMP type that reports
// an MTU.
SocketFilter build_destination_filter(bool is_v4, const std::vector<IpPrefix>& destinations,
                                      const std::vector<std::uint16_t>& ports,
                                      bool accepts_icmp = false);

// Accepts unfragmented UDP packets that arrive on a link for an IPv4 `destination`.
SocketFilter build_udp_filter(int link_index, const SocketAddress& destination);

// Returns the shard that mptcp::select_shard() selects. Where any shard will do, the result depends
// only on the sequence number, so a retransmitted SYN reaches the same shard.
SocketFilter build_steering_program(std::uint32_t shard_count);

SocketFilter build_drop_filter();

// For SO_ATTACH_FILTER, SO_ATTACH_REUSEPORT_CBPF and PACKET_FANOUT_DATA.
Expected<> attach_filter(const FileDescriptor& socket, int level, int option_name,
                         SocketFilter filter);

}  // namespace haul::runtime
