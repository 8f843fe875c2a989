#include "server/exporter/core/location.h"
#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using catalog::RoundState;

class ArchiveVerificationTest : public ExporterFixture {
 protected:
  const catalog::ArchiveRegister& get_register() { return coordinator_->get_archive_register(); }

  void change_location() {
    config_.directory = "/new";
    restart_server();
    run_for(1s);
  }

  void move_archive() {
    coordinator_->merge_archive_register(
        catalog::plan_move({{"server", exporter_->make_archive_report()}}).value());
  }

  void start_round(bool accepts_loss = false) {
    coordinator_->merge_archive_register(
        catalog::plan_verification({{"server", exporter_->make_archive_report()}}, accepts_loss)
            .value());
  }

  void export_files(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      save_file(make_test_file(fmt::format("clip-{:04}", index), 100));
    }
    run_for(1min);
  }
};

TEST_F(ArchiveVerificationTest, OtherLocationIsOnlyReadUntilTheMove) {
  const TestFile first = export_file(make_test_file("first", 1000));
  change_location();
  const std::size_t object_count = bucket_.objects.size();
  const TestFile second = export_file(make_test_file("second", 1000));
  EXPECT_TRUE(read_object(first));
  EXPECT_EQ(check_object(first).error().cause, ErrorCause::kUnavailable);
  EXPECT_EQ(remove_file(first).error().cause, ErrorCause::kUnavailable);
  EXPECT_EQ(bucket_.objects.size(), object_count);
  move_archive();
  run_for(10s);
  EXPECT_EQ(list_data_keys(), std::vector{make_content_key(second)});
  EXPECT_TRUE(get_register().is_confirmed);
}

TEST_F(ArchiveVerificationTest, MoveIsConfirmedOnlyWithTheKeptObjects) {
  const TestFile kept = export_file(make_test_file("kept", 1000));
  ASSERT_TRUE(remove_file(kept, /*keeps_objects=*/true));
  auto object = bucket_.objects.extract(make_content_key(kept));
  change_location();
  move_archive();
  run_for(10s);
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
  EXPECT_EQ(exporter_->make_archive_report().progress.defects.at(0).key, object.key());
  bucket_.objects.insert(std::move(object));
  start_round();
  run_for(10s);
  EXPECT_TRUE(get_register().is_confirmed);
}

TEST_F(ArchiveVerificationTest, AnOwnerWithExportsDoesNotUseAnotherClustersLocation) {
  const TestFile file = export_file(make_test_file("file", 1000));
  bucket_.replace_object(kOwnerKey, Buffer(32, '9'));
  change_location();
  move_archive();
  run_for(10s);
  EXPECT_FALSE(get_register().is_confirmed);
  EXPECT_EQ(remove_file(file).error().cause, ErrorCause::kUnavailable);
  EXPECT_THAT(exporter_->get_statistics().export_failure, ::testing::HasSubstr(kOwnerKey));
}

TEST_F(ArchiveVerificationTest, AConfiguredIdPermitsNoMoveToAnUnrelatedClustersLocation) {
  const TestFile file = export_file(make_test_file("file", 1000));
  config_.cluster_id = coordinator_->get_cluster_id();
  bucket_.replace_object(kOwnerKey, Buffer(32, '9'));
  change_location();
  move_archive();
  run_for(10s);
  EXPECT_FALSE(get_register().is_confirmed);
  EXPECT_EQ(remove_file(file).error().cause, ErrorCause::kUnavailable);
  EXPECT_THAT(exporter_->get_statistics().export_failure, ::testing::HasSubstr(kOwnerKey));
}

TEST_F(ArchiveVerificationTest, RunningServerStopsWhenItLearnsOfAMove) {
  const TestFile first = export_file(make_test_file("first", 1000));
  coordinator_->merge_archive_register({1, get_register().location + 1, true});
  bucket_.objects.erase(make_content_key(first));
  EXPECT_TRUE(has_copy(export_file(make_test_file("second", 1000))));
  EXPECT_TRUE(list_data_keys().empty());
  EXPECT_EQ(read_object(first).error().cause, ErrorCause::kUnavailable);
  EXPECT_THAT(exporter_->get_statistics().export_failure, ::testing::HasSubstr("archive move"));
}

