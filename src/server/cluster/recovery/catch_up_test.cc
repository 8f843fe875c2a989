// Restarts with an intact, an empty, an old and a damaged disk.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class CatchUpTest : public ::testing::Test {
 protected:
  void upload_without(std::size_t isolated, const TestFile& file) {
    cluster_.isolate_servers({isolated});
    ASSERT_TRUE(cluster_.upload_file((isolated + 1) % 3, file).is_completed);
  }

  void restore_disk(std::size_t index, const storage::DiskImage& image) {
    cluster_.cut_power(index);
    cluster_.get_disk(index).restore_snapshot(image);
    cluster_.start_server(index);
  }

  TestCluster cluster_;
  const TestFile file_ = make_test_file("file", 500'000);
};

TEST_F(CatchUpTest, WipedReplicaAndLaggingReplicaDoNotReportAbsence) {
  upload_without(2, file_);
  cluster_.isolate_servers({0});
  cluster_.wipe_server(1);
  EXPECT_TRUE(has_error(cluster_.read_file(1, file_), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(cluster_.list_uploads(2), ErrorCause::kUnavailable));
  EXPECT_FALSE(cluster_.upload_file(2, file_).opened);

  cluster_.isolate_servers({});
  EXPECT_TRUE(is_content(cluster_.read_file(2, file_), file_));
  cluster_.run_for(5s);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(cluster_.find_record(index, file_).copy.is_verified()) << index;
  }
}

TEST_F(CatchUpTest, CaughtUpReplicaWithoutTheBytesDoesNotLowerTheOffset) {
  cluster_.isolate_servers({2});
  ASSERT_EQ(cluster_.upload_prefix(0, file_, 300'000).committed_offset, 300'000U);
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ReadReply>(message.body);
  });
  cluster_.wipe_server(1);
  ASSERT_TRUE(cluster_.wait_for_catch_up(1));
  cluster_.isolate_servers({0});
  EXPECT_TRUE(has_error(cluster_.read_file(2, file_), ErrorCause::kUnavailable));
  cluster_.isolate_servers({});
  EXPECT_TRUE(is_prefix(cluster_.read_file(2, file_), file_, 300'000));
}

TEST_F(CatchUpTest, WriterDoesNotOpenBelowTheCommitWhileItsOnlySourceIsSilent) {
  cluster_.isolate_servers({2});
  ASSERT_EQ(cluster_.upload_prefix(0, file_, 300'000).committed_offset, 300'000U);
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ReadReply>(message.body);
  });
  cluster_.run_for(3s);
  cluster_.cut_power(1);
  const ingest::WriterId writer = cluster_.open_writer(2, file_);
  cluster_.run_for(200ms);
  cluster_.isolate_servers({0});
  cluster_.run_for(1500ms);
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_log(writer).opened.has_value(); }));
  EXPECT_EQ(cluster_.get_log(writer).opened.value().committed_offset, 300'000U);
}

