#include "server/cluster/core/resend_limiter.h"

#include <gtest/gtest.h>

namespace haul::cluster {
namespace {

TEST(ResendLimiterTest, RepeatsAtOnceAndThenOnceForAllLossesOfAnInterval) {
  std::vector<ServerId> peers;
  ResendLimiter limiter([&](ServerId peer) { peers.push_back(peer); });
  for (int count = 0; count < 100; ++count) limiter.handle_loss(TimePoint(1s), 1);
  limiter.handle_loss(TimePoint(1s), 2);
  EXPECT_EQ(peers, (std::vector<ServerId>{1, 2}));
  while (limiter.get_next_deadline() != kNever) limiter.handle_timeout(limiter.get_next_deadline());
  EXPECT_EQ(peers, (std::vector<ServerId>{1, 2, 1}));
}

}  // namespace
}  // namespace haul::cluster
