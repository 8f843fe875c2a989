#include "tools/emulator/addresses.h"

namespace haul::emulator {
namespace {

IpAddress make_address(std::uint32_t v4_network, std::size_t index, IpVersion version) {
  const std::uint32_t v4_address = v4_network + index + 1;
  if (version == IpVersion::kV4) return IpAddress::from_v4(v4_address);
  std::array<std::uint8_t, 16> bytes{0xfd};
  store_big_endian(&bytes[12], v4_address);
  return IpAddress::from_bytes(bytes);
}

}  // namespace

IpAddress get_client_address(std::size_t path_index, IpVersion version) {
  return make_address(0x0a00'0000, path_index, version);
}

IpAddress get_nat_address(std::size_t path_index, IpVersion version) {
  return make_address(0x6440'0000, path_index, version);
}

IpAddress get_server_address(std::size_t server_index, IpVersion version) {
  return make_address(0xc612'0000, server_index, version);
}

}  // namespace haul::emulator
