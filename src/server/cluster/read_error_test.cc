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
  EXPECT_TRUE(is_content(cluster_.read_local_copy(0, file_), file_));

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
  EXPECT_TRUE(is_prefix(cluster_.read_local_copy(0, file_), file_, 300'001));
  upload_to_all_replicas();
  EXPECT_TRUE(is_content(cluster_.read_local_copy(0, file_), file_));
}

TEST_F(ReadErrorTest, RepairsAPrefixWhoseWriterStaysOpen) {
  cluster_.append_range(cluster_.open_writer(0, file_), file_, 0, 300'000);
  cluster_.run_for(3s);
  ASSERT_TRUE(cluster_.get_disk(1).flip_bit("data-"));
  EXPECT_FALSE(cluster_.read_local_copy(1, file_));
  cluster_.run_for(10s);
  EXPECT_TRUE(is_prefix(cluster_.read_local_copy(1, file_), file_, 300'000));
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
  EXPECT_TRUE(is_content(cluster_.read_local_copy(0, file_), file_));
}

TEST_F(ReadErrorTest, FetchesNothingAfterOneFailedRead) {
  upload_to_all_replicas();
  const std::uint64_t repaired_byte_count = get_repaired_byte_count(0);
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  EXPECT_FALSE(cluster_.read_local_copy(0, file_));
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
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(20s);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(is_content(cluster_.read_local_copy(index, file_), file_)) << index;
  }
}

TEST(SingleServerReadErrorTest, AStreamWaitsForTheEndOfALongError) {
  TestCluster cluster({.server_count = 1, .store = {.is_single_server = true}});
  const TestFile file = make_test_file("stream", 500'000);
  const upload::Ordinal ordinal = cluster.take_ordinal();
  ASSERT_EQ(cluster.upload_prefix(0, file, 300'000, ordinal).committed_offset, 300'000U);
  cluster.get_disk(0).get_conditions().unreadable_offset = 0;
  EXPECT_FALSE(cluster.read_local_copy(0, file));
  cluster.run_for(20s);
  const auto reopen_stream = [&] {
    const ingest::WriterId writer_id = cluster.open_writer(0, file, ordinal);
    cluster.run_until([&] { return cluster.get_log(writer_id).opened.has_value(); });
    cluster.get_node(0).handle_request({writer_id, ingest::CloseRequest{}});
    return cluster.get_log(writer_id).opened.value();
  };
  const ingest::OpenedReply during_error = reopen_stream();
  EXPECT_EQ(during_error.resume_offset, 0U);
  EXPECT_TRUE(during_error.may_restore_prefix);
  cluster.get_disk(0).get_conditions() = {};
  cluster.run_for(11s);  // The scrub reads damaged copies again every 10 s.
  EXPECT_EQ(reopen_stream().resume_offset, 300'000U);
}

class UnreadablePrefixTest : public ReadErrorTest {
 protected:
  // Only server 0 holds the prefix, so it was never committed.
  UnreadablePrefixTest() {
    const ingest::WriterId writer_id = cluster_.open_writer(0, file_);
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
    EXPECT_TRUE(is_content(cluster_.read_local_copy(index, file_), file_)) << index;
  }
}

TEST_F(UnreadablePrefixTest, IsStillReplicatedOnceTheErrorEnds) {
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  cluster_.isolate_servers({});
  cluster_.run_for(5min);
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(20s);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(is_prefix(cluster_.read_local_copy(index, file_), file_, 300'000)) << index;
  }
}

// Two faults: of the two disks that hold a commit, one is wiped and the other cannot read it.
TEST_F(ReadErrorTest, CommittedPrefixIsNeverShorterWhileItsLastCopyIsUnreadable) {
  cluster_.isolate_servers({2});
  cluster_.upload_prefix(0, file_, 300'000);
  cluster_.get_disk(0).get_conditions().unreadable_offset = 100'000;
  cluster_.wipe_server(1);
  cluster_.isolate_servers({});
  cluster_.run_for(2min);
  const catalog::CatalogEntry entry = cluster_.list_uploads(1).value().at(0);
  EXPECT_EQ(entry.committed_offset, 300'000U);
  EXPECT_FALSE(entry.is_replicated);
  EXPECT_TRUE(has_error(cluster_.read_file(1, file_), ErrorCause::kUnavailable));
  cluster_.get_disk(0).get_conditions() = {};
  cluster_.run_for(20s);
  EXPECT_TRUE(is_prefix(cluster_.read_file(1, file_), file_, 300'000));
}

TEST_F(ReadErrorTest, RepairsCopiesThatAreAllDamagedInDifferentExtents) {
  for (std::size_t index = 0; index < 3; ++index) {
    // Each replica gets its damage while the file is longer than it was for the previous one.
    const std::uint64_t size = std::array{1000U, 30'000U, 500'000U}[index];
    ASSERT_EQ(cluster_.upload_prefix(0, file_, size - 1).committed_offset, size - 1);
    cluster_.run_for(500ms);
    ASSERT_TRUE(cluster_.get_disk(index).fail_sector("data-"));
  }
  EXPECT_TRUE(is_prefix(cluster_.read_file(0, file_), file_, 499'999));
  cluster_.run_for(1min);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_GT(get_repaired_byte_count(index), 0U) << index;
    EXPECT_TRUE(is_prefix(cluster_.read_local_copy(index, file_), file_, 499'999)) << index;
  }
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
    const auto bytes = cluster.wait_for_result<SharedBytes>(
        [&](const auto& callback) { cluster.get_store(0).read_copy(file.key, 0, callback); });
    ASSERT_TRUE(bytes) << to_seconds(delay);
    EXPECT_TRUE(std::ranges::equal(bytes->view, file.content.view));
  }
}

// A writer appends the last byte of a file, and the quorum needs a replica with a slow disk.
class SlowReadBackTest : public ReadErrorTest {
 protected:
  void SetUp() override {
    file_ = make_test_file("file", 20 * kMebibyte);
    const std::uint64_t prefix_size = file_.seal.size - 1;
    cluster_.upload_prefix(0, file_, prefix_size, ordinal_);
    cluster_.run_for(10s);
    cluster_.cut_power(2);
    cluster_.get_disk(1).get_conditions().bytes_per_second = kMebibyte / 2.0;
    writer_id_ = cluster_.open_writer(0, file_, ordinal_);
    ASSERT_TRUE(
        cluster_.run_until([&] { return cluster_.get_log(writer_id_).opened.has_value(); }));
    cluster_.append_range(writer_id_, file_, prefix_size, file_.seal.size);
  }

  void wait_for_progress_reports() {
    for (int count = 0; count < 3; ++count) {
      const std::uint64_t size = cluster_.get_log(writer_id_).checked_size;
      ASSERT_TRUE(cluster_.run_until(
          [&] { return cluster_.get_log(writer_id_).checked_size > size; }, 15s));
    }
  }

  const upload::Ordinal ordinal_ = cluster_.take_ordinal();
  ingest::WriterId writer_id_{};
};

TEST_F(SlowReadBackTest, AWriterLearnsTheProgressOfAReadBackThatTheQuorumNeeds) {
  ASSERT_NO_FATAL_FAILURE(wait_for_progress_reports());
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.get_log(writer_id_).is_completed; }));
}

TEST_F(SlowReadBackTest, AWriterThatOpensDuringAReadBackLearnsItsProgress) {
  cluster_.run_for(3s);
  cluster_.get_node(0).handle_request({writer_id_, ingest::CloseRequest{}});
  writer_id_ = cluster_.open_writer(1, file_, ordinal_);
  ASSERT_NO_FATAL_FAILURE(wait_for_progress_reports());
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.get_log(writer_id_).opened.has_value(); }));
}

}  // namespace
}  // namespace haul::cluster::testing
