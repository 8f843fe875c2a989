// A truck that continues an upload whose committed prefix only the export target holds.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

constexpr std::uint64_t kPrefixSize = 200'000;

class EvictedPrefixTest : public ::testing::Test {
 protected:
  EvictedPrefixTest() {
    cluster_.upload_prefix(0, file_, kPrefixSize);
    cluster_.run_for(3s);
  }

  void evict_prefix(std::size_t index) {
    storage::Store& store = cluster_.get_store(index);
    store.set_export_reader([this](const auto&, auto offset, auto length, const auto& callback) {
      if (export_error_) return callback(make_error(*export_error_, "cannot read the object"));
      callback(file_.content.slice(offset, length));
    });
    ASSERT_TRUE(cluster_.wait_for_result<storage::UploadRecord>([&](const auto& callback) {
      cluster_.get_node(index);
      store.merge_state(file_.identity, {.generation = 1, .export_record = {{kPrefixSize, "key"}}},
                        callback);
    }));
    ASSERT_TRUE(cluster_.wait_for_result<storage::UploadRecord>([&](const auto& callback) {
      cluster_.get_node(index);
      store.drop_data(file_.identity, 1, /*only_if_exported=*/true, callback);
    }));
  }

  void evict_on_all_replicas() {
    cluster_.run_for(15s);  // Until the replicas have closed their writers.
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      evict_prefix(index);
      ASSERT_TRUE(cluster_.find_record(index, file_).is_evicted());
    }
  }

  // Sends the bytes after the prefix, and returns the writer's log after `duration`.
  const WriterLog& continue_upload(Duration duration) {
    const storage::WriterId writer_id = cluster_.open_writer(1, {file_.identity, 1, kPrefixSize});
    cluster_.append_range(writer_id, file_, kPrefixSize, file_.identity.size);
    cluster_.run_for(duration);
    return cluster_.get_log(writer_id);
  }

  bool has_generation_ended() { return cluster_.find_record(1, file_).state.ended_generation > 0; }

  TestCluster cluster_;
  TestFile file_ = make_test_file("file", 500'000);
  std::optional<ErrorCause> export_error_;
};

TEST_F(EvictedPrefixTest, EndsTheGenerationIfTheObjectIsMissing) {
  evict_on_all_replicas();
  export_error_ = ErrorCause::kFailed;
  EXPECT_FALSE(continue_upload(10s).is_completed);
  EXPECT_TRUE(has_generation_ended());
}

TEST_F(EvictedPrefixTest, KeepsTheGenerationWhileTheTargetIsDown) {
  evict_on_all_replicas();
  export_error_ = ErrorCause::kUnavailable;
  for (int attempt = 0; attempt < 12; ++attempt) EXPECT_FALSE(continue_upload(10s).is_completed);
  export_error_.reset();
  EXPECT_TRUE(continue_upload(10s).is_completed);
  EXPECT_FALSE(has_generation_ended());
}

// Servers 1 and 2 report their copies as unrepairable for bytes that follow the intact prefix.
TEST_F(EvictedPrefixTest, KeepsTheGenerationIfOnlyUncommittedBytesAreUnreadable) {
  const storage::WriterId writer_id = cluster_.open_writer(0, {file_.identity});
  cluster_.run_for(100ms);
  cluster_.isolate_servers({0});
  cluster_.append_range(writer_id, file_, kPrefixSize, 300'000);
  cluster_.run_for(10s);
  cluster_.get_disk(0).get_conditions().unreadable_offset = 250'000;
  cluster_.isolate_servers({});
  for (const std::size_t index : {1, 2}) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
  }
  cluster_.run_for(2min);
  for (const std::size_t index : {1, 2}) {
    ASSERT_GT(cluster_.get_node(index).get_status().counters.unrepairable_count, 0U);
    evict_prefix(index);
    ASSERT_TRUE(cluster_.find_record(index, file_).is_evicted());
  }
  // The truck repeats its request until its deadline of 60 s.
  bool is_completed = false;
  for (int attempt = 0; attempt < 6 && !is_completed; ++attempt) {
    is_completed = continue_upload(10s).is_completed;
  }
  EXPECT_TRUE(is_completed);
  EXPECT_FALSE(has_generation_ended());
}

}  // namespace
}  // namespace haul::cluster::testing
