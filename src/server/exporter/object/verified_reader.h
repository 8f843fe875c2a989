// Verifies a range of a complete object, since its bytes can change under an unchanged tag.
#pragma once

#include <list>

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Compares each block with the states of the object's SHA-256 before and after it. The first read
// caches those states: from the object's hash list, or without one by hashing the whole object,
// after which it stores the list.
class VerifiedReader {
 public:
  explicit VerifiedReader(Context& context) : context_(context) {}

  // As read_checked_range(). Precondition: `object.sha256` is set.
  void read_range(const storage::ExportRecord& object, std::uint64_t offset,
                  const Callback<ObjectRange>& callback);

 private:
  // The states at the ends of all blocks but the last.
  using BlockHashes = std::shared_ptr<const std::vector<Sha256State>>;
  struct Entry {
    std::string key;
    Sha256Digest sha256{};
    BlockHashes hashes;  // Null while they are being loaded.
    std::vector<Callback<BlockHashes>> callbacks;
  };

  void find_hashes(const storage::ExportRecord& object, Callback<BlockHashes> callback);
  void read_hash_list(const storage::ExportRecord& object, const Callback<BlockHashes>& callback);
  void compute_hashes(const storage::ExportRecord& object, const Callback<BlockHashes>& callback);
  void store_hash_list(const storage::ExportRecord& object, const std::vector<Sha256State>& hashes);
  void evict_entries();
  void read_block(const storage::ExportRecord& object, std::uint64_t offset,
                  const Sha256State& start, const upload::Seal& end,
                  const Callback<ObjectRange>& callback);

  Context& context_;
  std::list<Entry> entries_;  // The most recently used first.
};

}  // namespace haul::exporter
