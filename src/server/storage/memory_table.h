// The index entries that no table file has yet.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "server/storage/index_entry.h"

namespace haul::storage {

// Its cost is cache misses. A lookup or an update therefore uses only a hash table, and the tree
// that orders the keys holds their first bytes itself. Const functions are thread-safe.
class MemoryTable {
 public:
  // Replaces the value of an existing key.
  void put_entry(IndexEntry entry);
  // Null if the key is absent.
  [[nodiscard]] const IndexValue* find_value(std::string_view key) const;
  // Copies the first `limit` entries of `range`, in the order of their keys.
  [[nodiscard]] std::vector<IndexEntry> list_entries(const KeyRange& range = {},
                                                     std::size_t limit = SIZE_MAX) const;

 private:
  struct HashedEntry {
    std::size_t hash = 0;
    std::string_view key;
    std::unique_ptr<IndexEntry> entry;  // Null in a lookup.

    bool operator==(const HashedEntry& other) const {
      return hash == other.hash && key == other.key;
    }
  };
  struct StoredHash {
    std::size_t operator()(const HashedEntry& entry) const { return entry.hash; }
  };
  struct OrderedEntry {
    explicit OrderedEntry(const IndexEntry& source);
    bool operator<(const OrderedEntry& other) const {
      return prefix != other.prefix ? prefix < other.prefix : entry->key < other.entry->key;
    }

    std::pair<std::uint64_t, std::uint64_t> prefix;  // Of the key, padded with zeros.
    const IndexEntry* entry;
  };

  absl::flat_hash_set<HashedEntry, StoredHash> hashed_entries_;
  absl::btree_set<OrderedEntry> ordered_entries_;
};

}  // namespace haul::storage
