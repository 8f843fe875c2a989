// Writes and reads without faults, and with servers that are down or slow.
#include <gtest/gtest.h>

#include "server/cluster/quorum/append_batcher.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

TEST(NodeTest, EveryServerAcceptsAndReturnsEveryTruck) {
  TestCluster cluster({.server_count = 5});
  std::vector<TestFile> files;
  for (const std::size_t size : {0U, 1U, 100'000U, 5'000'000U, 70'000U}) {
    files.push_back(make_test_file("file", size, size, fmt::format("truck-{}", size)));
    ASSERT_TRUE(cluster.upload_file(files.size() - 1, files.back()).is_completed) << size;
  }
  for (std::size_t entry = 0; entry < 5; ++entry) {
    for (const TestFile& file : files)
      EXPECT_TRUE(is_content(cluster.read_file(entry, file), file));
    EXPECT_EQ(cluster.list_uploads(entry).value().size(), files.size());
  }
  for (const TestFile& file : files) {
    const std::vector<std::size_t> replicas = cluster.get_replicas(file.key.truck);
    for (std::size_t index = 0; index < 5; ++index) {
      EXPECT_EQ(cluster.find_record(index, file).copy.is_verified(),
                std::ranges::count(replicas, index) == 1);
    }
  }
  EXPECT_TRUE(has_error(cluster.read_file(0, make_test_file("absent", 1)), ErrorCause::kNotFound));
}

TEST(NodeTest, ListsInPagesWithoutGapsOrRepeats) {
  TestCluster cluster({.server_count = 6});
  std::set<VersionKey> expected;
  for (std::size_t index = 0; index < 150; ++index) {
    const TestFile file = make_test_file(std::to_string(index), 10, 1, std::to_string(index % 11));
    ASSERT_TRUE(cluster.upload_file(index % 6, file).is_completed);
    expected.insert(file.key);
  }
  const auto entries = cluster.list_uploads(0, {.limit = 7}).value();
  EXPECT_TRUE(std::ranges::equal(entries, expected, {}, &catalog::CatalogEntry::key));
  EXPECT_EQ(cluster.list_uploads(1, {.truck = "3", .limit = 5}).value().size(), 14U);
}

TEST(NodeTest, OneSyncCommitsNothing) {
  TestCluster cluster;
  cluster.get_disk(1).get_conditions().is_blocked = true;
  cluster.get_disk(2).get_conditions().is_blocked = true;
  const TestFile file = make_test_file("file", 200'000);
  const WriterLog log = cluster.upload_file(0, file);
  EXPECT_EQ(log.committed_offset, 0U);
  EXPECT_TRUE(log.failure.value().should_reopen);
  EXPECT_EQ(log.unreleased_bytes, 0U);
  EXPECT_TRUE(cluster.find_record(0, file).copy.is_verified());
}

TEST(NodeTest, ResumesOnAnotherServerAfterTheEntryServerDies) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 1'000'000);
  ASSERT_EQ(cluster.upload_prefix(0, file, 400'000).committed_offset, 400'000U);
  cluster.cut_power(0);
  EXPECT_TRUE(is_prefix(cluster.read_file(2, file), file, 400'000));
  const TimePoint start = cluster.get_time();
  EXPECT_EQ(cluster.upload_prefix(1, file, 0).opened.value().committed_offset, 400'000U);
  EXPECT_TRUE(cluster.upload_file(1, file).is_completed);
  EXPECT_LT(cluster.get_time() - start, 100ms);
}

TEST(NodeTest, BlockedReplicaCostsNoLatencyAndBoundedMemory) {
  TestCluster cluster({.node = {.max_peer_unacknowledged_bytes = 512 * kKibibyte,
                                .max_replica_buffered_bytes = 2 * kMebibyte}});
  const auto time_upload = [&](const TestFile& file) {
    const TimePoint start = cluster.get_time();
    const ingest::WriterId writer = cluster.open_writer(0, file);
    for (std::uint64_t offset = 0; offset < file.seal.size; offset += 500'000) {
      cluster.append_range(writer, file, offset, offset + 500'000);
      EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(writer).unreleased_bytes == 0; }));
    }
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(writer).is_completed; }));
    return cluster.get_time() - start;
  };
  const Duration healthy_time = time_upload(make_test_file("first", 6'000'000));
  cluster.get_disk(2).get_conditions().is_blocked = true;
  const TestFile file = make_test_file("second", 6'000'000);
  EXPECT_LT(time_upload(file), healthy_time * 1.2);
  EXPECT_LT(cluster.get_node(2).get_status().buffered_bytes, 3 * kMebibyte);

  cluster.get_disk(2).get_conditions().is_blocked = false;
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.find_record(2, file).copy.is_verified());
}

