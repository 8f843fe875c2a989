// Map changes while the only copies of some bytes are unreadable, or on a silent server.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/cluster/testing/handoff_fixture.h"

namespace haul::cluster::testing {
namespace {

TEST_F(HandoffTest, DamagedOnlyCopyOfUncommittedBytesDoesNotBlockADrain) {
  const TestFile file = make_test_file("uncommitted", 400'000, 1, "truck-0");
  const std::vector<std::size_t> replicas = cluster_.get_replicas("truck-0");
  const ingest::WriterId writer_id = cluster_.open_writer(replicas[0], file);
  cluster_.run_for(3s);
  for (const std::size_t rank : {1U, 2U}) cluster_.cut_power(replicas[rank]);
  cluster_.append_range(writer_id, file, 0, 300'000);
  cluster_.run_for(1s);
  cluster_.cut_power(replicas[0]);
  cluster_.start_server(replicas[0]);
  ASSERT_EQ(cluster_.find_record(replicas[0], file).copy.get_stored_size(), 300'000U);
  while (cluster_.read_local_copy(replicas[0], file)) {
    ASSERT_TRUE(cluster_.get_disk(replicas[0]).flip_bit("data-"));
  }
  for (const std::size_t rank : {1U, 2U}) cluster_.start_server(replicas[rank]);
  cluster_.run_for(10s);
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(replicas[1]).name, false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  for (const TestFile& other : files_) EXPECT_TRUE(is_content(cluster_.read_file(0, other), other));
}

TEST_F(HandoffTest, WaitsForAPrefixThatTwoLeavingServersCannotRead) {
  cluster_.publish_map(add_spare());
  ASSERT_TRUE(cluster_.run_handoff());
  const TestFile file = make_test_file("stream", 400'000);
  const std::vector<std::size_t> replicas = cluster_.get_replicas("truck");
  cluster_.run_for(3s);
  cluster_.cut_power(replicas[2]);
  ASSERT_EQ(cluster_.upload_prefix(replicas[0], file, 300'000).committed_offset, 300'000U);
  ClusterMap map = cluster_.get_map();
  std::vector<std::function<void()>> recoveries;
  for (const std::size_t index : {replicas[0], replicas[1]}) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
    recoveries.emplace_back([this, index, intact = cluster_.get_disk(index).take_snapshot()] {
      cluster_.cut_power(index);
      cluster_.get_disk(index).restore_snapshot(*intact);
      cluster_.start_server(index);
    });
    // Both copies must fail at the same offset.
    for (int count = 0; count < 3000; ++count) cluster_.get_disk(index).fail_sector("data-");
    map = drain_server(map, cluster_.make_entry(index).name, false).value();
  }
  cluster_.start_server(replicas[2]);
  cluster_.run_for(10s);
  cluster_.publish_map(map);
  ASSERT_FALSE(cluster_.run_handoff(80s));
  for (const auto& recover_disk : recoveries) recover_disk();
  ASSERT_TRUE(cluster_.run_handoff());
  for (const std::size_t rank : {0U, 1U}) cluster_.cut_power(replicas[rank]);
  EXPECT_EQ(cluster_.read_file(replicas[2], file).value_or(Buffer{}).size(), 300'000U);
}

TEST(SequentialRemovalTest, LeavesTwoHoldersOfAnUnreadablePrefixInTheMap) {
  TestCluster cluster({.server_count = 3, .spare_count = 3});
  const TestFile file = make_test_file("stream", 400'000);
  ASSERT_EQ(cluster.upload_prefix(0, file, 300'000).committed_offset, 300'000U);
  cluster.run_for(3s);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.cut_power(index);
    cluster.start_server(index);
    for (int count = 0; count < 3000; ++count) cluster.get_disk(index).fail_sector("data-");
  }
  cluster.run_for(10s);
  for (std::size_t index = 0; index < 3; ++index) {
    const std::string name = cluster.make_entry(index).name;
    cluster.publish_map(add_server(cluster.get_map(), cluster.make_entry(index + 3)).value());
    ASSERT_TRUE(cluster.run_handoff(120s));
    cluster.publish_map(drain_server(cluster.get_map(), name, false).value());
    ASSERT_TRUE(cluster.run_handoff(120s));
  }
  const auto is_refused = [&](std::size_t index) {
    const std::string name = cluster.make_entry(index).name;
    return !plan_removal(cluster.get_map(), cluster.collect_reports(), name, false);
  };
  EXPECT_GE(std::ranges::count_if(std::array{0U, 1U, 2U}, is_refused), 2);
}

// Two replicas commit a tail. One is restored from a backup, and the other cannot read the tail.
class LastCopyOfTailTest : public HandoffTest, public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    const bool is_damaged = GetParam();
    replicas_ = cluster_.get_replicas("truck-0");
    holder_name_ = cluster_.make_entry(replicas_[0]).name;
    cluster_.upload_prefix(replicas_[0], file_, 1000);
    cluster_.run_for(3s);
    const auto snapshot = cluster_.get_disk(replicas_[1]).take_snapshot();
    cluster_.cut_power(replicas_[2]);
    ASSERT_EQ(cluster_.upload_prefix(replicas_[0], file_, 300'000).committed_offset, 300'000U);
    for (const std::size_t rank : {0U, 1U}) cluster_.cut_power(replicas_[rank]);
    cluster_.start_server(replicas_[0]);
    storage::SimulatedDisk& disk = cluster_.get_disk(replicas_[0]);
    start_intact_holder_ = [this, intact = disk.take_snapshot()] {
      cluster_.get_disk(replicas_[0]).restore_snapshot(*intact);
      cluster_.start_server(replicas_[0]);
    };
    while (cluster_.read_local_copy(replicas_[0], file_)) {
      ASSERT_TRUE(is_damaged ? disk.flip_bit("data-") : disk.fail_sector("data-"));
    }
    cluster_.get_disk(replicas_[1]).restore_snapshot(*snapshot);
    for (const std::size_t rank : {1U, 2U}) cluster_.start_server(replicas_[rank]);
    cluster_.run_for(20s);
  }

  void drain_holder(bool is_lost = false) {
    cluster_.publish_map(drain_server(cluster_.get_map(), holder_name_, is_lost).value());
  }

  void drain_dead_replica(std::size_t rank) {
    cluster_.cut_power(replicas_[rank]);
    const std::string name = cluster_.make_entry(replicas_[rank]).name;
    cluster_.publish_map(drain_server(cluster_.get_map(), name, false).value());
  }

  Expected<ClusterMap> plan_holder_removal(bool is_lost = false) {
    return plan_removal(cluster_.get_map(), cluster_.collect_reports(), holder_name_, is_lost);
  }

  void expect_refused_removal(std::string_view expected_text) {
    const Expected<ClusterMap> map = plan_holder_removal();
    ASSERT_TRUE(has_error(map, ErrorCause::kUnavailable));
    EXPECT_NE(map.error().message.find(expected_text), std::string::npos) << map.error().message;
  }

  void expect_failing_reads() {
    for (std::size_t index = 0; index < 4; ++index) {
      if (index != replicas_[0]) expect_failing_read(index);
    }
  }

  void expect_failing_read(std::size_t index) {
    const Expected<Buffer> content = cluster_.read_file(index, file_);
    ASSERT_FALSE(content) << "server " << index << " returned " << content->size() << " bytes";
    EXPECT_NE(content.error().cause, ErrorCause::kNotFound);
  }

  std::size_t read_size() {
    return cluster_.read_file(replicas_[1], file_).value_or(Buffer{}).size();
  }

  const TestFile file_ = make_test_file("stream", 400'000, 1, "truck-0");
  std::vector<std::size_t> replicas_;
  std::string holder_name_;
  std::function<void()> start_intact_holder_;
};

INSTANTIATE_TEST_SUITE_P(IsDamaged, LastCopyOfTailTest, ::testing::Bool());

TEST_P(LastCopyOfTailTest, ReadsFailDuringAndAfterTheDrainUntilTheFileIsSentAgain) {
  drain_holder();
  cluster_.run_for(80s);
  expect_failing_reads();
  expect_failing_read(replicas_[0]);
  ASSERT_TRUE(cluster_.run_handoff(1s));
  expect_failing_reads();
  expect_failing_read(replicas_[0]);
  ASSERT_TRUE(cluster_.upload_file(replicas_[1], file_).is_completed);
  EXPECT_TRUE(is_content(cluster_.read_file(replicas_[1], file_), file_));
  cluster_.run_for(40s);
  EXPECT_TRUE(cluster_.find_record(replicas_[0], file_).copy.is_absent());
}

TEST_P(LastCopyOfTailTest, SizeOutlivesTheHolderAndAnotherHandoffUntilTheFileIsRemoved) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.cut_power(replicas_[0]);
  cluster_.publish_map(erase_server(cluster_.get_map(), holder_name_).value());
  cluster_.publish_map(add_spare());
  ASSERT_TRUE(cluster_.run_handoff());
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(replicas_[2]).name, false).value());
  ASSERT_TRUE(cluster_.run_handoff());
  expect_failing_reads();
  const auto entries = cluster_.list_uploads(replicas_[1]).value();
  EXPECT_EQ(std::ranges::count(entries, false, &catalog::CatalogEntry::is_replicated), 1);
  ASSERT_TRUE(cluster_.remove_file(replicas_[1], file_));
  EXPECT_TRUE(has_error(cluster_.read_file(replicas_[1], file_), ErrorCause::kNotFound));
}

TEST_P(LastCopyOfTailTest, DrainedHolderSuppliesTheTailOnceItCanReadIt) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.cut_power(replicas_[0]);
  cluster_.run_for(20s);
  start_intact_holder_();
  cluster_.run_for(40s);
  EXPECT_TRUE(cluster_.find_record(replicas_[0], file_).copy.is_absent());
  EXPECT_EQ(read_size(), 300'000U);
}

TEST_P(LastCopyOfTailTest, SizeIsDroppedOnceTheDrainedHolderHasAnEmptyDisk) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.wipe_server(replicas_[0]);
  cluster_.run_for(5s);
  EXPECT_GE(read_size(), 1000U);
}

TEST_P(LastCopyOfTailTest, LastReportOfAReplacedReplicaDoesNotBlockTheRemoval) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.publish_map(add_spare());
  ASSERT_TRUE(cluster_.run_handoff(120s));
  const std::size_t dead_index = cluster_.get_replicas("truck-0")[0];
  const std::string name = cluster_.make_entry(dead_index).name;
  const ServerReport last_report = cluster_.collect_reports().at(name);
  const auto is_removal_permitted = [&] {
    ServerReports reports = cluster_.collect_reports();
    reports[name] = last_report;
    return plan_removal(cluster_.get_map(), reports, holder_name_, false).has_value();
  };
  for (const std::size_t index : {replicas_[0], dead_index}) cluster_.cut_power(index);
  start_intact_holder_();
  cluster_.run_for(40s);
  cluster_.publish_map(drain_server(cluster_.get_map(), name, false).value());
  EXPECT_FALSE(is_removal_permitted());
  ASSERT_TRUE(cluster_.run_handoff(120s));
  EXPECT_TRUE(is_removal_permitted());
  cluster_.publish_map(erase_server(cluster_.get_map(), name).value());
  EXPECT_TRUE(is_removal_permitted());
}

TEST_P(LastCopyOfTailTest, RemovalIsRefusedUntilTheHolderHasSuppliedTheTail) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  expect_refused_removal("lacks bytes");
  EXPECT_TRUE(plan_holder_removal(/*is_lost=*/true));
  for (std::size_t index = 0; index < 4; ++index) cluster_.cut_power(index);
  expect_refused_removal("scanned its index");
  for (std::size_t index = 0; index < 4; ++index) {
    if (index != replicas_[0]) cluster_.start_server(index);
  }
  expect_refused_removal("scanned its index");
  cluster_.run_for(60s);
  expect_refused_removal("lacks bytes");
  start_intact_holder_();
  cluster_.run_for(40s);
  EXPECT_TRUE(plan_holder_removal());
  cluster_.cut_power(replicas_[0]);
  EXPECT_EQ(read_size(), 300'000U);
}

TEST_P(LastCopyOfTailTest, SendingTheFileAgainPermitsTheRemovalOfTheHolder) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.cut_power(replicas_[0]);
  expect_refused_removal("lacks bytes");
  ASSERT_TRUE(cluster_.upload_file(replicas_[1], file_).is_completed);
  cluster_.run_for(2s);
  EXPECT_TRUE(plan_holder_removal());
}

TEST_P(LastCopyOfTailTest, RemovingTheFilePermitsTheRemovalOfTheHolder) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.cut_power(replicas_[0]);
  expect_refused_removal("lacks bytes");
  ASSERT_TRUE(cluster_.remove_file(replicas_[1], file_));
  cluster_.run_for(2s);
  EXPECT_TRUE(plan_holder_removal());
}

TEST_P(LastCopyOfTailTest, TailSurvivesTheRemovalOfAHolderWhoseDiskRecovers) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.publish_map(erase_server(cluster_.get_map(), holder_name_).value());
  cluster_.cut_power(replicas_[0]);
  start_intact_holder_();
  cluster_.run_for(40s);
  EXPECT_EQ(read_size(), 300'000U);
}

TEST_P(LastCopyOfTailTest, SizeFromAReplacedDiskDoesNotBlockALaterReplacement) {
  cluster_.wipe_server(replicas_[0]);
  cluster_.run_for(20s);
  ASSERT_GE(read_size(), 1000U);
  drain_dead_replica(2);
  EXPECT_TRUE(cluster_.run_handoff(120s));
  EXPECT_GE(read_size(), 1000U);
}

// An expected failure: journal/bugs/skipped_copy_blocks_later_replacement.md.
TEST_P(LastCopyOfTailTest, SkippedCopyDoesNotBlockALaterReplacement) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.cut_power(replicas_[0]);
  cluster_.publish_map(plan_holder_removal(/*is_lost=*/true).value());
  cluster_.publish_map(add_spare());
  ASSERT_TRUE(cluster_.run_handoff(120s));
  cluster_.run_for(20s);
  const std::size_t dead_index = cluster_.get_replicas("truck-0")[0];
  const std::string name = cluster_.make_entry(dead_index).name;
  cluster_.cut_power(dead_index);
  cluster_.publish_map(drain_server(cluster_.get_map(), name, false).value());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_.run_handoff(120s)), "run_handoff");
  cluster_.publish_map(drain_server(cluster_.get_map(), name, true).value());
  EXPECT_TRUE(cluster_.run_handoff(120s));
}

