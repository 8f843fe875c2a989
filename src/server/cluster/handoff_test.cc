// Map changes.
#include <gtest/gtest.h>

#include "server/cluster/map/map_history.h"
#include "server/cluster/testing/handoff_fixture.h"

namespace haul::cluster::testing {
namespace {

TEST_F(HandoffTest, AddsAndDrainsAServer) {
  cluster_.publish_map(add_spare());
  EXPECT_TRUE(
      has_error(plan_drain(cluster_.get_map(), cluster_.collect_reports(), "server-0", false),
                ErrorCause::kUnavailable));
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 1, 2, 3, 4});
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-0", false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 1, 2, 3, 4});
}

TEST_F(HandoffTest, ReplacesAServerThatStaysLost) {
  cluster_.cut_power(1);
  cluster_.publish_map(
      plan_automatic_change(cluster_.get_map(), cluster_.collect_reports(), true).value());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 2, 3});
}

TEST_F(HandoffTest, LostObjectsDoNotBlockTheReplacementOfADeadServer) {
  for (const TestFile& file : files_)
    cluster_.export_prefix(file, file.seal.size, /*should_evict=*/true);
  archive_->objects.clear();
  for (const TestFile& file : files_) ASSERT_FALSE(cluster_.read_file(0, file));
  cluster_.cut_power(1);
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-1", false).value());
  EXPECT_FALSE(cluster_.run_handoff(20s));
  EXPECT_TRUE(cluster_.run_handoff());
  for (const TestFile& file : files_) {
    EXPECT_TRUE(has_error(cluster_.read_file(0, file), ErrorCause::kDamaged));
  }
}

TEST_F(HandoffTest, ReceiverReportsThatItLacksSpace) {
  const TestFile large = make_test_file("large", 20'000'000, 1, "truck-0");
  ASSERT_TRUE(cluster_.upload_file(0, large).is_completed);
  const std::vector<std::size_t> replicas = cluster_.get_replicas("truck-0");
  const std::size_t receiver = 6 - replicas[0] - replicas[1] - replicas[2];
  std::uint64_t& capacity_bytes = cluster_.get_disk(receiver).get_conditions().capacity_bytes;
  const std::uint64_t free_bytes = cluster_.get_store(receiver).get_statistics().free_bytes;
  const std::uint64_t full_capacity =
      std::exchange(capacity_bytes, capacity_bytes - free_bytes + 10'000'000);
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(replicas[0]).name, false).value());
  ASSERT_FALSE(cluster_.run_handoff(10s));
  EXPECT_TRUE(cluster_.get_node(receiver).get_report().lacks_space);
  capacity_bytes = full_capacity;
  EXPECT_TRUE(cluster_.run_handoff());
  EXPECT_FALSE(cluster_.get_node(receiver).get_report().lacks_space);
}

TEST_F(HandoffTest, AddsAServerWhileAnotherIsDown) {
  cluster_.cut_power(1);
  cluster_.publish_map(add_spare());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.start_server(1);
  expect_placed_files({0, 1, 2, 3, 4});
}

TEST_F(HandoffTest, AbandonsAJoiningServerThatDies) {
  cluster_.publish_map(add_spare());
  cluster_.cut_power(4);
  ASSERT_FALSE(cluster_.run_handoff(5s));
  cluster_.publish_map(
      plan_automatic_change(cluster_.get_map(), cluster_.collect_reports(), true).value());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 1, 2, 3});
}

TEST_F(HandoffTest, InterruptedHandoffStillReadsFromTheFirstDepartingReplica) {
  // Only the departing server-0 and server-1, which is then wiped, hold these files.
  cluster_.isolate_servers({0, 1});
  for (std::size_t index = 0; index < 24; ++index) {
    const TestFile file = make_test_file("late", 20'000, index, fmt::format("truck-{}", index));
    if (cluster_.upload_file(0, file).is_completed) files_.push_back(file);
  }
  ASSERT_GT(files_.size(), 24U);
  cluster_.cut_power(4);
  cluster_.publish_map(add_spare());
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-4", false).value());
  cluster_.wipe_server(1);
  cluster_.start_server(4);
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 1, 2, 3});
}

