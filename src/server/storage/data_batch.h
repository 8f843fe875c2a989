// The per-byte work of one group commit, done on a worker: copy, checksum, hash, write and sync.
#pragma once

#include "server/storage/aligned_buffer.h"
#include "server/storage/append_file.h"
#include "server/storage/schema.h"

namespace haul::storage {

// The unit of checksums, and so the least that a read transfers.
inline constexpr std::size_t kMaxExtentSize = kMebibyte;

// The next bytes of one upload.
struct BatchPiece {
  // The piece ends at `fallback_size` unless its prefix has `expected_digest` at `position`.
  struct Checkpoint {
    std::uint64_t position = 0;
    PrefixDigest expected_digest = 0;
    std::uint64_t fallback_size = 0;
  };

  std::vector<SharedBytes> chunks;  // Emptied by write_batch().
  std::uint64_t size = 0;
  Sha256State hash_state;               // Before the piece; write_batch() advances it.
  std::vector<Extent> extents;          // Set by write_batch().
  std::vector<Checkpoint> checkpoints;  // Ascending.
  bool has_diverged = false;  // write_batch() has ended the piece at a checkpoint that differs.
};

struct BatchResult {
  std::vector<BatchPiece> pieces;
  Expected<> status;
  std::optional<DiskSpace> space;  // After the write.
};

// Blocks. `buffer` is scratch memory, and grows as needed.
Expected<> write_batch(std::vector<BatchPiece>& pieces, AlignedBuffer& buffer, AppendFile& segment);

// With the padding of each piece.
std::size_t compute_batch_size(const std::vector<BatchPiece>& pieces);

}  // namespace haul::storage