// An expected failure: journal/bugs/removal_of_emptied_holder_hides_prefix.md.
TEST_P(LastCopyOfTailTest, PrefixStaysReadableAfterTheRemovalOfAHolderWithAnEmptyDisk) {
  drain_holder();
  ASSERT_TRUE(cluster_.run_handoff(80s));
  cluster_.wipe_server(replicas_[0]);
  cluster_.run_for(20s);
  ASSERT_GE(read_size(), 1000U);
  cluster_.cut_power(replicas_[0]);
  cluster_.publish_map(plan_holder_removal(/*is_lost=*/true).value());
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read_size(), 1000U), "read_size");
}

TEST_P(LastCopyOfTailTest, SizeFromAReplacedDiskIsDroppedAgainAfterARollingRestart) {
  cluster_.wipe_server(replicas_[0]);
  cluster_.run_for(20s);
  for (const std::size_t index : replicas_) {
    cluster_.cut_power(index);
    cluster_.run_for(3s);
    cluster_.start_server(index);
    cluster_.run_for(10s);
  }
  drain_dead_replica(2);
  EXPECT_TRUE(cluster_.run_handoff(120s));
}

TEST_P(LastCopyOfTailTest, DroppedSizeCountsAgainOnceTheReplacedDiskReturns) {
  cluster_.wipe_server(replicas_[0]);
  cluster_.run_for(20s);
  cluster_.cut_power(replicas_[0]);
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ReadReply>(message.body);
  });
  start_intact_holder_();
  cluster_.run_for(10s);
  drain_dead_replica(0);
  cluster_.set_filter(nullptr);
  ASSERT_FALSE(cluster_.run_handoff(120s));
  cluster_.start_server(replicas_[0]);
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_EQ(read_size(), 300'000U);
}