TEST_F(CatchUpTest, WriterDoesNotOpenAtTheSizeOfAReplicaThatRefusesWrites) {
  cluster_.get_disk(2).get_conditions().capacity_bytes = 1;
  cluster_.run_for(10s);
  ASSERT_EQ(cluster_.upload_prefix(0, file_, 300'000).committed_offset, 300'000U);
  cluster_.cut_power(1);
  cluster_.run_for(1s);
  EXPECT_FALSE(cluster_.upload_prefix(0, file_, 0).opened);
  cluster_.start_server(1);
  ASSERT_TRUE(cluster_.wait_for_catch_up(0));
  EXPECT_EQ(cluster_.upload_prefix(0, file_, 0).opened.value().committed_offset, 300'000U);
}

TEST_F(CatchUpTest, RefilledHostRestartsWithTheMarkerOfAnotherInstallation) {
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.get_node_config().previous_cluster_id = ClusterId{1};
  cluster_.wipe_server(2);
  cluster_.run_for(5s);
  for (const std::uint8_t id_byte : {1, 2}) {
    cluster_.get_node_config().previous_cluster_id = ClusterId{id_byte};
    cluster_.cut_power(2);
    cluster_.start_server(2);
    cluster_.run_for(5s);
    EXPECT_EQ(cluster_.list_uploads(0).has_value(), id_byte == 1);
  }
}

// Gives the spares a map that has them as members. Returns a saved file that it assigns to them.
TestFile append_spares(TestCluster& cluster, std::size_t new_count) {
  ClusterMap map = cluster.get_map();
  ++map.version;
  map.cluster_id = cluster.get_node(0).get_cluster_id();
  for (std::size_t index = 3; index < 3 + new_count; ++index) {
    cluster.cut_power(index);
    map.servers.push_back(cluster.make_entry(index));
  }
  cluster.publish_map(map, {0, 1, 2});
  TestFile file;
  for (int number = 0; std::ranges::min(cluster.get_replicas(file.key.truck)) < 3 || number == 0;
       ++number) {
    file = make_test_file("file", 1000, 1, fmt::format("truck-{}", number));
  }
  EXPECT_TRUE(cluster.upload_file(0, file).is_completed);
  return file;
}

TEST(StaticMapTest, AppendedServersFormNoSecondCluster) {
  for (const std::size_t new_count : {3, 4}) {
    TestCluster cluster({.spare_count = new_count, .partition_count = 256});
    const TestFile file = append_spares(cluster, new_count);
    for (std::size_t index = 3; index < 3 + new_count; ++index) cluster.wipe_server(index);
    cluster.run_for(10s);
    EXPECT_TRUE(has_error(cluster.read_file(3, file), ErrorCause::kUnavailable));
    EXPECT_FALSE(cluster.upload_file(3, file).is_completed);
    EXPECT_TRUE(is_content(cluster.read_file(0, file), file));
  }
}

// An expected failure: journal/bugs/enlarged_map_splits_cluster.md.
TEST(StaticMapTest, AppendedMajorityThatReachesNoOldServerDeniesNoFile) {
  TestCluster cluster({.spare_count = 6, .partition_count = 256});
  const TestFile file = append_spares(cluster, 6);
  cluster.isolate_servers({0, 1, 2});
  for (std::size_t index = 3; index < 9; ++index) cluster.wipe_server(index);
  cluster.run_for(10s);
  const bool is_absent = has_error(cluster.read_file(3, file), ErrorCause::kNotFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_absent), "is_absent");
}

TEST_F(CatchUpTest, AcknowledgementOfAWipedIncarnationDoesNotCount) {
  // Server 0 is the entry server and the second to sync. Server 2 never receives the bytes.
  bool is_wiped = false;
  cluster_.set_filter([&](std::size_t from, std::size_t to, const PeerMessage& message) {
    const auto* request = std::get_if<WriteRequest>(&message.body);
    const auto* changes = std::get_if<ChangesReply>(&message.body);
    if (std::holds_alternative<ReadReply>(message.body)) return false;
    if (changes != nullptr) return changes->changes.empty();
    return request == nullptr || (to == 1 ? !is_wiped : request->chunks.empty() && from == 0);
  });
  const ingest::WriterId writer = cluster_.open_writer(0, file_);
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_log(writer).opened.has_value(); }));
  cluster_.get_disk(0).get_conditions().sync_latency = 1s;
  cluster_.append_range(writer, file_, 0, 100'000);
  cluster_.run_for(200ms);
  ASSERT_EQ(cluster_.find_record(1, file_).copy.get_stored_size(), 100'000U);
  is_wiped = true;
  cluster_.wipe_server(1);
  ASSERT_TRUE(cluster_.wait_for_catch_up(1, 500ms));
  cluster_.run_for(4s);
  ASSERT_EQ(cluster_.find_record(0, file_).copy.get_stored_size(), 100'000U);
  EXPECT_EQ(cluster_.get_log(writer).committed_offset, 0U);
}

TEST_F(CatchUpTest, RunningAgentSavesWithOneReplicaDownAndASecondRestarted) {
  ASSERT_EQ(cluster_.upload_prefix(0, file_, 200'000).committed_offset, 200'000U);
  cluster_.cut_power(2);
  cluster_.cut_power(1);
  cluster_.start_server(1);
  const TimePoint start = cluster_.get_time();
  const TestFile next_file = make_test_file("next", 1000);
  EXPECT_TRUE(cluster_.upload_file(1, file_).is_completed);
  EXPECT_TRUE(cluster_.upload_file(0, next_file).is_completed);
  EXPECT_LT(cluster_.get_time() - start, 1s);
  EXPECT_TRUE(has_error(cluster_.read_file(0, file_), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(cluster_.reserve_ordinal(0, {"truck"}), ErrorCause::kUnavailable));
  cluster_.start_server(2);
  EXPECT_TRUE(is_content(cluster_.read_file(2, next_file), next_file));
}

TEST_F(CatchUpTest, ReplicaNeverReportsItsCopiesCompleteWhileFilesAreMissing) {
  const auto is_reported_complete = [&] {
    const NodeStatus status = cluster_.get_node(2).get_status();
    return status.unready_cause.empty() && !status.is_auditing && status.pending_repair_count == 0;
  };
  cluster_.run_for(5s);
  ASSERT_TRUE(is_reported_complete());
  EXPECT_TRUE(cluster_.get_node(2).get_status(cluster_.get_time() + 2s).is_auditing);
  upload_without(2, file_);
  cluster_.run_for(1s);
  cluster_.isolate_servers({});
  for (int count = 0; count < 1000 && !is_reported_complete(); ++count) cluster_.run_for(10ms);
  ASSERT_TRUE(is_reported_complete());
  EXPECT_TRUE(cluster_.find_record(2, file_).copy.is_verified());
}

TEST_F(CatchUpTest, SurvivesPowerLossOfAllServers) {
  upload_without(2, file_);
  cluster_.isolate_servers({});
  for (std::size_t index = 0; index < 3; ++index) cluster_.cut_power(index);
  for (std::size_t index = 0; index < 3; ++index) cluster_.start_server(index);
  EXPECT_TRUE(is_content(cluster_.read_file(2, file_), file_));
}

TEST_F(CatchUpTest, CostFollowsTheChanges) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(cluster_.upload_file(0, make_test_file(std::to_string(index), 10)).is_completed);
  }
  cluster_.run_for(30s);
  cluster_.cut_power(2);
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.start_server(2);
  ASSERT_TRUE(cluster_.wait_for_catch_up(2));
  EXPECT_EQ(cluster_.get_node(2).get_status().counters.received_change_count, 2U);
}

TEST_F(CatchUpTest, FindsTheFewMissedChangesAmongManyThatItHas) {
  const auto make_file = [](int index) { return make_test_file(std::to_string(index), 10); };
  const auto withhold_changes = [](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ChangesReply>(message.body);
  };
  cluster_.set_filter(withhold_changes);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(cluster_.upload_file(0, make_file(index)).is_completed);
  cluster_.run_for(1s);
  cluster_.cut_power(2);
  ASSERT_TRUE(cluster_.remove_file(0, make_file(50)));
  ASSERT_TRUE(cluster_.upload_file(0, make_file(500)).is_completed);
  cluster_.set_filter(nullptr);
  cluster_.start_server(2);
  ASSERT_TRUE(cluster_.wait_for_catch_up(2));
  EXPECT_GE(cluster_.get_node(2).get_status().counters.received_change_count, 200U);
  EXPECT_TRUE(cluster_.find_record(2, make_file(50)).state.is_removed());
  EXPECT_TRUE(cluster_.find_record(2, make_file(500)).state.is_complete());
}

TEST_F(CatchUpTest, RestoredDiskDoesNotHideItsLaterChanges) {
  const auto image = cluster_.get_disk(0).take_snapshot();
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(cluster_.upload_file(0, make_test_file(std::to_string(index), 10)).is_completed);
  }
  cluster_.run_for(30s);
  // Server 1's cursor into server 0 is now beyond the sequence numbers that the old disk issues.
  const auto cursor_image = cluster_.get_disk(1).take_snapshot();
  restore_disk(0, *image);
  ASSERT_TRUE(cluster_.wait_for_catch_up(0));
  upload_without(2, file_);
  cluster_.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != 2 || !std::holds_alternative<ChangesReply>(message.body);
  });
  restore_disk(1, *cursor_image);
  ASSERT_TRUE(cluster_.wait_for_catch_up(1));
  EXPECT_TRUE(cluster_.find_record(1, file_).state.is_complete());
}

