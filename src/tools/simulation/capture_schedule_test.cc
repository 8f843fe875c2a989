// Captures of followed logs under combinations of faults that random seeds have found.
#include <gtest/gtest-spi.h>

#include "tools/simulation/simulated_captures.h"
#include "tools/simulation/testing/cluster_fixture.h"
#include "truck/agent/capture/capture_file.h"

namespace haul::simulation {
namespace {

class CaptureScheduleTest : public ClusterFixture {
 protected:
  CaptureScheduleTest() : ClusterFixture({.agents = {{}}, .shares_first_truck = true}) {}
};

// The journal then has bytes for which the capture cannot grow. Each power loss draws which
// unsynced changes survive, so the test repeats it.
TEST_F(CaptureScheduleTest, CaptureIsUploadedAfterAPowerLossAndAStartOnAFullDisk) {
  SimulatedSpool& spool = get_agent().get_spool();
  for (std::size_t index = 0; index < 10; ++index) {
    const InodePtr log = spool.create_file("engine.log", Buffer(2000 + index, 'a'));
    ++log->writer_count;
    cluster_.run_for(2s);
    spool.sync_everything();
    spool.write_file(*log, Buffer(5000 + index, 'a'));
    log->synced_content = log->content;
    cluster_.run_for(2s);
    get_agent().lose_power();
    spool.set_free_bytes(0);
    get_agent().start_process();
    cluster_.run_for(1s);
    spool.set_free_bytes(SimulatedSpool::kDefaultFreeBytes);
    ASSERT_TRUE(wait_for_uploads()) << get_agent().describe_state();
    expect_latest_size(first_, 5000 + index, "engine.log");
  }
}

// The agent can neither write the header of the new capture nor unlink its file.
TEST_F(CaptureScheduleTest, FileOfAFailedCaptureIsRemovedWithItsGeneration) {
  SimulatedSpool& spool = get_agent().get_spool();
  spool.get_observer().handle_access = [&spool](const InodePtr& inode) {
    if (inode->instance == nullptr) spool.set_free_bytes(0);
  };
  spool.set_removal_denied(true);
  const InodePtr log = spool.create_file("engine.log", Buffer(2000, 'a'));
  ++log->writer_count;
  cluster_.run_for(2s);
  ASSERT_EQ(spool.get_files().size(), 2U) << get_agent().describe_state();
  spool.set_removal_denied(false);
  spool.close_writer(log);
  ASSERT_TRUE(wait_for_uploads()) << get_agent().describe_state();
  expect_latest_size(first_, 2000, "engine.log");
}

// Only the journal has the appended bytes, unless the power loss draws that the capture keeps them.
TEST_F(CaptureScheduleTest, DeletedLogSurvivesPowerLossesAndStartsOnAFullDisk) {
  SimulatedSpool& spool = get_agent().get_spool();
  for (std::size_t index = 0; index < 10; ++index) {
    get_agent().set_link_up(false);
    const InodePtr log = spool.create_file("engine.log", Buffer(2000 + index, 'a'));
    ++log->writer_count;
    cluster_.run_for(2s);
    spool.delete_file("engine.log");
    cluster_.run_for(1s);
    spool.sync_everything();
    spool.write_file(*log, Buffer(5000 + index, 'a'));
    cluster_.run_for(4s);
    spool.set_free_bytes(0);
    for (int count = 0; count < 2; ++count) {
      get_agent().lose_power();
      get_agent().start_process();
      cluster_.run_for(2s);
    }
    get_agent().set_link_up(true);
    ASSERT_TRUE(wait_for_uploads()) << get_agent().describe_state();
    expect_latest_size(first_, 5000 + index, "engine.log");
    spool.set_free_bytes(SimulatedSpool::kDefaultFreeBytes);
  }
}

// A sync of the capture would make its size durable, which costs a commit of the file system.
TEST_F(CaptureScheduleTest, HeaderUpdatesSurviveAPowerLossWithoutASyncOfTheCapture) {
  SimulatedSpool& spool = get_agent().get_spool();
  const auto count_synced_bytes = [&] {
    std::size_t byte_count = 0;
    for (const auto& [path, inode] : spool.get_files()) {
      if (path.starts_with(agent::kCaptureDirectory)) byte_count += inode->synced_content.size();
    }
    return byte_count;
  };
  for (std::size_t index = 0; index < 10; ++index) {
    get_agent().set_link_up(false);
    Buffer content(2000 + index, 'a');
    const InodePtr log = spool.create_file("engine.log", content);
    ++log->writer_count;
    cluster_.run_for(2s);
    std::size_t synced_byte_count = 0;
    for (std::uint8_t counter = 1; counter <= 5; ++counter) {
      if (counter == 2) synced_byte_count = count_synced_bytes();
      content[0] = counter;
      // Only the journal has the line of this byte.
      if (counter > 2) content[content.size() - 150] = counter;
      content.resize(content.size() + 100, counter == 5 ? 'a' : 0);
      content.back() = 'a';
      spool.write_file(*log, content);
      cluster_.run_for(1500ms);
    }
    EXPECT_EQ(count_synced_bytes(), synced_byte_count);
    get_agent().lose_power();
    spool.delete_file("engine.log");
    if (index % 2 == 1) spool.set_free_bytes(0);
    get_agent().start_process();
    get_agent().set_link_up(true);
    ASSERT_TRUE(cluster_.run_for(1s) && wait_for_uploads()) << get_agent().describe_state();
    expect_latest_size(first_, content.size(), "engine.log");
    EXPECT_TRUE(std::ranges::count(cluster_.get_world().get_history().uploads,
                                   to_hex(compute_sha256(content)), &history::Upload::sha256) > 0);
    spool.set_free_bytes(SimulatedSpool::kDefaultFreeBytes);
  }
}

TEST_F(CaptureScheduleTest, LogIsCapturedOnceAFullDiskHasSpaceAgain) {
  SimulatedSpool& spool = get_agent().get_spool();
  get_agent().set_link_up(false);
  spool.set_free_bytes(0);
  const InodePtr log = spool.create_file("engine.log", Buffer(2000, 'a'));
  ++log->writer_count;
  cluster_.run_for(2s);
  spool.set_free_bytes(SimulatedSpool::kDefaultFreeBytes);
  cluster_.run_for(1s);
  spool.delete_file("engine.log");
  get_agent().kill_process();
  get_agent().start_process();
  get_agent().set_link_up(true);
  ASSERT_TRUE(cluster_.run_for(1s) && wait_for_uploads()) << get_agent().describe_state();
  expect_latest_size(first_, 2000, "engine.log");
}

// The first generation stays open, so the second one overtakes it after 30 s.
TEST_F(CaptureScheduleTest, OvertakenLogStaysBehindIfTheStateIsLostAtTheNextCompletion) {
  SimulatedSpool& spool = get_agent().get_spool();
  const InodePtr log = spool.create_file("engine.log", Buffer(2000, 'a'));
  ++log->writer_count;
  cluster_.run_for(2s);
  spool.move_file("engine.log", "engine.log.1");
  spool.create_file("engine.log", Buffer(3000, 'b'));
  const auto count_completions = [&] {
    return std::ranges::count(cluster_.get_world().get_history().uploads, Outcome::kSucceeded,
                              &history::Upload::outcome);
  };
  get_agent().get_state_disk().get_conditions().sync_latency = 2s;
  ASSERT_TRUE(cluster_.run_until(90s, [&] { return count_completions() > 0; }));
  get_agent().kill_process();
  get_agent().get_state_disk().wipe();
  get_agent().get_checker().allow_repeated_completions(cluster_.get_world().get_time());
  spool.close_writer(log);
  get_agent().start_process();
  ASSERT_TRUE(wait_for_uploads(90s)) << get_agent().describe_state();
  expect_latest_size(first_, 2000, "engine.log.1");
  expect_latest_size(first_, 3000, "engine.log");
}

// The file then extends the first generation, as a copy of that one would.
TEST_F(CaptureScheduleTest, LogWhoseTruncationAPowerLossUndoesIsNoCopyOfItself) {
  SimulatedSpool& spool = get_agent().get_spool();
  get_agent().set_link_up(false);
  const InodePtr log = spool.create_file("engine.log", Buffer(2000, 'a'));
  ++log->writer_count;
  cluster_.run_for(2s);
  spool.write_file(*log, {});
  cluster_.run_for(100ms);
  spool.write_file(*log, Buffer(1000, 'b'));
  cluster_.run_for(1500ms);
  get_agent().kill_process();
  spool.write_file(*log, Buffer(3000, 'a'));
  spool.close_writer(log);
  spool.move_file("engine.log", "engine.log.1");
  get_agent().start_process();
  get_agent().set_link_up(true);
  ASSERT_TRUE(wait_for_uploads()) << get_agent().describe_state();
  expect_latest_size(first_, 3000, "engine.log.1");
}

// The agent never reads the later bytes, so LogChecker must require no gap record.
TEST_F(CaptureScheduleTest, FinishedLogThatIsRewrittenDuringAStopNeedsNoGapRecord) {
  SimulatedSpool& spool = get_agent().get_spool();
  get_agent().set_link_up(false);
  const InodePtr log = spool.create_file("engine.log", Buffer(2000, 'a'));
  cluster_.run_for(10s);
  get_agent().kill_process();
  spool.write_file(*log, {});
  spool.write_file(*log, Buffer(1000, 'b'));
  spool.delete_file("engine.log");
  get_agent().start_process();
  get_agent().set_link_up(true);
  ASSERT_TRUE(cluster_.run_for(1s) && wait_for_uploads()) << get_agent().describe_state();
  expect_latest_size(first_, 2000, "engine.log");
}

class RetainedLogTest : public CaptureScheduleTest {
 protected:
  void retain_log() {
    spool_.set_removal_denied(true);
    log_ = spool_.create_file("engine.log", Buffer(2000, 'a'));
    wait_for_failed_removal();
  }
  void wait_for_failed_removal() {
    ASSERT_TRUE(cluster_.run_until(
        1min, [this] { return get_agent().describe_state().find("stays") != std::string::npos; }));
  }
  // The writer keeps the log open.
  void append_to_retained_log() {
    cluster_.run_for(100ms);
    ++log_->writer_count;
    spool_.write_file(*log_, Buffer(3000, 'a'));
  }
  void expect_appended_bytes() {
    spool_.close_writer(log_);
    spool_.set_removal_denied(false);
    ASSERT_TRUE(cluster_.run_for(1s) && wait_for_uploads(2min)) << get_agent().describe_state();
    expect_latest_size(first_, 3000, "engine.log");
  }