TEST_F(ArchiveVerificationTest, AutomaticPassKeepsToTheScrubRateAndContinuesAfterARestart) {
  export_files(600);
  change_location();
  move_archive();
  run_for(25s);
  const std::uint64_t count = exporter_->make_archive_report().progress.checked_upload_count;
  EXPECT_GE(count, 400U);
  EXPECT_LE(count, 25 * config_.scrub_objects_per_second / 2);
  restart_server();
  run_for(15s);
  EXPECT_EQ(get_register().round.state, RoundState::kPassed);
  EXPECT_EQ(exporter_->make_archive_report().progress.checked_upload_count, 600U);
}

TEST_F(ArchiveVerificationTest, PassWaitsDuringAHandoffAndStartsAgainAfterIt) {
  export_files(300);
  change_location();
  move_archive();
  run_for(12s);
  coordinator_->map_version = 0;
  const std::string first_key = list_data_keys().front();
  bucket_.objects.erase(first_key);
  run_for(20s);
  EXPECT_EQ(get_register().round.state, RoundState::kRunning);
  coordinator_->map_version = 2;
  run_for(1min);
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
  EXPECT_FALSE(get_register().is_confirmed);
  EXPECT_EQ(exporter_->make_archive_report().progress.defects.at(0).key, first_key);
}

TEST_F(ArchiveVerificationTest, OutageIsRetriedAndDeniedObjectIsADefect) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  fail_requests(make_content_key(file));
  start_round();
  run_for(1min);
  EXPECT_EQ(get_register().round.state, RoundState::kRunning);
  EXPECT_FALSE(exporter_->make_archive_report().failure.empty());
  fail_requests(make_content_key(file), ErrorCause::kPermissionDenied);
  run_for(1min);
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
  EXPECT_EQ(exporter_->make_archive_report().progress.defects.at(0).key, make_content_key(file));
}

TEST_F(ArchiveVerificationTest, ObjectThatStaysUnreadableEndsTheRound) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  fail_requests("");
  start_round();
  run_for(20min);
  EXPECT_EQ(get_register().round.state, RoundState::kRunning);
  fail_requests(make_content_key(file));
  run_for(5min);
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
  EXPECT_EQ(get_record(file).state.exports.at(0).status, storage::ObjectStatus::kVerified);
}

TEST_F(ArchiveVerificationTest, AcceptedLossIncludesAnObjectThatStaysUnreadable) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  fail_requests(make_content_key(file));
  start_round(/*accepts_loss=*/true);
  run_for(5min);
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
  EXPECT_EQ(get_record(file).state.exports.at(0).status, storage::ObjectStatus::kLost);
}

TEST_F(ArchiveVerificationTest, ObjectThatStaysUnreadableIsWrittenAgainFromACopy) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("clip", 1000));
  bool is_rewritten = false;
  select_fault_ = [&](RequestKind kind, const std::string& key) {
    if (key != make_content_key(file)) return RequestFault();
    is_rewritten |= kind == RequestKind::kPut;
    return kind == RequestKind::kGet && !is_rewritten ? make_fault(ErrorCause::kUnavailable)
                                                      : RequestFault();
  };
  start_round();
  run_for(10min);
  select_fault_ = [](RequestKind, const std::string&) { return RequestFault(); };
  EXPECT_TRUE(is_rewritten);
  EXPECT_EQ(get_register().round.state, RoundState::kPassed);
}

TEST_F(ArchiveVerificationTest, FindsAlteredBytesUnderAnUnchangedTagAndAcceptsAColdObject) {
  const TestFile cold = export_file(make_test_file("cold", 1000));
  const TestFile altered = export_file(make_test_file("altered", 1000));
  bucket_.objects.at(make_content_key(cold)).is_cold = true;
  bucket_.objects.at(make_content_key(altered)).content = SharedBytes::take(Buffer(1000));
  start_round();
  run_for(1min);
  const std::vector defects = exporter_->make_archive_report().progress.defects;
  ASSERT_EQ(defects.size(), 1U);
  EXPECT_EQ(defects[0].key, make_content_key(altered));
}