TEST_F(CatchUpTest, RepairNeitherRevivesARemovedFileNorDeletesItsSuccessor) {
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.run_for(1s);
  const auto image = cluster_.get_disk(2).take_snapshot();
  ASSERT_TRUE(cluster_.remove_file(0, file_));
  restore_disk(2, *image);
  cluster_.run_for(5s);
  EXPECT_TRUE(has_error(cluster_.read_file(2, file_), ErrorCause::kNotFound));
  EXPECT_TRUE(has_error(cluster_.remove_file(2, file_), ErrorCause::kNotFound));

  upload_without(2, file_);
  cluster_.isolate_servers({});
  cluster_.run_for(5s);
  EXPECT_TRUE(is_content(cluster_.read_file(2, file_), file_));
  EXPECT_EQ(cluster_.find_record(2, file_).state.get_generation(), 2U);
  EXPECT_TRUE(cluster_.find_record(2, file_).copy.is_verified());
}

// The disks are as if only server 0 had ever stored the tail, yet it was committed.
TEST_F(CatchUpTest, DamagedTailOnOneDiskStillCountsAfterAnotherIsRestored) {
  const TestFile file = make_test_file("stream", 400'000);
  cluster_.upload_prefix(0, file, 1000);
  cluster_.run_for(3s);
  const auto image = cluster_.get_disk(1).take_snapshot();
  cluster_.cut_power(2);
  ASSERT_EQ(cluster_.upload_prefix(0, file, 300'000).committed_offset, 300'000U);
  for (const std::size_t index : {0U, 1U}) cluster_.cut_power(index);
  cluster_.start_server(0);
  while (cluster_.read_local_copy(0, file)) ASSERT_TRUE(cluster_.get_disk(0).flip_bit("data-"));
  cluster_.get_disk(1).restore_snapshot(*image);
  for (const std::size_t index : {1U, 2U}) cluster_.start_server(index);
  cluster_.run_for(20s);
  for (const std::size_t index : {0U, 1U, 2U}) {
    EXPECT_TRUE(has_error(cluster_.read_file(index, file), ErrorCause::kDamaged));
  }
}

TEST_F(CatchUpTest, DamagedCopyIsBypassedAndRepaired) {
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.run_for(1s);
  ASSERT_TRUE(cluster_.get_disk(0).flip_bit("data-"));
  EXPECT_TRUE(is_content(cluster_.read_file(0, file_), file_));
  cluster_.run_for(5s);
  EXPECT_EQ(cluster_.get_node(0).get_status().counters.repaired_byte_count, file_.seal.size);
  cluster_.isolate_servers({1});
  EXPECT_TRUE(is_content(cluster_.read_file(0, file_), file_));
}

TEST_F(CatchUpTest, LossOfEveryCopyIsAnExplicitErrorAndTheTruckCanSendAgain) {
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  cluster_.run_for(1s);
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster_.get_disk(index).flip_bit("data-"));
  }
  EXPECT_TRUE(has_error(cluster_.read_file(0, file_), ErrorCause::kDamaged));
  EXPECT_EQ(cluster_.list_uploads(0).value().at(0).committed_offset, file_.seal.size);
  EXPECT_TRUE(cluster_.upload_file(1, file_).is_completed);
  EXPECT_TRUE(is_content(cluster_.read_file(2, file_), file_));
}

