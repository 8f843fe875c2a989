// The address plan of an emulated network.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/address.h"

namespace haul::emulator {

enum class IpVersion : std::uint8_t { kV4, kV6 };

inline constexpr std::size_t kMaxPathCount = 1 << 20;

// Path 0 has 10.0.0.1 and fd00::a00:1, path 1 has 10.0.0.2 and fd00::a00:2, and so on. A client may
// also use any other address that no other path uses.
IpAddress get_client_address(std::size_t path_index, IpVersion version = IpVersion::kV4);

// The public address of the path's NATs: 100.64.0.1 and fd00::6440:1 for path 0.
IpAddress get_nat_address(std::size_t path_index, IpVersion version = IpVersion::kV4);

// 198.18.0.1 and fd00::c612:1 for server 0.
IpAddress get_server_address(std::size_t server_index = 0, IpVersion version = IpVersion::kV4);

}  // namespace haul::emulator
