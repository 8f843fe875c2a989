// A replica regains the age of records that catch-up omits.
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "server/cluster/testing/test_cluster.h"
#include "server/storage/proven_age.h"

namespace haul::cluster::testing {
namespace {

class AgeMergerTest : public ::testing::Test {
 protected:
  Duration measure_age(std::size_t index, const TestFile& file) {
    const storage::UploadRecord record = cluster_.find_record(index, file);
    return storage::compute_age(record, cluster_.get_store(index).get_uptime());
  }

  TestCluster cluster_;
  const TestFile file_ = make_test_file("file", 10);
};

TEST_F(AgeMergerTest, DisksThatAreRestoredInTurnRegainTheAgeOfEveryPage) {
  std::vector<TestFile> files;
  for (std::size_t index = 0; index < storage::kMaxPageSize + 10; ++index) {
    files.push_back(make_test_file(std::to_string(index), 10));
    ASSERT_TRUE(cluster_.upload_file(0, files.back()).is_completed);
  }
  cluster_.run_for(30s);
  std::vector<std::shared_ptr<const storage::DiskImage>> backups;
  backups.reserve(3);
  for (std::size_t index = 0; index < 3; ++index) {
    backups.push_back(cluster_.get_disk(index).take_snapshot());
  }
  cluster_.run_for(200s);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster_.cut_power(index);
    cluster_.get_disk(index).restore_snapshot(*backups[index]);
    cluster_.start_server(index);
    cluster_.run_for(10s);
    for (const TestFile& file : files) ASSERT_GT(measure_age(index, file), 230s) << index;
  }
}

TEST_F(AgeMergerTest, WaitsForAPeerThatDoesNotAnswer) {
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.run_for(30s);
  for (const std::size_t index : {0U, 1U}) cluster_.cut_power(index);
  cluster_.run_for(200s);
  // Only catch-up's requests, which have a cursor, reach the replica with the highest age.
  cluster_.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    const auto* request = std::get_if<ChangesRequest>(&message.body);
    return to != 2 || request == nullptr || request->cursor != ChangeCursor();
  });
  for (const std::size_t index : {0U, 1U}) cluster_.start_server(index);
  cluster_.run_for(20s);
  EXPECT_LT(measure_age(0, file_), 60s);
  cluster_.set_filter({});
  cluster_.run_for(20s);
  EXPECT_GT(measure_age(0, file_), 265s);
}

TEST_F(AgeMergerTest, IgnoresTheAgeOfAnEarlierSave) {
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.run_for(200s);
  // Replica 2 keeps the first save, and answers.
  cluster_.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != 2 || std::holds_alternative<ChangesRequest>(message.body) ||
           std::holds_alternative<EpochsRequest>(message.body);
  });
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.cut_power(0);
  cluster_.start_server(0);
  ASSERT_TRUE(cluster_.wait_for_catch_up(0));
  cluster_.run_for(10s);
  EXPECT_GT(measure_age(2, file_), 200s);
  EXPECT_LT(measure_age(0, file_), 60s);
}

}  // namespace
}  // namespace haul::cluster::testing