TEST_P(LastCopyOfTailTest, DroppedSizeCountsAgainOnceTheTailIsCommittedAgain) {
  cluster_.wipe_server(replicas_[0]);
  cluster_.run_for(20s);
  const auto snapshot = cluster_.get_disk(replicas_[1]).take_snapshot();
  cluster_.set_filter([&](std::size_t, std::size_t to, const PeerMessage& message) {
    return !std::holds_alternative<ReadReply>(message.body) &&
           (to != replicas_[2] || !std::holds_alternative<WriteRequest>(message.body));
  });
  ASSERT_EQ(cluster_.upload_prefix(replicas_[0], file_, 300'000).committed_offset, 300'000U);
  cluster_.cut_power(replicas_[1]);
  cluster_.get_disk(replicas_[1]).restore_snapshot(*snapshot);
  cluster_.start_server(replicas_[1]);
  cluster_.run_for(20s);
  drain_dead_replica(0);
  cluster_.set_filter(nullptr);
  EXPECT_FALSE(cluster_.run_handoff(120s));
  expect_failing_reads();
}

TEST_P(LastCopyOfTailTest, DrainWaitsForASilentHolderAndNamesTheFile) {
  cluster_.cut_power(replicas_[0]);
  drain_holder();
  EXPECT_FALSE(cluster_.run_handoff(80s));
  expect_failing_reads();
  const Node& receiver = cluster_.get_node(6 - replicas_[0] - replicas_[1] - replicas_[2]);
  const std::string failure = receiver.get_status().repair_failure;
  ASSERT_TRUE(
      failure.starts_with("the handoff waits: no copy of " + storage::describe_upload(file_.key)))
      << failure;
  start_intact_holder_();
  EXPECT_TRUE(cluster_.run_handoff(20s));
  EXPECT_EQ(receiver.get_status().repair_failure, "");
  EXPECT_EQ(read_size(), 300'000U);
}

TEST_P(LastCopyOfTailTest, DeclarationOfTheLossEndsTheWaitForASilentHolder) {
  cluster_.cut_power(replicas_[0]);
  drain_holder();
  cluster_.run_for(40s);
  drain_holder(/*is_lost=*/true);
  EXPECT_TRUE(cluster_.run_handoff(20s));
  EXPECT_GE(read_size(), 1000U);
}

// Two replicas commit a tail that neither can read, and the spare replaces the first. The first
// one's disk recovers, and it replaces the second before another replica has fetched the tail.
class ReturningHolderTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const ClusterMap enlarged_map = add_server(cluster_.get_map(), cluster_.make_entry(3)).value();
    const Placement placement(enlarged_map);
    const ServerId second_id = compute_server_id(cluster_.make_entry(kSecond).name);
    for (int index = 0; placement.get_replicas(file_.key.truck).contains(second_id); ++index) {
      file_.key.truck = fmt::format("truck-{}", index);
    }
    cluster_.upload_prefix(kFirst, file_, 1000);
    cluster_.run_for(3s);
    restore_first_holder_ = take_backup(kFirst);
    cluster_.cut_power(kThird);
    ASSERT_EQ(cluster_.upload_prefix(kFirst, file_, 300'000).committed_offset, 300'000U);
    const std::function<void()> recover_first_disk = fail_sectors(kFirst);
    recover_second_disk_ = fail_sectors(kSecond);
    cluster_.start_server(kThird);
    cluster_.run_for(10s);
    cluster_.publish_map(
        drain_server(enlarged_map, cluster_.make_entry(kFirst).name, false).value());
    ASSERT_TRUE(cluster_.run_handoff(80s));
    cluster_.set_filter([this](std::size_t from, std::size_t, const PeerMessage& message) {
      if (std::holds_alternative<SyncReply>(message.body)) return from != silent_index_;
      const auto* reply = std::get_if<ReadReply>(&message.body);
      return reply == nullptr || reply->data.size() == 0;
    });
    recover_first_disk();
    cluster_.run_for(5s);
    cluster_.publish_map(add_server(cluster_.get_map(), cluster_.make_entry(kFirst)).value());
  }

  // Returns the function that restarts the server from the backup.
  std::function<void()> take_backup(std::size_t index) {
    return [this, index, snapshot = cluster_.get_disk(index).take_snapshot()] {
      cluster_.cut_power(index);
      cluster_.get_disk(index).restore_snapshot(*snapshot);
      cluster_.start_server(index);
    };
  }

  // Returns the function that ends the fault.
  std::function<void()> fail_sectors(std::size_t index) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
    std::function<void()> recover_disk = take_backup(index);
    // Both copies must fail at the same offset.
    for (int count = 0; count < 3000; ++count) cluster_.get_disk(index).fail_sector("data-");
    return recover_disk;
  }

  // It stores the map, which the receiver's merge needs, but reports no copy.
  void stop_second_holder() {
    silent_index_ = kSecond;
    cluster_.run_for(2s);
    cluster_.cut_power(kSecond);
  }

  static constexpr std::size_t kFirst = 0;
  static constexpr std::size_t kSecond = 1;
  static constexpr std::size_t kThird = 2;
  TestCluster cluster_{{.server_count = 3, .spare_count = 1}};
  TestFile file_ = make_test_file("stream", 400'000);
  std::function<void()> restore_first_holder_;
  std::function<void()> recover_second_disk_;
  std::optional<std::size_t> silent_index_;
};

TEST_F(ReturningHolderTest, RestoreOfItsDiskDoesNotShortenThePrefix) {
  ASSERT_TRUE(cluster_.run_handoff(80s));
  restore_first_holder_();
  cluster_.set_filter(nullptr);
  cluster_.run_for(20s);
  const Expected<Buffer> content = cluster_.read_file(kThird, file_);
  ASSERT_FALSE(content) << "returned " << content->size() << " bytes";
  recover_second_disk_();
  cluster_.run_for(40s);
  EXPECT_EQ(cluster_.read_file(kThird, file_).value_or(Buffer{}).size(), 300'000U);
}

TEST_F(ReturningHolderTest, HandoffWaitsForTheSilentHolderUntilASecondReplicaHasTheTail) {
  stop_second_holder();
  ASSERT_FALSE(cluster_.run_handoff(80s));
  const std::string failure = cluster_.get_node(kFirst).get_status().repair_failure;
  EXPECT_TRUE(failure.starts_with("the handoff waits: " + storage::describe_upload(file_.key)))
      << failure;
  cluster_.set_filter(nullptr);
  EXPECT_TRUE(cluster_.run_handoff());
}

TEST_F(ReturningHolderTest, RemovalOfTheFileEndsTheWaitForTheSilentHolder) {
  stop_second_holder();
  ASSERT_FALSE(cluster_.run_handoff(40s));
  ASSERT_TRUE(cluster_.remove_file(kThird, file_));
  EXPECT_TRUE(cluster_.run_handoff(20s));
}

TEST_F(ReturningHolderTest, DeclarationOfTheLossEndsTheWaitForTheSilentHolder) {
  stop_second_holder();
  ASSERT_FALSE(cluster_.run_handoff(40s));
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(kSecond).name, true).value());
  EXPECT_TRUE(cluster_.run_handoff(80s));
}

