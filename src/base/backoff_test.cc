#include "base/backoff.h"

#include <gtest/gtest.h>

namespace haul {
namespace {

TEST(ExponentialBackoffTest, DoublesUpToTheLimitWithoutOverflow) {
  constexpr ExponentialBackoff kBackoff{.first_delay = 500ms, .max_delay = 30s};
  EXPECT_EQ(kBackoff.get_delay(0), 500ms);
  EXPECT_EQ(kBackoff.get_delay(5), 16s);
  EXPECT_EQ(kBackoff.get_delay(6), 30s);
  EXPECT_EQ(kBackoff.get_delay(UINT64_MAX), 30s);
}

}  // namespace
}  // namespace haul