TEST_F(HandoffTest, CancelledDrainKeepsWhatWasCommittedMeanwhile) {
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-0", false).value());
  cluster_.run_for(2s);
  cluster_.isolate_servers({0});
  for (std::size_t index = 0; index < 24; ++index) {
    files_.push_back(make_test_file("late", 20'000, index, fmt::format("truck-{}", index)));
    ASSERT_TRUE(cluster_.upload_file(1, files_.back()).is_completed);
  }
  cluster_.isolate_servers({});
  cluster_.publish_map(
      plan_addition(cluster_.get_map(), cluster_.collect_reports(), cluster_.make_entry(0))
          .value());
  for (const TestFile& file : files_) EXPECT_TRUE(is_content(cluster_.read_file(0, file), file));
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 1, 2, 3});
}

TEST_F(HandoffTest, AdditionInterruptsTheDrainOfADeadServer) {
  cluster_.cut_power(0);
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ReadReply>(message.body);
  });
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-0", false).value());
  ASSERT_FALSE(cluster_.run_handoff(5s));
  cluster_.publish_map(
      plan_addition(cluster_.get_map(), cluster_.collect_reports(), cluster_.make_entry(4))
          .value());
  cluster_.set_filter(nullptr);
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({1, 2, 3, 4});
}

TEST_F(HandoffTest, OldMapFromARestoredEtcdDoesNotMakeAWipedServerCurrent) {
  const ClusterMap old_map = cluster_.get_map();
  cluster_.publish_map(add_spare());
  cluster_.run_for(2s);
  const auto moved_file = std::ranges::find_if(files_, [&](const TestFile& file) {
    return std::ranges::count(cluster_.get_replicas(file.key.truck), 4U) > 0;
  });
  const TestFile file = make_test_file("late", 20'000, 1, moved_file->key.truck);
  std::vector<std::size_t> staying = cluster_.get_replicas(file.key.truck);
  std::erase(staying, 4U);
  cluster_.isolate_servers({staying[0], 4});
  ASSERT_TRUE(cluster_.upload_file(4, file).is_completed);

  cluster_.cut_power(staying[0]);
  cluster_.wipe_server(4, /*knows_map=*/false);
  ASSERT_TRUE(cluster_.get_node(4).update_map(old_map));
  cluster_.isolate_servers({});
  cluster_.run_for(5s);
  ASSERT_EQ(cluster_.get_node(4).get_status().map_version, cluster_.get_map().version);
  EXPECT_TRUE(has_error(cluster_.read_file(staying[1], file), ErrorCause::kUnavailable));
  cluster_.start_server(staying[0]);
  EXPECT_TRUE(is_content(cluster_.read_file(staying[1], file), file));
}

TEST_F(HandoffTest, ChangeOnARestoredEtcdIsRefusedAndThenMerged) {
  const ClusterMap diverged = drain_server(cluster_.get_map(), "server-1", false).value();
  cluster_.isolate_servers({0});
  cluster_.publish_map(add_spare(), /*excluded=*/{0});
  cluster_.run_for(10s);
  ASSERT_TRUE(list_unfinished_servers(cluster_.get_map(), cluster_.collect_reports()).empty());
  cluster_.publish_map(finish_handoff(cluster_.get_map()), /*excluded=*/{0});
  for (std::size_t index = 0; index < 24; ++index) {
    files_.push_back(make_test_file("late", 20'000, index, fmt::format("truck-{}", index)));
    ASSERT_TRUE(cluster_.upload_file(4, files_.back()).is_completed);
  }

  const ClusterMap stored = make_successor(make_successor(diverged));
  ASSERT_GT(stored.version, cluster_.get_map().version);
  ASSERT_TRUE(cluster_.get_node(0).update_map(stored));
  EXPECT_TRUE(has_error(cluster_.get_node(1).update_map(stored), ErrorCause::kUnavailable));
  cluster_.isolate_servers({});
  EXPECT_TRUE(has_error(cluster_.read_file(0, files_.back()), ErrorCause::kUnavailable));

  cluster_.publish_map(plan_write_back(stored, cluster_.get_map()).value().value());
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_FALSE(cluster_.get_map().find_server("server-1")->is_member());
  expect_placed_files({0, 1, 2, 3, 4});
}

TEST_F(HandoffTest, ShortBranchOfARestoredEtcdBringsNoDrainedServerBack) {
  const ClusterMap stored = drain_server(cluster_.get_map(), "server-1", false).value();
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-2", false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.cut_power(2);
  cluster_.publish_map(plan_write_back(stored, cluster_.get_map()).value().value());
  EXPECT_FALSE(cluster_.get_map().find_server("server-2")->is_member());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 1, 3});
}

TEST_F(HandoffTest, OperatorReplacesADestroyedServerThatALongBranchBringsBack) {
  ClusterMap stored = drain_server(cluster_.get_map(), "server-1", /*is_lost=*/true).value();
  stored = make_successor(make_successor(stored));
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-2", false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.cut_power(1);
  cluster_.cut_power(2);
  cluster_.publish_map(plan_write_back(stored, cluster_.get_map()).value().value());
  ASSERT_TRUE(cluster_.get_map().find_server("server-2")->is_member());
  ASSERT_FALSE(cluster_.run_handoff(10s));
  cluster_.publish_map(plan_addition(cluster_.get_map(), cluster_.collect_reports(),
                                     cluster_.make_entry(4), "server-2")
                           .value());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 3, 4});
  EXPECT_TRUE(cluster_.upload_file(0, make_test_file("late", 1000)).is_completed);
}