// Only the first replica has the bytes, and after the restarts none can tell if they were
// committed.
class UnreadableOnlyCopyTest : public HandoffTest {
 protected:
  void drain_replica(std::size_t rank, bool is_sealed, bool is_damaged = false) {
    const std::vector<std::size_t> replicas = cluster_.get_replicas("truck-0");
    holder_ = replicas[0];
    const ingest::WriterId writer_id = cluster_.open_writer(holder_, file_);
    cluster_.run_for(3s);
    for (const std::size_t other : {1U, 2U}) cluster_.cut_power(replicas[other]);
    cluster_.append_range(writer_id, file_, 0, file_.seal.size - (is_sealed ? 0 : 1));
    cluster_.run_for(1s);
    cluster_.cut_power(holder_);
    cluster_.start_server(holder_);
    ASSERT_EQ(cluster_.find_record(holder_, file_).state.is_complete(), is_sealed);
    while (cluster_.read_local_copy(holder_, file_)) {
      storage::SimulatedDisk& disk = cluster_.get_disk(holder_);
      ASSERT_TRUE(is_damaged ? disk.flip_bit("data-") : disk.fail_sector("data-"));
    }
    for (const std::size_t other : {1U, 2U}) cluster_.start_server(replicas[other]);
    cluster_.run_for(10s);
    cluster_.publish_map(
        drain_server(cluster_.get_map(), cluster_.make_entry(replicas[rank]).name, false).value());
  }

