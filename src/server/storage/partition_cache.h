// The block directories and Bloom filters of the index's tables, within a limit on their memory.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "base/codec.h"

namespace haul::storage {

// Locates a frame of a table: a block of entries, or a TablePartition.
struct TableFrame {
  std::string last_key;
  std::uint64_t highest_sequence = 0;
  std::uint64_t offset = 0;
  std::uint32_t frame_size = 0;

  HAUL_FIELDS(last_key, highest_sequence, offset, frame_size)
};

// Describes consecutive blocks of a table.
struct TablePartition {
  std::vector<TableFrame> blocks;
  Buffer bloom_filter;

  HAUL_FIELDS(blocks, bloom_filter)
};

// Thread-safe. Discards the partitions that were inserted first.
class PartitionCache {
 public:
  // A table has one for each partition, and accesses it only through the cache.
  using Slot = std::weak_ptr<const TablePartition>;

  explicit PartitionCache(std::uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Null if the partition is not in memory.
  std::shared_ptr<const TablePartition> find_partition(const Slot& slot);
  std::shared_ptr<const TablePartition> insert_partition(Slot& slot, TablePartition partition);

 private:
  std::mutex mutex_;
  std::uint64_t capacity_bytes_;
  std::uint64_t used_bytes_ = 0;
  std::deque<std::shared_ptr<const TablePartition>> partitions_;
};

}  // namespace haul::storage
