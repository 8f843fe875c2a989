// IPv4 and IPv6 addresses, ports and prefixes.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace haul {

// Holds IPv4 in its mapped form (RFC 4291 section 2.5.5.2). The default value is "::".
class IpAddress {
 public:
  // Precondition: `bytes` has 4 or 16 bytes in network order.
  static IpAddress from_bytes(Bytes bytes) {
    IpAddress address;
    if (bytes.size() == 4) {
      address.bytes_[10] = address.bytes_[11] = 0xff;
      std::memcpy(&address.bytes_[12], bytes.data(), 4);
    } else {
      std::memcpy(address.bytes_.data(), bytes.data(), 16);
    }
    return address;
  }
  static IpAddress from_v4(std::uint32_t host_order_value);

  [[nodiscard]] bool is_v4() const {
    return load_big_endian<std::uint64_t>(&bytes_[0]) == 0 &&
           load_big_endian<std::uint32_t>(&bytes_[8]) == 0xffff;
  }
  [[nodiscard]] bool is_unspecified() const;
  // 4 or 16 bytes in network order.
  [[nodiscard]] Bytes get_bytes() const { return Bytes(bytes_).subspan(is_v4() ? 12 : 0); }
  [[nodiscard]] const std::array<std::uint8_t, 16>& get_v6_bytes() const { return bytes_; }
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const IpAddress&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const IpAddress& address) {
    return Hash::combine_contiguous(std::move(hash), address.bytes_.data(), 16);
  }

 private:
  std::array<std::uint8_t, 16> bytes_{};
};

struct SocketAddress {
  IpAddress ip;
  std::uint16_t port = 0;

  // "192.0.2.1:443" or "[2001:db8::1]:443".
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const SocketAddress&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {
    return Hash::combine(std::move(hash), address.ip, address.port);
  }
};

struct IpPrefix {
  IpAddress ip;
  std::uint8_t bit_count = 0;  // Up to 32 for IPv4 and 128 for IPv6.

  [[nodiscard]] bool contains(const IpAddress& address) const;
  bool operator==(const IpPrefix&) const = default;
};

// Each fails with ErrorCause::kInvalidArgument. A prefix without "/bits" names one address.
Expected<IpAddress> parse_ip_address(std::string_view text);
Expected<SocketAddress> parse_socket_address(std::string_view text);
Expected<IpPrefix> parse_ip_prefix(std::string_view text);

}  // namespace haul
