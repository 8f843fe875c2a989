// The messages that carry byte streams over a pool of connections. See docs/upload-protocol.md.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "base/time.h"

namespace haul::upload {

// Names one opening of a byte stream on every connection of a pool. The sender chooses it, from 1,
// and never uses it again.
using Handle = std::uint64_t;
// Random, chosen by the receiver. Under another id, earlier receipts for a handle are void.
using ReassemblerId = std::uint64_t;
// Higher is more urgent.
using Priority = std::uint8_t;

inline constexpr std::size_t kMaxRangeSize = 256 * kKibibyte;
inline constexpr std::size_t kMaxEncodedRangeSize = 16 * kKibibyte - 64;  // Fits one TLS record.
// What a sender may send of a byte stream before it has a Window for it.
inline constexpr std::uint64_t kMaxSpeculativeSize = 256 * kKibibyte;
inline constexpr Duration kBulkReceiptInterval = 250ms;

enum class Codec : std::uint8_t { kNone, kZstd };

// One range, followed by its payload outside the frame. Offsets and `size` count original bytes.
struct Data {
  Handle handle = 0;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;  // 1 to kMaxRangeSize.
  Codec codec = Codec::kNone;
  std::uint32_t encoded_size = 0;  // 1 to kMaxEncodedRangeSize; unused with Codec::kNone.
  // The receiver may delay reading the following records, and their receipts, by up to
  // kBulkReceiptInterval. Only bulk ranges follow, until EndBulk.
  bool is_bulk = false;
  HAUL_FIELDS(handle, offset, size, codec, encoded_size, is_bulk)

  [[nodiscard]] std::uint32_t get_payload_size() const {
    return codec == Codec::kNone ? size : encoded_size;
  }
};

// The state of one reassembler. Neither `prefix_size` nor get_limit() ever decreases.
struct Window {
  Handle handle = 0;
  ReassemblerId reassembler_id = 0;
  std::uint64_t prefix_size = 0;
  std::uint64_t credit = 0;  // Bytes after the prefix that may arrive in any order.
  HAUL_FIELDS(handle, reassembler_id, prefix_size, credit)

  [[nodiscard]] std::uint64_t get_limit() const { return prefix_size + credit; }
};

// The receiver has processed this connection's first `processed_bytes` payload bytes of Data. It
// kept them all, except those of closed handles and of earlier Rejected messages.
struct Receipt {
  std::uint64_t processed_bytes = 0;
  std::vector<Window> windows;  // Of every open handle that the new bytes belong to, at least.
  HAUL_FIELDS(processed_bytes, windows)
};

// The receiver discarded this range for lack of credit.
struct Rejected {
  Handle handle = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  HAUL_FIELDS(handle, offset, size)
};

}  // namespace haul::upload
