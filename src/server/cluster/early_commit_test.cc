// Commits with two replicas down, the voters behind them, and restarts that resume.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using upload::Ordinal;

class SevenServerTest : public ::testing::Test {
 protected:
  Expected<Ordinal> reserve_epoch(std::size_t entry, std::uint64_t recorded_epoch = 1) {
    return cluster_.reserve_ordinal(entry, {file_.key.truck, "", recorded_epoch});
  }
  static Ordinal make_attempt(const Expected<Ordinal>& epoch) {
    return Ordinal::create(epoch.value().get_epoch(), 1).value();
  }
  // The second and third replica stay on the old map, and reach only each other.
  void start_early_handoff() {
    cluster_.isolate_servers({second_, third_});
    cluster_.publish_map(
        drain_server(cluster_.get_map(), cluster_.make_entry(second_).name, false).value(),
        {second_, third_});
    cluster_.run_for(1s);
  }
  bool is_current(std::size_t index) {
    return cluster_.get_node(index).get_replica_rank(file_.key.truck).has_value();
  }
  void restore_disk(std::size_t index, const storage::DiskImage& image) {
    cluster_.cut_power(index);
    cluster_.get_disk(index).restore_snapshot(image);
  }

  TestCluster cluster_{{.server_count = 7}};
  const TestFile file_ = make_test_file("file", 20'000);
  const std::size_t first_ = cluster_.get_replicas(file_.key.truck)[0];
  const std::size_t second_ = cluster_.get_replicas(file_.key.truck)[1];
  const std::size_t third_ = cluster_.get_replicas(file_.key.truck)[2];
};

TEST_F(SevenServerTest, OnlyAnEpochOfTheHandoffCommitsEarly) {
  const Ordinal old_attempt = make_attempt(reserve_epoch(first_));
  start_early_handoff();
  const WriterLog refused = cluster_.upload_file(first_, file_, old_attempt);
  EXPECT_FALSE(refused.is_completed);
  EXPECT_EQ(refused.committed_offset, 0U);
  EXPECT_TRUE(
      cluster_.upload_file(first_, file_, make_attempt(reserve_epoch(first_))).is_completed);
  EXPECT_TRUE(has_error(cluster_.read_file(first_, file_), ErrorCause::kUnavailable));
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_TRUE(is_content(cluster_.read_file(second_, file_), file_));
}

TEST_F(SevenServerTest, AnAgentIsToldToTakeANewEpoch) {
  start_early_handoff();
  const ingest::WriterId writer =
      cluster_.send_request(first_, ingest::OpenRequest{.key = file_.key,
                                                        .ordinal = cluster_.take_ordinal(),
                                                        .expected_size = file_.seal.size,
                                                        .checks_order = true});
  cluster_.run_for(2s);
  const WriterLog& log = cluster_.get_log(writer);
  ASSERT_TRUE(log.opened && log.failure);
  EXPECT_EQ(log.opened->superseding_epoch, Ordinal::kMaxEpoch);
  EXPECT_TRUE(log.failure->should_reopen);
}

TEST_F(SevenServerTest, AnAgentIsToldToTakeANewEpochWhileAnAdoptionLacksItsQuorum) {
  ASSERT_EQ(cluster_.upload_prefix(first_, file_, 10'000).committed_offset, 10'000U);
  start_early_handoff();
  const ingest::WriterId writer =
      cluster_.send_request(first_, ingest::OpenRequest{.key = file_.key,
                                                        .ordinal = cluster_.take_ordinal(),
                                                        .expected_size = file_.seal.size,
                                                        .modification_time_ns = 1,
                                                        .checks_order = true});
  cluster_.run_for(2s);
  const WriterLog& log = cluster_.get_log(writer);
  ASSERT_TRUE(log.opened && log.failure);
  EXPECT_EQ(log.opened->superseding_epoch, Ordinal::kMaxEpoch);
}

TEST_F(SevenServerTest, AnUnseenTombstoneDoesNotCoverAnEarlyCommit) {
  const Ordinal old_attempt = make_attempt(reserve_epoch(first_));
  cluster_.isolate_servers({first_});
  ASSERT_EQ(cluster_.upload_prefix(second_, file_, 10'000, old_attempt).committed_offset, 10'000U);
  ASSERT_TRUE(cluster_.remove_file(second_, file_));
  start_early_handoff();
  EXPECT_FALSE(cluster_.upload_file(first_, file_, old_attempt).is_completed);
  // The agent's state is a backup, and the first replica has missed nothing but the attempt.
  const Ordinal new_attempt = make_attempt(reserve_epoch(first_));
  ASSERT_GT(new_attempt, old_attempt);
  ASSERT_TRUE(cluster_.upload_file(first_, file_, new_attempt).is_completed);
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_TRUE(is_content(cluster_.read_file(third_, file_), file_));
}

TEST_F(SevenServerTest, TwoReplicasWithTheOldMapAnswerNothing) {
  start_early_handoff();
  ASSERT_TRUE(
      cluster_.upload_file(first_, file_, make_attempt(reserve_epoch(first_))).is_completed);
  EXPECT_TRUE(has_error(cluster_.read_file(second_, file_), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(cluster_.remove_file(second_, file_), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(cluster_.reserve_ordinal(second_, {file_.key.truck, file_.key.name}),
                        ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(reserve_epoch(second_), ErrorCause::kUnavailable));
}

TEST_F(SevenServerTest, AnOldDiskDoesNotBecomeCurrentFromTwoReplicasWithTheOldMap) {
  const auto backup = cluster_.get_disk(first_).take_snapshot();
  start_early_handoff();
  ASSERT_TRUE(
      cluster_.upload_file(first_, file_, make_attempt(reserve_epoch(first_))).is_completed);
  restore_disk(first_, *backup);
  cluster_.isolate_servers({first_, second_, third_});
  cluster_.start_server(first_, /*knows_map=*/false);
  cluster_.run_for(5s);
  EXPECT_FALSE(is_current(first_));
  EXPECT_TRUE(has_error(cluster_.read_file(second_, file_), ErrorCause::kUnavailable));
}

TEST_F(SevenServerTest, TheVotersKnowAnEpochThatTheLastReplicaHasMissed) {
  cluster_.set_filter(
      [&](std::size_t, std::size_t to, const PeerMessage&) { return to != first_; });
  const Ordinal used = reserve_epoch(second_).value();
  start_early_handoff();
  EXPECT_GT(reserve_epoch(first_).value(), used);
  // Its earlier files would be unknown.
  EXPECT_TRUE(has_error(reserve_epoch(first_, 0), ErrorCause::kUnavailable));
}

TEST_F(SevenServerTest, EmptyVotersRegainTheGrantsInTurn) {
  cluster_.set_filter([&](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != first_ || !std::holds_alternative<GrantRequest>(message.body);
  });
  const Ordinal used = reserve_epoch(second_).value();
  for (std::size_t index = 0; index < 7; ++index) {
    cluster_.wipe_server(index);
    ASSERT_TRUE(cluster_.wait_for_catch_up(index));
    EXPECT_EQ(decode<std::uint64_t>(
                  Bytes(cluster_.get_store(index).get_metadata("epoch/" + file_.key.truck))),
              used.get_epoch());
  }
}

TEST_F(SevenServerTest, ARestartResumesWithoutTheThirdReplica) {
  ASSERT_TRUE(cluster_.upload_file(first_, file_).is_completed);
  cluster_.run_for(1s);
  cluster_.cut_power(third_);
  for (const std::size_t index : {first_, second_, first_}) {
    cluster_.cut_power(index);
    cluster_.resume_server(index);
    ASSERT_TRUE(cluster_.wait_for_catch_up(index, 200ms));
    cluster_.run_for(1s);
  }
  EXPECT_TRUE(is_content(cluster_.read_file(second_, file_), file_));
}

TEST_F(SevenServerTest, ABackupIsNotResumed) {
  cluster_.run_for(1s);
  cluster_.cut_power(third_);
  cluster_.cut_power(first_);
  cluster_.get_node_config().may_be_restored = true;
  cluster_.resume_server(first_);
  cluster_.run_for(5s);
  EXPECT_FALSE(is_current(first_));
}

TEST_F(SevenServerTest, AnOldHostIsNotResumedAfterAnotherHasRun) {
  cluster_.run_for(1s);
  cluster_.cut_power(first_);
  const auto old_host = cluster_.get_disk(first_).take_snapshot();
  cluster_.get_disk(first_).wipe();
  cluster_.start_server(first_);
  ASSERT_TRUE(cluster_.wait_for_catch_up(first_));
  cluster_.isolate_servers({second_});
  ASSERT_TRUE(cluster_.upload_file(first_, file_).is_completed);
  cluster_.cut_power(third_);
  restore_disk(first_, *old_host);
  cluster_.isolate_servers({});
  cluster_.resume_server(first_);
  cluster_.run_for(5s);
  EXPECT_FALSE(is_current(first_));
  EXPECT_TRUE(has_error(cluster_.read_file(second_, file_), ErrorCause::kUnavailable));
}

// See models/stored_id.m.
class StoredIdTest : public SevenServerTest {
 protected:
  StoredIdTest() { other_.key = file_.key; }

  // As an agent does, which sends its bytes and Seal only if Opened has no other Seal.
  WriterLog resume_file(std::size_t entry, const TestFile& file, Ordinal ordinal,
                        ingest::IdOrigin origin = ingest::IdOrigin::kStored) {
    const ingest::WriterId writer =
        cluster_.send_request(entry, ingest::OpenRequest{.key = file.key,
                                                         .ordinal = ordinal,
                                                         .expected_size = file.seal.size,
                                                         .checks_order = true,
                                                         .id_origin = origin,
                                                         .staging = staging_});
    const WriterLog& log = cluster_.get_log(writer);
    cluster_.run_until([&] { return log.opened || log.failure; });
    if (!log.failure && log.opened && log.opened->seal.value_or(file.seal) == file.seal) {
      cluster_.append_range(writer, file, log.opened->resume_offset, file.seal.size);
      cluster_.run_until([&] { return log.is_completed || log.failure; });
    }
    return log;
  }
  static bool needs_new_id(const WriterLog& log) {
    return !log.opened && log.failure && log.failure->error.cause == ErrorCause::kContentMismatch;
  }
  void complete_without_first_replica() {
    cluster_.isolate_servers({first_});
    ASSERT_TRUE(cluster_.upload_file(second_, file_, old_attempt_).is_completed);
  }

  const Ordinal old_attempt_ = make_attempt(reserve_epoch(first_));
  TestFile other_ = make_test_file("other", 10'000, 2);  // With the key of `file_`.
  upload::StagingSupport staging_ = upload::StagingSupport::kAccepted;
};

TEST_F(StoredIdTest, AnEarlyCommitOfRestoredAgentStateKeepsTheFirstSeal) {
  complete_without_first_replica();
  start_early_handoff();
  const Ordinal new_attempt = make_attempt(reserve_epoch(first_));
  const TimePoint start_time = cluster_.get_time();
  EXPECT_TRUE(needs_new_id(resume_file(first_, other_, new_attempt)));
  other_.key.upload_id = {1};
  EXPECT_TRUE(resume_file(first_, other_, new_attempt, ingest::IdOrigin::kNew).is_completed);
  EXPECT_LT(cluster_.get_time() - start_time, 4s);
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_TRUE(is_content(cluster_.read_file(third_, file_), file_));
  EXPECT_TRUE(is_content(cluster_.read_file(third_, other_), other_));
}

TEST_F(StoredIdTest, TheRequestForANewEpochAdmitsNoId) {
  complete_without_first_replica();
  start_early_handoff();
  EXPECT_TRUE(needs_new_id(resume_file(first_, other_, old_attempt_)));
}

TEST_F(StoredIdTest, AnOldDiskAndAReplicaThatMissedTheSealAdmitNoId) {
  const auto backup = cluster_.get_disk(second_).take_snapshot();
  complete_without_first_replica();
  restore_disk(second_, *backup);
  cluster_.isolate_servers({third_});
  cluster_.start_server(second_);
  cluster_.run_for(2s);
  EXPECT_TRUE(needs_new_id(resume_file(first_, other_, make_attempt(reserve_epoch(first_)))));
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.wait_for_catch_up(second_));
  EXPECT_TRUE(is_content(cluster_.read_file(first_, file_), file_));
}

TEST_F(StoredIdTest, TwoReplicasWithTheOldMapAdmitNoId) {
  start_early_handoff();
  ASSERT_TRUE(
      cluster_.upload_file(first_, file_, make_attempt(reserve_epoch(first_))).is_completed);
  EXPECT_TRUE(needs_new_id(resume_file(second_, other_, make_attempt(reserve_epoch(first_)))));
}

TEST_F(StoredIdTest, ReplicasWithDifferentSealsAdmitNoId) {
  cluster_.isolate_servers({third_});
  ASSERT_TRUE(cluster_.merge_state(first_, file_.key, {.seal = other_.seal}));
  ASSERT_TRUE(cluster_.merge_state(second_, file_.key, {.seal = file_.seal}));
  EXPECT_TRUE(needs_new_id(resume_file(first_, file_, old_attempt_)));
}

// An agent of 0.2.1 accepts an Opened with a hash state before it knows its own Seal. Its next Open
// then has IdOrigin::kOwn, and it has forgotten the stored Seal.
TEST_F(StoredIdTest, AnOldAgentGetsNoHashStateWithASeal) {
  staging_ = upload::StagingSupport::kUnknown;
  TestFile empty = make_test_file("file", 0);
  empty.key.upload_id = other_.key.upload_id = {1};
  cluster_.isolate_servers({first_});
  ASSERT_TRUE(cluster_.upload_file(second_, empty, old_attempt_).is_completed);
  if (resume_file(second_, other_, make_attempt(reserve_epoch(second_))).opened) {
    start_early_handoff();
    resume_file(first_, other_, make_attempt(reserve_epoch(first_)), ingest::IdOrigin::kOwn);
  }
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  EXPECT_TRUE(is_content(cluster_.read_file(third_, empty), empty));
}

TEST_F(StoredIdTest, AnOldAgentKeepsTheIdOfASavedFile) {
  staging_ = upload::StagingSupport::kUnknown;
  ASSERT_TRUE(cluster_.upload_file(first_, file_, old_attempt_).is_completed);
  const WriterLog log = resume_file(first_, file_, old_attempt_);
  ASSERT_TRUE(log.is_completed);
  EXPECT_FALSE(log.opened.value().resume_state);

  const TestFile empty = make_test_file("empty", 0);
  ASSERT_TRUE(cluster_.upload_file(first_, empty, old_attempt_).is_completed);
  EXPECT_TRUE(resume_file(first_, empty, old_attempt_).is_completed);
}

// An expected failure: journal/bugs/early_commit_replaces_seal.md. One agent has drawn the id, and
// another one runs with a copy of its state.
TEST_F(StoredIdTest, TwoAgentsWithCopiesOfOneStateKeepTheFirstSeal) {
  cluster_.isolate_servers({first_});
  ASSERT_TRUE(resume_file(second_, file_, old_attempt_).is_completed);
  start_early_handoff();
  resume_file(first_, other_, make_attempt(reserve_epoch(first_)), ingest::IdOrigin::kOwn);
  cluster_.isolate_servers({});
  ASSERT_TRUE(cluster_.run_handoff());
  const bool has_first_content = is_content(cluster_.read_file(third_, file_), file_);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_first_content), "has_first_content");
}

TEST_F(StoredIdTest, TwoCurrentReplicasAndTheVotersAdmitAnId) {
  ASSERT_EQ(cluster_.upload_prefix(first_, file_, 10'000, old_attempt_).committed_offset, 10'000U);
  cluster_.cut_power(third_);
  const TimePoint start_time = cluster_.get_time();
  const WriterLog log = resume_file(first_, file_, old_attempt_);
  ASSERT_TRUE(log.is_completed);
  EXPECT_EQ(log.opened->committed_offset, 10'000U);
  EXPECT_LT(cluster_.get_time() - start_time, 500ms);
}

TEST_F(StoredIdTest, ThreeReplicasAdmitAnIdBeforeTheyAreCurrent) {
  ASSERT_EQ(cluster_.upload_prefix(first_, file_, 10'000, old_attempt_).committed_offset, 10'000U);
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ChangesRequest>(message.body);
  });
  for (const std::size_t index : {second_, third_}) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
  }
  cluster_.run_for(2s);
  const WriterLog log = resume_file(first_, file_, old_attempt_);
  ASSERT_FALSE(is_current(second_) || is_current(third_));
  ASSERT_TRUE(log.is_completed);
  EXPECT_EQ(log.opened->committed_offset, 10'000U);
}

// Server 3 replaces server 0.
class VoterChangeTest : public ::testing::Test {
 protected:
  void start_handoff() {
    const ClusterMap map = add_server(cluster_.get_map(), cluster_.make_entry(3)).value();
    cluster_.publish_map(drain_server(map, "server-0", false).value());
  }
  Expected<Ordinal> reserve_epoch() {
    return cluster_.reserve_ordinal(1, {make_test_file("file", 1).key.truck, "", 1});
  }
  // Those to servers 2 and 3.
  template <typename... Messages>
  void withhold_messages() {
    cluster_.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
      return to < 2 || !(std::holds_alternative<Messages>(message.body) || ...);
    });
  }
  void expect_later_epoch(Ordinal used) {
    cluster_.wipe_server(1);
    cluster_.isolate_servers({0});
    cluster_.run_for(10s);
    EXPECT_GT(reserve_epoch().value().get_epoch(), used.get_epoch());
  }

  TestCluster cluster_{{.spare_count = 1, .partition_count = 4}};
};

TEST_F(VoterChangeTest, AnEpochOfTheHandoffNeedsAMajorityOfTheNextVoters) {
  start_handoff();
  cluster_.run_for(5s);
  cluster_.isolate_servers({2, 3});
  EXPECT_TRUE(has_error(reserve_epoch(), ErrorCause::kUnavailable));
  cluster_.isolate_servers({2});
  const Ordinal used = reserve_epoch().value();
  cluster_.publish_map(finish_handoff(cluster_.get_map()));
  expect_later_epoch(used);
}

TEST_F(VoterChangeTest, TheHandoffWaitsUntilTheNextVotersHaveTheEarlierEpochs) {
  withhold_messages<VoteRequest, EpochsReply>();
  const Ordinal used = reserve_epoch().value();
  start_handoff();
  EXPECT_FALSE(cluster_.run_handoff(10s));
  cluster_.set_filter(nullptr);
  ASSERT_TRUE(cluster_.run_handoff());
  expect_later_epoch(used);
}

TEST_F(VoterChangeTest, TheHandoffWaitsForTheDocuments) {
  for (const std::size_t index : {1, 2, 3}) cluster_.get_node(index).set_merged_document_epoch(0);
  start_handoff();
  EXPECT_FALSE(cluster_.run_handoff(10s));
  for (const std::size_t index : {1, 2, 3})
    cluster_.get_node(index).set_merged_document_epoch(cluster_.get_map().epoch);
  EXPECT_TRUE(cluster_.run_handoff());
}

class OutagePlanTest : public ::testing::Test {
 protected:
  // Server N is in zone N modulo 3.
  void create_map(std::size_t server_count) {
    map_ = {.partition_count = 256};
    for (std::size_t index = 0; index < server_count; ++index) {
      const IpAddress ip = IpAddress::from_v4(static_cast<std::uint32_t>(index) + 1);
      map_.servers.push_back({get_name(index), std::to_string(index % 3), {ip, 1}, {ip, 2}});
    }
  }
  static std::string get_name(std::size_t index) { return "server-" + std::to_string(index); }

  std::optional<ClusterMap> plan_change(const std::set<std::size_t>& down_indexes) {
    ServerReport report{.is_alive = true, .is_current = true};
    for (const std::size_t index : down_indexes) {
      report.down_peers.insert(compute_server_id(get_name(index)));
    }
    ServerReports reports;
    for (std::size_t index = 0; index < map_.servers.size(); ++index) {
      reports[get_name(index)] = down_indexes.contains(index) ? ServerReport{} : report;
    }
    return plan_automatic_change(map_, reports, /*may_replace=*/false);
  }

  ClusterMap map_;
};

TEST_F(OutagePlanTest, EachZoneHasThreeVotersWhichAHandoffKeeps) {
  create_map(40);
  const Placement placement(map_);
  std::multiset<std::string> zones;
  for (const ServerId voter : placement.get_voters())
    zones.insert(placement.find_server(voter)->zone);
  EXPECT_EQ(zones, (std::multiset<std::string>{"0", "0", "0", "1", "1", "1", "2", "2", "2"}));
  const ServerId drained = placement.get_voters().front();
  const ClusterMap draining =
      drain_server(map_, placement.find_server(drained)->name, false).value();
  EXPECT_EQ(Placement(draining).get_voters(), placement.get_voters());
  const Placement finished(finish_handoff(draining));
  EXPECT_FALSE(finished.is_voter(drained));
  EXPECT_EQ(std::ranges::count_if(placement.get_voters(),
                                  std::bind_front(&Placement::is_voter, &finished)),
            8);
}

TEST_F(OutagePlanTest, DrainsOnlyTheSingleServerAndAddsItOnceAllHaveReturned) {
  create_map(12);
  EXPECT_FALSE(plan_change({0, 3, 6, 9}));
  map_ = plan_change({0, 3, 6, 9, 4}).value();
  EXPECT_TRUE(map_.is_leaving("server-4"));
  EXPECT_FALSE(plan_change({0, 3, 6, 9, 4}));
  EXPECT_FALSE(plan_change({0, 3, 6, 9}));
  map_ = plan_change({}).value();
  EXPECT_TRUE(map_.find_server("server-4")->is_member());
  EXPECT_FALSE(map_.find_server("server-4")->should_rejoin);
}

TEST_F(OutagePlanTest, TheDrainOfAnOperatorIsFinal) {
  create_map(12);
  map_ = plan_change({0, 3, 6, 9, 4}).value();
  map_ = plan_drain(map_, {}, "server-4", /*is_lost=*/false).value();
  EXPECT_FALSE(plan_change({}));
}

TEST_F(OutagePlanTest, DrainsNothingWithoutAMajorityOrAServerInAnotherZone) {
  create_map(12);
  EXPECT_FALSE(plan_change({0, 3, 6, 9, 1, 4}));
  // Zone 2 has one server, and zone 0 none that runs.
  create_map(7);
  map_.servers[5].zone = "1";
  EXPECT_FALSE(plan_change({0, 3, 2, 6}));
  map_.servers[3].zone = map_.servers[6].zone = "1";
  EXPECT_FALSE(plan_change({0, 2}));
}

}  // namespace
}  // namespace haul::cluster::testing