  SimulatedSpool& spool_ = get_agent().get_spool();
  InodePtr log_;
};

TEST_F(RetainedLogTest, AppendedBytesSurviveADeletion) {
  retain_log();
  append_to_retained_log();
  cluster_.run_for(300ms);
  spool_.delete_file("engine.log");
  expect_appended_bytes();
}

TEST_F(RetainedLogTest, AppendedBytesSurviveAnImmediateDeletion) {
  retain_log();
  append_to_retained_log();
  spool_.delete_file("engine.log");
  expect_appended_bytes();
}

TEST_F(RetainedLogTest, LogIsWatchedAfterARestart) {
  retain_log();
  get_agent().kill_process();
  get_agent().start_process();
  wait_for_failed_removal();
  append_to_retained_log();
  spool_.delete_file("engine.log");
  expect_appended_bytes();
}

// Uses one capture file directly, on a spool without an agent.
class CaptureFileTest : public testing::Test {
 protected:
  CaptureFileTest() {
    spool_->get_observer() = {.handle_access = [](const InodePtr&) {},
                              .poll_crash = [this] { return remaining_call_count_-- <= 0; },
                              .handle_change = [](const std::string&) {}};
  }

  std::shared_ptr<agent::CaptureFile> create_capture() {
    agent::CaptureHeader header{.id = 1};
    auto capture = agent::CaptureFile::create_file(spool_, *captures_, header, "first").value();
    header.stat.size = header.captured_size = 20'000;
    EXPECT_TRUE(capture->write_bytes(0, Buffer(header.captured_size, 'a')) &&
                capture->write_header(header) && capture->sync());
    return capture;
  }
  std::shared_ptr<agent::CaptureFile> load_capture(const std::string& boot_id) {
    const auto file = captures_->open_file(agent::make_capture_path(1), /*creates_file=*/false);
    return agent::CaptureFile::load_file(file.value(), {}, boot_id).value();
  }
  void expect_no_torn_byte_after_power_loss() {
    spool_->lose_power();
    remaining_call_count_ = kUnlimitedCallCount;
    const auto capture = load_capture("second");
    if (!capture) return;
    Buffer bytes(capture->get_header().captured_size);
    ASSERT_TRUE(capture->read_bytes(0, bytes));
    EXPECT_EQ(std::ranges::count(bytes, 'a'), std::ssize(bytes));
  }

