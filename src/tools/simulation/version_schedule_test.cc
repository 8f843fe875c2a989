// The counterexamples of models/order.m, tombstone.m and growing.m, against the production code.
// The numbers are those of journal/model-checking.md.
#include <gtest/gtest-spi.h>

#include <set>

#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

class VersionScheduleTest : public ClusterFixture {
 protected:
  VersionScheduleTest()
      : ClusterFixture({.agents = {{}}, .shares_first_truck = true, .has_archive = true}) {}

  void set_others_reachable(bool is_reachable) {
    cluster_.set_reachable_by_trucks(second_, is_reachable);
    cluster_.set_reachable_by_trucks(third_, is_reachable);
  }
  // The next upload's data and Seal reach only first_, until end_delay().
  void begin_delay() {
    cluster_.set_peer_links(first_, LinkState::kHolding);
    cluster_.run_for(200ms);
    cluster_.set_reachable_by_trucks(first_, false);
  }
  void end_delay() {
    isolate_server(first_, false);
    cluster_.run_for(10s);
  }
  void send_and_cancel(const SeededFile& file) {
    bool has_arrived = false;
    auto& handler = cluster_.get_server(first_).get_config().handle_delivery;
    handler = [&](const SeededFile&, std::uint64_t) { has_arrived = true; };
    set_others_reachable(false);
    cluster_.get_truck(0).enqueue_file(file);
    EXPECT_TRUE(cluster_.run_until(30s, [&] { return has_arrived; }));
    handler = nullptr;
    begin_delay();
    ASSERT_FALSE(cluster_.are_trucks_idle());
    cluster_.cancel_uploads(0);
    cluster_.run_for(1ms);
    set_others_reachable(true);
    cluster_.get_truck(0).start_process();
  }
  // Only first_ has received the file's first bytes, or with `awaits_seal` its Seal.
  InodePtr spool_and_kill(const Buffer& content, bool awaits_seal = false,
                          Duration clock_lead = {}) {
    set_others_reachable(false);
    cluster_.run_for(5s);
    InodePtr inode = spool_file(content);
    inode->stat.modification_time_ns += clock_lead.count();
    inode->instance->modification_times_ns.insert(inode->stat.modification_time_ns);
    EXPECT_TRUE(cluster_.run_until(30s, [&] {
      return !get_agent().get_checker().get_keys().empty() &&
             (!awaits_seal || cluster_.get_world().get_history().uploads.back().may_complete);
    }));
    begin_delay();
    get_agent().kill_process();
    set_others_reachable(true);
    EXPECT_FALSE(get_agent().is_spool_empty());
    return inode;
  }
  void kill_and_restore_state(const auto& snapshot) {
    get_agent().kill_process();
    get_agent().get_state_disk().restore_snapshot(snapshot);
    get_agent().get_checker().allow_forks();
  }

  void rewrite_rotated_log(const Buffer& content) {
    SimulatedSpool& spool = get_agent().get_spool();
    const InodePtr rotated = spool.create_file("engine.log", Buffer(5000, 'a'));
    ++rotated->writer_count;
    cluster_.run_for(3s);
    spool.move_file("engine.log", "engine.log.1");
    spool.create_file("engine.log", Buffer(2000, 'b'));
    cluster_.run_for(2s);
    spool.write_file(*rotated, content);
    spool.close_writer(rotated);
  }
  InodePtr rotate_open_log_and_kill() {
    InodePtr inode = get_agent().get_spool().create_file("engine.log", Buffer(5000, 'a'));
    ++inode->writer_count;
    cluster_.run_for(3s);
    get_agent().get_spool().move_file("engine.log", "engine.log.1");
    cluster_.run_for(3s);
    get_agent().kill_process();
    return inode;
  }
  // Returns a function that restores it. A run in between takes the log for an ordinary file.
  std::function<void()> hide_capture() {
    SimulatedSpool& spool = get_agent().get_spool();
    const std::string path = spool.get_files().begin()->first;
    EXPECT_EQ(spool.rename_file(path, path + ".hidden", false), true);
    return [&spool, path] { EXPECT_EQ(spool.rename_file(path + ".hidden", path, false), true); };
  }
  bool wait_for_completion(std::uint64_t size) {
    return cluster_.run_until(30s, [&] {
      return std::ranges::any_of(
          cluster_.get_world().get_history().uploads, [&](const auto& upload) {
            return upload.size == size && upload.outcome == Outcome::kSucceeded;
          });
    });
  }
  void restart_agent_and_drain() {
    get_agent().start_process();
    EXPECT_TRUE(wait_for_uploads());
    end_delay();
  }

