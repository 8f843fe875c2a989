#include "server/storage/data_batch.h"

#include <sys/mman.h>

#include <algorithm>

#include "server/storage/frame.h"
#include "server/storage/parallel_sha256.h"

namespace haul::storage {
namespace {

constexpr std::size_t kHugePageSize = 2 * kMebibyte;

void grow_buffer(AlignedBuffer& buffer, std::size_t size) {
  if (buffer.get_bytes().size() >= size) return;
  if (size < kHugePageSize / 2) {
    buffer = AlignedBuffer(std::bit_ceil(size));
    return;
  }
  // The kernel pins every page of a direct write, which costs less with huge pages.
  buffer = AlignedBuffer(std::bit_ceil(size), kHugePageSize);
  ::madvise(buffer.get_bytes().data(), buffer.get_bytes().size(), MADV_HUGEPAGE);
}

// `output` is the piece's range of the batch, padding included.
void copy_piece(BatchPiece& piece, MutableBytes output, Extent location) {
  std::uint8_t* end = output.data();
  // g++ 12 compiles std::ranges::copy of constant bytes to a byte loop; see journal/hashing.md.
  for (const SharedBytes& chunk : piece.chunks)
    end = std::copy_n(chunk.view.data(), chunk.size(), end);
  piece.chunks.clear();
  std::ranges::fill(output.subspan(piece.size), 0);
  for (Bytes rest = output.first(piece.size); !rest.empty(); rest = rest.subspan(location.size)) {
    location.size = static_cast<std::uint32_t>(std::min(rest.size(), kMaxExtentSize));
    location.crc32c = compute_crc32c(rest.first(location.size));
    piece.extents.push_back(location);
    location.position += location.size;
  }
}

}  // namespace

std::size_t compute_batch_size(const std::vector<BatchPiece>& pieces) {
  std::size_t batch_size = 0;
  for (const BatchPiece& piece : pieces) batch_size += round_up(piece.size);
  return batch_size;
}

Expected<> write_batch(std::vector<BatchPiece>& pieces, AlignedBuffer& buffer,
                       AppendFile& segment) {
  const std::size_t batch_size = compute_batch_size(pieces);
  grow_buffer(buffer, batch_size);

  // The checksums and the hash are both computed from the bytes that the disk receives.
  std::size_t position = 0;
  std::vector<HashUpdate> hash_updates;
  for (BatchPiece& piece : pieces) {
    const MutableBytes output = buffer.get_bytes().subspan(position, round_up(piece.size));
    copy_piece(piece, output, {segment.get_number(), segment.get_size() + position});
    hash_updates.push_back({&piece.hash_state, output.first(piece.size)});
    position += output.size();
  }
  update_hashes(hash_updates);
  return segment.append_and_sync(buffer.get_bytes().first(batch_size));
}

}  // namespace haul::storage
