#include "base/range_set.h"

namespace haul::tcp {

void RangeSet::add(Range range) {
  if (range.begin >= range.end) return;
  if (!ranges_.empty() && ranges_.back().end == range.begin) {
    ranges_.back().end = range.end;
    return;
  }
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(first, ranges_.end(), range.end, {}, &Range::begin);
  if (first == last) {
    ranges_.insert(first, range);
    return;
  }
  *first = {std::min(first->begin, range.begin), std::max((last - 1)->end, range.end)};
  ranges_.erase(first + 1, last);
}

void RangeSet::remove(Range range) {
  if (range.begin >= range.end) return;
  auto first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  auto last = std::ranges::lower_bound(first, ranges_.end(), range.end, {}, &Range::begin);
  if (first == last) return;
  const Range left{first->begin, range.begin};
  const Range right{range.end, (last - 1)->end};
  if (right.begin < right.end) *--last = right;
  const auto position = ranges_.erase(first, last);
  if (left.begin < left.end) ranges_.insert(position, left);
  constexpr std::size_t kRetainedCapacity = 4;
  if (ranges_.empty() && ranges_.capacity() > kRetainedCapacity) ranges_.shrink_to_fit();
}

std::optional<Range> RangeSet::find(std::uint64_t offset) const {
  const auto range = std::ranges::upper_bound(ranges_, offset, {}, &Range::end);
  if (range == ranges_.end() || range->begin > offset) return std::nullopt;
  return *range;
}

bool RangeSet::contains(Range range) const { return !find_gap(range); }

std::optional<Range> RangeSet::find_gap(Range range) const {
  auto next = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  if (next != ranges_.end() && next->begin <= range.begin) range.begin = (next++)->end;
  if (next != ranges_.end()) range.end = std::min(range.end, next->begin);
  if (range.begin >= range.end) return std::nullopt;
  return range;
}

}  // namespace haul::tcp