  const SeededFile& small_file_ = cluster_.create_file(0, "clip", 2000, 3);
};

// C3a
TEST_F(VersionScheduleTest, AgentWritesToReplicasThatDoNotKnowTheLastSend) {
  cluster_.run_for(5s);
  const auto old_disk = cluster_.get_server(first_).get_disk().take_snapshot();
  isolate_server(second_, true);
  ASSERT_TRUE(upload_file(file_x_));
  isolate_server(third_, true);
  restore_disk(first_, *old_disk);
  set_links_between(first_, second_, LinkState::kUp);
  spool_file(Buffer(1000, 'y'));
  ASSERT_TRUE(wait_for_uploads());
  for (const std::size_t index : {second_, third_}) isolate_server(index, false);
  ASSERT_TRUE(wait_until_healthy());
  expect_latest_size(third_, 1000);
}

// C3b
TEST_F(VersionScheduleTest, SealOfAKilledSendArrivesAfterTheAgentsFile) {
  send_and_cancel(small_file_);
  spool_file(Buffer(1000, 'y'));
  ASSERT_TRUE(wait_for_uploads());
  end_delay();
  expect_latest_size(first_, 1000);
}

TEST_F(VersionScheduleTest, SealOfAKilledSendArrivesAfterTheNextSend) {
  send_and_cancel(small_file_);
  ASSERT_TRUE(upload_file(file_y_));
  end_delay();
  expect_latest(first_, file_y_);
}

class AbandonedFileScheduleTest
    : public VersionScheduleTest,
      public testing::WithParamInterface<std::tuple<std::size_t, bool>> {};

TEST_P(AbandonedFileScheduleTest, DoesNotOvertakeALaterSend) {
  const auto [size, awaits_seal] = GetParam();
  spool_and_kill(Buffer(size, 'a'), awaits_seal);
  get_agent().get_spool().delete_file("clip");
  ASSERT_TRUE(upload_file(file_y_));
  end_delay();
  expect_latest(first_, file_y_);
}

INSTANTIATE_TEST_SUITE_P(Sizes, AbandonedFileScheduleTest,
                         testing::Combine(testing::Values(0, 1000), testing::Bool()));

class UnorderedPrefixTest : public VersionScheduleTest {
 protected:
  // The agent's clock is ahead by `clock_lead`.
  Outcome get_newest_prefix(Duration clock_lead) {
    spool_and_kill(Buffer(1000, 'a'), /*awaits_seal=*/false, clock_lead);
    get_agent().get_spool().delete_file("clip");
    EXPECT_TRUE(upload_file(file_y_));
    end_delay();
    return await_outcome([&](auto done) {
      cluster_.get_operator().get_file(cluster_.get_server(second_),
                                       {{"truck-0", "clip"}, /*allow_partial=*/true}, done);
    });
  }
};

TEST_F(UnorderedPrefixTest, AbandonedPrefixIsNotTheNewestVersionAfterASend) {
  EXPECT_EQ(get_newest_prefix(0s), Outcome::kUnknown);
  EXPECT_EQ(cluster_.get_operator().get_last_error().cause, ErrorCause::kUnavailable);
  expect_latest(second_, file_y_);
}

TEST_F(UnorderedPrefixTest, DateOfAFastClockDoesNotOrderThePrefix) {
  EXPECT_EQ(get_newest_prefix(1h), Outcome::kUnknown);
}

// Open; see journal/bugs/partial_get_returns_abandoned_file.md.
TEST_F(UnorderedPrefixTest, DateOfASlightlyFastClockDoesNotOrderThePrefix) {
  const Outcome outcome = get_newest_prefix(50s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kUnknown), "outcome");
}

TEST_F(VersionScheduleTest, OrderDoesNotDependOnTheClockOfTheEntryServer) {
  set_others_reachable(false);
  for (const auto& [clock_offset, file] : {std::pair(1h, &file_x_), std::pair(0h, &file_y_)}) {
    cluster_.get_server(first_).set_wall_clock_offset(clock_offset);
    restart_server(first_, CrashKind::kKill);
    ASSERT_TRUE(upload_file(*file));
  }
  expect_latest(second_, file_y_);
}

