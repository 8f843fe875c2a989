#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class RecentChangesTest : public ::testing::Test {
 protected:
  RecentChangesTest() {
    cluster_.set_filter([this](std::size_t, std::size_t, const PeerMessage& message) {
      if (const auto* reply = std::get_if<ChangesReply>(&message.body)) {
        record_counts_[reply->form] += reply->changes.size();
      }
      return true;
    });
    cluster_.run_for(10s);
    record_counts_.clear();
  }

  // Stores that many records on server 0 alone, and expects each to reach the others.
  void expect_spread(std::size_t record_count, std::size_t name_size = 1) {
    std::vector<TestFile> files;
    for (std::size_t index = 0; index < record_count; ++index) {
      const TestFile& file = files.emplace_back(
          make_test_file(std::string(name_size, 'n') + std::to_string(index), 1));
      cluster_.get_store(0).merge_state(file.key, {.latest_attempt = file.attempt},
                                        [](const auto&) {});
    }
    cluster_.run_for(10s);
    for (const TestFile& file : files) {
      for (const std::size_t index : {1, 2}) {
        ASSERT_EQ(cluster_.find_record(index, file).state.latest_attempt, file.attempt);
      }
    }
  }

  TestCluster cluster_;
  std::map<ChangesForm, std::size_t> record_counts_;
};

TEST_F(RecentChangesTest, ReplicasWithEqualRecordsExchangeNone) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(cluster_.upload_file(0, make_test_file(std::to_string(index), 1000)).is_completed);
  }
  cluster_.run_for(10s);
  EXPECT_GE(cluster_.get_node(1).get_status().counters.received_change_count, 2 * 20U);
  EXPECT_EQ(record_counts_[ChangesForm::kPage] + record_counts_[ChangesForm::kSelection], 0U);
}

TEST_F(RecentChangesTest, PeerSelectsTheRecordsThatItLacks) {
  expect_spread(100);
  EXPECT_EQ(record_counts_[ChangesForm::kSelection], 2 * 100U);
  EXPECT_EQ(record_counts_[ChangesForm::kPage], 0U);
}

TEST_F(RecentChangesTest, PeerThatLacksManyRecordsGetsPages) {
  expect_spread(5000);
  EXPECT_GE(record_counts_[ChangesForm::kPage], 2 * 5000U);
}

TEST_F(RecentChangesTest, SelectionAboveThePageSizeBecomesPages) {
  expect_spread(1000, 4000);
  EXPECT_GE(record_counts_[ChangesForm::kPage], 2 * 1000U);
}

TEST_F(RecentChangesTest, ChangesThatHaveLeftMemoryComeInPages) {
  // The digests that remain in memory are few enough for a selection.
  expect_spread(4500, 4080);
  EXPECT_GE(record_counts_[ChangesForm::kPage], 2 * 4500U);
}

}  // namespace
}  // namespace haul::cluster::testing
