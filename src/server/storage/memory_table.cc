#include "server/storage/memory_table.h"

namespace haul::storage {

MemoryTable::OrderedEntry::OrderedEntry(const IndexEntry& source) : entry(&source) {
  std::array<std::uint8_t, sizeof(prefix)> bytes{};
  std::memcpy(bytes.data(), source.key.data(), std::min(bytes.size(), source.key.size()));
  prefix = {load_big_endian<std::uint64_t>(bytes.data()),
            load_big_endian<std::uint64_t>(&bytes[sizeof(std::uint64_t)])};
}

void MemoryTable::put_entry(IndexEntry entry) {
  const std::size_t hash = absl::HashOf(std::string_view(entry.key));
  if (const auto found = hashed_entries_.find({hash, entry.key}); found != hashed_entries_.end()) {
    found->entry->value = std::move(entry.value);
    return;
  }
  auto stored = std::make_unique<IndexEntry>(std::move(entry));
  ordered_entries_.emplace(*stored);
  hashed_entries_.insert(HashedEntry{hash, stored->key, std::move(stored)});
}

const IndexValue* MemoryTable::find_value(std::string_view key) const {
  const auto found = hashed_entries_.find({absl::HashOf(key), key});
  return found == hashed_entries_.end() ? nullptr : &found->entry->value;
}

std::vector<IndexEntry> MemoryTable::list_entries(const KeyRange& range, std::size_t limit) const {
  std::vector<IndexEntry> entries;
  const IndexEntry end_entry{range.end};
  const OrderedEntry end(end_entry);
  for (auto position = ordered_entries_.lower_bound(OrderedEntry(IndexEntry{range.begin}));
       position != ordered_entries_.end() && entries.size() < limit; ++position) {
    const IndexEntry& entry = *position->entry;
    if (!range.end.empty() && !(*position < end)) break;
    if (entry.value.sequence > range.changed_after) entries.push_back(entry);
  }
  return entries;
}

}  // namespace haul::storage