TEST_F(ArchiveVerificationTest, DeniedDeletionWithoutALockIsADefect) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  auto object = bucket_.objects.at(make_content_key(file));
  ASSERT_TRUE(remove_file(file));
  bucket_.objects[make_content_key(file)] = object;
  select_fault_ = [](RequestKind kind, const std::string& key) {
    return kind == RequestKind::kDelete && !key.starts_with('.')
               ? make_fault(ErrorCause::kPermissionDenied)
               : RequestFault();
  };
  start_round();
  run_for(1min);
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
}

TEST_F(ArchiveVerificationTest, RemovalThatThisDiskHasMissedIsNoDefect) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  change_location();
  coordinator_->peer_states[file.key] = get_record(file).state.make_tombstone(false);
  bucket_.objects.erase(make_content_key(file));
  move_archive();
  run_for(10s);
  EXPECT_EQ(get_register().round.state, RoundState::kPassed);
}

TEST_F(ArchiveVerificationTest, ObjectThatAPeerRewritesWithAnEqualTagIsNoDefect) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  change_location();
  auto object = bucket_.objects.extract(make_content_key(file));
  storage::UploadState& peer_state = coordinator_->peer_states[file.key];
  peer_state = get_record(file).state;
  ++peer_state.exports.at(0).revision;
  int request_count = 0;
  select_fault_ = [&](RequestKind, const std::string& key) {
    if (key == make_content_key(file) && ++request_count == 2) {
      bucket_.objects.insert(std::move(object));
    }
    return RequestFault();
  };
  move_archive();
  run_for(10s);
  EXPECT_EQ(get_register().round.state, RoundState::kPassed);
  select_fault_ = nullptr;
}

TEST_F(ArchiveVerificationTest, ObjectThatAPeerHasTheBytesOfIsAwaited) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  change_location();
  auto object = bucket_.objects.extract(make_content_key(file));
  coordinator_->peer_copies.insert(file.key);
  move_archive();
  run_for(1min);
  EXPECT_EQ(get_register().round.state, RoundState::kRunning);
  EXPECT_EQ(get_record(file).state.exports.at(0).status, storage::ObjectStatus::kLost);
  bucket_.objects.insert(std::move(object));
  coordinator_->peer_copies.clear();
  run_for(1min);
  EXPECT_EQ(get_register().round.state, RoundState::kPassed);
}

TEST_F(ArchiveVerificationTest, RemovalOfAFileThatWasSentAgainIsRepeated) {
  TestFile file = export_file(make_test_file("clip", 1000));
  const MemoryBucket::Object removed_object = bucket_.objects.at(make_content_key(file));
  ASSERT_TRUE(remove_file(file));
  ++file.attempt.ordinal.value;
  export_file(file);
  change_location();
  bucket_.objects[make_content_key(file)] = removed_object;
  move_archive();
  run_for(10s);
  EXPECT_EQ(get_register().round.state, RoundState::kPassed);
  EXPECT_EQ(list_data_keys(), std::vector{make_attempt_key(file)});
}

TEST_F(ArchiveVerificationTest, DefectsBeyondTheListAreCountedAndTheResultSurvivesARestart) {
  export_files(catalog::kMaxListedDefectCount + 50);
  change_location();
  bucket_.objects.clear();
  move_archive();
  start_round();
  run_for(1min);
  restart_server();
  EXPECT_EQ(get_register().round.state, RoundState::kFailed);
  const catalog::PassProgress progress = exporter_->make_archive_report().progress;
  EXPECT_EQ(progress.defect_count, catalog::kMaxListedDefectCount + 50);
  EXPECT_EQ(progress.defects.size(), catalog::kMaxListedDefectCount);
}

TEST(LocationTest, HashIgnoresOnlyTheSpelling) {
  const auto hash_s3 = [](std::string endpoint, std::string bucket, std::string prefix) {
    return hash_location({.s3 = S3Config{.endpoint = std::move(endpoint),
                                         .bucket = std::move(bucket),
                                         .prefix = std::move(prefix)}});
  };
  EXPECT_EQ(hash_s3("http://a/", "b", "/./x/../c/"), hash_s3("http://a", "b", "c"));
  EXPECT_NE(hash_s3("http://a", "b", "c"), hash_s3("http://a", "c", "b"));
  EXPECT_EQ(hash_location({.directory = "/a//b/"}), hash_location({.directory = "/a/b"}));
}

}  // namespace
}  // namespace haul::exporter
