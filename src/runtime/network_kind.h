// Selects how a host's IP packets travel.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace haul::runtime {

enum class NetworkKind : std::uint8_t {
  kPacket,  // On the host's interfaces and addresses; needs CAP_NET_RAW.
  kUdp,     // One IP packet per UDP datagram; needs no privilege.
};

inline Expected<NetworkKind> parse_network_kind(std::string_view text) {
  if (text == "packet") return NetworkKind::kPacket;
  if (text == "udp") return NetworkKind::kUdp;
  return make_error(ErrorKind::kUsage, "unknown network {:?}: expected packet or udp", text);
}

}  // namespace haul::runtime
