// Scripted schedules of erasure by age. The fixture's AgeChecker knows each file's true age.
#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

class AgeScheduleTest : public ClusterFixture {
 protected:
  Outcome erase_file(std::chrono::milliseconds min_age) {
    const upload::VersionKey& key = file_.get_key();
    return await_outcome([&](auto done) {
      cluster_.get_operator().remove_files(
          cluster_.get_server(first_),
          {.filter = {key.truck, key.name, std::nullopt, key.upload_id}, .age_limit = {{min_age}}},
          done);
    });
  }
  void set_clock_offsets(Duration offset) {
    for (const std::size_t index : {first_, second_, third_}) {
      cluster_.get_server(index).set_wall_clock_offset(offset);
    }
    cluster_.run_for(2s);
  }

  const SeededFile& file_ = cluster_.create_file(0, "aged", 10'000, 1);
};

TEST_F(AgeScheduleTest, CorrectedSlowClocksAddNoAge) {
  set_clock_offsets(-1000h);
  ASSERT_TRUE(upload_file(file_));
  set_clock_offsets(0h);
  EXPECT_EQ(erase_file(60s), Outcome::kNotFound);
  cluster_.run_for(60s);
  EXPECT_EQ(erase_file(60s), Outcome::kSucceeded);
  EXPECT_EQ(cluster_.get_age_checker().count_checked_erasures(), 1U);
}

TEST_F(AgeScheduleTest, ASecondSaveRestartsTheAgeDespiteAStaleReplica) {
  ASSERT_TRUE(upload_file(file_));
  cluster_.run_for(60s);
  set_clock_offsets(-1000h);
  isolate_server(third_, true);
  ASSERT_TRUE(upload_file(file_));
  set_clock_offsets(0h);
  isolate_server(third_, false);
  EXPECT_EQ(erase_file(50s), Outcome::kNotFound);
  cluster_.run_for(10s);
  EXPECT_EQ(erase_file(50s), Outcome::kNotFound);
}

TEST_F(AgeScheduleTest, AgeSurvivesTheReplacementOfEveryDisk) {
  ASSERT_TRUE(upload_file(file_));
  cluster_.run_for(100s);
  for (const std::size_t index : {first_, second_, third_}) {
    restart_server(index, CrashKind::kWipe);
    ASSERT_TRUE(wait_until_healthy());
    cluster_.set_damaged_server(std::nullopt);
  }
  EXPECT_EQ(erase_file(99s), Outcome::kSucceeded);
}

TEST_F(AgeScheduleTest, AgeSurvivesDowntimeOfOneReplicaAtATime) {
  ASSERT_TRUE(upload_file(file_));
  cluster_.run_for(30s);
  for (const std::size_t index : {first_, second_, third_}) {
    cluster_.crash_server(index, CrashKind::kKill);
    cluster_.run_for(100s);
    ASSERT_TRUE(cluster_.start_server(index));
    ASSERT_TRUE(wait_until_healthy());
    cluster_.run_for(30s);
  }
  EXPECT_EQ(erase_file(500s), Outcome::kNotFound);
  EXPECT_EQ(erase_file(415s), Outcome::kSucceeded);
}

TEST_F(AgeScheduleTest, TheReplicaWithTheLongestUptimeCountsAlthoughItAnswersLast) {
  ASSERT_TRUE(upload_file(file_));
  cluster_.run_for(10s);
  for (const std::size_t index : {first_, second_}) cluster_.crash_server(index, CrashKind::kKill);
  cluster_.run_for(100s);
  for (const std::size_t index : {first_, second_}) ASSERT_TRUE(cluster_.start_server(index));
  ASSERT_TRUE(wait_until_healthy());
  cluster_.get_peer_network().set_link_state(third_, first_, LinkState::kHolding);
  cluster_.get_world().get_scheduler().call_after(
      100ms, [this] { cluster_.get_peer_network().heal_links(); });
  EXPECT_EQ(erase_file(100s), Outcome::kSucceeded);
}

}  // namespace
}  // namespace haul::simulation