TEST_F(HandoffTest, WaitsForAnOperatorIfALostServerMayHoldTheOnlyCopy) {
  cluster_.cut_power(1);
  cluster_.wipe_server(2);
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-1", false).value());
  ASSERT_FALSE(cluster_.run_handoff(10s));
  cluster_.publish_map(drain_server(cluster_.get_map(), "server-1", true).value());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_placed_files({0, 2, 3});
}

TEST_F(HandoffTest, FormerReplicaReturnsTheOnlyRecordOfAnEvictedUpload) {
  const TestFile& file = files_.front();
  const std::size_t former = cluster_.get_replicas(file.key.truck)[0];
  cluster_.export_prefix(file, file.seal.size, /*should_evict=*/true);
  ClusterMap map = cluster_.get_map();
  map.cluster_id = cluster_.get_node(former).get_cluster_id();
  cluster_.publish_map(map);
  cluster_.cut_power(former);
  for (std::size_t index = 0; index < 4; ++index) {
    if (index != former) cluster_.wipe_server(index);
  }
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(former).name, true).value());
  ASSERT_TRUE(cluster_.run_handoff())
      << cluster_.get_node((former + 1) % 4).get_status().unready_cause;
  cluster_.start_server(former);
  cluster_.run_for(10s);
  EXPECT_TRUE(is_content(cluster_.read_file(former, file), file));
}

TEST_F(HandoffTest, FormerReplicaReturnsItsCopyIfTheArchiveHasLostTheObject) {
  const TestFile& file = files_.front();
  const std::vector<std::size_t> replicas = cluster_.get_replicas(file.key.truck);
  cluster_.export_prefix(file, file.seal.size, /*should_evict=*/true,
                         /*keeping_index=*/replicas[0]);
  archive_->objects.clear();
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(replicas[0]).name, false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.run_for(1min);
  expect_placed_files({0, 1, 2, 3});
}

