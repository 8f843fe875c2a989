#include "base/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <algorithm>

namespace haul {

IpAddress IpAddress::from_v4(std::uint32_t host_order_value) {
  std::array<std::uint8_t, 4> bytes{};
  store_big_endian(bytes.data(), host_order_value);
  return from_bytes(bytes);
}

bool IpAddress::is_unspecified() const {
  return std::ranges::all_of(get_bytes(), [](std::uint8_t byte) { return byte == 0; });
}

std::string IpAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_v4() ? AF_INET : AF_INET6, get_bytes().data(), text.data(), text.size());
}

std::string SocketAddress::to_string() const {
  return ip.is_v4() ? fmt::format("{}:{}", ip.to_string(), port)
                    : fmt::format("[{}]:{}", ip.to_string(), port);
}

bool IpPrefix::contains(const IpAddress& address) const {
  if (address.is_v4() != ip.is_v4()) return false;
  const Bytes prefix_bytes = ip.get_bytes();
  const Bytes address_bytes = address.get_bytes();
  for (int bit_index = 0; bit_index < bit_count; bit_index += 8) {
    const int difference = prefix_bytes[bit_index / 8] ^ address_bytes[bit_index / 8];
    if (difference >> std::max(0, bit_index + 8 - bit_count) != 0) return false;
  }
  return true;
}

Expected<IpAddress> parse_ip_address(std::string_view text) {
  const std::string terminated(text);
  const bool is_v6 = text.find(':') != std::string_view::npos;
  std::array<std::uint8_t, 16> bytes{};
  if (inet_pton(is_v6 ? AF_INET6 : AF_INET, terminated.c_str(), bytes.data()) != 1) {
    return make_error(ErrorCause::kInvalidArgument, "'{}' is not an IPv4 or IPv6 address", text);
  }
  return IpAddress::from_bytes(Bytes(bytes).first(is_v6 ? 16 : 4));
}

Expected<SocketAddress> parse_socket_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const auto ip = parse_ip_address(host);
  std::uint32_t port = 0;
  if (colon_index == std::string_view::npos || !ip || (!ip->is_v4() && !has_brackets) ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) || port > UINT16_MAX) {
    return make_error(ErrorCause::kInvalidArgument,
                      "'{}' is not ADDRESS:PORT, such as 192.0.2.1:7400 or [2001:db8::1]:7400",
                      text);
  }
  return SocketAddress{*ip, static_cast<std::uint16_t>(port)};
}

Expected<IpPrefix> parse_ip_prefix(std::string_view text) {
  const std::size_t slash_index = text.find('/');
  const auto ip = parse_ip_address(text.substr(0, slash_index));
  if (!ip) return make_unexpected(ip.error());
  const std::uint32_t max_bit_count = ip->is_v4() ? 32 : 128;
  std::uint32_t bit_count = max_bit_count;
  if (slash_index != std::string_view::npos &&
      (!absl::SimpleAtoi(std::string(text.substr(slash_index + 1)), &bit_count) ||
       bit_count > max_bit_count)) {
    return make_error(ErrorCause::kInvalidArgument, "prefix '{}' needs a length from 0 to {}", text,
                      max_bit_count);
  }
  return IpPrefix{*ip, static_cast<std::uint8_t>(bit_count)};
}

}  // namespace haul
