// What the index keeps of a truck's catalog segments, which hold its older records in the archive.
// See journal/catalog-segments.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "upload/protocol/version.h"

namespace haul::storage {

// Since 1970. Both ends are included.
struct TimeRange {
  std::int64_t first_seconds = 0;
  std::int64_t last_seconds = 0;

  HAUL_FIELDS(first_seconds, last_seconds)
  auto operator<=>(const TimeRange&) const = default;
};

// Covers the times of some versions, with a few ranges each.
struct TimeIndex {
  std::vector<TimeRange> recordings;
  std::vector<TimeRange> completions;

  HAUL_FIELDS(recordings, completions)
  auto operator<=>(const TimeIndex&) const = default;
};

// Of ordinals without their steps. Both ends are included.
struct CounterRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  HAUL_FIELDS(first, last)
  auto operator<=>(const CounterRange&) const = default;
};

inline constexpr std::size_t kMaxCounterGapCount = 16;

// Each root includes the states of its predecessor, so the highest one remains.
struct CatalogRoot {
  std::uint64_t number = 0;
  upload::Ordinal highest_ordinal;
  upload::Ordinal highest_removed_ordinal;  // No tombstone in the segments covers a higher one.
  std::uint64_t version_count = 0;          // Without the removed ones.
  // Of the oldest entry whose name is to be forgotten, when the root was written.
  std::optional<std::int64_t> removal_age_ms;
  TimeIndex times;
  // The highest ranges below highest_ordinal in which the segments have no completion; ascending.
  std::vector<CounterRange> counter_gaps;
  // A hash of the root object, since a restored archive repeats numbers. 0 from release 0.3.0.
  std::uint64_t id = 0;

  // Updates highest_ordinal and counter_gaps. No element of `completions` exceeds `highest`.
  void add_ordinals(upload::Ordinal highest, std::span<const upload::Ordinal> completions);
  [[nodiscard]] bool may_have_completion(upload::Ordinal ordinal) const;

  HAUL_FIELDS(number, highest_ordinal, highest_removed_ordinal, version_count, removal_age_ms,
              times, counter_gaps, id)
  auto operator<=>(const CatalogRoot&) const = default;
};

struct AgedRoot {
  std::string truck;
  CatalogRoot root;
  std::int64_t age_ns = 0;  // Of its record. See proven_age.h.

  HAUL_FIELDS(truck, root, age_ns)
};

}  // namespace haul::storage
