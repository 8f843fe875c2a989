#include "base/range_set.h"

#include <gtest/gtest.h>

#include <bitset>

#include "base/random.h"

namespace haul::tcp {
namespace {

TEST(RangeSetProperty, AgreesWithABitmap) {
  constexpr std::size_t kSize = 64;
  SeededRandom random(1);
  RangeSet set;
  std::bitset<kSize + 1> model;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t begin = random.draw_below(kSize);
    const Range range{begin, std::min(kSize, begin + random.draw_below(12))};
    Range gap{range.begin, 0};
    while (gap.begin < range.end && model[gap.begin]) ++gap.begin;
    for (gap.end = gap.begin; gap.end < range.end && !model[gap.end];) ++gap.end;
    ASSERT_EQ(set.find_gap(range), gap.size() > 0 ? std::optional(gap) : std::nullopt);

    const bool adds = random.draw_bool(0.5);
    adds ? set.add(range) : set.remove(range);
    for (std::size_t offset = range.begin; offset < range.end; ++offset) model[offset] = adds;
    for (std::size_t offset = 0; offset < kSize; ++offset)
      ASSERT_EQ(set.find(offset).has_value(), model[offset]);
    ASSERT_EQ(set.get_ranges().size(), (model & ~(model << 1)).count());
  }
}

TEST(WrappedDistanceTest, CrossesThe32BitBoundaryInBothDirections) {
  EXPECT_EQ(get_wrapped_distance(0x1'ffff'fffe, 3), 5);
  EXPECT_EQ(get_wrapped_distance(0x2'0000'0003, 0xffff'fffe), -5);
}

}  // namespace
}  // namespace haul::tcp
