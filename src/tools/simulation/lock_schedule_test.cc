// Removals from an archive with locks: the schedules of models/intent.m against the production
// code.
#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The parameter tells whether the servers may read locks.
class LockScheduleTest : public ClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  LockScheduleTest()
      : ClusterFixture({.has_archive = true,
                        .evicts = true,
                        .archive_features = {.has_locks = true, .reports_locks = GetParam()}}) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
    key_ = archive_.list_data_keys().at(0);
  }

  // Returns once the archive holds the DELETE or its reply.
  bool start_removal(bool ArchiveConditions::*hold) {
    archive_.get_conditions().*hold = true;
    cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file_x_)},
                                         [this](Outcome outcome) { outcome_ = outcome; });
    return cluster_.run_until(30s, [&] { return archive_.get_held_request_count() > 0; });
  }
  bool wait_for_answer(Outcome expected) {
    for (int count = 0; count < 60; ++count) {
      const Outcome outcome = get_latest(second_);
      if (outcome != Outcome::kUnknown) return outcome == expected;
      cluster_.run_for(1s);
    }
    return false;
  }

  SimulatedArchive& archive_ = cluster_.get_archive();
  std::string key_;
  std::optional<Outcome> outcome_;
};

INSTANTIATE_TEST_SUITE_P(ReportsLocks, LockScheduleTest, testing::Bool());

TEST_P(LockScheduleTest, LockedVersionStaysUntilARemovalFollowsTheLock) {
  archive_.set_lock(key_, true);
  EXPECT_NE(remove_file(first_, file_x_), Outcome::kSucceeded);
  expect_latest(second_, file_x_);
  archive_.set_lock(key_, false);
  cluster_.run_for(5min);
  expect_latest(second_, file_x_);
  EXPECT_EQ(remove_file(first_, file_x_), Outcome::kSucceeded);
  EXPECT_THAT(archive_.list_data_keys(), IsEmpty());
}

TEST_P(LockScheduleTest, LockThatIsSetDuringTheRemovalCancelsItAlsoForARebuild) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_deletes));
  EXPECT_EQ(get_latest(second_), Outcome::kUnknown);
  archive_.set_lock(key_, true);
  archive_.release_requests();
  ASSERT_TRUE(cluster_.run_until(30s, [&] { return outcome_.has_value(); }));
  EXPECT_NE(outcome_, Outcome::kSucceeded);
  expect_latest(second_, file_x_);
  archive_.set_lock(key_, false);
  cluster_.lose_all_disks();
  cluster_.run_for(5min);
  expect_latest(second_, file_x_);
}

TEST_P(LockScheduleTest, ReplicasCancelTheIntentOfACrashedServer) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_deletes));
  archive_.set_lock(key_, true);
  restart_server(first_, CrashKind::kKill);
  archive_.release_requests();
  EXPECT_TRUE(wait_for_answer(Outcome::kSucceeded));
  EXPECT_THAT(archive_.list_data_keys(), ElementsAre(key_));
}

TEST_P(LockScheduleTest, ReplicasCompleteTheRemovalOfACrashedServer) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_delete_replies));
  cluster_.crash_server(first_, CrashKind::kKill);
  archive_.release_requests();
  EXPECT_TRUE(wait_for_answer(Outcome::kNotFound));
  ASSERT_TRUE(cluster_.start_server(first_));
}

TEST_P(LockScheduleTest, RebuildCompletesARemovalWhoseObjectIsDeleted) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_delete_replies));
  cluster_.lose_all_disks();
  archive_.release_requests();
  EXPECT_TRUE(wait_for_answer(Outcome::kNotFound));
}

TEST_P(LockScheduleTest, FileThatIsSentAgainSurvivesTheDeleteOfACancelledIntent) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_deletes));
  restart_server(first_, CrashKind::kKill);
  archive_.get_conditions().holds_deletes = false;
  archive_.set_lock(key_, true);
  ASSERT_TRUE(wait_for_answer(Outcome::kSucceeded));
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  archive_.set_lock(key_, false);
  archive_.release_requests();
  EXPECT_THAT(archive_.list_data_keys(), ElementsAre(testing::Ne(key_)));
  expect_latest(second_, file_x_);
}

TEST_P(LockScheduleTest, DeleteThatOutlastsTheLockCompletesTheRemoval) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_deletes));
  restart_server(first_, CrashKind::kKill);
  archive_.get_conditions().holds_deletes = false;
  archive_.set_lock(key_, true);
  ASSERT_TRUE(wait_for_answer(Outcome::kSucceeded));
  archive_.set_lock(key_, false);
  archive_.release_requests();
  ASSERT_THAT(archive_.list_data_keys(), IsEmpty());
  cluster_.run_for(1min);
  EXPECT_EQ(get_latest(second_), Outcome::kNotFound);
}

TEST_P(LockScheduleTest, LostObjectOfADefinitelyRefusedRemovalStaysListed) {
  ASSERT_TRUE(start_removal(&ArchiveConditions::holds_deletes));
  archive_.set_lock(key_, true);
  archive_.release_requests();
  ASSERT_TRUE(wait_for_answer(Outcome::kSucceeded));
  archive_.lose_object(key_);
  cluster_.run_for(1min);
  EXPECT_EQ(get_latest(second_), Outcome::kUnknown);
  EXPECT_EQ(cluster_.get_operator().get_last_error().cause, ErrorCause::kDamaged);
}

class DefaultRetentionScheduleTest : public ClusterFixture,
                                     public testing::WithParamInterface<bool> {
 protected:
  DefaultRetentionScheduleTest()
      : ClusterFixture(
            {.has_archive = true,
             .evicts = true,
             .archive_features = {
                 .has_locks = true, .reports_locks = GetParam(), .has_default_retention = true}}) {}
};

INSTANTIATE_TEST_SUITE_P(ReportsLocks, DefaultRetentionScheduleTest, testing::Bool());

TEST_P(DefaultRetentionScheduleTest, VersionWhoseExportIsInFlightStays) {
  SimulatedArchive& archive = cluster_.get_archive();
  archive.get_conditions().holds_writes = true;
  const SeededFile& file = cluster_.create_file(0, "clip", 1000, 3);
  ASSERT_TRUE(upload_file(file));
  ASSERT_TRUE(cluster_.run_until(30s, [&] { return archive.get_held_request_count() > 0; }));
  EXPECT_EQ(remove_file(first_, file), Outcome::kUnknown);
  archive.release_requests();
  ASSERT_TRUE(wait_for_eviction());
  expect_latest(second_, file);
}

}  // namespace
}  // namespace haul::simulation