TEST_F(VersionScheduleTest, SendFollowsTheFileOfAnAgent) {
  spool_file(Buffer(1000, 'y'));
  ASSERT_TRUE(wait_for_uploads() && upload_file(file_x_));
  expect_latest(second_, file_x_);
}

// models/instances.m: the rotated log takes a new id, and thus a new ordinal, after its successor.
TEST_F(VersionScheduleTest, RotatedLogIsUpdatedWhileItsSuccessorUploads) {
  Buffer content(4096, 'a');
  content.resize(6000, 'c');
  rewrite_rotated_log(content);
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_THAT(get_agent().get_checker().get_keys(), testing::SizeIs(4));
  expect_latest_size(first_, 5000, "engine.log.overwritten");
}

// Its captured bytes complete their version, and the new content is an ordinary file.
TEST_F(VersionScheduleTest, RotatedLogIsRewrittenWhileItsSuccessorUploads) {
  rewrite_rotated_log(Buffer(6000, 'c'));
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_TRUE(wait_for_completion(5000));
  expect_latest_size(first_, 2000, "engine.log");
  expect_latest_size(first_, 6000, "engine.log.1");
  std::multiset<std::string> names;
  for (const auto& key : get_agent().get_checker().get_keys()) names.insert(key.name);
  EXPECT_THAT(names,
              testing::ElementsAre("engine.log", "engine.log", "engine.log.1", "engine.log.gap"));
}

// The rotation is the oldest unsynced change, so some of the power losses would undo it.
TEST_F(VersionScheduleTest, PowerLossDoesNotUndoARotationAfterTheNextLogIsSaved) {
  SimulatedSpool& spool = get_agent().get_spool();
  for (std::size_t index = 0; index < 10; ++index) {
    get_agent().kill_process();
    spool.create_file("engine.log", Buffer(5000, 'a'));
    spool.sync_everything();
    spool.move_file("engine.log", "engine.log.1");
    ++spool.get_files().at("engine.log.1")->writer_count;
    spool.create_file("engine.log", Buffer(2000 + index, 'b'));
    cluster_.run_for(4s);
    get_agent().start_process();
    ASSERT_TRUE(wait_for_completion(2000 + index));
    get_agent().lose_power();
    get_agent().start_process();
    ASSERT_TRUE(wait_for_uploads());
    expect_latest_size(first_, 2000 + index, "engine.log");
  }
}

TEST_F(VersionScheduleTest, RestoredRecordOfARotatedLogDoesNotOvertakeALaterLog) {
  const InodePtr rotated = rotate_open_log_and_kill();
  const auto old_state = get_agent().get_state_disk().take_snapshot();
  get_agent().get_state_disk().wipe();
  const auto restore_capture = hide_capture();
  get_agent().get_spool().create_file("engine.log", Buffer(2000, 'b'));
  get_agent().start_process();
  ASSERT_TRUE(wait_for_completion(2000) && cluster_.run_for(1s));
  kill_and_restore_state(*old_state);
  restore_capture();
  get_agent().get_spool().close_writer(rotated);
  get_agent().start_process();
  ASSERT_TRUE(wait_for_uploads());
  expect_latest_size(first_, 2000, "engine.log");
  expect_latest_size(first_, 5000, "engine.log.1");
}

// The agent takes the log for deleted and erases its record, within the run of the backup.
TEST_F(VersionScheduleTest, RestoredRecordOfAnUnnoticedRotationDoesNotOvertakeALaterLog) {
  SimulatedSpool& spool = get_agent().get_spool();
  spool.get_observer().handle_change =
      [notify = spool.get_observer().handle_change](const std::string& path) {
        if (path != "engine.log.1") notify(path);
      };
  spool.create_file("engine.log", Buffer(5000, 'a'));
  cluster_.run_for(1s);
  spool.move_file("engine.log", "engine.log.1");
  spool.create_file("engine.log", Buffer(2000, 'b'));
  cluster_.run_for(1s);
  const auto old_state = get_agent().get_state_disk().take_snapshot();
  ASSERT_TRUE(wait_for_completion(2000) && cluster_.run_for(1s));
  kill_and_restore_state(*old_state);
  get_agent().start_process();
  ASSERT_TRUE(wait_for_uploads());
  expect_latest_size(first_, 2000, "engine.log");
}

