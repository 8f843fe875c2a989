// Captures of followed logs under combinations of faults that random seeds have found.
#include "tools/simulation/testing/cluster_fixture.h"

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