TEST(NodeTest, BlockedReplicaRefusesChangesBeyondItsMemoryAndRepairsThemLater) {
  constexpr std::size_t kMaxPendingCount = 64;
  TestCluster cluster({.node = {.max_replica_buffered_bytes = kMaxPendingCount * 4 * kKibibyte}});
  std::set<OperationId> refused_writes;
  std::set<OperationId> refused_merges;
  cluster.set_filter([&](std::size_t from, std::size_t, const PeerMessage& message) {
    const auto* status = std::get_if<WriteStatus>(&message.body);
    const auto* reply = std::get_if<SyncReply>(&message.body);
    if (from == 2 && status != nullptr && status->refusal)
      refused_writes.insert(message.operation_id);
    if (from == 2 && reply != nullptr && reply->failure)
      refused_merges.insert(message.operation_id);
    return true;
  });
  cluster.get_disk(2).get_conditions().is_blocked = true;
  std::vector<TestFile> files;
  for (std::size_t index = 0; index < 5 * kMaxPendingCount; ++index) {
    files.push_back(make_test_file(std::to_string(index), 10));
    ASSERT_TRUE(cluster.upload_file(0, files.back()).is_completed);
  }
  for (const TestFile& file : files) {
    ASSERT_TRUE(cluster.wait_for_result<void>([&](auto done) {
      cluster.get_node(0).commit_state(file.key, {.archived_attempt = file.attempt}, done);
    }));
  }
  cluster.run_for(1s);
  EXPECT_GE(refused_writes.size(), files.size() - kMaxPendingCount);
  EXPECT_GE(refused_merges.size(), files.size() - kMaxPendingCount);

  cluster.get_disk(2).get_conditions().is_blocked = false;
  cluster.run_for(30s);
  for (const TestFile& file : files) {
    const storage::UploadRecord record = cluster.find_record(2, file);
    EXPECT_TRUE(record.copy.is_verified());
    EXPECT_EQ(record.state.archived_attempt, file.attempt);
  }
}

TEST(NodeTest, AReplicaReadsForAPeerWithinAWindowAndIgnoresDuplicates) {
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", storage::kMaxReadSize);
  const std::vector<std::size_t> replicas = cluster.get_replicas("truck");
  const std::size_t entry = 0 + 1 + 2 + 3 - replicas[0] - replicas[1] - replicas[2];
  ASSERT_TRUE(cluster.upload_file(replicas[0], file).is_completed);
  cluster.run_for(1s);
  const catalog::CatalogEntry version =
      cluster
          .wait_for_result<catalog::CatalogEntry>([&](auto done) {
            cluster.get_node(entry).get_catalog().find_version({{"truck", "file"}}, done);
          })
          .value();
  // The filter keeps the replies, as the queue of a slow connection does.
  std::vector<SharedBytes> queued_replies;
  std::size_t reply_count = 0;
  const auto queue_reply = [&](std::size_t, std::size_t, const PeerMessage& message) {
    const auto* reply = std::get_if<ReadReply>(&message.body);
    if (reply != nullptr) queued_replies.push_back(reply->data);
    reply_count += reply != nullptr ? 1 : 0;
    return true;
  };
  cluster.set_filter(queue_reply);
  constexpr std::size_t kReadCount = 40;
  std::size_t answered_count = 0;
  for (std::size_t index = 0; index < kReadCount; ++index) {
    cluster.get_node(entry).get_catalog().read_data(
        version, 0, [&](const Expected<SharedBytes>& data) { answered_count += data ? 1 : 0; });
  }
  cluster.run_for(100ms);
  EXPECT_EQ(queued_replies.size(), 2 * 8U);
  // Each loss of frames makes the entry server repeat its requests.
  for (int round = 0; round < 3; ++round) {
    cluster.isolate_servers({entry});
    cluster.get_node(entry).get_catalog().find_version({{"truck", "file"}}, [](const auto&) {});
    cluster.run_for(10ms);
    cluster.set_filter(queue_reply);
    cluster.get_node(entry).get_catalog().list_uploads({}, [](const auto&) {});
    cluster.run_for(100ms);
  }
  EXPECT_GT(cluster.get_node(entry).get_status().counters.link_reset_count, 0U);
  EXPECT_TRUE(cluster.run_until([&] {
    queued_replies.clear();
    return answered_count == kReadCount;
  }));
  cluster.run_for(1s);
  EXPECT_EQ(reply_count, kReadCount);
}

