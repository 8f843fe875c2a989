// What yields to a backlog of the trucks, and for how long.
#include <gtest/gtest.h>

#include "server/cluster/core/backlog_detector.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class BacklogDetectorTest : public ::testing::Test {
 protected:
  // Returns for how long there was a backlog.
  Duration apply_load(double session_count, Duration duration) {
    Duration backlog_duration{};
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 250ms) {
      detector_.add_sample(now_, session_count);
      if (detector_.has_backlog()) backlog_duration += 250ms;
    }
    return backlog_duration;
  }

  TimePoint now_{1s};
  BacklogDetector detector_;
};

TEST_F(BacklogDetectorTest, BacklogLastsUntilItsTail) {
  EXPECT_EQ(apply_load(200, 5s), 0s);
  EXPECT_EQ(apply_load(2000, 20s), 20s);
  EXPECT_EQ(apply_load(100, 10s), 10s);
  EXPECT_EQ(apply_load(10, 10s), 0s);
}

TEST_F(BacklogDetectorTest, SustainedLoadBecomesTheUsualOne) {
  EXPECT_EQ(apply_load(500, 1h), BacklogDetector::kMaxDuration);
  EXPECT_EQ(apply_load(2000, 30s), 30s);
  EXPECT_EQ(apply_load(500, 30s), 0s);
}

TEST_F(BacklogDetectorTest, RepeatedBacklogsLeaveMostOfTheTime) {
  Duration backlog_duration{};
  for (int count = 0; count < 60; ++count)
    backlog_duration += apply_load(2000, 25s) + apply_load(0, 5s);
  EXPECT_LT(backlog_duration, 10min);
}

// Server 0 has missed a file, and returns while the others have a backlog.
class BacklogRepairTest : public ::testing::Test {
 protected:
  BacklogRepairTest() {
    cluster_.run_for(5s);
    cluster_.cut_power(0);
    EXPECT_TRUE(cluster_.upload_file(1, file_).is_completed);
    run_backlog(5s);
  }

  // Each busy session asks for a route once a second.
  void run_backlog(Duration duration) {
    for (; duration > 0s; duration -= 250ms) {
      for (int count = 0; count < 500; ++count)
        std::ignore = cluster_.get_node(1).find_route("other", ingest::SessionActivity::kBusy);
      cluster_.run_for(250ms);
    }
  }

  bool is_repaired() { return cluster_.find_record(0, file_).copy.is_verified(); }

  TestCluster cluster_;
  const TestFile file_ = make_test_file("file", 100'000);
};

TEST_F(BacklogRepairTest, ThirdCopyWaitsForTheEndOfTheBacklog) {
  cluster_.resume_server(0);
  run_backlog(20s);
  EXPECT_FALSE(is_repaired());
  EXPECT_TRUE(cluster_.get_node(0).should_exports_yield());
  cluster_.run_for(10s);
  EXPECT_TRUE(is_repaired());
  EXPECT_FALSE(cluster_.get_node(0).should_exports_yield());
}

TEST_F(BacklogRepairTest, ThirdCopyWaitsForABoundedTime) {
  cluster_.resume_server(0);
  run_backlog(BacklogDetector::kMaxDuration + 3s);
  EXPECT_TRUE(is_repaired());
}

TEST_F(BacklogRepairTest, LossOfAnotherReplicaEndsTheWait) {
  cluster_.resume_server(0);
  run_backlog(10s);
  cluster_.cut_power(2);
  run_backlog(4s);
  EXPECT_TRUE(is_repaired());
}

TEST_F(BacklogRepairTest, SkippedReplicaFetchesItsBytesAfterTheBacklog) {
  // Server 0 could not prove this copy redundant by itself.
  cluster_.get_node_config().may_be_restored = true;
  cluster_.resume_server(0);
  cluster_.get_node_config().max_retained_bytes = 0;
  cluster_.get_node_config().max_peer_unacknowledged_bytes = 64 * kKibibyte;
  cluster_.resume_server(2);
  run_backlog(5s);
  cluster_.set_send_delay(0, 300ms);
  const TestFile file = make_test_file("large", 4 * kMebibyte);
  ASSERT_TRUE(cluster_.upload_file(2, file).is_completed);
  cluster_.set_send_delay(0, 0ms);
  run_backlog(10s);
  EXPECT_FALSE(cluster_.find_record(0, file).copy.is_verified());
  cluster_.run_for(10s);
  EXPECT_TRUE(cluster_.find_record(0, file).copy.is_verified());
}

TEST_F(BacklogRepairTest, DiskThatMayHaveLostItsCopyDoesNotWait) {
  cluster_.get_node_config().may_be_restored = true;
  cluster_.wipe_server(0);
  run_backlog(10s);
  EXPECT_TRUE(is_repaired());
}

}  // namespace
}  // namespace haul::cluster::testing
