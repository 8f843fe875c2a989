// Locates the headers of a packet, for code that reads or edits them in place.
#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "transport/wire/segment.h"

namespace haul::wire {

inline constexpr std::size_t kIpv4HeaderSize = 20;
inline constexpr std::size_t kIpv6HeaderSize = 40;
inline constexpr std::size_t kTcpHeaderSize = 20;

// Field offsets in the TCP header (RFC 9293 section 3.1).
inline constexpr std::size_t kSourcePortOffset = 0;
inline constexpr std::size_t kDestinationPortOffset = 2;
inline constexpr std::size_t kSequenceOffset = 4;
inline constexpr std::size_t kAckOffset = 8;
inline constexpr std::size_t kHeaderLengthOffset = 12;
inline constexpr std::size_t kFlagsOffset = 13;
inline constexpr std::size_t kWindowOffset = 14;
inline constexpr std::size_t kChecksumOffset = 16;
inline constexpr std::size_t kUrgentPointerOffset = 18;

// Offsets from the start of the IP packet.
struct PacketLayout {
  bool is_v4 = true;
  std::size_t tcp_offset = 0;
  std::size_t payload_offset = 0;
  std::size_t end_offset = 0;

  [[nodiscard]] std::size_t get_address_size() const { return is_v4 ? 4 : 16; }
  [[nodiscard]] std::size_t get_source_offset() const { return is_v4 ? 12 : 8; }
  [[nodiscard]] std::size_t get_destination_offset() const { return is_v4 ? 16 : 24; }
};

// Validates every length, and no checksum. An IP length of 0 stands for the size of `packet`, as in
// Linux's segmentation offload aggregates above 64 KiB.
ParseStatus locate_headers(Bytes packet, PacketLayout& layout);

SocketAddress read_source(Bytes packet, const PacketLayout& layout);
SocketAddress read_destination(Bytes packet, const PacketLayout& layout);

struct IpAddressPair {
  IpAddress source;
  IpAddress destination;
};

// For any IP protocol. Returns nullopt unless `packet` starts with a complete IP header.
std::optional<IpAddressPair> read_ip_addresses(Bytes packet);

// Sets the IP length from `layout.end_offset`, then the IPv4 and TCP checksums. Reads only the
// headers; `payload_sum` is compute_sum() of the payload.
void write_length_and_checksums(MutableBytes packet, const PacketLayout& layout,
                                std::uint16_t payload_sum);

// Verifies the IPv4 and TCP checksums.
bool has_valid_checksums(Bytes packet, const PacketLayout& layout, std::uint16_t payload_sum);

}  // namespace haul::wire
