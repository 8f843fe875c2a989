#include "server/storage/catalog_root.h"

#include <vector>

#include <gtest/gtest.h>

namespace haul::storage {
namespace {

upload::Ordinal make_ordinal(std::uint64_t counter) {
  return upload::Ordinal::create(1, counter).value();
}

TEST(CatalogRootTest, KnowsTheCountersWithoutACompletion) {
  CatalogRoot root;
  root.add_ordinals(make_ordinal(6), std::vector{make_ordinal(5), make_ordinal(1)});
  root.add_ordinals(make_ordinal(3), std::vector{make_ordinal(3)});
  for (std::uint64_t counter = 0; counter < 8; ++counter) {
    EXPECT_EQ(root.may_have_completion(make_ordinal(counter)), counter % 2 == 1 && counter < 7)
        << counter;
  }
}

TEST(CatalogRootTest, ForgetsTheLowestGaps) {
  CatalogRoot root;
  for (std::uint64_t counter = 2; counter <= 100; counter += 2)
    root.add_ordinals(make_ordinal(counter), std::vector{make_ordinal(counter)});
  EXPECT_EQ(root.counter_gaps.size(), kMaxCounterGapCount);
  EXPECT_TRUE(root.may_have_completion(make_ordinal(3)));
  EXPECT_FALSE(root.may_have_completion(make_ordinal(99)));
}

}  // namespace
}  // namespace haul::storage
