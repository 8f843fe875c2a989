#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

using PurgeTest = ExporterFixture;

TEST_F(PurgeTest, DeletesCompleteAndPartialObjects) {
  const TestFile file = make_test_file("log", 1000);
  harness_->upload_prefix(file, 500);
  run_for(2min);
  export_file(file);
  const catalog::Version version{file.key, file.make_open_state()};
  bucket_.replace_object(KeyLayout().make_partial_key(version, 400, {}), Buffer(400));
  ASSERT_THAT(list_data_keys(), SizeIs(3));
  EXPECT_THAT(remove_file(file).value(), IsEmpty());
  EXPECT_THAT(list_data_keys(), IsEmpty());
  EXPECT_THAT(bucket_.list_objects(".haul/checksums/", "").keys, IsEmpty());
}

TEST_F(PurgeTest, KeepsTheChecksumListOfAnEqualPrefix) {
  const TestFile removed = make_test_file("first", 1000);
  TestFile other = removed;
  other.key.name = "second";
  for (const TestFile& file : {removed, other}) harness_->upload_prefix(file, 500);
  run_for(2min);
  EXPECT_TRUE(remove_file(removed));
  EXPECT_TRUE(is_prefix(read_object(other), other, 500));
}

TEST_F(PurgeTest, FailsExplicitlyAndFinishesLater) {
  const TestFile file = export_file(make_test_file("log", 100));
  fail_requests("truck/", ErrorCause::kPermissionDenied);
  EXPECT_EQ(remove_file(file).error().cause, ErrorCause::kPermissionDenied);
  run_for(10s);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("'log'"));
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(PurgeTest, NeverDeletesAKeptObject) {
  TestFile file = export_file(make_test_file("log", 100));
  EXPECT_THAT(remove_file(file, true).value(), ElementsAre(make_content_key(file)));
  file.attempt.ordinal = {2};
  EXPECT_TRUE(has_object(export_file(file), make_attempt_key(file)));
  EXPECT_THAT(remove_file(file).value(), ElementsAre(make_content_key(file)));
  file.key.upload_id = {7};
  EXPECT_TRUE(remove_file(export_file(file)));
  run_for(2 * config_.scrub_interval);
  EXPECT_THAT(list_data_keys(), ElementsAre(make_content_key(file)));
  EXPECT_THAT(harness_->scan_records({.set = storage::RecordSet::kUnprocessed}), IsEmpty());
}

TEST_F(PurgeTest, ALateDeletionDoesNotHitAFileThatWasSentAgain) {
  TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kDelete ? 20s : 0s};
  };
  ASSERT_TRUE(harness_->remove_file(file));
  exporter_->delete_objects(file.key, [](const auto&) {});
  run_for(500ms);
  ASSERT_EQ(data_request_counts_[RequestKind::kDelete], 1U);
  file.attempt.ordinal = {2};
  EXPECT_FALSE(has_copy(export_file(file)));
  run_for(2min);
  EXPECT_THAT(list_data_keys(), ElementsAre(make_attempt_key(file)));
}

TEST_F(PurgeTest, ALateTombstoneDoesNotHideTheObjectOfALaterAttempt) {
  TestFile file = export_file(make_test_file("log", 100));
  const storage::UploadState old_state = get_record(file).state;
  file.attempt.ordinal = {2};
  EXPECT_FALSE(has_copy(export_file(file)));
  ASSERT_TRUE(
      harness_->merge_state(file.key, merge_states(old_state, old_state.make_tombstone(false))));
  run_for(1min);
  replace_disk();
  restore_index();
  EXPECT_NE(get_record(file).state.find_object(), nullptr);
  EXPECT_TRUE(has_object(file));
}

TEST_F(PurgeTest, DeletesAnObjectWhoseWriteOutlastsTheRemoval) {
  select_fault_ = [](RequestKind kind, const std::string& key) {
    return RequestFault{kind == RequestKind::kPut && key.starts_with("truck/") ? 20s : 0s};
  };
  EXPECT_TRUE(remove_file(export_file(make_test_file("log", 100))));
  ASSERT_TRUE(harness_->run_until([&] { return !list_data_keys().empty(); }));
  run_for(10s);
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(PurgeTest, TheScrubDeletesTheLateWritesOfADeadExporter) {
  coordinator_->rank = 1;
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_TRUE(remove_file(file));
  coordinator_->rank = 0;
  run_for(5min);
  for (const auto& key : {make_content_key(file), make_attempt_key(file)}) {
    bucket_.replace_object(key, Buffer(100));
  }
  run_for(config_.scrub_interval);
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

}  // namespace
}  // namespace haul::exporter
