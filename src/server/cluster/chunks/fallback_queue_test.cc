#include "server/cluster/chunks/fallback_queue.h"

#include <gtest/gtest.h>

#include <list>

namespace haul::cluster {
namespace {

TEST(FallbackQueueTest, AWaitingTruckGetsTheNextSlotAndTheOthersFollowInOrder) {
  FallbackQueue queue;
  std::list<FallbackQueue::Ticket> running;
  while (running.size() < FallbackQueue::kMaxRunningCount)
    ASSERT_TRUE(running.emplace_back(queue).try_start(false));
  FallbackQueue::Ticket first(queue);
  FallbackQueue::Ticket second(queue);
  FallbackQueue::Ticket awaited(queue);
  EXPECT_FALSE(awaited.try_start(true));

  running.pop_front();
  EXPECT_FALSE(first.try_start(false));
  EXPECT_TRUE(awaited.try_start(true));
  running.pop_front();
  EXPECT_FALSE(second.try_start(false));
  EXPECT_TRUE(first.try_start(false));
  EXPECT_FALSE(second.try_start(false));
}

}  // namespace
}  // namespace haul::cluster
