// The Internet checksum (RFC 1071), shared by IPv4, TCP and the DSS option.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace haul::wire {

// A "sum" is the folded one's-complement sum of big-endian 16-bit words, not yet inverted. An odd
// last byte is padded with zero.
std::uint16_t compute_sum(Bytes data);

// Reduces a plain total of 16-bit or 32-bit words to a sum.
constexpr std::uint16_t fold_sum(std::uint64_t total) {
  total = (total & 0xffff'ffff) + (total >> 32);
  total = (total & 0xffff) + (total >> 16);
  total = (total & 0xffff) + (total >> 16);
  return static_cast<std::uint16_t>(total + (total >> 16));
}

constexpr std::uint16_t add_sums(std::uint16_t left, std::uint16_t right) {
  const std::uint32_t total = std::uint32_t{left} + right;
  return static_cast<std::uint16_t>(total + (total >> 16));
}

// RFC 8684 section 3.3.1. `data_level_length` includes a DATA_FIN.
std::uint16_t compute_dss_checksum(std::uint64_t data_sequence, std::uint32_t subflow_sequence,
                                   std::uint16_t data_level_length, std::uint16_t payload_sum);

}  // namespace haul::wire
