#include "server/storage/data_batch.h"

#include <sys/mman.h>

#include <algorithm>
#include <numeric>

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
void copy_piece(BatchPiece& piece, MutableBytes output) {
  std::uint8_t* end = output.data();
  // g++ 12 compiles std::ranges::copy of constant bytes to a byte loop; see journal/hashing.md.
  for (const SharedBytes& chunk : piece.chunks)
    end = std::copy_n(chunk.view.data(), chunk.size(), end);
  piece.chunks.clear();
  std::memset(end, 0, output.size() - piece.size);
}

// Round N hashes each piece up to its checkpoint N, or to its end.
void hash_pieces(std::vector<BatchPiece>& pieces, const std::vector<Bytes>& contents) {
  std::vector<std::size_t> indexes(pieces.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  for (std::size_t round = 0; !indexes.empty(); ++round) {
    std::vector<HashUpdate> updates;
    updates.reserve(indexes.size());
    for (const std::size_t index : indexes) {
      BatchPiece& piece = pieces[index];
      const std::size_t begin = round == 0 ? 0 : piece.checkpoints[round - 1].position;
      const std::size_t end =
          round < piece.checkpoints.size() ? piece.checkpoints[round].position : piece.size;
      if (begin == end) continue;
      updates.push_back({&piece.hash_state, contents[index].subspan(begin, end - begin)});
    }
    update_hashes(updates);
    std::erase_if(indexes, [&](std::size_t index) {
      BatchPiece& piece = pieces[index];
      if (round == piece.checkpoints.size()) return true;
      piece.has_diverged = piece.hash_state != piece.checkpoints[round].expected_state;
      if (piece.has_diverged) piece.size = piece.checkpoints[round].position;
      return piece.has_diverged;
    });
  }
}

std::vector<Extent> make_extents(Bytes content, Extent location) {
  std::vector<Extent> extents;
  for (Bytes rest = content; !rest.empty(); rest = rest.subspan(location.size)) {
    location.size = static_cast<std::uint32_t>(std::min(rest.size(), kMaxExtentSize));
    location.crc32c = compute_crc32c(rest.first(location.size));
    extents.push_back(location);
    location.position += location.size;
  }
  return extents;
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
  std::vector<Bytes> contents;
  contents.reserve(pieces.size());
  for (BatchPiece& piece : pieces) {
    const MutableBytes output = buffer.get_bytes().subspan(position, round_up(piece.size));
    copy_piece(piece, output);
    piece.extents = make_extents(contents.emplace_back(output.first(piece.size)),
                                 {segment.get_number(), segment.get_size() + position});
    position += output.size();
  }
  hash_pieces(pieces, contents);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    BatchPiece& piece = pieces[index];
    if (!piece.has_diverged) continue;
    // No extent will refer to the remaining bytes, so no removal would free them.
    const Bytes rejected = contents[index].subspan(piece.size);
    std::ranges::fill(
        buffer.get_bytes().subspan(rejected.data() - buffer.get_bytes().data(), rejected.size()),
        0);
    piece.extents = make_extents(contents[index].first(piece.size), piece.extents.front());
  }
  return segment.append_and_sync(buffer.get_bytes().first(batch_size));
}

}  // namespace haul::storage
