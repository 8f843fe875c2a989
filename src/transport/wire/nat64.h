// The IPv6 addresses through which a NAT64 gateway reaches IPv4 hosts.
#pragma once

#include <array>
#include <optional>

#include "base/address.h"

namespace haul::wire {

// RFC 6052 section 2.2. Precondition: `prefix` has 32, 40, 48, 56, 64 or 96 bits.
inline IpAddress embed_ipv4_address(const IpPrefix& prefix, const IpAddress& address) {
  constexpr std::size_t kReservedIndex = 8;
  std::array<std::uint8_t, 16> bytes{};
  std::size_t index = prefix.bit_count / 8;
  std::memcpy(bytes.data(), prefix.ip.get_v6_bytes().data(), index);
  for (const std::uint8_t byte : address.get_bytes()) {
    if (index == kReservedIndex) ++index;
    bytes.at(index++) = byte;
  }
  return IpAddress::from_bytes(bytes);
}

// The prefix of `address`, if a DNS64 server has synthesized it for ipv4only.arpa (RFC 7050).
inline std::optional<IpPrefix> find_nat64_prefix(const IpAddress& address) {
  for (const std::uint8_t bit_count : {96, 64, 56, 48, 40, 32}) {
    const IpPrefix prefix{embed_ipv4_address({address, bit_count}, IpAddress::from_v4(0)),
                          bit_count};
    for (const std::uint32_t known_address : {0xc000'00aa, 0xc000'00ab}) {
      if (embed_ipv4_address(prefix, IpAddress::from_v4(known_address)) == address) return prefix;
    }
  }
  return std::nullopt;
}

}  // namespace haul::wire
