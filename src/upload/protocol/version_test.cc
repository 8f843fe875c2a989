#include "upload/protocol/version.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

TEST(OrdinalTest, StepsStayBelowTheNextCounter) {
  const Ordinal next_attempt = *Ordinal::create(3, 8);
  EXPECT_LT(*Ordinal::create(3, 7)->get_next_step(), next_attempt);
  EXPECT_EQ(Ordinal{next_attempt.value - 1}.get_next_step().error().cause,
            ErrorCause::kLimitExceeded);
}

TEST(OrdinalTest, StepsOfEpochZeroUseTheCounterBits) {
  EXPECT_EQ(Ordinal{16'383}.get_next_step()->value, 16'384U);
  EXPECT_FALSE(Ordinal{Ordinal::create(1, 0)->value - 1}.get_next_step());
}

TEST(OrdinalTest, RefusesFieldsThatDoNotFitIn53Bits) {
  EXPECT_LT(Ordinal::create(Ordinal::kMaxEpoch, Ordinal::kMaxCounter)->value, 1ULL << 53);
  EXPECT_FALSE(Ordinal::create(Ordinal::kMaxEpoch + 1, 0));
  EXPECT_FALSE(Ordinal::create(1, Ordinal::kMaxCounter + 1));
  EXPECT_FALSE(Ordinal::create(0, 1));
}

}  // namespace
}  // namespace haul::upload
