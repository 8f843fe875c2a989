#include "transport/wire/layout.h"

#include <netinet/in.h>

#include "transport/wire/checksum.h"

namespace haul::wire {
namespace {

constexpr std::size_t kIpv4ChecksumOffset = 10;
constexpr std::uint16_t kIpv4FragmentBits = 0x3fff;  // More Fragments and the offset.
constexpr std::uint16_t kIpv6FragmentBits = 0xfff9;  // The offset and More Fragments.
constexpr int kMaxExtensionHeaderCount = 8;

int get_ip_version(Bytes packet) {
  const int version = packet.empty() ? 0 : packet[0] >> 4;
  return packet.size() >= (version == 4 ? kIpv4HeaderSize : kIpv6HeaderSize) ? version : 0;
}

ParseStatus locate_ipv4_payload(Bytes packet, PacketLayout& layout) {
  const std::size_t length = load_big_endian<std::uint16_t>(&packet[2]);
  layout.tcp_offset = (packet[0] & 0x0f) * 4;
  layout.end_offset = length == 0 ? packet.size() : length;
  if (layout.tcp_offset < kIpv4HeaderSize || layout.end_offset > packet.size()) {
    return ParseStatus::kMalformed;
  }
  if (packet[9] != IPPROTO_TCP) return ParseStatus::kNotTcp;
  const bool is_fragment = (load_big_endian<std::uint16_t>(&packet[6]) & kIpv4FragmentBits) != 0;
  return is_fragment ? ParseStatus::kFragment : ParseStatus::kOk;
}

// RFC 8200 section 4. A routing header with segments left is addressed to a router.
ParseStatus skip_extension_headers(Bytes packet, std::size_t& offset) {
  std::uint8_t protocol = packet[6];
  for (int header_count = 0; protocol != IPPROTO_TCP; ++header_count) {
    if (protocol != IPPROTO_HOPOPTS && protocol != IPPROTO_DSTOPTS && protocol != IPPROTO_ROUTING &&
        protocol != IPPROTO_FRAGMENT) {
      return ParseStatus::kNotTcp;
    }
    if (header_count == kMaxExtensionHeaderCount || offset + 8 > packet.size()) {
      return ParseStatus::kMalformed;
    }
    const Bytes header = packet.subspan(offset);
    if (protocol == IPPROTO_ROUTING && header[3] != 0) return ParseStatus::kNotTcp;
    if (protocol == IPPROTO_FRAGMENT &&
        (load_big_endian<std::uint16_t>(&header[2]) & kIpv6FragmentBits) != 0) {
      return ParseStatus::kFragment;
    }
    offset += protocol == IPPROTO_FRAGMENT ? 8 : 8 + 8 * header[1];
    protocol = header[0];
  }
  return ParseStatus::kOk;
}

ParseStatus locate_ipv6_payload(Bytes packet, PacketLayout& layout) {
  const std::size_t length = load_big_endian<std::uint16_t>(&packet[4]);
  layout.tcp_offset = kIpv6HeaderSize;
  layout.end_offset = length == 0 ? packet.size() : kIpv6HeaderSize + length;
  // An IPv4-mapped address would alias an IPv4 flow (RFC 4942 section 2.2).
  if (layout.end_offset > packet.size() || IpAddress::from_bytes(packet.subspan(8, 16)).is_v4() ||
      IpAddress::from_bytes(packet.subspan(24, 16)).is_v4()) {
    return ParseStatus::kMalformed;
  }
  return skip_extension_headers(packet.first(layout.end_offset), layout.tcp_offset);
}

// Precondition: the size of `header` is a multiple of 4.
std::uint64_t add_header_words(Bytes header) {
  std::uint64_t total = 0;
  for (std::size_t offset = 0; offset < header.size(); offset += 4) {
    total += load_big_endian<std::uint32_t>(&header[offset]);
  }
  return total;
}

std::uint16_t compute_ipv4_checksum(Bytes packet, const PacketLayout& layout) {
  return ~fold_sum(add_header_words(packet.first(layout.tcp_offset)));
}

std::uint16_t compute_tcp_checksum(Bytes packet, const PacketLayout& layout,
                                   std::uint16_t payload_sum) {
  const Bytes addresses = packet.subspan(layout.get_source_offset(), 2 * layout.get_address_size());
  const Bytes header = packet.first(layout.payload_offset).subspan(layout.tcp_offset);
  return ~fold_sum(add_header_words(addresses) + IPPROTO_TCP + layout.end_offset -
                   layout.tcp_offset + add_header_words(header) + payload_sum);
}

}  // namespace

ParseStatus locate_headers(Bytes packet, PacketLayout& layout) {
  const int version = get_ip_version(packet);
  if (version != 4 && version != 6) return ParseStatus::kMalformed;
  layout.is_v4 = version == 4;
  const ParseStatus status =
      layout.is_v4 ? locate_ipv4_payload(packet, layout) : locate_ipv6_payload(packet, layout);
  if (status != ParseStatus::kOk) return status;
  if (layout.tcp_offset + kTcpHeaderSize > layout.end_offset) return ParseStatus::kMalformed;
  const std::size_t tcp_header_size = (packet[layout.tcp_offset + kHeaderLengthOffset] >> 4) * 4;
  layout.payload_offset = layout.tcp_offset + tcp_header_size;
  const bool is_valid =
      tcp_header_size >= kTcpHeaderSize && layout.payload_offset <= layout.end_offset;
  return is_valid ? ParseStatus::kOk : ParseStatus::kMalformed;
}

SocketAddress read_source(Bytes packet, const PacketLayout& layout) {
  return {
      IpAddress::from_bytes(packet.subspan(layout.get_source_offset(), layout.get_address_size())),
      load_big_endian<std::uint16_t>(&packet[layout.tcp_offset + kSourcePortOffset])};
}

SocketAddress read_destination(Bytes packet, const PacketLayout& layout) {
  return {IpAddress::from_bytes(
              packet.subspan(layout.get_destination_offset(), layout.get_address_size())),
          load_big_endian<std::uint16_t>(&packet[layout.tcp_offset + kDestinationPortOffset])};
}

std::optional<IpAddressPair> read_ip_addresses(Bytes packet) {
  const int version = get_ip_version(packet);
  if (version != 4 && version != 6) return std::nullopt;
  const PacketLayout layout{.is_v4 = version == 4};
  const std::size_t size = layout.get_address_size();
  return IpAddressPair{
      IpAddress::from_bytes(packet.subspan(layout.get_source_offset(), size)),
      IpAddress::from_bytes(packet.subspan(layout.get_destination_offset(), size))};
}

void write_length_and_checksums(MutableBytes packet, const PacketLayout& layout,
                                std::uint16_t payload_sum) {
  const std::size_t length = layout.end_offset - (layout.is_v4 ? 0 : kIpv6HeaderSize);
  store_big_endian<std::uint16_t>(&packet[layout.is_v4 ? 2 : 4], length > UINT16_MAX ? 0 : length);
  if (layout.is_v4) {
    store_big_endian<std::uint16_t>(&packet[kIpv4ChecksumOffset], 0);
    store_big_endian(&packet[kIpv4ChecksumOffset], compute_ipv4_checksum(packet, layout));
  }
  std::uint8_t* const checksum_field = &packet[layout.tcp_offset + kChecksumOffset];
  store_big_endian<std::uint16_t>(checksum_field, 0);
  store_big_endian(checksum_field, compute_tcp_checksum(packet, layout, payload_sum));
}

bool has_valid_checksums(Bytes packet, const PacketLayout& layout, std::uint16_t payload_sum) {
  return (!layout.is_v4 || compute_ipv4_checksum(packet, layout) == 0) &&
         compute_tcp_checksum(packet, layout, payload_sum) == 0;
}

}  // namespace haul::wire
