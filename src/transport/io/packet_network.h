// The packet network: TCP segments on the host's own interfaces and addresses.
#pragma once

#include <memory>
#include <vector>

#include "transport/io/network.h"

namespace haul::runtime {

// Reserves its source ports on all addresses, and sends each packet through its route's interface.
Expected<std::unique_ptr<ClientNetwork>> open_packet_client_network(EventLoop& loop,
                                                                    PacketHandler handler);

// One network per shard, all on the same `addresses`, whose ports 0 are replaced. Packets may
// arrive on any interface, and replies go to the interface and the link address that they came
// from.
Expected<ShardNetworks> open_packet_server_networks(std::vector<SocketAddress>& addresses,
                                                    const std::vector<ShardInput>& shards);

}  // namespace haul::runtime
