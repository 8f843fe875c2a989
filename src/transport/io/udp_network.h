// The udp network: each UDP datagram holds exactly one IP packet.
#pragma once

#include <memory>
#include <vector>

#include "os/runtime/event_loop.h"
#include "transport/io/network.h"

namespace haul::runtime {

// The largest inner packet that fits an outer packet of `link_mtu`, or of 1500 bytes if that is
// less.
std::uint16_t compute_inner_mtu(bool is_v4, std::uint16_t link_mtu);

// The sender of the datagram that reached a server network by `route`.
IpAddress get_udp_source(const Route& route);

// Has one socket per interface, and sends each packet to its inner destination address and port.
std::unique_ptr<ClientNetwork> open_udp_client_network(EventLoop& loop, PacketHandler handler);

// One network per shard, all on the same `addresses`, whose ports 0 are replaced. The kernel steers
// each datagram to the shard of its first packet. Replies go to the outer source address.
Expected<ShardNetworks> open_udp_server_networks(std::vector<SocketAddress>& addresses,
                                                 const std::vector<ShardInput>& shards);

}  // namespace haul::runtime
