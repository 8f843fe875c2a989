// Small durable values, all of which also stay in memory.
#pragma once

#include <string>
#include <vector>

#include "server/storage/callback.h"

namespace haul::storage {

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // The last durable value; empty if there is none.
  [[nodiscard]] virtual Buffer get_metadata(const std::string& key) const = 0;
  // The keys that start with `prefix` and have a durable value, ascending.
  [[nodiscard]] virtual std::vector<std::string> list_metadata_keys(
      const std::string& prefix) const = 0;
  // Puts become durable in call order, and those between two calls of process() atomically. An
  // empty value removes the key.
  virtual void put_metadata(std::string key, Buffer value, Callback<> callback) = 0;
  // While it is true, callers omit periodic puts, which would exhaust the journal's reserve.
  [[nodiscard]] virtual bool is_disk_full() const = 0;
};

}  // namespace haul::storage
