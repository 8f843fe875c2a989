// `hold add` and `retention set` against a deletion: the schedules of models/decision.m against the
// production code. The fixture's PolicyChecker reports any deletion of a held version.
#include <gtest/gtest-spi.h>

#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

using testing::IsEmpty;

class HoldScheduleTest : public ClusterFixture {
 protected:
  explicit HoldScheduleTest(bool has_locks = false,
                            std::optional<catalog::ChunkLimits> chunk_limits = {})
      : ClusterFixture({.member_count = 4,
                        .skips_time = true,
                        .has_archive = true,
                        .evicts = true,
                        .archive_features = {.has_locks = has_locks},
                        .chunk_limits = chunk_limits}) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  }

  // Repeats the command while it is unavailable.
  template <typename Value, typename Command>
  std::optional<Value> run_command(std::size_t server_index, Command command) {
    for (int count = 0; count < 10; ++count) {
      const auto result = std::make_shared<std::optional<Expected<Value>>>();
      cluster_.get_server(server_index).post_action([=](cluster::Node& node) {
        command(node.get_policy(), [result](Expected<Value> value) { *result = std::move(value); });
      });
      if (cluster_.run_until(30s, [&] { return result->has_value(); }) && **result)
        return ***result;
      cluster_.run_for(1s);
    }
    return std::nullopt;
  }
  std::optional<catalog::HoldResult> add_hold() {
    const catalog::Hold hold{"case", "truck-0"};
    auto result = run_command<catalog::HoldResult>(
        second_,
        [hold](catalog::Policy& policy, auto callback) { policy.add_hold(hold, callback); });
    if (result) cluster_.get_policy_checker().record_hold(hold);
    return result;
  }
  bool set_rules(const catalog::RetentionRules& rules) {
    const std::size_t index = cluster_.get_policy_checker().record_rules(rules);
    const auto result = run_command<catalog::RetentionRules>(
        second_, [rules](catalog::Policy& policy, auto callback) {
          policy.set_retention(rules, {}, callback);
        });
    if (result) cluster_.get_policy_checker().confirm_rules(index);
    return result.has_value();
  }

  // On a server that is no replica. Pauses `paused_index` for `pause` after `delay`.
  void start_removal(Duration delay, Duration pause, std::size_t paused_index) {
    cluster_.get_operator().remove_files(cluster_.get_server(fourth_), {make_filter(file_x_)});
    cluster_.run_for(delay);
    cluster_.get_server(paused_index).set_paused(true);
    cluster_.get_world().get_scheduler().call_after(
        pause, [this, paused_index] { cluster_.get_server(paused_index).set_paused(false); });
  }
  void expect_result(const std::optional<catalog::HoldResult>& result) {
    ASSERT_TRUE(result);
    cluster_.run_for(3min);
    EXPECT_EQ(result->version_count + result->earlier_removal_count + result->deleted_keys.size(),
              1U);
    EXPECT_EQ(get_latest(third_),
              result->version_count == 1 ? Outcome::kSucceeded : Outcome::kNotFound);
    EXPECT_EQ(cluster_.get_archive().list_data_keys().size(), result->version_count);
  }

  const std::size_t fourth_ = cluster_.list_servers_by_preference("truck-0")[3];
};

// The parameter is the time in milliseconds from the removal's start to its pause.
class PausedRemovalScheduleTest : public HoldScheduleTest,
                                  public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Delay, PausedRemovalScheduleTest, testing::Range(0, 300, 20));

TEST_P(PausedRemovalScheduleTest, HoldEitherProtectsOrReportsTheVersion) {
  start_removal(GetParam() * 1ms, 1min, first_);
  expect_result(add_hold());
}

TEST_P(PausedRemovalScheduleTest, TheSameHoldsAfterARestoreOfEveryReplica) {
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  start_removal(GetParam() * 1ms, 1min, fourth_);
  for (const std::size_t index : {first_, second_, third_}) restore_disk(index, *backup[index]);
  expect_result(add_hold());
}

// The DELETE of the first ballot is in flight, and the archive has refused that of the second.
class DelayedDeleteScheduleTest : public HoldScheduleTest {
 protected:
  DelayedDeleteScheduleTest() : HoldScheduleTest(/*has_locks=*/true) {}

  void SetUp() override {
    HoldScheduleTest::SetUp();
    key_ = archive_.list_data_keys().at(0);
    archive_.get_conditions().holds_deletes = true;
    cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file_x_)});
    ASSERT_TRUE(cluster_.run_until(30s, [&] { return archive_.get_held_request_count() > 0; }));
    cluster_.get_server(first_).set_paused(true);
    archive_.get_conditions().holds_deletes = false;
    archive_.set_lock(key_, true);
    cluster_.run_for(10s);
    expect_latest(second_, file_x_);
    archive_.set_lock(key_, false);
  }

  void expect_protection() {
    const std::optional<catalog::HoldResult> result = add_hold();
    EXPECT_EQ(result.value().version_count, 1U);
    cluster_.run_for(5s);
    archive_.release_requests();
    EXPECT_THAT(archive_.list_data_keys(), IsEmpty());
    cluster_.get_server(first_).set_paused(false);
    cluster_.run_for(3min);
    expect_latest(third_, file_x_);
  }

  SimulatedArchive& archive_ = cluster_.get_archive();
  std::string key_;
};

