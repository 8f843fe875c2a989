#include "server/storage/data_batch.h"

#include <absl/container/inlined_vector.h>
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
void copy_piece(BatchPiece& piece, MutableBytes output) {
  std::uint8_t* end = output.data();
  // g++ 12 compiles std::ranges::copy of constant bytes to a byte loop; see journal/hashing.md.
  for (const SharedBytes& chunk : piece.chunks)
    end = std::copy_n(chunk.view.data(), chunk.size(), end);
  piece.chunks.clear();
  std::memset(end, 0, output.size() - piece.size);
}

// The positions of one piece at which its hash state is needed, in ascending order.
class HashStops {
 public:
  struct Stop {
    std::uint64_t position = 0;
    Sha256State state;
  };

  explicit HashStops(const BatchPiece& piece) : stops_{{0, piece.hash_state}} {
    absl::InlinedVector<std::uint64_t, 4> positions{piece.size};
    for (std::uint64_t end = kMaxExtentSize; end < piece.size; end += kMaxExtentSize) {
      positions.push_back(end);
    }
    for (const BatchPiece::Checkpoint& checkpoint : piece.checkpoints) {
      positions.insert(positions.end(), {checkpoint.fallback_size, checkpoint.position});
    }
    std::ranges::sort(positions);
    for (const std::uint64_t position : positions) {
      if (position > stops_.back().position) stops_.push_back({position});
    }
  }

  // Adds the update that leads to stop `index` from the one before it, if that stop exists.
  void add_update(std::size_t index, Bytes content, std::vector<HashUpdate>& updates) {
    if (index >= stops_.size()) return;
    const Stop& previous = stops_[index - 1];
    stops_[index].state = previous.state;
    updates.push_back(
        {&stops_[index].state, content.first(stops_[index].position).subspan(previous.position)});
  }
  [[nodiscard]] const Sha256State& get_state(std::uint64_t position) const {
    return std::ranges::lower_bound(stops_, position, {}, &Stop::position)->state;
  }
  [[nodiscard]] PrefixDigest compute_digest(std::uint64_t position) const {
    return to_prefix_digest(get_state(position).compute_digest());
  }

 private:
  absl::InlinedVector<Stop, 2> stops_;
};

std::vector<HashStops> hash_pieces(const std::vector<BatchPiece>& pieces,
                                   const std::vector<Bytes>& contents) {
  std::vector<HashStops> stops(pieces.begin(), pieces.end());
  std::vector<HashUpdate> updates;
  for (std::size_t round = 1;; ++round) {
    updates.clear();
    for (std::size_t index = 0; index < stops.size(); ++index) {
      stops[index].add_update(round, contents[index], updates);
    }
    if (updates.empty()) return stops;
    update_hashes(updates);
  }
}

// `location` is where `content` starts in the segment.
void finish_piece(BatchPiece& piece, const HashStops& stops, Bytes content, Extent location) {
  for (const BatchPiece::Checkpoint& checkpoint : piece.checkpoints) {
    piece.has_diverged = stops.compute_digest(checkpoint.position) != checkpoint.expected_digest;
    if (!piece.has_diverged) continue;
    piece.size = checkpoint.fallback_size;
    break;
  }
  piece.hash_state = stops.get_state(piece.size);
  for (std::uint64_t begin = 0; begin < piece.size; begin += location.size) {
    location.size = static_cast<std::uint32_t>(std::min(piece.size - begin, kMaxExtentSize));
    location.crc32c = compute_crc32c(content.subspan(begin, location.size));
    location.end_digest = stops.compute_digest(begin + location.size);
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
  std::vector<Bytes> contents;
  contents.reserve(pieces.size());
  for (BatchPiece& piece : pieces) {
    const MutableBytes output = buffer.get_bytes().subspan(position, round_up(piece.size));
    copy_piece(piece, output);
    contents.emplace_back(output.first(piece.size));
    position += output.size();
  }
  const std::vector<HashStops> stops = hash_pieces(pieces, contents);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    BatchPiece& piece = pieces[index];
    position = static_cast<std::size_t>(contents[index].data() - buffer.get_bytes().data());
    finish_piece(piece, stops[index], contents[index],
                 {segment.get_number(), segment.get_size() + position});
    // No extent refers to refused bytes, so no removal would erase them.
    std::memset(buffer.get_bytes().data() + position + piece.size, 0,
                contents[index].size() - piece.size);
  }
  return segment.append_and_sync(buffer.get_bytes().first(batch_size));
}

}  // namespace haul::storage
