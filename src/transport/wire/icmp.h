// The ICMP messages that report a path MTU (RFC 1191 section 4, RFC 4443 section 3.2).
#pragma once

#include <optional>

#include "base/address.h"

namespace haul::wire {

struct PacketTooBig {
  // Of the TCP segment that was dropped.
  SocketAddress source;
  SocketAddress destination;
  std::uint32_t sequence = 0;

  std::uint32_t mtu = 0;
};

// `packet` is an IP packet. Verifies no checksum: the caller must validate `sequence` anyway.
std::optional<PacketTooBig> parse_packet_too_big(Bytes packet);

}  // namespace haul::wire
