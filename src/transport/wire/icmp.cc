#include "transport/wire/icmp.h"

#include <netinet/in.h>

namespace haul::wire {
namespace {

// The size of an ICMP header, and of the part of a TCP header that every ICMP error quotes.
constexpr std::size_t kQuotedSize = 8;

struct IpView {
  int protocol = 0;
  Bytes addresses;  // The source, then the destination.
  Bytes payload;    // At least kQuotedSize bytes.
};

// Ignores the length field, since a quoted packet is truncated.
std::optional<IpView> view_ip_packet(Bytes packet) {
  if (packet.empty()) return std::nullopt;
  const bool is_v4 = packet[0] >> 4 == 4;
  const std::size_t header_size = is_v4 ? std::max(20, (packet[0] & 0x0f) * 4) : 40;
  if (packet.size() < header_size + kQuotedSize) return std::nullopt;
  return IpView{packet[is_v4 ? 9 : 6], is_v4 ? packet.subspan(12, 8) : packet.subspan(8, 32),
                packet.subspan(header_size)};
}

}  // namespace

std::optional<PacketTooBig> parse_packet_too_big(Bytes packet) {
  const auto outer = view_ip_packet(packet);
  if (!outer) return std::nullopt;
  const Bytes message = outer->payload;
  const bool is_v4 = outer->protocol == IPPROTO_ICMP && message[0] == 3 && message[1] == 4;
  if (!is_v4 && (outer->protocol != IPPROTO_ICMPV6 || message[0] != 2)) return std::nullopt;
  const auto inner = view_ip_packet(message.subspan(kQuotedSize));
  if (!inner || inner->protocol != IPPROTO_TCP) return std::nullopt;
  const std::size_t address_size = inner->addresses.size() / 2;
  const std::uint8_t* header = inner->payload.data();
  return PacketTooBig{
      .source = {IpAddress::from_bytes(inner->addresses.first(address_size)),
                 load_big_endian<std::uint16_t>(header)},
      .destination = {IpAddress::from_bytes(inner->addresses.last(address_size)),
                      load_big_endian<std::uint16_t>(header + 2)},
      .sequence = load_big_endian<std::uint32_t>(header + 4),
      .mtu = load_big_endian<std::uint32_t>(&message[4]) & (is_v4 ? UINT16_MAX : UINT32_MAX)};
}

}  // namespace haul::wire
