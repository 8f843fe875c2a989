// Selects versions by time, and tells which parts of the catalog cannot have a match.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "server/storage/catalog_root.h"

namespace haul::catalog {

struct CatalogEntry;

struct ListFilter {
  // Of the recording, since 1970. A version without any time is in no range.
  std::optional<std::int64_t> since_ns;  // Inclusive.
  std::optional<std::int64_t> until_ns;  // Exclusive.
  std::optional<std::int64_t> completed_since_seconds;
  // These two only skip entries of catalog segments: those that are removed or have a lower proven
  // age, and those whose completion the root with that number already had.
  std::chrono::milliseconds min_age{};
  std::optional<std::uint64_t> after_root_number;

  [[nodiscard]] bool has_times() const { return since_ns || until_ns || completed_since_seconds; }
  [[nodiscard]] bool matches_times(const CatalogEntry& entry) const;
  [[nodiscard]] bool may_match(const storage::TimeIndex& times) const;

  bool operator==(const ListFilter&) const = default;
};

void add_times(storage::TimeIndex& times, const CatalogEntry& entry);
void add_times(storage::TimeIndex& times, const storage::TimeIndex& other);
// Closes the shortest gaps.
void limit_range_count(storage::TimeIndex& times, std::size_t max_count);

}  // namespace haul::catalog