TEST_F(DelayedDeleteScheduleTest, HeldVersionSurvivesTheDeleteAndItsExecutor) {
  expect_protection();
}

TEST_F(DelayedDeleteScheduleTest, HoldReportsAVersionWhoseObjectIsAlreadyDeleted) {
  cluster_.crash_server(first_, CrashKind::kKill);
  archive_.release_requests();
  const std::optional<catalog::HoldResult> result = add_hold();
  EXPECT_EQ(result.value().version_count, 0U);
  EXPECT_EQ(result.value().deleted_keys.size() + result.value().earlier_removal_count, 1U);
  ASSERT_TRUE(cluster_.start_server(first_));
}

// An expected failure: journal/bugs/delayed_delete_outlasts_hold.md.
class DeleteDuringFetchScheduleTest : public DelayedDeleteScheduleTest {
 protected:
  void TearDown() override {
    EXPECT_NONFATAL_FAILURE(DelayedDeleteScheduleTest::TearDown(), "no copy of upload");
  }
};

TEST_F(DeleteDuringFetchScheduleTest, VersionThatAHoldReportsAsDeletedIsAbsent) {
  archive_.get_conditions().refused_key_part = key_;
  cluster_.get_server(second_).post_action([](cluster::Node& node) {
    node.get_policy().add_hold({"case", "truck-0"}, [](const auto&) {});
  });
  cluster_.run_for(1min);
  archive_.release_requests();
  archive_.get_conditions() = {};
  cluster_.run_for(1min);
  ASSERT_EQ(add_hold().value().deleted_keys.size(), 1U);
  cluster_.get_server(first_).set_paused(false);
  cluster_.run_for(3min);
  const bool is_absent = get_latest(third_) == Outcome::kNotFound;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_absent), "is_absent");
}

// journal/bugs/delayed_tombstone_ignores_hold_after_restore.md. The index alone has decided, and
// one request of the executor takes effect after the restore and `hold add`.
class UnarchivedIntentScheduleTest : public HoldScheduleTest {
 protected:
  using HoldScheduleTest::HoldScheduleTest;

  void SetUp() override { ASSERT_TRUE(wait_until_healthy()); }

  void delay_request_beyond_hold() {
    const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
    cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file_x_)});
    ASSERT_TRUE(cluster_.run_until(30s, [&] { return archive_.get_held_request_count() > 0; }));
    archive_.get_conditions() = {};
    cluster_.restore_all_disks(backup, /*uses_old_hosts=*/true);
    ASSERT_EQ(add_hold().value().version_count, 1U);
    expect_latest(first_, file_x_);
    archive_.release_requests();
  }

  SimulatedArchive& archive_ = cluster_.get_archive();
};

TEST_F(UnarchivedIntentScheduleTest, HeldVersionSurvivesTheManifestOfItsTombstone) {
  archive_.get_conditions().refused_key_part = "truck-0/clip";
  ASSERT_TRUE(upload_file(file_x_) && cluster_.run_for(5s));
  archive_.get_conditions().holds_manifest_writes = true;
  delay_request_beyond_hold();
  // Their start reads the manifest.
  for (const std::size_t index : {first_, second_, third_, fourth_})
    restart_server(index, CrashKind::kPowerLoss);
  cluster_.run_for(1min);
  expect_latest(first_, file_x_);
}

// The parameter is the time in milliseconds from the removal's start until manifests are delayed.
class LateManifestScheduleTest : public UnarchivedIntentScheduleTest,
                                 public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Delay, LateManifestScheduleTest, testing::Range(0, 480, 40));

TEST_P(LateManifestScheduleTest, HoldEitherProtectsOrReportsTheVersion) {
  archive_.get_conditions().refused_key_part = "truck-0/clip";
  ASSERT_TRUE(upload_file(file_x_) && cluster_.run_for(5s));
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file_x_)});
  cluster_.run_for(GetParam() * 1ms);
  archive_.get_conditions().holds_manifest_writes = true;
  cluster_.run_for(1s);
  archive_.get_conditions() = {};
  cluster_.restore_all_disks(backup, /*uses_old_hosts=*/true);
  const std::optional<catalog::HoldResult> result = add_hold();
  archive_.release_requests();
  for (const std::size_t index : {first_, second_, third_, fourth_})
    restart_server(index, CrashKind::kPowerLoss);
  expect_result(result);
}

// The version has no manifest, and its first DELETE precedes that of the tombstone.
class LateDeleteScheduleTest : public UnarchivedIntentScheduleTest {
 protected:
  using UnarchivedIntentScheduleTest::UnarchivedIntentScheduleTest;

