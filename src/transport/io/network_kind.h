// Selects how a host's IP packets travel.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"

namespace haul::runtime {

enum class NetworkKind : std::uint8_t {
  kPacket,  // On the host's interfaces and addresses; needs CAP_NET_RAW.
  kUdp,     // One IP packet per UDP datagram; needs no privilege.
};

inline std::vector<std::pair<std::string_view, NetworkKind>> list_network_kinds() {
  return {{"packet", NetworkKind::kPacket}, {"udp", NetworkKind::kUdp}};
}

inline Expected<NetworkKind> parse_network_kind(std::string_view text) {
  for (const auto& [name, kind] : list_network_kinds()) {
    if (text == name) return kind;
  }
  return make_error(ErrorCause::kInvalidArgument, "unknown network {:?}: expected packet or udp",
                    text);
}

}  // namespace haul::runtime