TEST(NodeTest, LaggingReplicaTakesOverWhenAnotherDies) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 3'000'000);
  cluster.isolate_servers({2});
  const ingest::WriterId writer = cluster.open_writer(0, file);
  cluster.append_range(writer, file, 0, 2'000'000);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_log(writer).committed_offset == 2'000'000; }));
  cluster.isolate_servers({1});
  cluster.append_range(writer, file, 2'000'000, 3'000'000);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(writer).is_completed; }, 1s));
}

TEST(NodeTest, CompletesThroughLossAndDuplication) {
  TestCluster cluster({.server_count = 4});
  cluster.set_loss_probability(0.1);
  for (std::size_t index = 0; index < 20; ++index) {
    const TestFile file = make_test_file("file", 700'000, index, std::to_string(index));
    ASSERT_TRUE(cluster.upload_file(index % 4, file).is_completed) << index;
    EXPECT_TRUE(is_content(cluster.read_file(0, file), file));
  }
}

TEST(NodeTest, SmallFileTakesOneMessageToEachReplicaAndOneBack) {
  TestCluster cluster({.spare_count = 1});
  std::size_t request_count = 0;
  std::size_t status_count = 0;
  cluster.set_filter([&](std::size_t, std::size_t, const PeerMessage& message) {
    const auto* request = std::get_if<WriteRequest>(&message.body);
    request_count += request != nullptr && !request->is_last ? 1 : 0;
    status_count += std::holds_alternative<WriteStatus>(message.body) ? 1 : 0;
    return true;
  });
  const WriterLog log = cluster.upload_file(3, make_test_file("file", 2000));
  EXPECT_EQ(log.opened.value().committed_offset, 0U);
  EXPECT_TRUE(log.is_completed);
  cluster.run_for(1s);
  EXPECT_EQ(request_count, 3U);
  EXPECT_EQ(status_count, 3U);
}

TEST(NodeTest, RepeatsNoRequestToSlowReplicas) {
  TestCluster cluster;
  for (std::size_t index = 0; index < 3; ++index)
    cluster.get_disk(index).get_conditions().sync_latency = 3s;
  std::size_t request_count = 0;
  cluster.set_filter([&](std::size_t, std::size_t, const PeerMessage& message) {
    const auto* request = std::get_if<WriteRequest>(&message.body);
    request_count += request != nullptr && !request->is_last ? 1 : 0;
    return true;
  });
  EXPECT_TRUE(cluster.upload_file(0, make_test_file("file", 2000)).is_completed);
  EXPECT_EQ(request_count, 2U);
}

TEST(NodeTest, FileOfAnotherTruckOvertakesAFlood) {
  TestCluster cluster;
  std::vector<ingest::WriterId> flood;
  for (int index = 0; index < 2000; ++index) {
    const TestFile file =
        make_test_file(std::to_string(index), 10, 1, fmt::format("flood-{}", index % 4));
    cluster.append_range(flood.emplace_back(cluster.open_writer(0, file)), file, 0, 10);
  }
  const auto count_completions = [&] {
    return std::ranges::count_if(
        flood, [&](ingest::WriterId id) { return cluster.get_log(id).is_completed; });
  };
  ASSERT_TRUE(cluster.upload_file(0, make_test_file("file", 10)).is_completed);
  EXPECT_LT(count_completions(), 200);
  cluster.run_for(1s);
  EXPECT_EQ(count_completions(), 2000);
}

TEST(NodeTest, SlowWritersOfABusyServerShareFramesAndCommitWithinOneDelay) {
  TestCluster cluster;
  std::vector<std::pair<ingest::WriterId, TestFile>> writers;
  for (int index = 0; index < 200; ++index) {
    const TestFile file = make_test_file("file", 100'000, 1, std::to_string(index));
    writers.emplace_back(cluster.open_writer(0, file), file);
  }
  cluster.run_for(1s);
  const std::uint64_t frame_count = cluster.get_node(0).get_status().counters.sent_frame_count;
  AppendBatcher batcher(kGibibyte, 1, [&](ingest::IngestRequest request) {
    const auto* append = std::get_if<ingest::AppendRequest>(&request.body);
    if (append != nullptr) cluster.append_data(request.writer_id, *append);
  });
  for (const auto& [writer, file] : writers)
    batcher.handle_request({}, {writer, ingest::OpenRequest{}});
  for (std::size_t index = 0; index < writers.size() + AppendBatcher::kMaxDelay / 1ms + 20;
       ++index) {
    if (index < writers.size()) {
      const auto& [writer, file] = writers[index];
      batcher.handle_request(cluster.get_time(),
                             {writer, ingest::AppendRequest{0, file.content.slice(0, 1000)}});
    }
    batcher.process(cluster.get_time());
    cluster.run_for(1ms);
  }
  for (const auto& [writer, file] : writers)
    EXPECT_EQ(cluster.get_log(writer).committed_offset, 1000U);
  EXPECT_LT(cluster.get_node(0).get_status().counters.sent_frame_count - frame_count, 30U);
}

TEST(NodeTest, ReplicaThatLagsBrieflyNeedsNoRepair) {
  TestCluster cluster({.node = {.max_peer_unacknowledged_bytes = 512 * kKibibyte}});
  cluster.set_send_delay(2, 50ms);
  const TestFile file = make_test_file("file", 6'000'000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  EXPECT_FALSE(cluster.find_record(2, file).copy.is_verified());
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.find_record(2, file).copy.is_verified());
  EXPECT_EQ(cluster.get_node(2).get_status().counters.repaired_byte_count, 0U);
}

TEST(NodeTest, SingleServerIsAReplicaSetOfOne) {
  TestCluster cluster({.server_count = 1});
  const TestFile file = make_test_file("file", 500'000);
  const upload::Ordinal ordinal = cluster.reserve_ordinal(0, {"truck", "file"}).value();
  ASSERT_EQ(cluster.upload_prefix(0, file, 200'000, ordinal).committed_offset, 200'000U);
  cluster.cut_power(0);
  cluster.start_server(0);
  EXPECT_TRUE(is_prefix(cluster.read_file(0, file), file, 200'000));
  EXPECT_GT(cluster.reserve_ordinal(0, {"truck", "file"}).value(), ordinal);
  EXPECT_EQ(cluster.upload_prefix(0, file, 0).opened.value().committed_offset, 200'000U);
  EXPECT_TRUE(cluster.upload_file(0, file).is_completed);
  EXPECT_TRUE(is_content(cluster.read_file(0, file), file));
  EXPECT_TRUE(cluster.remove_file(0, file));
  EXPECT_TRUE(cluster.list_uploads(0).value().empty());
  EXPECT_EQ(cluster.get_frame_count(), 0U);
}

TEST(NodeTest, OneFullDiskIsToleratedAndTwoRefuse) {
  TestCluster cluster;
  cluster.get_disk(1).get_conditions().capacity_bytes = kMebibyte;
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.upload_file(1, make_test_file("first", 3'000'000)).is_completed);
  cluster.get_disk(2).get_conditions().capacity_bytes = 4 * kMebibyte;
  cluster.run_for(5s);
  const ingest::FailedReply failure =
      cluster.upload_file(0, make_test_file("second", 3'000'000)).failure.value();
  EXPECT_EQ(failure.error.cause, ErrorCause::kNoSpace);
  EXPECT_FALSE(failure.should_reopen);
}

TEST(NodeTest, EmptyFileCompletesBesideAReplicaThatRefusesIt) {
  TestCluster cluster;
  cluster.get_disk(1).get_conditions().sync_latency = 500ms;
  cluster.get_disk(2).get_conditions().write_failure_probability = 1;
  EXPECT_TRUE(cluster.upload_file(0, make_test_file("empty", 0)).is_completed);
}

TEST(NodeTest, OversizedUploadIsRefusedPermanently) {
  TestCluster cluster({.store = {.max_upload_bytes = 1000}});
  const WriterLog log = cluster.upload_file(0, make_test_file("file", 1001));
  EXPECT_EQ(log.failure.value().error.cause, ErrorCause::kLimitExceeded);
}

TEST(NodeTest, ExportRecordNeedsTwoReplicas) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 1000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  const auto replicate = [&] {
    return cluster.wait_for_result<void>([&](auto callback) {
      const storage::ExportRecord object{
          .key = "key", .attempt = {cluster.take_ordinal()}, .size = 1000};
      cluster.get_node(0).commit_state(file.key, {.exports = {object}}, callback);
    });
  };
  cluster.isolate_servers({0});
  EXPECT_TRUE(has_error(replicate(), ErrorCause::kUnavailable));
  cluster.isolate_servers({1});
  EXPECT_TRUE(replicate());
  EXPECT_EQ(cluster.list_uploads(2).value().at(0).export_key, "key");
  EXPECT_EQ(cluster.get_node(cluster.get_replicas("truck")[0]).get_replica_rank("truck"), 0U);
}

TEST(NodeTest, IdleTrafficIsLinearInTheServerCount) {
  const auto count_frames_per_server = [](std::size_t server_count) {
    TestCluster cluster({.server_count = server_count, .partition_count = 512});
    cluster.run_for(1s);
    const std::uint64_t initial_count = cluster.get_frame_count();
    cluster.run_for(20s);
    return static_cast<double>(cluster.get_frame_count() - initial_count) /
           static_cast<double>(server_count);
  };
  EXPECT_LE(count_frames_per_server(24), count_frames_per_server(6) * 1.1);
}

}  // namespace
}  // namespace haul::cluster::testing
