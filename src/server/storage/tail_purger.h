// Frees the batches that release 0.1 had written, but not indexed, when it crashed. It recorded no
// segment's end, so they would outlive the erasure of their files.
#pragma once

#include "server/storage/metadata_store.h"
#include "server/storage/store_parts.h"

namespace haul::storage {

// Finds each segment's last extent by one scan of the index. After an error, the next start repeats
// the work.
class TailPurger {
 public:
  TailPurger(const StoreParts& parts, FileSystem& file_system, MetadataStore& metadata)
      : parts_(parts), file_system_(file_system), metadata_(metadata) {}

  // For a migrated store. Call it once, after loading and before any write.
  void start_purge();

 private:
  void scan_extents(const KeyRange& range);
  void punch_tails();

  StoreParts parts_;
  FileSystem& file_system_;
  MetadataStore& metadata_;
  std::uint64_t first_new_number_ = 0;  // Only segments from this number on can gain extents.
  absl::btree_map<std::uint64_t, std::uint64_t> end_positions_;  // By segment number.
};

}  // namespace haul::storage