  static constexpr int kUnlimitedCallCount = std::numeric_limits<int>::max();

  SimulatedCluster cluster_{{}};
  std::shared_ptr<SimulatedSpool> spool_ =
      std::make_shared<SimulatedSpool>(cluster_.get_world(), /*is_fat=*/false, /*is_watched=*/true);
  std::shared_ptr<agent::CaptureFileSystem> captures_ =
      make_simulated_captures(*spool_, /*has_token=*/true);
  int remaining_call_count_ = kUnlimitedCallCount;  // Until the process dies.
};

// The process is killed between the header that gives up the bytes and its sync.
TEST_F(CaptureFileTest, ReleasedBytesDoNotReturnTornAfterAKillAndAPowerLoss) {
  for (int count = 0; count < 50; ++count) {
    const auto capture = create_capture();
    agent::CaptureHeader header = capture->get_header();
    header.captured_size = 0;
    ASSERT_TRUE(capture->write_header(header));
    load_capture("first");
    expect_no_torn_byte_after_power_loss();
  }
}

TEST_F(CaptureFileTest, ErasedBytesDoNotReturnTornAfterAPowerLoss) {
  for (int count = 0; count < 200; ++count) {
    const auto capture = create_capture();
    remaining_call_count_ = count % 8;
    std::ignore = capture->erase_content();
    expect_no_torn_byte_after_power_loss();
  }
}

class SlowSpoolTest : public ClusterFixture {
 protected:
  SlowSpoolTest()
      : ClusterFixture(
            {.agents = {{.is_fat = true, .max_job_delay = 1s}}, .shares_first_truck = true}) {}

