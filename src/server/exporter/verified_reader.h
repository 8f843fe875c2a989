// Verifies a range of a complete object, since its bytes can change under an unchanged tag.
#pragma once

#include <list>

#include "server/exporter/context.h"

namespace haul::exporter {

// Only the SHA-256 of the whole object is recorded. The first read therefore hashes all of it and
// caches the hash state after each block, and every read compares its block with those states.
class VerifiedReader {
 public:
  explicit VerifiedReader(Context& context) : context_(context) {}

  // As read_checked_range(). Precondition: `object.sha256` is set.
  void read_range(const storage::ExportRecord& object, std::uint64_t offset,
                  const Callback<ObjectRange>& callback);

 private:
  using BlockHashes = std::shared_ptr<const std::vector<Sha256State>>;
  struct Entry {
    std::string key;
    Sha256Digest sha256{};
    BlockHashes hashes;  // Null while the object is being hashed.
    std::vector<Callback<BlockHashes>> callbacks;
  };

  void find_hashes(const storage::ExportRecord& object, Callback<BlockHashes> callback);
  void evict_entries();
  void read_block(const storage::ExportRecord& object, std::uint64_t offset,
                  const Sha256State& start, const upload::Seal& end,
                  const Callback<ObjectRange>& callback);

  Context& context_;
  std::list<Entry> entries_;  // The most recently used first.
};

}  // namespace haul::exporter
