// One thread's sockets, which send from and receive for any address of a prefix.
#pragma once

#include "tools/load/options.h"
#include "transport/io/network.h"

namespace haul::load {

struct PrefixNetwork {
  std::unique_ptr<runtime::Network> network;  // Takes the default Route for every packet.
  std::uint16_t mtu = 0;
};

Expected<PrefixNetwork> open_prefix_network(runtime::EventLoop& loop, runtime::NetworkKind kind,
                                            const IpPrefix& prefix, runtime::PacketHandler handler);

// The address `offset` after `address`, within its last 32 bits.
IpAddress add_offset(const IpAddress& address, std::uint32_t offset);
std::uint32_t get_offset(const IpAddress& base, const IpAddress& address);

}  // namespace haul::load
