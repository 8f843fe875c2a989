// Ranges of stream offsets, and sets of them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace haul::tcp {

// [begin, end). Offsets are 64 bits wide and never wrap; only the wire carries 32-bit numbers.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] std::uint64_t size() const { return end - begin; }
  [[nodiscard]] bool contains(std::uint64_t offset) const {
    return begin <= offset && offset < end;
  }
  [[nodiscard]] bool overlaps(Range other) const { return begin < other.end && other.begin < end; }
  bool operator==(const Range&) const = default;
};

// The signed distance from `reference` to the nearest value whose low 32 bits are `low_bits`.
constexpr std::int64_t get_wrapped_distance(std::uint64_t reference, std::uint32_t low_bits) {
  return static_cast<std::int32_t>(low_bits - static_cast<std::uint32_t>(reference));
}

// Sorted, disjoint and non-adjacent ranges.
class RangeSet {
 public:
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] const std::vector<Range>& get_ranges() const { return ranges_; }
  [[nodiscard]] Range front() const { return ranges_.front(); }

  void add(Range range);
  void remove(Range range);
  void remove_below(std::uint64_t offset) {
    if (!ranges_.empty() && ranges_.front().begin < offset) remove({0, offset});
  }
  void clear() { ranges_ = {}; }

  [[nodiscard]] std::optional<Range> find(std::uint64_t offset) const;
  [[nodiscard]] bool contains(Range range) const;
  // The first part of `range` that is not in the set.
  [[nodiscard]] std::optional<Range> find_gap(Range range) const;

 private:
  std::vector<Range> ranges_;
};

}  // namespace haul::tcp