  std::optional<catalog::HoldResult> hold_during_delete(const SeededFile& file) {
    const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
    const std::size_t held_count = archive_.get_held_request_count();
    archive_.get_conditions().holds_deletes = true;
    cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file)});
    EXPECT_TRUE(
        cluster_.run_until(30s, [&] { return archive_.get_held_request_count() > held_count; }));
    archive_.get_conditions() = {};
    cluster_.restore_all_disks(backup, /*uses_old_hosts=*/true);
    std::optional<catalog::HoldResult> result = add_hold();
    cluster_.run_for(1min);
    archive_.release_requests();
    return result;
  }
};

class LateObjectDeleteScheduleTest : public LateDeleteScheduleTest {
 protected:
  LateObjectDeleteScheduleTest() : LateDeleteScheduleTest(/*has_locks=*/true) {}
};

TEST_F(LateObjectDeleteScheduleTest, HoldEitherProtectsOrReportsTheVersion) {
  archive_.get_conditions().refused_key_part = "truck-0/clip";
  ASSERT_TRUE(upload_file(file_x_) && cluster_.run_for(5s));
  archive_.get_conditions() = {.holds_writes = true};
  ASSERT_TRUE(cluster_.run_until(5min, [&] { return archive_.get_held_request_count() > 0; }));
  expect_result(hold_during_delete(file_x_));
}

class LateChunkDeleteScheduleTest : public LateDeleteScheduleTest {
 protected:
  LateChunkDeleteScheduleTest()
      : LateDeleteScheduleTest(/*has_locks=*/false, catalog::ChunkLimits{.min_file_size = 100'000,
                                                                         .chunk_size = 250'000,
                                                                         .max_staged_size = 750'000,
                                                                         .fallback_delay = 2s}) {}
};

TEST_F(LateChunkDeleteScheduleTest, HoldEitherProtectsOrReportsTheVersion) {
  cluster_.run_for(2s);
  const SeededFile& file = cluster_.create_file(0, "large", 2'000'000, 3);
  cluster_.get_truck(0).enqueue_file(file);
  ASSERT_TRUE(cluster_.run_until(20s, [&] { return archive_.get_chunks().size() >= 3; }));
  cluster_.get_truck(0).kill_process();
  cluster_.run_for(1s);
  const std::size_t held_count = hold_during_delete(file).value().version_count;
  cluster_.run_for(5s);
  EXPECT_EQ(std::ranges::any_of(archive_.get_chunks(), &ArchivedObject::is_present),
            held_count == 1);
  cluster_.get_truck(0).start_process();
}

// An expected failure. With locks, the first DELETE is that of the object.
class FullArchiveScheduleTest : public UnarchivedIntentScheduleTest {
 protected:
  FullArchiveScheduleTest() : UnarchivedIntentScheduleTest(/*has_locks=*/true) {}

  void TearDown() override {
    const std::vector<std::string>& violations = cluster_.get_world().get_violations();
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(violations, IsEmpty()), "which is held for case");
  }
};

TEST_F(FullArchiveScheduleTest, HeldVersionSurvivesTheDeleteOfItsObject) {
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  archive_.get_conditions() = {.is_full = true, .holds_deletes = true};
  delay_request_beyond_hold();
}

TEST_F(HoldScheduleTest, HoldCancelsARemovalThatWaitsForTheArchive) {
  cluster_.get_archive().get_conditions().refusal_probability = 1;
  ASSERT_EQ(remove_file(fourth_, file_x_), Outcome::kUnknown);
  cluster_.get_archive().get_conditions() = {};
  const std::optional<catalog::HoldResult> result = add_hold();
  expect_result(result);
  EXPECT_EQ(result.value().version_count, 1U);
}

TEST_F(HoldScheduleTest, RetentionWaitsForTheAgeAndForTheArchiveAfterARestore) {
  ASSERT_TRUE(set_rules({{{"*", 30 * 24h}}}));
  cluster_.skip_time(29 * 24h);
  cluster_.run_for(2min);
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  ASSERT_TRUE(add_hold());
  cluster_.get_archive().get_conditions().refused_key_part = ".haul/index/";
  cluster_.restore_all_disks(backup, /*uses_old_hosts=*/true);
  cluster_.run_for(10s);
  cluster_.skip_time(2 * 24h);
  cluster_.run_for(1min);
  cluster_.get_archive().get_conditions() = {};
  cluster_.run_for(3min);
  expect_latest(first_, file_x_);
  cluster_.get_policy_checker().record_release("case");
  ASSERT_TRUE(run_command<std::vector<catalog::Hold>>(
      first_,
      [](catalog::Policy& policy, auto callback) { policy.release_holds("case", {}, callback); }));
  cluster_.skip_time(6h);
  cluster_.run_for(10s);
  EXPECT_EQ(get_latest(first_), Outcome::kNotFound);
  EXPECT_THAT(cluster_.get_archive().list_data_keys(), IsEmpty());
}

}  // namespace
}  // namespace haul::simulation
