// Positions in a connection's byte stream (the data sequence space of RFC 8684 section 3.3).
//
// A subflow's offsets are plain integers, in Range and RangeSet. Neither kind converts to the
// other implicitly, so mixing the two spaces does not compile.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/range_set.h"

namespace haul::tcp {

// Counts stream bytes from 0.
struct DataOffset {
  constexpr DataOffset() = default;
  constexpr explicit DataOffset(std::uint64_t byte_count) : value(byte_count) {}

  constexpr auto operator<=>(const DataOffset&) const = default;
  constexpr DataOffset operator+(std::uint64_t size) const { return DataOffset(value + size); }
  constexpr std::uint64_t operator-(DataOffset other) const { return value - other.value; }

  std::uint64_t value = 0;
};

// [begin, end).
struct DataRange {
  DataOffset begin;
  DataOffset end;

  [[nodiscard]] std::uint64_t size() const { return end - begin; }
  [[nodiscard]] bool contains(DataOffset offset) const { return begin <= offset && offset < end; }
  [[nodiscard]] bool overlaps(DataRange other) const {
    return begin < other.end && other.begin < end;
  }
  bool operator==(const DataRange&) const = default;
};

// RangeSet for data offsets.
class DataRangeSet {
 public:
  [[nodiscard]] bool empty() const { return set_.empty(); }
  [[nodiscard]] std::size_t size() const { return set_.get_ranges().size(); }
  DataRange operator[](std::size_t index) const { return wrap(set_.get_ranges()[index]); }

  void add(DataRange range) { set_.add(unwrap(range)); }
  void add(const DataRangeSet& other) {
    for (const Range range : other.set_.get_ranges()) set_.add(range);
  }
  void remove(DataRange range) { set_.remove(unwrap(range)); }
  void remove(const DataRangeSet& other) {
    for (const Range range : other.set_.get_ranges()) set_.remove(range);
  }
  void remove_below(DataOffset offset) { set_.remove_below(offset.value); }
  void clear() { set_.clear(); }

  [[nodiscard]] std::optional<DataRange> find(DataOffset offset) const {
    return wrap(set_.find(offset.value));
  }
  // The first part of `range` that is not in the set.
  [[nodiscard]] std::optional<DataRange> find_gap(DataRange range) const {
    return wrap(set_.find_gap(unwrap(range)));
  }

 private:
  static Range unwrap(DataRange range) { return {range.begin.value, range.end.value}; }
  static DataRange wrap(Range range) { return {DataOffset(range.begin), DataOffset(range.end)}; }
  static std::optional<DataRange> wrap(std::optional<Range> range) {
    return range ? std::optional(wrap(*range)) : std::nullopt;
  }

  RangeSet set_;
};

}  // namespace haul::tcp