TEST(RepairTest, DoesNotRepeatAReadWhoseSourceIsBusyButAnswers) {
  TestCluster cluster({.node = {.anti_entropy_interval = 100ms}});
  const TestFile file = make_test_file("file", 100'000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.run_for(1s);
  std::size_t read_count = 0;
  cluster.set_filter([&](std::size_t, std::size_t, const PeerMessage& message) {
    read_count += std::holds_alternative<ReadRequest>(message.body) ? 1 : 0;
    return !std::holds_alternative<ReadReply>(message.body);
  });
  cluster.wipe_server(2);
  ASSERT_TRUE(cluster.run_until([&] { return read_count > 0; }));
  cluster.run_for(1500ms);
  EXPECT_EQ(read_count, 1U);
  cluster.run_for(1s);
  EXPECT_GT(read_count, 1U);
}

class FullReplicaTest : public CatchUpTest {
 protected:
  FullReplicaTest() {
    cluster_.get_disk(2).get_conditions().capacity_bytes = kMebibyte;
    cluster_.run_for(5s);
    EXPECT_TRUE(cluster_.upload_file(0, large_file_).is_completed);
    cluster_.run_for(30s);
    EXPECT_EQ(cluster_.get_node(2).get_status().pending_repair_count, 1U);
  }

  const TestFile large_file_ = make_test_file("large", 3'000'000);
};

TEST_F(FullReplicaTest, FetchesNothingUntilItHasSpace) {
  EXPECT_EQ(cluster_.get_node(2).get_status().counters.repaired_byte_count, 0U);
  cluster_.get_disk(2).get_conditions() = {};
  cluster_.run_for(15s);
  EXPECT_TRUE(cluster_.find_record(2, large_file_).copy.is_verified());
}

TEST_F(FullReplicaTest, RemovalThatItCannotStoreIsNoLoss) {
  cluster_.get_disk(2).get_conditions().write_failure_probability = 1;
  ASSERT_TRUE(cluster_.remove_file(0, large_file_));
  cluster_.get_disk(2).get_conditions().capacity_bytes = kGibibyte;
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_node(2).get_status().counters.unrepairable_count, 0U);
}

