// A TCP segment in an IPv4 or IPv6 packet.
#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"
#include "transport/wire/options.h"

namespace haul::wire {

inline constexpr std::uint8_t kFin = 0x01;
inline constexpr std::uint8_t kSyn = 0x02;
inline constexpr std::uint8_t kRst = 0x04;
inline constexpr std::uint8_t kPsh = 0x08;
inline constexpr std::uint8_t kAck = 0x10;

// The urgent pointer of a data segment without URG whose sender needs no ACK for kMaxAckDeferral.
// With PSH, it marks the ACK that the sender requests for such segments.
inline constexpr std::uint16_t kDeferredAckMark = 0x6861;
inline constexpr Duration kMaxAckDeferral = 350ms;
// The urgent pointer, without URG, of every segment that an overloaded listener sends. The
// next five values ask for ever longer intervals between retries.
inline constexpr std::uint16_t kOverloadMark = 0x6f70;

struct Segment {
  SocketAddress source;
  SocketAddress destination;
  std::uint32_t sequence = 0;
  std::uint32_t ack = 0;
  std::uint8_t flags = 0;
  std::uint16_t window = 0;
  std::uint16_t urgent_pointer = 0;
  Options options;
  Bytes payload;
  std::uint16_t payload_sum = 0;  // compute_sum(payload), for both the TCP and the DSS checksum.

  [[nodiscard]] bool has_flag(std::uint8_t flag) const { return (flags & flag) != 0; }
};

enum class ParseStatus : std::uint8_t { kOk, kMalformed, kNotTcp, kFragment, kBadChecksum };

// kSkip is for packets whose TCP checksum the kernel verified or has not filled in (offload).
enum class ChecksumMode : std::uint8_t { kVerify, kSkip };

// Overwrites `segment`, whose payload then refers to `packet`. Ignores bytes after the IP length.
ParseStatus parse_packet(Bytes packet, ChecksumMode mode, Segment& segment);

// The IP and TCP headers without options.
constexpr std::size_t get_base_header_size(bool is_v4) { return is_v4 ? 40 : 60; }

// The IP and TCP headers with options, which are padded once, at their end.
std::size_t get_header_size(const Segment& segment);

// Writes the first get_header_size() bytes of `packet`, checksums included. Reads only the size of
// `segment.payload` and `segment.payload_sum`, so the caller can place the payload itself.
// Precondition: the options fit in kMaxOptionsSize.
void write_headers(const Segment& segment, MutableBytes packet);

// Headers and payload in a new buffer; ignores `segment.payload_sum`.
Buffer build_packet(const Segment& segment);

}  // namespace haul::wire
