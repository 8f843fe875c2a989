// Disks that cannot read stored data, temporarily or permanently.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class ReadErrorTest : public ::testing::Test {
 protected:
  void upload_to_all_replicas() {
    ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
    cluster_.run_for(3s);
  }

  // From that server's disk alone.
  Expected<Buffer> read_local_copy(std::size_t index) {
    Buffer content;
    while (content.size() < cluster_.find_record(index, file_).stored_size) {
      const auto bytes = cluster_.wait_for_result<SharedBytes>([&](const auto& callback) {
        cluster_.get_node(index);
        cluster_.get_store(index).read_record_data(file_.identity, 1, content.size(), callback);
      });
      HAUL_TRY(bytes);
      Encoder(content).write_raw(bytes->view);
    }
    return content;
  }

  std::uint64_t get_damaged_count(std::size_t index) {
    return cluster_.get_store(index).get_statistics().damaged_upload_count;
  }
  std::uint64_t get_repaired_byte_count(std::size_t index) {
    return cluster_.get_node(index).get_status().counters.repaired_byte_count;
  }

  TestCluster cluster_;
  TestFile file_ = make_test_file("file", 500'000);
};

TEST_F(ReadErrorTest, ScrubFindsBadSectorsAndRepairReplacesThem) {
  file_ = make_test_file("file", 9'000'001);
  upload_to_all_replicas();
  const std::uint64_t used_bytes = cluster_.get_disk(0).get_used_bytes();
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(cluster_.get_disk(0).fail_sector("data-"));
  cluster_.run_for(30s);
  EXPECT_EQ(get_damaged_count(0), 0U);
  EXPECT_LT(cluster_.get_disk(0).get_used_bytes(), used_bytes + 500'000);
  cluster_.cut_power(0);
  cluster_.start_server(0);
  EXPECT_TRUE(is_content(read_local_copy(0), file_));

  ASSERT_TRUE(cluster_.remove_file(1, file_));
  cluster_.run_for(5s);
  EXPECT_LT(cluster_.get_disk(0).get_used_bytes(), 1'000'000U);
}

TEST_F(ReadErrorTest, RepairsAPrefixAndTheUploadCompletes) {
  cluster_.upload_prefix(0, file_, 300'001);
  cluster_.run_for(3s);
  ASSERT_TRUE(cluster_.get_disk(0).fail_sector("data-"));
  EXPECT_TRUE(is_prefix(cluster_.read_file(0, file_), file_, 300'001));
  cluster_.run_for(3s);
  EXPECT_TRUE(is_prefix(read_local_copy(0), file_, 300'001));
  upload_to_all_replicas();
  EXPECT_TRUE(is_content(read_local_copy(0), file_));
}

TEST_F(ReadErrorTest, ReportsTheCopyAsDamagedUntilAnotherReplicaAnswers) {
  upload_to_all_replicas();
  cluster_.isolate_servers({0});
  ASSERT_TRUE(cluster_.get_disk(0).fail_sector("data-"));
  cluster_.run_for(1min);
  EXPECT_EQ(get_damaged_count(0), 1U);
  cluster_.isolate_servers({});
  cluster_.run_for(1min);
  EXPECT_EQ(get_damaged_count(0), 0U);
  EXPECT_TRUE(is_content(read_local_copy(0), file_));
}

TEST_F(ReadErrorTest, FetchesNothingAfterOneFailedRead) {
  upload_to_all_replicas();
  const std::uint64_t repaired_byte_count = get_repaired_byte_count(0);
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  EXPECT_FALSE(read_local_copy(0));
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(5s);
  EXPECT_EQ(get_repaired_byte_count(0), repaired_byte_count);
  EXPECT_EQ(get_damaged_count(0), 0U);
}

TEST_F(ReadErrorTest, LongTransientErrorKeepsTheOnlyCopy) {
  upload_to_all_replicas();
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  // Until here a replacement is fetched, and cannot be read back.
  cluster_.run_for(20s);
  for (const std::size_t index : {1, 2}) {
    cluster_.wipe_server(index);
    ASSERT_TRUE(cluster_.wait_for_catch_up(index));
  }
  cluster_.run_for(2min);
  EXPECT_TRUE(has_error(cluster_.read_file(1, file_), ErrorCause::kUnavailable));
  EXPECT_FALSE(cluster_.upload_prefix(1, file_, 0).opened);
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(20s);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(is_content(read_local_copy(index), file_)) << index;
  }
}

class UnreadablePrefixTest : public ReadErrorTest {
 protected:
  // Only server 0 holds the prefix, so it was never committed.
  UnreadablePrefixTest() {
    const storage::WriterId writer_id = cluster_.open_writer(0, {file_.identity});
    cluster_.run_for(100ms);
    cluster_.isolate_servers({0});
    cluster_.append_range(writer_id, file_, 0, 300'000);
    cluster_.run_for(10s);
  }
};

TEST_F(UnreadablePrefixTest, DoesNotBlockTheTruck) {
  ASSERT_TRUE(cluster_.get_disk(0).fail_sector("data-"));
  cluster_.isolate_servers({});
  cluster_.run_for(5s);
  // After a restart a server cannot know that it never acknowledged those bytes.
  for (const std::size_t index : {1, 2}) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
  }
  cluster_.run_for(1min);
  EXPECT_TRUE(cluster_.list_uploads(1));
  upload_to_all_replicas();
  cluster_.run_for(2min);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(is_content(read_local_copy(index), file_)) << index;
  }
}

TEST_F(UnreadablePrefixTest, IsStillReplicatedOnceTheErrorEnds) {
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  cluster_.isolate_servers({});
  cluster_.run_for(5min);
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(20s);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(is_prefix(read_local_copy(index), file_, 300'000)) << index;
  }
}

// Two faults: of the two disks that hold a commit, one is wiped and the other cannot read it.
TEST_F(ReadErrorTest, CommittedPrefixIsUnlistedOnlyWhileItsLastCopyIsUnreadable) {
  cluster_.isolate_servers({2});
  cluster_.upload_prefix(0, file_, 300'000);
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  cluster_.wipe_server(1);
  cluster_.isolate_servers({});
  cluster_.run_for(2min);
  const auto entries = cluster_.list_uploads(1);
  ASSERT_TRUE(entries);
  for (const storage::CatalogEntry& entry : *entries) EXPECT_EQ(entry.committed_offset, 0U);
  // A truck that knows of the commit waits, and ends no generation.
  const storage::WriterId writer_id = cluster_.open_writer(1, {file_.identity, 1, 300'000});
  cluster_.run_for(20s);
  EXPECT_FALSE(cluster_.get_log(writer_id).opened);
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(20s);
  EXPECT_TRUE(is_prefix(cluster_.read_file(1, file_), file_, 300'000));
}

TEST_F(ReadErrorTest, KeepsTheExtentIfAReplicaSendsOtherBytes) {
  upload_to_all_replicas();
  ASSERT_TRUE(cluster_.get_disk(0).fail_sector("data-"));
  cluster_.get_store(0).set_replica_reader(
      [&](const auto&, auto, auto, const auto& callback) {
        callback(SharedBytes::take(Buffer(file_.identity.size)));
      },
      kMebibyte);
  cluster_.run_for(1min);
  EXPECT_TRUE(has_error(read_local_copy(0), ErrorCause::kUnavailable));
  EXPECT_EQ(get_damaged_count(0), 1U);
}

TEST(ReadErrorCrashTest, PowerLossAtAnyTimeOfTheRepairKeepsTheCopy) {
  const TestFile file = make_test_file("file", 20'000);
  for (Duration delay = 999ms; delay < 1006ms; delay += 250us) {
    TestCluster cluster;
    ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.get_disk(0).fail_sector("data-"));
    ASSERT_TRUE(is_content(cluster.read_file(0, file), file));
    cluster.run_for(delay);
    cluster.cut_power(0);
    cluster.start_server(0);
    cluster.run_for(15s);
    const storage::StorageStatistics statistics = cluster.get_store(0).get_statistics();
    EXPECT_EQ(statistics.checksum_failure_count + statistics.damaged_upload_count, 0U);
    const auto bytes = cluster.wait_for_result<SharedBytes>([&](const auto& callback) {
      cluster.get_node(0);
      cluster.get_store(0).read_record_data(file.identity, 1, 0, callback);
    });
    ASSERT_TRUE(bytes) << to_seconds(delay);
    EXPECT_TRUE(std::ranges::equal(bytes->view, file.content.view));
  }
}

}  // namespace
}  // namespace haul::cluster::testing
