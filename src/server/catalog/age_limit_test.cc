#include "server/catalog/age_limit.h"

#include <gtest/gtest.h>

#include "base/time.h"

namespace haul::catalog {
namespace {

constexpr std::int64_t kNowSeconds = 1'800'000'000;
constexpr std::int64_t kOldDate = kNowSeconds - 101;
constexpr std::int64_t kRecentDate = kNowSeconds - 100;  // Truncated, so it may be under 100 s old.

TEST(AgeLimitTest, NeedsTheAgeAndWithinTheMarginTheDate) {
  for (const auto& [limit, sufficient_age] :
       {std::pair(AgeLimit{.min_age = 100s}, 200s),
        {AgeLimit{.min_age = 1s, .before_unix_seconds = kNowSeconds - 100}, 102s},
        {AgeLimit{.min_age = 100s, .before_unix_seconds = kNowSeconds - 100}, 102s}}) {
    EXPECT_EQ(limit.check_version({100s, kOldDate}, kNowSeconds), AgeVerdict::kSelected);
    EXPECT_EQ(limit.check_version({100s - 1ms, kOldDate}, kNowSeconds),
              AgeVerdict::kKeptDespiteDate);
    EXPECT_EQ(limit.check_version({sufficient_age - 1ms, kRecentDate}, kNowSeconds),
              AgeVerdict::kKept);
    EXPECT_EQ(limit.check_version({sufficient_age, 2 * kNowSeconds}, kNowSeconds),
              AgeVerdict::kSelected);
  }
}

TEST(AgeLimitTest, AnUndatedVersionNeedsOnlyTheAge) {
  for (const bool trusts_dates : {false, true}) {
    const AgeLimit limit{.min_age = 100s, .trusts_dates = trusts_dates};
    EXPECT_EQ(limit.check_version({100s, 0}, kNowSeconds), AgeVerdict::kSelected);
    EXPECT_EQ(limit.check_version({99s, 0}, kNowSeconds), AgeVerdict::kKept);
  }
}

TEST(AgeLimitTest, ATrustedDateNeedsNoAge) {
  const AgeLimit limit{.min_age = 100s, .trusts_dates = true};
  EXPECT_EQ(limit.check_version({0s, kOldDate}, kNowSeconds), AgeVerdict::kSelected);
  EXPECT_EQ(limit.check_version({0s, kRecentDate}, kNowSeconds), AgeVerdict::kKept);
}

TEST(AgeLimitTest, ASlowClockDoesNotLowerTheCallersLimit) {
  AgeLimit limit{.min_age = 100s, .before_unix_seconds = kNowSeconds + 1000};
  EXPECT_EQ(limit.check_version({99s, kOldDate}, kNowSeconds), AgeVerdict::kKeptDespiteDate);
  limit.min_age = 0s;
  EXPECT_EQ(limit.check_version({1h, kOldDate}, kNowSeconds), AgeVerdict::kKeptDespiteDate);
}

}  // namespace
}  // namespace haul::catalog
