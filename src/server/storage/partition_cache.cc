#include "server/storage/partition_cache.h"

namespace haul::storage {
namespace {

std::uint64_t get_memory_size(const TablePartition& partition) {
  std::uint64_t size = sizeof(partition) + partition.bloom_filter.capacity() +
                       partition.blocks.capacity() * sizeof(TableFrame);
  for (const TableFrame& block : partition.blocks) size += block.last_key.capacity();
  return size;
}

}  // namespace

std::shared_ptr<const TablePartition> PartitionCache::find_partition(const Slot& slot) {
  const std::lock_guard lock(mutex_);
  return slot.lock();
}

std::shared_ptr<const TablePartition> PartitionCache::insert_partition(Slot& slot,
                                                                       TablePartition partition) {
  auto shared = std::make_shared<const TablePartition>(std::move(partition));
  const std::lock_guard lock(mutex_);
  slot = partitions_.emplace_back(shared);
  used_bytes_ += get_memory_size(*shared);
  for (; used_bytes_ > capacity_bytes_; partitions_.pop_front()) {
    used_bytes_ -= get_memory_size(*partitions_.front());
  }
  return shared;
}

}  // namespace haul::storage
