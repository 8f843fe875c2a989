#include "transport/wire/segment.h"

#include <netinet/in.h>

#include <algorithm>

#include "base/error.h"
#include "transport/wire/checksum.h"
#include "transport/wire/layout.h"
#include "transport/wire/option_codec.h"

namespace haul::wire {
namespace {

constexpr std::uint32_t kHopLimit = 64;
constexpr std::uint32_t kDontFragment = 0x4000;

constexpr std::size_t add_padding(std::size_t options_size) { return (options_size + 3) / 4 * 4; }

// Leaves the length and the checksum 0. So is the IPv4 identification (RFC 6864 section 4.1).
void write_ip_header(const Segment& segment, bool is_v4, std::uint8_t* header) {
  const auto& source = segment.source.ip.get_v6_bytes();
  const auto& destination = segment.destination.ip.get_v6_bytes();
  if (is_v4) {
    store_big_endian<std::uint32_t>(header, 0x4500'0000);
    store_big_endian<std::uint32_t>(header + 4, kDontFragment);
    store_big_endian<std::uint32_t>(header + 8, kHopLimit << 24 | IPPROTO_TCP << 16);
    std::memcpy(header + 12, &source[12], 4);
    std::memcpy(header + 16, &destination[12], 4);
  } else {
    store_big_endian<std::uint32_t>(header, 0x6000'0000);
    store_big_endian<std::uint32_t>(header + 4, IPPROTO_TCP << 8 | kHopLimit);
    std::memcpy(header + 8, source.data(), 16);
    std::memcpy(header + 24, destination.data(), 16);
  }
}

// Leaves the checksum 0 and returns the header's size.
std::size_t write_tcp_header(const Segment& segment, std::uint8_t* header) {
  const std::size_t options_size = write_options(segment.options, header + kTcpHeaderSize);
  HAUL_CHECK(options_size <= kMaxOptionsSize);
  const std::size_t header_size = kTcpHeaderSize + add_padding(options_size);
  for (std::size_t offset = kTcpHeaderSize + options_size; offset < header_size; ++offset) {
    header[offset] = static_cast<std::uint8_t>(OptionKind::kNoOperation);
  }
  store_big_endian(header + kSourcePortOffset, segment.source.port);
  store_big_endian(header + kDestinationPortOffset, segment.destination.port);
  store_big_endian(header + kSequenceOffset, segment.sequence);
  store_big_endian(header + kAckOffset, segment.ack);
  header[kHeaderLengthOffset] = header_size / 4 << 4;
  header[kFlagsOffset] = segment.flags;
  store_big_endian(header + kWindowOffset, segment.window);
  store_big_endian<std::uint16_t>(header + kChecksumOffset, 0);
  store_big_endian(header + kUrgentPointerOffset, segment.urgent_pointer);
  return header_size;
}

void write_headers_with_sum(const Segment& segment, std::uint16_t payload_sum,
                            MutableBytes packet) {
  PacketLayout layout{.is_v4 = segment.source.ip.is_v4()};
  layout.tcp_offset = layout.is_v4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  write_ip_header(segment, layout.is_v4, packet.data());
  layout.payload_offset = layout.tcp_offset + write_tcp_header(segment, &packet[layout.tcp_offset]);
  layout.end_offset = layout.payload_offset + segment.payload.size();
  write_length_and_checksums(packet, layout, payload_sum);
}

}  // namespace

ParseStatus parse_packet(Bytes packet, ChecksumMode mode, Segment& segment) {
  PacketLayout layout;
  const ParseStatus status = locate_headers(packet, layout);
  if (status != ParseStatus::kOk) return status;
  segment.payload = packet.first(layout.end_offset).subspan(layout.payload_offset);
  segment.payload_sum = compute_sum(segment.payload);
  if (mode == ChecksumMode::kVerify && !has_valid_checksums(packet, layout, segment.payload_sum)) {
    return ParseStatus::kBadChecksum;
  }
  const Bytes header = packet.first(layout.payload_offset).subspan(layout.tcp_offset);
  segment.source = read_source(packet, layout);
  segment.destination = read_destination(packet, layout);
  segment.sequence = load_big_endian<std::uint32_t>(&header[kSequenceOffset]);
  segment.ack = load_big_endian<std::uint32_t>(&header[kAckOffset]);
  segment.flags = header[kFlagsOffset];
  segment.window = load_big_endian<std::uint16_t>(&header[kWindowOffset]);
  segment.urgent_pointer = load_big_endian<std::uint16_t>(&header[kUrgentPointerOffset]);
  parse_options(header.subspan(kTcpHeaderSize), segment.options);
  return ParseStatus::kOk;
}

std::size_t get_header_size(const Segment& segment) {
  return get_base_header_size(segment.source.ip.is_v4()) +
         add_padding(get_unpadded_size(segment.options));
}

void write_headers(const Segment& segment, MutableBytes packet) {
  write_headers_with_sum(segment, segment.payload_sum, packet);
}

Buffer build_packet(const Segment& segment) {
  const std::size_t header_size = get_header_size(segment);
  Buffer packet(header_size + segment.payload.size());
  std::copy(segment.payload.begin(), segment.payload.end(), packet.data() + header_size);
  write_headers_with_sum(segment, compute_sum(segment.payload), packet);
  return packet;
}

}  // namespace haul::wire
