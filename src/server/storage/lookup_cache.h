// The values that were last read from one list of index tables, which never change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

#include "base/bytes.h"

namespace haul::storage {

// Holds between a half and all of `max_bytes`, and discards the older half at once.
class LookupCache {
 public:
  explicit LookupCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Null if absent. Valid until the next insertion.
  [[nodiscard]] const Buffer* find_value(const std::string& key) const {
    for (const Values* values : {&newer_values_, &older_values_}) {
      if (const auto entry = values->find(key); entry != values->end()) return &entry->second;
    }
    return nullptr;
  }

  void insert_value(const std::string& key, const Buffer& value) {
    newer_values_.emplace(key, value);
    newer_bytes_ += 2 * sizeof(Values::value_type) + key.size() + value.size();
    if (newer_bytes_ < max_bytes_ / 2) return;
    older_values_ = std::exchange(newer_values_, {});
    newer_bytes_ = 0;
  }

 private:
  using Values = absl::flat_hash_map<std::string, Buffer>;

  std::size_t max_bytes_;
  std::size_t newer_bytes_ = 0;
  Values newer_values_;
  Values older_values_;
};

}  // namespace haul::storage