TEST_F(HandoffTest, FormerReplicaReleasesARecordThatArrivesAfterItsScan) {
  const TestFile& file = files_.front();
  const std::size_t former = cluster_.get_replicas(file.key.truck)[0];
  const UploadState state = cluster_.find_record(former, file).state;
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(former).name, false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.run_for(1min);
  cluster_.get_store(former).merge_state(file.key, state, [](const auto&) {});
  cluster_.run_for(1s);
  ASSERT_TRUE(cluster_.find_record(former, file).state.is_live());
  cluster_.run_for(35s);
  EXPECT_FALSE(cluster_.find_record(former, file).state.is_live());
}

TEST_F(HandoffTest, FormerReplicaReturnsACopyThatItHadFailedToDelete) {
  const TestFile& file = files_.front();
  const std::size_t former = cluster_.get_replicas(file.key.truck)[0];
  cluster_.export_prefix(file, file.seal.size, /*should_evict=*/true, former);
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(former).name, false).value());
  cluster_.run_for(10s);
  cluster_.get_disk(former).get_conditions().sync_failure_probability = 1;
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.run_for(10s);
  archive_->objects.clear();
  cluster_.get_disk(former).get_conditions() = {};
  cluster_.run_for(2min);
  expect_placed_files({0, 1, 2, 3});
}

TEST_F(HandoffTest, RunningUploadContinuesThroughTheChange) {
  const TestFile file = make_test_file("large", 2'000'000);
  const std::size_t entry = cluster_.get_replicas("truck")[0];
  const ingest::WriterId writer = cluster_.open_writer(entry, file);
  cluster_.append_range(writer, file, 0, 1'000'000);
  cluster_.run_for(20ms);
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(entry).name, false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.append_range(writer, file, 1'000'000, 2'000'000);
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.get_log(writer).is_completed; }, 1s));
  files_.push_back(file);
  expect_placed_files({0, 1, 2, 3});
}

TEST_F(HandoffTest, OpenWaitsForBothHoldersOfItsPrefixWhileTheyAreBrieflySilent) {
  const TestFile file = make_test_file("large", 200'000);
  const std::vector<std::size_t> replicas = cluster_.get_replicas("truck");
  cluster_.set_filter([&](std::size_t, std::size_t to, const PeerMessage& message) {
    return !std::holds_alternative<ReadReply>(message.body) &&
           (to != replicas[2] || !std::holds_alternative<WriteRequest>(message.body));
  });
  ASSERT_EQ(cluster_.upload_prefix(replicas[0], file, 100'000).committed_offset, 100'000U);
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(replicas[0]).name, false).value());
  cluster_.run_for(2s);
  cluster_.isolate_servers({replicas[0], replicas[1]});
  cluster_.run_for(2s);
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(replicas[2], file));
  cluster_.run_for(35s);
  EXPECT_FALSE(log.opened);
  EXPECT_TRUE(cluster_.upload_file(replicas[2], file).is_completed);
}

TEST_F(HandoffTest, AppendsThatAMapChangeDroppedAreSentAgainAtOnce) {
  const TestFile file = make_test_file("large", 8'000'000);
  const std::size_t entry = cluster_.get_replicas("truck")[0];
  const ingest::WriterId writer = cluster_.open_writer(entry, file);
  cluster_.append_range(writer, file, 0, 6'000'000);
  cluster_.run_for(1s);
  ClusterMap map = cluster_.get_map();
  ++map.version;
  cluster_.publish_map(map, /*excluded=*/{entry});
  cluster_.append_range(writer, file, 6'000'000, 7'000'000);
  EXPECT_TRUE(cluster_.run_until(
      [&] { return cluster_.get_log(writer).committed_offset == 7'000'000; }, 300ms));
}

