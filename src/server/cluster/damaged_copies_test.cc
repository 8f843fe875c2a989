// Handoffs of bytes that are damaged on both remaining replicas.
#include <gtest/gtest.h>

#include "server/cluster/map/supervision.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

// The copies of the two remaining replicas are damaged, and the leaving one has read errors. The
// parameter tells whether the file is complete.
class DamagedRemainingCopiesTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.upload_prefix(0, file_, 300'000).committed_offset, 300'000U);
    ASSERT_TRUE(!GetParam() || cluster_.upload_file(0, file_).is_completed);
    cluster_.run_for(3s);
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_.cut_power(index);
      cluster_.start_server(index);
    }
    start_intact_holder_ = [this, intact = cluster_.get_disk(0).take_snapshot()] {
      cluster_.cut_power(0);
      cluster_.get_disk(0).restore_snapshot(*intact);
      cluster_.start_server(0);
    };
    // All copies must fail at the same offset.
    for (int count = 0; count < 3000; ++count) {
      cluster_.get_disk(0).fail_sector("data-");
      for (const std::size_t index : {1U, 2U}) cluster_.get_disk(index).flip_bit("data-");
    }
    cluster_.run_for(10s);
  }

  [[nodiscard]] bool drain_holder() {
    const ClusterMap map = add_server(cluster_.get_map(), cluster_.make_entry(3)).value();
    cluster_.publish_map(drain_server(map, holder_name_, false).value());
    return cluster_.run_handoff(120s);
  }

  Expected<ClusterMap> plan_holder_removal() {
    return plan_removal(cluster_.get_map(), cluster_.collect_reports(), holder_name_, false);
  }

  TestCluster cluster_{{.server_count = 3, .spare_count = 1}};
  const TestFile file_ = make_test_file("stream", 400'000);
  const std::string holder_name_ = cluster_.make_entry(0).name;
  std::function<void()> start_intact_holder_;
};

INSTANTIATE_TEST_SUITE_P(IsComplete, DamagedRemainingCopiesTest, ::testing::Bool());

TEST_P(DamagedRemainingCopiesTest, RemovalIsRefusedUntilTheHolderHasSuppliedTheBytes) {
  ASSERT_TRUE(drain_holder());
  EXPECT_TRUE(has_error(plan_holder_removal(), ErrorCause::kUnavailable));
  start_intact_holder_();
  cluster_.run_for(80s);
  EXPECT_TRUE(plan_holder_removal());
  cluster_.cut_power(0);
  EXPECT_EQ(cluster_.read_file(1, file_).value_or(Buffer{}).size(),
            GetParam() ? 400'000U : 300'000U);
}

TEST_P(DamagedRemainingCopiesTest, SendingTheFileAgainPermitsTheRemovalOfTheHolder) {
  ASSERT_TRUE(drain_holder());
  cluster_.cut_power(0);
  EXPECT_TRUE(has_error(plan_holder_removal(), ErrorCause::kUnavailable));
  ASSERT_TRUE(cluster_.upload_file(1, file_).is_completed);
  cluster_.run_for(40s);
  EXPECT_TRUE(plan_holder_removal());
  EXPECT_TRUE(is_content(cluster_.read_file(1, file_), file_));
}

TEST_P(DamagedRemainingCopiesTest, RemovingTheFilePermitsTheRemovalOfTheHolder) {
  ASSERT_TRUE(drain_holder());
  cluster_.cut_power(0);
  EXPECT_TRUE(has_error(plan_holder_removal(), ErrorCause::kUnavailable));
  ASSERT_TRUE(cluster_.remove_file(1, file_));
  cluster_.run_for(2s);
  EXPECT_TRUE(plan_holder_removal());
}

}  // namespace
}  // namespace haul::cluster::testing
