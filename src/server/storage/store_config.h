// Settings of the store. The defaults suit production.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace haul::storage {

// The buffer that each writer keeps for its largest batch: 12 MiB and one more piece.
inline constexpr std::uint64_t kBatchBufferSize = 20 * kMebibyte;
// StoreConfig::reserve_bytes for a real disk, which other programs may fill: 500 journal records.
inline constexpr std::uint64_t kServerReserveSize = 4 * kMebibyte;

struct StoreConfig {
  // If set, the store leaves the directory as it is, and every call fails with this.
  std::optional<Error> directory_fault;
  bool is_single_server = false;  // No replica can supply the bytes that this disk cannot read.

  // Admission. These may change while the store runs.
  std::uint64_t max_upload_bytes = 1024 * kGibibyte;
  std::uint64_t truck_quota_bytes = 0;  // Stored and reserved bytes of one truck; 0: no limit.
  // Kept free for the index; never more than 5% of the disk.
  std::uint64_t minimum_free_bytes = kGibibyte;
  // An upload that receives nothing for this long loses its reservation, never its data.
  Duration reservation_timeout = 10min;
  // Verifies every stored byte in the background at this rate; 0 disables the scrub.
  std::uint64_t scrub_bytes_per_second = 8 * kMebibyte;

  // Group commit. Flushed and sealed bytes wait at most for a shared batch. Other bytes wait
  // between the two intervals, longer when more uploads are active.
  Duration min_commit_interval = 50ms;
  Duration max_commit_interval = 500ms;
  std::uint64_t max_buffered_bytes = 192 * kMebibyte;  // Above this, nothing waits.
  std::uint32_t segment_writer_count = 4;              // Bulk batches written concurrently.

  // For Bloom filters and block directories: about 6 bytes for each record that it covers.
  std::uint64_t index_cache_bytes = 128 * kMebibyte;

  // A longer advance of the raw clock between two readings may be a jump, as in a migration of a
  // virtual machine, and counts only this much towards ages.
  Duration max_uptime_advance = 10s;

  // File sizes.
  std::uint64_t segment_bytes = 256 * kMebibyte;
  std::uint64_t journal_bytes = 16 * kMebibyte;
  // Set aside for the journal of a full disk; never more than 1% of the disk.
  std::uint64_t reserve_bytes = 0;
  // Bounds the time, memory and free space of one merge of index tables; see
  // journal/index-growth.md.
  std::uint64_t max_merge_bytes = 16 * kGibibyte;
};

}  // namespace haul::storage