TEST_F(HandoffTest, OldMapCannotCommitEvenIfAReplicaAndEtcdForgotTheNewOne) {
  const TestFile file = make_test_file("stale", 200'000);
  const std::vector<std::size_t> replicas = cluster_.get_replicas("truck");
  const std::size_t stale = replicas[0];
  const std::size_t restored = replicas[1];
  ASSERT_EQ(cluster_.upload_prefix(stale, file, 100'000).committed_offset, 100'000U);
  cluster_.run_for(1s);
  const auto image = cluster_.get_disk(restored).take_snapshot();
  const ClusterMap old_map = cluster_.get_map();
  cluster_.isolate_servers({stale});
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(stale).name, false).value(), {stale});
  cluster_.run_for(5s);
  ASSERT_TRUE(list_unfinished_servers(cluster_.get_map(), cluster_.collect_reports()).empty());

  cluster_.isolate_servers({stale, restored});
  cluster_.cut_power(restored);
  cluster_.get_disk(restored).restore_snapshot(*image);
  cluster_.start_server(restored, /*knows_map=*/false);
  ASSERT_TRUE(cluster_.get_node(restored).update_map(old_map));
  EXPECT_LE(cluster_.upload_prefix(stale, file, 150'000).committed_offset, 100'000U);

  cluster_.isolate_servers({});
  EXPECT_TRUE(cluster_.upload_file(stale, file).is_completed);
}

TEST_F(HandoffTest, RefusesAMapThatContradictsTheStoredOne) {
  ClusterMap map = cluster_.get_map();
  map.servers[0].zone = "other";
  EXPECT_TRUE(has_error(cluster_.get_node(0).update_map(map), ErrorCause::kInvalidArgument));
  ++map.version;
  EXPECT_TRUE(has_error(cluster_.get_node(0).update_map(map), ErrorCause::kInvalidArgument));
  map.servers[0].zone = "";
  ++map.servers[0].listen_address.port;
  EXPECT_TRUE(cluster_.get_node(0).update_map(map));
}

TEST(FormerReplicasTest, EachReturnsItsOwnLastCopyOfOnePartition) {
  const auto archive = std::make_shared<TestArchiveContent>();
  TestCluster cluster({.server_count = 5, .archive = archive});
  const std::vector<std::size_t> formers = cluster.get_replicas("truck");
  const std::array files{make_test_file("a", 20'000, 1), make_test_file("b", 20'000, 2)};
  ClusterMap map = cluster.get_map();
  for (std::size_t index = 0; index < files.size(); ++index) {
    ASSERT_TRUE(cluster.upload_file(0, files[index]).is_completed);
    cluster.run_for(1s);
    cluster.export_prefix(files[index], 20'000, /*should_evict=*/true, formers[index]);
    map = drain_server(map, cluster.make_entry(formers[index]).name, false).value();
  }
  archive->objects.clear();
  cluster.publish_map(map);
  ASSERT_TRUE(cluster.run_handoff());
  cluster.run_for(40s);
  for (const TestFile& file : files) {
    for (const std::size_t index : cluster.get_replicas("truck")) {
      EXPECT_TRUE(is_content(cluster.read_local_copy(index, file), file)) << file.key.name;
    }
  }
}

TEST(FormerReplicasTest, PartitionFromAllOfThemEndsNoHandoff) {
  for (const bool has_lost_object : {false, true}) {
    const auto archive = std::make_shared<TestArchiveContent>();
    TestCluster cluster({.server_count = 6, .archive = archive});
    const TestFile file = make_test_file("file", 20'000);
    ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
    cluster.run_for(1s);
    if (has_lost_object) cluster.export_prefix(file, file.seal.size, /*should_evict=*/false);
    archive->objects.clear();
    const std::vector<std::size_t> formers = cluster.get_replicas("truck");
    ClusterMap map = cluster.get_map();
    for (const std::size_t index : formers)
      map = drain_server(map, cluster.make_entry(index).name, false).value();
    cluster.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
      return !std::holds_alternative<ReadReply>(message.body);
    });
    cluster.publish_map(map);
    cluster.run_for(5s);
    cluster.isolate_servers({formers.begin(), formers.end()});
    ASSERT_FALSE(cluster.run_handoff(80s)) << has_lost_object;
    cluster.isolate_servers({});
    ASSERT_TRUE(cluster.run_handoff());
    EXPECT_TRUE(is_content(cluster.read_local_copy(cluster.get_replicas("truck")[0], file), file));
  }
}

// Two of three members are a majority, so all three must refuse a map before it is fenced.
class FenceTest : public ::testing::Test {
 protected:
  TestCluster cluster_{{.server_count = 3, .spare_count = 1}};
};

TEST_F(FenceTest, NoQueryMissesWhatAnOldDiskCommitsWithAMemberThatMissedTheHandoff) {
  cluster_.run_for(1s);
  const auto image = cluster_.get_disk(1).take_snapshot();
  const ClusterMap old_map = cluster_.get_map();
  cluster_.isolate_servers({0});
  cluster_.publish_map(add_server(old_map, cluster_.make_entry(3)).value(), {0});
  cluster_.run_for(5s);
  std::vector<TestFile> files;
  for (std::size_t index = 0; index < 8; ++index) {
    const std::string truck = fmt::format("truck-{}", index);
    ASSERT_TRUE(cluster_.upload_file(3, make_test_file("early", 2'000, 1, truck)).is_completed);
    files.push_back(make_test_file("late", 2'000, 1, truck));
  }

  cluster_.isolate_servers({0, 1});
  cluster_.cut_power(1);
  cluster_.get_disk(1).restore_snapshot(*image);
  cluster_.start_server(1, /*knows_map=*/false);
  ASSERT_TRUE(cluster_.get_node(1).update_map(old_map));
  for (const TestFile& file : files) {
    ASSERT_TRUE(cluster_.upload_file(0, file).is_completed);
    EXPECT_TRUE(has_error(cluster_.read_file(2, file), ErrorCause::kUnavailable));
  }
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  for (const TestFile& file : files) EXPECT_TRUE(is_content(cluster_.read_file(2, file), file));
}

TEST_F(FenceTest, AdditionNeedsAMissingMemberToBeDeclaredLost) {
  const TestFile file = make_test_file("file", 20'000);
  ASSERT_TRUE(cluster_.upload_file(0, file).is_completed);
  cluster_.cut_power(0);
  const ServerReports reports = cluster_.collect_reports();
  EXPECT_TRUE(has_error(plan_addition(cluster_.get_map(), reports, cluster_.make_entry(3)),
                        ErrorCause::kUnavailable));
  cluster_.publish_map(
      plan_addition(cluster_.get_map(), reports, cluster_.make_entry(3), "server-0").value());
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_TRUE(is_content(cluster_.read_local_copy(3, file), file));
}

TEST_F(FenceTest, RepeatedAdditionDeclaresAMissingMemberLost) {
  const TestFile file = make_test_file("file", 20'000);
  ASSERT_TRUE(cluster_.upload_file(0, file).is_completed);
  cluster_.cut_power(0);
  cluster_.publish_map(add_server(cluster_.get_map(), cluster_.make_entry(3)).value());
  ASSERT_FALSE(cluster_.run_handoff(5s));
  const auto repeat_addition = [&](const ServerEntry& server) {
    return plan_addition(cluster_.get_map(), cluster_.collect_reports(), server, "server-0")
        .value();
  };
  ServerEntry moved = cluster_.make_entry(3);
  ++moved.peer_address.port;
  EXPECT_EQ(repeat_addition(moved).find_server("server-0")->state, ServerState::kLost);
  cluster_.publish_map(repeat_addition(cluster_.make_entry(3)));
  EXPECT_EQ(repeat_addition(cluster_.make_entry(3)), cluster_.get_map());
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_TRUE(is_content(cluster_.read_local_copy(3, file), file));
}

}  // namespace
}  // namespace haul::cluster::testing