  // Replaces `log` by a file of `size` bytes, after the job with the agent's `count`th access to
  // it.
  void replace_log_after_access(const InodePtr& log, std::size_t count, std::size_t size) {
    SimulatedSpool& spool = get_agent().get_spool();
    spool.get_observer().handle_access = [=, this, &spool](const InodePtr& inode) mutable {
      if (inode != log || --count != 0) return;
      cluster_.get_world().get_scheduler().call_after(0s, [=, &spool] {
        spool.create_file("engine.log", Buffer(size, 'b'));
        --log->writer_count;
      });
    };
  }
};

// The agent can learn of the new log before it gets the result of an earlier read of the old one.
TEST_F(SlowSpoolTest, ReplacedLogStaysBehindItsSuccessor) {
  SimulatedSpool& spool = get_agent().get_spool();
  for (std::size_t index = 0; index < 40; ++index) {
    const InodePtr log = spool.create_file("engine.log", Buffer(2000 + index, 'a'));
    ++log->writer_count;
    cluster_.run_for(5s);
    if (index % 2 == 0) {
      get_agent().kill_process();
      get_agent().start_process();
    } else {
      spool.write_file(*log, Buffer(1000 + index, 'c'));
    }
    replace_log_after_access(log, 1 + index / 2 % (index % 2 == 0 ? 20 : 2), 3000 + index);
    ASSERT_TRUE(wait_for_uploads(2min)) << get_agent().describe_state();
    expect_latest_size(first_, 3000 + index, "engine.log");
  }
}

class SlowRemovalTest : public ClusterFixture {
 protected:
  SlowRemovalTest()
      : ClusterFixture({.agents = {{.max_job_delay = 1s}}, .shares_first_truck = true}) {}

  // Creates the log with `content`, and returns its capture, or null after a timeout.
  InodePtr create_captured_log(const Buffer& content) {
    spool_.create_file("engine.log", content);
    cluster_.run_for(15s);
    for (const auto& [path, inode] : spool_.get_files()) {
      if (path.starts_with(agent::kCaptureDirectory) && !path.ends_with("journal") &&
          to_string_view(inode->content).ends_with(to_string_view(content)))
        return inode;
    }
    return nullptr;
  }

