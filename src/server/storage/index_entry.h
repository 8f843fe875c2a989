// The keys and values of the index, as its journal, its memory and its tables hold them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/error.h"

namespace haul::storage {

struct IndexValue {
  std::uint64_t sequence = 0;   // The journal record that wrote it.
  std::optional<Buffer> bytes;  // Empty for an erased key.

  HAUL_FIELDS(sequence, bytes)
};

struct IndexEntry {
  std::string key;
  IndexValue value;

  [[nodiscard]] const Buffer& get_bytes() const {
    HAUL_CHECK(value.bytes.has_value());
    return *value.bytes;
  }

  HAUL_FIELDS(key, value)
};

// The keys in [begin, end) that were written after `changed_after`. An empty `end` is unbounded.
struct KeyRange {
  std::string begin;
  std::string end;
  std::uint64_t changed_after = 0;

  [[nodiscard]] bool is_past_end(const std::string& key) const {
    return !end.empty() && key >= end;
  }
};

// Every key that starts with `prefix`. Precondition: `prefix` has a byte below 0xff.
inline KeyRange make_prefix_range(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  end.back() = static_cast<char>(static_cast<std::uint8_t>(end.back()) + 1);
  return {prefix, end};
}

}  // namespace haul::storage