  void expect_kept_copy() {
    cluster_.run_for(40s);
    EXPECT_GE(cluster_.find_record(holder_, file_).copy.get_stored_size(), file_.seal.size - 1);
  }

  const TestFile file_ = make_test_file("unreadable", 300'000, 1, "truck-0");
  std::size_t holder_ = 0;
};

TEST_F(UnreadableOnlyCopyTest, PrefixDelaysTheDrainOfItsServer) {
  drain_replica(0, /*is_sealed=*/false);
  EXPECT_FALSE(cluster_.run_handoff(20s));
  EXPECT_TRUE(cluster_.run_handoff(60s));
  expect_kept_copy();
}

TEST_F(UnreadableOnlyCopyTest, CompleteVersionDoesNotBlockTheDrainOfAnotherServer) {
  drain_replica(1, /*is_sealed=*/true);
  EXPECT_TRUE(cluster_.run_handoff(80s));
  expect_kept_copy();
  EXPECT_TRUE(has_error(cluster_.read_file(holder_, file_), ErrorCause::kUnavailable));
}

TEST_F(UnreadableOnlyCopyTest, RemovalOfAnUncommittedPrefixEndsTheDrainOfAnotherServer) {
  drain_replica(1, /*is_sealed=*/false, /*is_damaged=*/true);
  cluster_.run_for(20s);
  ASSERT_TRUE(cluster_.remove_file(holder_, file_));
  EXPECT_TRUE(cluster_.run_handoff(20s));
}

TEST_F(UnreadableOnlyCopyTest, DrainOfItsServerWaitsUntilACompleteVersionIsRemoved) {
  drain_replica(0, /*is_sealed=*/true);
  EXPECT_FALSE(cluster_.run_handoff(80s));
  ASSERT_TRUE(cluster_.remove_file(holder_, file_));
  EXPECT_TRUE(cluster_.run_handoff(20s));
}

// An expected failure: journal/bugs/damaged_uncommitted_copy_blocks_handoff.md.
TEST_F(UnreadableOnlyCopyTest, UncommittedCompleteVersionDoesNotBlockTheDrainOfItsServer) {
  drain_replica(0, /*is_sealed=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_.run_handoff(120s)), "run_handoff");
}

TEST_F(UnreadableOnlyCopyTest, DeliveredEventEndsNoWaitForAnUnreadableOrSilentServer) {
  drain_replica(0, /*is_sealed=*/true);
  UploadState state = cluster_.find_record(holder_, file_).state;
  state.completions.back().is_notified = true;
  for (std::size_t index = 0; index < 4; ++index)
    cluster_.get_store(index).merge_state(file_.key, state, [](const auto&) {});
  ASSERT_FALSE(cluster_.run_handoff(80s));
  cluster_.cut_power(holder_);
  ASSERT_FALSE(cluster_.run_handoff(80s));
  cluster_.publish_map(
      drain_server(cluster_.get_map(), cluster_.make_entry(holder_).name, true).value());
  EXPECT_TRUE(cluster_.run_handoff(20s));
}

TEST_F(UnreadableOnlyCopyTest, DrainOfItsServerNeverMakesADamagedCompleteVersionAbsent) {
  drain_replica(0, /*is_sealed=*/true, /*is_damaged=*/true);
  EXPECT_FALSE(cluster_.run_handoff(40s));
  EXPECT_FALSE(has_error(cluster_.read_file(holder_, file_), ErrorCause::kNotFound));
  ASSERT_TRUE(cluster_.upload_file(holder_, file_).is_completed);
  EXPECT_TRUE(cluster_.run_handoff());
}

}  // namespace
}  // namespace haul::cluster::testing
