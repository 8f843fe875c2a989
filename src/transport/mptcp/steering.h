// Selects the server thread (shard) that owns a packet, with no shared state.
//
// A shard generates only keys whose token % shard_count is its index, and only initial sequence
// numbers whose top kShardBitCount bits are its index. Every later segment returns those bits in
// its acknowledgment number, through NATs too, so a BPF program can steer all but SYNs and bare
// RSTs.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace haul::mptcp {

inline constexpr int kShardBitCount = 6;
inline constexpr std::uint32_t kMaxShardCount = 1U << kShardBitCount;

//   SYN with MP_JOIN   token % shard_count
//   other SYN          `receiving_shard`, since any shard can accept it
//   ACK flag set       (acknowledgment number >> 26) % shard_count
//   RST without ACK    nullopt: deliver it to every shard
// Anything else stays on `receiving_shard`. Verifies no checksum.
std::optional<std::uint32_t> select_shard(Bytes packet, std::uint32_t receiving_shard,
                                          std::uint32_t shard_count);

}  // namespace haul::mptcp
