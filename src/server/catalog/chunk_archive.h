// What the coordinator needs from the archive for commits through chunks. See docs/versions.md.
#pragma once

#include <cstdint>
#include <memory>

#include "base/time.h"
#include "server/storage/callback.h"
#include "server/storage/copy.h"
#include "server/storage/upload_state.h"

namespace haul::catalog {

// A reader refuses a larger chunk.
inline constexpr std::uint64_t kMaxChunkSize = 64 * kMebibyte;

// The simulation scales them down.
struct ChunkLimits {
  // Below the first, the requests cost more than the traffic between zones. The second bounds what
  // a failover restores, and what a fallback copies.
  std::uint64_t min_file_size = kMebibyte;
  std::uint64_t max_file_size = 256 * kMebibyte;
  // A chunk ends at the first of these two.
  std::uint64_t chunk_size = 8 * kMebibyte;
  Duration chunk_interval = 30s;
  // Further uncommitted bytes count against the session's memory, which stops the truck.
  std::uint64_t max_staged_size = 24 * kMebibyte;
  // An upload continues by replication once a request to the archive has taken this long.
  Duration fallback_delay = 5s;
  // The replicas copy the bytes of a version that has neither a commit nor an export for this long.
  Duration copy_delay = 60s;

  bool operator==(const ChunkLimits&) const = default;
};

// The bytes of a version between two hash states. The last chunk of a file has no bytes, but the
// state that its completion stores, so that a rebuild can restore a file that is not yet exported.
struct Chunk {
  upload::VersionKey key;
  storage::Attempt attempt;
  Sha256State start_state;
  Sha256State end_state;
  std::optional<storage::UploadState> completed_state;
};

enum class ChunkSupport : std::uint8_t {
  kDisabled,
  kUnusable,  // The archive is not writable, not confirmed or not external, or locks new objects.
  kReady,
};

class ChunkArchive {
 public:
  virtual ~ChunkArchive() = default;

  [[nodiscard]] virtual ChunkSupport get_support() const = 0;
  [[nodiscard]] virtual const ChunkLimits& get_limits() const = 0;
  // Copies the bytes from this server's disk. It sends no request once `owner` has expired.
  virtual void write_chunk(Chunk chunk, std::weak_ptr<const void> owner,
                           storage::Callback<> callback) = 0;
  // Succeeds if a new listing has chunks for all bytes of `set`, and fails with kDamaged if not.
  virtual void check_chunks(upload::VersionKey key, storage::ChunkSet set,
                            storage::Callback<> callback) = 0;
  // Returns verified bytes from `offset`, which is below set.get_size(), to the end of a chunk.
  // Fails with kDamaged if that chunk is missing or altered.
  virtual void read_chunks(upload::VersionKey key, storage::ChunkSet set, std::uint64_t offset,
                           storage::Callback<storage::CopyRange> callback) = 0;
};

}  // namespace haul::catalog
