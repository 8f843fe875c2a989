// The boundary between sans-I/O protocol code and whatever moves its packets.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/address.h"
#include "base/bytes.h"

namespace haul {

// Stable for one interface name and address family, also when the address changes.
using InterfaceId = std::uint32_t;

// One local address from which subflows can be opened. A dual-stack link has two entries.
struct NetworkInterface {
  InterfaceId id = 0;
  std::string name;
  IpAddress address;
  std::uint16_t mtu = 1500;  // The largest IP packet that PacketSink accepts.
  // Consecutive segments cost far less if their TCP options are equal.
  bool has_segmentation_offload = false;

  bool operator==(const NetworkInterface&) const = default;
};

// How a packet arrived. The transport stores it and sends its replies the same way.
struct Route {
  InterfaceId interface_id = 0;
  // Separates peers whose IP addresses may be equal: a hash of the outer source address on the
  // udp network, otherwise 0. Always 0 on a client.
  std::uint32_t peer_scope = 0;
  // Opaque to the transport: the sender's MAC or UDP address. All zeros on a flow that this host
  // opens, where the network finds the next hop.
  std::array<std::uint8_t, 20> link_address{};

  bool operator==(const Route&) const = default;
};

// Receives outgoing IP packets. It may drop them.
class PacketSink {
 public:
  virtual ~PacketSink() = default;
  // Returns `size` bytes for the next packet, valid until commit_packet().
  virtual MutableBytes reserve_packet(const Route& route, std::size_t size) = 0;
  // Sends the reserved packet, now filled in.
  virtual void commit_packet() = 0;
};

}  // namespace haul
