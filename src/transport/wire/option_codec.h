// Converts between Options and the option bytes of a TCP header.
#pragma once

#include "base/bytes.h"
#include "transport/wire/options.h"

namespace haul::wire {

enum class OptionKind : std::uint8_t {
  kEnd = 0,
  kNoOperation = 1,
  kMss = 2,
  kWindowScale = 3,
  kSackPermitted = 4,
  kSack = 5,
  kTimestamps = 8,
  kMptcp = 30,
  kExperiment = 254,  // RFC 6994.
};

inline constexpr std::uint32_t kFallbackRulesExperimentId = 0x6861756c;  // "haul".

enum class MptcpSubtype : std::uint8_t {
  kCapable = 0,
  kJoin = 1,
  kDss = 2,
  kAddAddress = 3,
  kRemoveAddress = 4,
  kPriority = 5,
  kFail = 6,
  kFastClose = 7,
  kReset = 8,
};

// RFC 8684 section 3.3, figure 9.
inline constexpr std::uint8_t kDssHasDataAck = 0x01;
inline constexpr std::uint8_t kDssHas64BitDataAck = 0x02;
inline constexpr std::uint8_t kDssHasMapping = 0x04;
inline constexpr std::uint8_t kDssHas64BitSequence = 0x08;
inline constexpr std::uint8_t kDssHasDataFin = 0x10;

// Calls `visit(kind, option)` for each option other than padding; `option` starts at the kind byte.
// Stops at an option whose length is below 2 or exceeds `bytes`.
template <typename Byte, typename Visitor>
void visit_options(std::span<Byte> bytes, Visitor visit) {
  while (bytes.size() >= 2) {
    const auto kind = static_cast<OptionKind>(bytes[0]);
    if (kind == OptionKind::kNoOperation) {
      bytes = bytes.subspan(1);
      continue;
    }
    const std::size_t length = bytes[1];
    if (kind == OptionKind::kEnd || length < 2 || length > bytes.size()) return;
    visit(kind, bytes.first(length));
    bytes = bytes.subspan(length);
  }
}

// Overwrites `options`.
void parse_options(Bytes bytes, Options& options);

// Writes get_unpadded_size(options) bytes to `output` and returns that number.
std::size_t write_options(const Options& options, std::uint8_t* output);

}  // namespace haul::wire
