#include "upload/client/rewrite_tracker.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

using mptcp::InterfaceUse;

TEST(RewriteTrackerTest, AvoidsAnInterfaceLongerEachTime) {
  RewriteTracker tracker;
  tracker.record_rewrite(TimePoint(0s), {1});
  EXPECT_TRUE(tracker.is_avoided(TimePoint(59s), 1));
  EXPECT_FALSE(tracker.is_avoided(TimePoint(60s), 1));
  tracker.record_rewrite(TimePoint(100s), {1});
  EXPECT_TRUE(tracker.is_avoided(TimePoint(219s), 1));
  EXPECT_FALSE(tracker.is_avoided(TimePoint(220s), 1));
}

TEST(RewriteTrackerTest, TriesEachSuspectInTurn) {
  RewriteTracker tracker;
  const TimePoint now(1s);
  for (InterfaceId expected = 0; expected < 3; ++expected) {
    tracker.record_rewrite(now, {0, 1, 2});
    for (InterfaceId id = 0; id < 3; ++id) EXPECT_EQ(tracker.is_avoided(now, id), id == expected);
  }
}

TEST(RewriteTrackerTest, DemotesOnlyWhileAnotherInterfaceIsUsable) {
  RewriteTracker tracker;
  const TimePoint now(1s);
  const std::vector<NetworkInterface> interfaces{{0}, {1}, {2}};
  const mptcp::InterfacePolicy policy{.overrides = {{2, InterfaceUse::kDisabled}}};
  tracker.record_rewrite(now, {0});
  EXPECT_EQ(get_interface_use(tracker.demote_interfaces(now, policy, interfaces), 0),
            InterfaceUse::kBackup);
  tracker.record_rewrite(now, {1});
  EXPECT_EQ(tracker.demote_interfaces(now, policy, interfaces), policy);
}

}  // namespace
}  // namespace haul::upload
