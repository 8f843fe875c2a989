// SHA-256 from OpenSSL, with a state that can be stored and restored.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/error.h"

namespace haul {

using Sha256Digest = std::array<std::uint8_t, 32>;

// Everything needed to continue hashing after `byte_count` bytes.
struct Sha256State {
  std::array<std::uint32_t, 8> words{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                     0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
  std::uint64_t byte_count = 0;
  std::array<std::uint8_t, 64> partial_block{};  // The last byte_count % 64 bytes, then zeros.

  void update(Bytes data);
  [[nodiscard]] Sha256Digest compute_digest() const;

  HAUL_FIELDS(words, byte_count, partial_block)
  bool operator==(const Sha256State&) const = default;
};

Sha256Digest compute_sha256(Bytes data);

// Lowercase hexadecimal.
std::string to_hex(Bytes bytes);
// Accepts either letter case; fails with ErrorCause::kInvalidArgument.
Expected<Sha256Digest> parse_sha256(std::string_view text);

}  // namespace haul