TEST_F(VersionScheduleTest, RotatedLogKeepsItsNameAfterAnUnrecordedEpoch) {
  const InodePtr rotated = rotate_open_log_and_kill();
  const auto old_state = get_agent().get_state_disk().take_snapshot();
  get_agent().get_state_disk().wipe();
  const auto restore_capture = hide_capture();
  get_agent().start_process();
  cluster_.run_for(10s);
  kill_and_restore_state(*old_state);
  restore_capture();
  get_agent().get_spool().close_writer(rotated);
  get_agent().start_process();
  ASSERT_TRUE(wait_for_uploads());
  expect_latest_size(first_, 5000, "engine.log");
  EXPECT_THAT(get_agent().get_checker().get_keys(), testing::SizeIs(1));
}

TEST_F(VersionScheduleTest, RestoredRecordOfACompletedLogIsSealedWithoutACommit) {
  const InodePtr rotated = rotate_open_log_and_kill();
  get_agent().start_process();
  cluster_.run_for(3s);
  const auto old_state = get_agent().get_state_disk().take_snapshot();
  get_agent().get_spool().close_writer(rotated);
  ASSERT_TRUE(wait_for_completion(5000));
  kill_and_restore_state(*old_state);
  get_agent().start_process();
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_THAT(get_agent().get_checker().get_keys(), testing::SizeIs(1));
}

// The agent's own removal puts the file in quarantine, as here, if a writer interrupts it.
TEST_F(VersionScheduleTest, SavedFileReturnsFromQuarantineAfterItsSuccessorHasARecord) {
  SimulatedSpool& spool = get_agent().get_spool();
  const InodePtr saved = spool_file(Buffer(1000, 'a'));
  ASSERT_TRUE(wait_for_completion(1000));
  ++saved->writer_count;
  cluster_.run_for(1s);
  spool.get_observer().handle_change =
      [notify = spool.get_observer().handle_change](const std::string& path) {
        if (path != "clip.1") notify(path);
      };
  ASSERT_TRUE(spool.create_directory(".haul-removing.7c41e9b2/") &&
              spool.rename_file("clip", ".haul-removing.7c41e9b2/clip", false));
  spool.close_writer(saved);
  spool_file(Buffer(2000, 'b'));
  ASSERT_TRUE(wait_for_uploads(2min));
  EXPECT_THAT(get_agent().get_checker().get_keys(), testing::SizeIs(2));
  expect_latest_size(first_, 2000);
}

TEST_F(VersionScheduleTest, FileThatCannotLeaveTheQuarantineKeepsItsRecordAndItsPosition) {
  SimulatedSpool& spool = get_agent().get_spool();
  const InodePtr saved = spool_file(Buffer(1000, 'a'));
  ASSERT_TRUE(wait_for_completion(1000));
  ++saved->writer_count;
  cluster_.run_for(1s);
  get_agent().kill_process();
  ASSERT_TRUE(spool.create_directory(".haul-removing.7c41e9b2/") &&
              spool.rename_file("clip", ".haul-removing.7c41e9b2/clip", false));
  spool.close_writer(saved);
  spool.set_removal_denied(true);
  spool_file(Buffer(2000, 'b'));
  get_agent().start_process();
  spool.create_file("other", Buffer(3000, 'c'));
  EXPECT_TRUE(wait_for_completion(3000));
  EXPECT_FALSE(wait_for_completion(2000));
  spool.set_removal_denied(false);
  ASSERT_TRUE(wait_for_uploads(2min));
  EXPECT_THAT(get_agent().get_checker().get_keys(), testing::SizeIs(3));
  expect_latest_size(first_, 2000);
}

// Without state the Seal exists at once, and an empty file gives the client no other reason to
// poll.
TEST_F(VersionScheduleTest, SealIsSentOnceTheRecordOfTheReplacedFileIsErased) {
  get_agent().kill_process();
  get_agent().get_state_disk().get_conditions().write_failure_probability = 1;
  get_agent().start_process();
  for (int index = 0; index < 20; ++index) {
    spool_file(Buffer(1000, 'a'));
    get_agent().set_link_up(false);
    cluster_.run_for(1s);
    const InodePtr replaced = get_agent().get_spool().get_files().at("clip");
    replaced->writer_count = 2;
    get_agent().get_spool().change_attributes(*replaced);
    get_agent().get_spool().close_writer(replaced);
    cluster_.run_for(1s);
    get_agent().set_link_up(true);
    spool_file({});
    ASSERT_TRUE(wait_for_uploads()) << "index=" << index;
  }
}