  // A rotated log is saved but cannot be deleted, so its record stops delaying its successor before
  // its capture is erased. The agent is killed after `wait_for_kill_time`, which gets the
  // successor's capture. Each job draws its delay, so the sequence is repeated.
  void run_rotations(const std::function<bool(const SpoolInode&)>& wait_for_kill_time) {
    for (std::size_t index = 0; index < kRotationCount; ++index) {
      SCOPED_TRACE(index);
      get_agent().set_link_up(false);
      spool_.set_removal_denied(true);
      ASSERT_TRUE(create_captured_log(Buffer(2000 + index, 'a')));
      spool_.move_file("engine.log", "engine.log.1");
      const InodePtr later_capture = create_captured_log(Buffer(3000 + index, 'b'));
      ASSERT_TRUE(later_capture);
      spool_.delete_file("engine.log");
      cluster_.run_for(15s);
      get_agent().set_link_up(true);
      ASSERT_TRUE(wait_for_kill_time(*later_capture));
      get_agent().kill_process();
      spool_.set_removal_denied(false);
      get_agent().start_process();
      ASSERT_TRUE(wait_for_uploads(2min)) << get_agent().describe_state();
      expect_latest_size(first_, 3000 + index, "engine.log");
    }
  }
  std::size_t count_rotated_log_completions() {
    return std::ranges::count_if(
        cluster_.get_world().get_history().uploads, [](const history::Upload& upload) {
          return upload.outcome == Outcome::kSucceeded && upload.size >= 2000 && upload.size < 3000;
        });
  }

  static constexpr std::size_t kRotationCount = 30;

  SimulatedSpool& spool_ = get_agent().get_spool();
};

TEST_F(SlowRemovalTest, RetainedLogStaysBehindItsSuccessorAfterAKill) {
  run_rotations([this](const SpoolInode& later_capture) {
    return cluster_.run_until(2min, [&] { return later_capture.content.empty(); });
  });
  EXPECT_EQ(count_rotated_log_completions(), kRotationCount);
}

TEST_F(SlowRemovalTest, RetainedLogIsSavedOnceAfterAKillBeforeItsCaptureIsErased) {
  const auto has_failed_removal = [this] {
    return get_agent().describe_state().find("stays") != std::string::npos;
  };
  run_rotations([&](const SpoolInode&) {
    return cluster_.run_until(2min, has_failed_removal) && cluster_.run_for(50ms);
  });
  EXPECT_EQ(count_rotated_log_completions(), kRotationCount);
}

class FatSpoolTest : public ClusterFixture, public testing::WithParamInterface<double> {
 protected:
  FatSpoolTest()
      : ClusterFixture({.agents = {{.is_fat = true, .lost_notification_probability = GetParam()}},
                        .shares_first_truck = true}) {}
};

// LogChecker reports the loss of the updated byte.
TEST_P(FatSpoolTest, UpdateThatKeepsTheStatSurvivesATruncation) {
  SimulatedSpool& spool = get_agent().get_spool();
  cluster_.run_for(2s - spool.get_system_time() % 2s);
  Buffer content(20'000, 'a');
  const InodePtr log = spool.create_file("engine.log", content);
  ++log->writer_count;
  cluster_.run_for(1500ms);
  const upload::FileStat stat = log->stat;
  content[10'000] = 'b';
  spool.write_file(*log, content);
  ASSERT_EQ(log->stat, stat);
  cluster_.run_for(1s);
  spool.copy_and_truncate("engine.log", "copy");
  spool.delete_file("copy");
  spool.close_writer(log);
  ASSERT_TRUE(wait_for_uploads()) << get_agent().describe_state();
}

INSTANTIATE_TEST_SUITE_P(LostNotificationProbability, FatSpoolTest, testing::Values(0.0, 1.0));

class UnwatchedSpoolTest : public ClusterFixture {
 protected:
  UnwatchedSpoolTest()
      : ClusterFixture(
            {.agents = {{.lost_notification_probability = 1}}, .shares_first_truck = true}) {}
};

TEST_F(UnwatchedSpoolTest, NewLogIsCapturedBeforeItsDeletion) {
  SimulatedSpool& spool = get_agent().get_spool();
  cluster_.run_for(1s);
  for (const std::size_t size : {2000U, 3000U}) {
    spool.create_file("engine.log", Buffer(size, static_cast<std::uint8_t>(size)));
    cluster_.run_for(750ms);
    spool.delete_file("engine.log");
  }
  ASSERT_TRUE(wait_for_uploads()) << get_agent().describe_state();
  expect_latest_size(first_, 3000, "engine.log");
  EXPECT_EQ(get_agent().get_checker().get_keys().size(), 2U);
}

}  // namespace
}  // namespace haul::simulation