TEST(RepairTest, YieldsToTheUploadsOfASaturatedServer) {
  TestCluster cluster({.latency = 10ms});
  cluster.isolate_servers({2});
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(cluster.upload_file(0, make_test_file(std::to_string(index), 1000)).is_completed);
  }
  const auto run_saturated = [&](Duration duration) {
    for (auto count = duration / 100ms; count > 0; --count) {
      cluster.get_node(2).add_busy_time(100ms);
      std::ignore = cluster.get_node(2).find_route("truck", ingest::SessionActivity::kBusy);
      cluster.run_for(100ms);
    }
    return cluster.get_node(2).get_status().counters.repaired_byte_count;
  };
  run_saturated(5s);
  cluster.isolate_servers({});
  for (int count = 0; count < 50 && run_saturated(100ms) == 0;) ++count;
  EXPECT_LT(run_saturated(300ms), 100'000U);
  EXPECT_EQ(run_saturated(3s), 200'000U);
}

TEST(RepairTest, ReplicaThatIsSilentForASecondNeedsNone) {
  TestCluster cluster({.node = {.max_peer_unacknowledged_bytes = 200'000}});
  const TestFile file = make_test_file("file", 3'000'000);
  const ingest::WriterId writer = cluster.open_writer(0, file);
  cluster.run_for(100ms);
  cluster.set_send_delay(2, 1s);
  for (std::uint64_t offset = 0; offset < file.seal.size; offset += 100'000) {
    if (offset == 1'000'000) cluster.set_send_delay(2, 0s);
    cluster.append_range(writer, file, offset, offset + 100'000);
    cluster.run_for(100ms);
  }
  cluster.run_for(3s);
  EXPECT_TRUE(is_content(cluster.read_local_copy(2, file), file));
  EXPECT_EQ(cluster.get_node(2).get_status().counters.repaired_byte_count, 0U);
}

TEST(RepairTest, DoesNotFollowAnUploadWhoseAppendsArriveAgain) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 10'000'000);
  const ingest::WriterId writer = cluster.open_writer(0, file);
  for (std::uint64_t offset = 0; offset < file.seal.size; offset += 50'000) {
    if (offset == 500'000) cluster.isolate_servers({2});
    if (offset == 1'000'000) {
      cluster.isolate_servers({});
      cluster.get_disk(2).get_conditions().sync_latency = 2500ms;
    }
    cluster.append_range(writer, file, offset, offset + 50'000);
    cluster.run_for(100ms);
  }
  cluster.run_for(10s);
  EXPECT_TRUE(is_content(cluster.read_local_copy(2, file), file));
  EXPECT_LT(cluster.get_node(2).get_status().counters.repaired_byte_count, 4'500'000U);
}

TEST(RepairTest, KeepsToItsRate) {
  TestCluster cluster({.node = {.repair_bytes_per_second = kMebibyte}});
  for (int index = 0; index < 60; ++index) {
    ASSERT_TRUE(
        cluster.upload_file(0, make_test_file(std::to_string(index), 100'000)).is_completed);
  }
  cluster.wipe_server(2);
  const auto get_repaired_size = [&] {
    return cluster.get_node(2).get_status().counters.repaired_byte_count;
  };
  cluster.run_for(3s);
  EXPECT_LT(get_repaired_size(), 5'000'000U);
  cluster.run_for(6s);
  EXPECT_EQ(get_repaired_size(), 6'000'000U);
}

}  // namespace
}  // namespace haul::cluster::testing