// C3c
TEST_F(VersionScheduleTest, AgentSavesAfterASendWithOneReplicaDownAndOneRestarted) {
  cluster_.run_for(5s);
  ASSERT_TRUE(upload_file(file_x_));
  cluster_.crash_server(third_, CrashKind::kKill);
  restart_server(first_, CrashKind::kKill);
  spool_file(Buffer(1000, 'y'));
  EXPECT_TRUE(wait_for_uploads(3s));
  ASSERT_TRUE(cluster_.start_server(third_) && wait_until_healthy());
  expect_latest_size(third_, 1000);
}

// C4
TEST_F(VersionScheduleTest, AttemptThatTheRemovalDidNotReadStaysRemoved) {
  send_and_cancel(small_file_);
  ASSERT_TRUE(upload_file(small_file_));
  ASSERT_EQ(remove_file(second_, small_file_), Outcome::kSucceeded);
  end_delay();
  EXPECT_EQ(get_latest(first_), Outcome::kNotFound);
}

TEST_F(VersionScheduleTest, LateTombstoneSparesTheNextAttempt) {
  ASSERT_TRUE(upload_file(small_file_) && cluster_.run_for(5s));
  for (const std::size_t index : {second_, third_}) {
    cluster_.get_server(index).get_disk().get_conditions().is_blocked = true;
  }
  ASSERT_EQ(remove_file(first_, small_file_), Outcome::kUnknown);
  cluster_.crash_server(first_, CrashKind::kKill);
  const auto disk_with_tombstone = cluster_.get_server(first_).get_disk().take_snapshot();
  for (const std::size_t index : {second_, third_}) {
    cluster_.get_server(index).get_disk().get_conditions() = {};
    restart_server(index, CrashKind::kKill);
  }
  restart_server(first_, CrashKind::kWipe);
  ASSERT_TRUE(upload_file(small_file_));
  restore_disk(first_, *disk_with_tombstone);
  ASSERT_TRUE(wait_until_healthy() && cluster_.run_for(5s));
  expect_latest(first_, small_file_);
}

// C7. The agent's checker reports an id with two contents.
TEST_F(VersionScheduleTest, FileIsRewrittenWhileItsAppendIsDelayed) {
  const InodePtr inode = spool_and_kill(Buffer(400'000, 'a'));
  get_agent().get_spool().write_file(*inode, Buffer(400'000, 'b'));
  restart_agent_and_drain();
  EXPECT_THAT(get_agent().get_checker().get_keys(), testing::SizeIs(2));
}

// C8
TEST_F(VersionScheduleTest, FileGrowsWhileItsSealIsDelayed) {
  const InodePtr inode = spool_and_kill(Buffer(1000, 'a'), /*awaits_seal=*/true);
  get_agent().get_spool().write_file(*inode, Buffer(2000, 'a'));
  restart_agent_and_drain();
  expect_latest_size(first_, 2000);
}

TEST_F(VersionScheduleTest, RestartAfterTheSealCausesNoSecondEvent) {
  spool_and_kill(Buffer(1000, 'a'), /*awaits_seal=*/true);
  restart_agent_and_drain();
  cluster_.run_for(5min);
  EXPECT_EQ(cluster_.get_webhook().get_event_count(), 1U);
}

// C9. The checker reports a Seal of mixed content, and the deletion of unsaved bytes.
TEST_F(VersionScheduleTest, FileIsRewrittenBeforeEachSystemCallOfTheAgent) {
  SimulatedSpool& spool = get_agent().get_spool();
  int remaining_call_count = -1;
  spool.get_observer().handle_access = [&](const InodePtr& inode) {
    if (inode->lease_count > 0 || !spool.get_files().contains("clip")) return;
    if (remaining_call_count-- == 0) spool.write_file(*inode, Buffer(inode->content.size(), 'b'));
  };
  int call_index = 0;
  for (; remaining_call_count < 0; ++call_index) {
    remaining_call_count = call_index;
    spool_file(Buffer(600'000 + static_cast<std::size_t>(call_index), 'a'));
    ASSERT_TRUE(wait_for_uploads(60s)) << "call_index=" << call_index;
  }
  EXPECT_GT(call_index, 5);
  spool.get_observer().handle_access = [](const InodePtr&) {};
}

}  // namespace
}  // namespace haul::simulation
