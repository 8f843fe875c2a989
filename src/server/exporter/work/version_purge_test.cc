#include <gtest/gtest-spi.h>

#include "server/exporter/testing/exporter_fixture.h"
#include "server/storage/format1_state.h"

namespace haul::exporter {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

using PurgeTest = ExporterFixture;

TEST_F(PurgeTest, DeletesAnUnrecordedObjectUnderTheFormerSpellingOfALongName) {
  const TestFile file = export_file(make_test_file(std::string(61, ' '), 100));
  const std::string key =
      KeyLayout().make_former_layout().make_content_key(file.key, file.seal.sha256);
  ASSERT_NE(key, make_content_key(file));
  bucket_.replace_object(key, Buffer(100));
  ASSERT_TRUE(remove_file(file));
  EXPECT_TRUE(list_data_keys().empty());
}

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
  EXPECT_EQ(remove_file(file).error().cause, ErrorCause::kFailed);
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
  exporter_->delete_objects({file.key}, false, [](const auto&) {});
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

TEST_F(PurgeTest, ATombstoneOfOtherHostsSparesAnObjectFromBeforeTheArchiveCheck) {
  for (const bool has_same_id : {true, false}) {
    TestFile file = export_file(make_test_file(has_same_id ? "same" : "other", 100));
    ASSERT_TRUE(remove_file(file));
    const storage::UploadRecord removed = get_record(file);
    replace_disk();
    run_for(1s);
    exporter_->restore_index(catalog::RestoreScope::kRecent, [](const Expected<>&) {});
    select_fault_ = [](RequestKind kind, const std::string&) {
      return kind == RequestKind::kList ? make_fault(ErrorCause::kUnavailable) : RequestFault();
    };
    run_for(1min);
    file.attempt.ordinal = {2};
    if (!has_same_id) file.key.upload_id = {7};
    ASSERT_FALSE(has_copy(export_file(file)));
    select_fault_ = nullptr;
    if (has_same_id) {
      ASSERT_TRUE(harness_->merge_state(removed.key, removed.state));
    }
    run_for(2min);
    EXPECT_TRUE(has_object(file));
    EXPECT_NE(get_record(file).state.find_object(), nullptr);
  }
}

class OvertakenExportTest : public ExporterFixture {
 protected:
  // Another replica exports the file while this one's write takes 20 s. It is then removed.
  TestFile remove_during_write() {
    select_fault_ = [](RequestKind kind, const std::string& key) {
      return RequestFault{kind == RequestKind::kPut && key.starts_with("truck/") ? 20s : 0s};
    };
    TestFile file = export_file(make_test_file("log", 100));
    const storage::ExportRecord object{.key = make_content_key(file),
                                       .attempt = file.attempt,
                                       .size = file.seal.size,
                                       .sha256 = file.seal.sha256};
    EXPECT_TRUE(
        harness_->merge_state(file.key, {.exports = {object}, .archived_attempt = file.attempt}));
    EXPECT_TRUE(remove_file(file));
    return file;
  }
};

TEST_F(OvertakenExportTest, DeletesItsObject) {
  remove_during_write();
  coordinator_->rank = 2;
  ASSERT_TRUE(harness_->run_until([&] { return !list_data_keys().empty(); }));
  run_for(10s);
  EXPECT_THAT(list_data_keys(), IsEmpty());
  run_for(6min);
  EXPECT_THAT(harness_->scan_records({.set = storage::RecordSet::kUnprocessed}), IsEmpty());
}

TEST_F(PurgeTest, IsNotRepeatedAfterAFinishedExport) {
  const TestFile file = make_test_file("log", 100);
  // The record exists before its first byte, and both are from the second of the start.
  EXPECT_TRUE(harness_->merge_state(file.key,
                                    {.latest_attempt = file.make_complete_state().latest_attempt}));
  run_for(100ms);
  EXPECT_TRUE(remove_file(export_file(file)));
  data_request_counts_.clear();
  run_for(1min);
  EXPECT_EQ(data_request_counts_[RequestKind::kDelete], 0U);
}

TEST_F(PurgeTest, IsRepeatedAfterARetriedWrite) {
  bool has_failed = false;
  select_fault_ = [&](RequestKind kind, const std::string& key) {
    const bool is_write = kind == RequestKind::kPut && key.starts_with("truck/");
    return is_write && !std::exchange(has_failed, true) ? make_fault(ErrorCause::kTimeout)
                                                        : RequestFault();
  };
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_TRUE(remove_file(file));
  run_for(10s);
  bucket_.replace_object(make_content_key(file), Buffer(100));
  run_for(1min);
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(OvertakenExportTest, RepeatsNoPurgeWhileManifestsAreUnread) {
  export_file(make_test_file("other", 100));
  const TestFile file = remove_during_write();
  select_fault_ = [](RequestKind kind, const std::string& key) {
    const bool is_index = kind == RequestKind::kList && key.starts_with(kManifestDirectory) &&
                          key != kManifestDirectory;
    return is_index ? make_fault(ErrorCause::kUnavailable) : RequestFault();
  };
  restart_server();
  exporter_->restore_index(catalog::RestoreScope::kRecent, [](const Expected<>&) {});
  bucket_.replace_object(make_content_key(file), Buffer(100));
  run_for(2min);
  EXPECT_TRUE(bucket_.objects.contains(make_content_key(file)));
}

TEST_F(OvertakenExportTest, DeletesItsObjectAfterARestart) {
  const TestFile file = remove_during_write();
  restart_server();
  run_for(10s);
  bucket_.replace_object(make_content_key(file), Buffer(100));
  run_for(1min);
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

TEST_F(PurgeTest, KeepsThePrefixOfANameThatOnlyAddsAnExtension) {
  const TestFile removed = export_file(make_test_file("capture", 1000));
  for (const char* name : {"capture.bak", "capture.500-of-1000", "capture."}) {
    TestFile other = removed;
    other.key.name = name;
    harness_->upload_prefix(other, 500);
    run_for(2min);
    EXPECT_TRUE(remove_file(removed));
    EXPECT_TRUE(is_prefix(read_object(other), other, 500)) << name;
  }
  const catalog::Version version{removed.key, removed.make_open_state()};
  const std::string key = KeyLayout().make_partial_key(version, 500, {});
  EXPECT_FALSE(
      find_partial_generation(key, KeyLayout().make_partial_prefix(version) + "500-of-1000."));
}

TEST_F(PurgeTest, FreesAFullArchiveBeforeItWritesTheManifest) {
  const TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = [this](RequestKind kind, const std::string&) {
    const bool is_full = kind == RequestKind::kPut && !list_data_keys().empty();
    return is_full ? make_fault(ErrorCause::kNoSpace) : RequestFault();
  };
  EXPECT_TRUE(remove_file(file));
  replace_disk();
  restore_index();
  EXPECT_TRUE(get_record(file).state.is_removed());
}

TEST_F(PurgeTest, DeletesAWriteThatArrivesAfterTheRemovalAndARestart) {
  fail_requests("truck/log", ErrorCause::kTimeout);
  const TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = nullptr;
  ASSERT_TRUE(remove_file(file));
  run_for(10s);
  restart_server();
  run_for(1min);
  bucket_.replace_object(make_content_key(file), Buffer(100));
  run_for(1min);
  EXPECT_THAT(list_data_keys(), IsEmpty());
  run_for(10min);
  EXPECT_THAT(harness_->scan_records({.set = storage::RecordSet::kUnprocessed}), IsEmpty());
}

TEST_F(PurgeTest, NamesTheObjectThatALaterAttemptRetains) {
  TestFile file = export_file(make_test_file("log", 100));
  ASSERT_TRUE(harness_->remove_file(file));
  file.attempt.ordinal = {2};
  ASSERT_TRUE(harness_->merge_state(file.key, file.make_open_state()));
  const auto result = harness_->wait_for_result<std::vector<std::string>>(std::bind_front(
      &Exporter::delete_objects, exporter_.get(), catalog::Version{file.key}, false));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr(make_content_key(file)));
  EXPECT_TRUE(remove_file(file));
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(PurgeTest, DeletesTheObjectOfAnAgreedRemovalBesideALaterAttempt) {
  TestFile file = export_file(make_test_file("log", 100));
  const storage::RemovalOrder order{1, storage::RemovalVerdict::kDelete, file.attempt};
  file.attempt.ordinal = {2};
  storage::UploadState state = file.make_open_state();
  state.removal_intent = {.prepared = order, .accepted = order};
  ASSERT_TRUE(harness_->merge_state(file.key, merge_states(state, state.make_tombstone(order))));
  EXPECT_TRUE(harness_->wait_for_result<std::vector<std::string>>(std::bind_front(
      &Exporter::delete_objects, exporter_.get(), catalog::Version{file.key}, false)));
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(PurgeTest, DeletesAnEvictedObjectAfterTheArchiveHasMovedToAPlainDirectory) {
  const TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kCheckExternal ? make_fault(ErrorCause::kUnavailable)
                                               : RequestFault();
  };
  config_.trust_directory = true;
  restart_server();
  run_for(1s);
  EXPECT_TRUE(remove_file(file));
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(PurgeTest, FailsWhileAFormerMountIsMissing) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("log", 100));
  bucket_.objects.clear();
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kCheckExternal ? make_fault(ErrorCause::kUnavailable)
                                               : RequestFault();
  };
  for (const bool is_trusted : {false, true}) {
    config_.trust_directory = is_trusted;
    restart_server();
    run_for(1s);
    EXPECT_FALSE(remove_file(file));
    EXPECT_THAT(bucket_.objects, IsEmpty());
  }
}

TEST_F(PurgeTest, DeletesTheUnfinishedWriteOfAPrefix) {
  std::string written_key;
  std::set<std::string> deleted_keys;
  select_fault_ = [&](RequestKind kind, const std::string& key) {
    if (kind == RequestKind::kDelete) deleted_keys.insert(key);
    if (kind == RequestKind::kCompleteMultipart) written_key = key;
    return RequestFault{kind == RequestKind::kCompleteMultipart ? 1h : 0h};
  };
  const TestFile file = make_test_file("log", 3 * kPartSize);
  harness_->upload_prefix(file, 2 * kPartSize);
  run_for(2min);
  coordinator_->rank = 1;
  restart_server();
  run_for(1s);
  ASSERT_TRUE(remove_file(file));
  EXPECT_THAT(deleted_keys, ::testing::Contains(written_key));
  EXPECT_THAT(bucket_.list_objects(".haul/prefixes/", "").keys, IsEmpty());
  EXPECT_THAT(bucket_.list_objects(".haul/checksums/", "").keys, IsEmpty());
}

class MigratedPurgeTest : public ExporterFixture {
 protected:
  // Release 0.1 has exported a prefix in generation 1, and the whole file in `generation`.
  TestFile migrate_file(const std::string& name, std::uint64_t generation) {
    TestFile file = make_test_file(name, 100);
    const std::string key = make_format1_content_key(file.key, file.seal.sha256);
    bucket_.replace_object(key, {file.content.view.begin(), file.content.view.end()});
    bucket_.replace_object(".partial/" + key + ".50-of-100.1", Buffer(50));
    bucket_.replace_object(kFormat1ManifestDirectory + std::string("000/0"), {1});
    const storage::format1::UploadIdentity identity{file.key.truck, name, 100, file.seal.sha256};
    file.key = storage::format1::migrate_key(identity);
    storage::format1::UploadState state{.generation = generation, .completion_sequence = 1};
    state.export_record.emplace().key = key;
    state.export_record->size = 100;
    EXPECT_TRUE(harness_->merge_state(file.key, storage::format1::migrate_state(identity, state)));
    run_for(5s);
    return file;
  }
};

TEST_F(MigratedPurgeTest, DeletesThePrefixOfANameWhoseKeyHasChanged) {
  const TestFile file = migrate_file(std::string(50, ' ') + ".mp4", 1);
  ASSERT_THAT(list_data_keys(), ::testing::Each(HasSubstr("truck/%hash-")));
  EXPECT_THAT(remove_file(file).value(), IsEmpty());
  EXPECT_THAT(list_data_keys(), IsEmpty());
}

TEST_F(MigratedPurgeTest, DeletesAResumedFileButNotOneThatARemovalHasKept) {
  EXPECT_THAT(remove_file(migrate_file("resumed", 2)).value(), IsEmpty());
  EXPECT_THAT(list_data_keys(), IsEmpty());
  EXPECT_THAT(remove_file(migrate_file("resent", 3)).value(), SizeIs(2));
  EXPECT_THAT(list_data_keys(), SizeIs(2));
}

TEST_F(MigratedPurgeTest, KeepsTheKeysThatAnotherClusterMayShare) {
  const TestFile file = migrate_file("log", 1);
  bucket_.replace_object(KeyLayout{{2}}.get_member_prefix() + "member", {1});
  EXPECT_THAT(remove_file(file).value(), SizeIs(2));
  EXPECT_TRUE(remove_file(export_file(make_test_file("later", 100))));
  run_for(2 * config_.scrub_interval);
  EXPECT_THAT(list_data_keys(), SizeIs(2));
}

// An expected failure: journal/bugs/remove_deletes_migrated_object_of_other_cluster.md.
TEST_F(MigratedPurgeTest, KeepsTheKeysThatAClusterOfFormat1MayShare) {
  const TestFile file = migrate_file("log", 1);
  bucket_.replace_object(kFormat1ManifestDirectory + std::string("000/1"), {2});
  ASSERT_TRUE(remove_file(file));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_data_keys(), SizeIs(2)), "list_data_keys()");
}

}  // namespace
}  // namespace haul::exporter
