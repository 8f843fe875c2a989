#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using ::testing::HasSubstr;

using storage::ObjectStatus;

enum class ArchiveFault : std::uint8_t { kLose, kReplace, kTruncate, kCorruptSilently };

class ObjectCheckTest : public ExporterFixture, public ::testing::WithParamInterface<ArchiveFault> {
 protected:
  void damage_object(const std::string& key) {
    MemoryBucket::Object& object = bucket_.objects.at(key);
    Buffer zeros(object.content.size() / (GetParam() == ArchiveFault::kTruncate ? 2 : 1));
    if (GetParam() == ArchiveFault::kLose) {
      bucket_.objects.erase(key);
    } else if (GetParam() == ArchiveFault::kCorruptSilently) {
      target_->are_tags_reliable = false;
      object.content = SharedBytes::take(zeros);
    } else {
      bucket_.replace_object(key, zeros);
    }
  }

  ObjectStatus get_status() { return get_record(file_).state.exports.at(0).status; }

  TestFile file_ = make_test_file("clip.mp4", 3 * kPartSize);
};

INSTANTIATE_TEST_SUITE_P(Faults, ObjectCheckTest,
                         ::testing::Values(ArchiveFault::kLose, ArchiveFault::kReplace,
                                           ArchiveFault::kTruncate,
                                           ArchiveFault::kCorruptSilently));

TEST_P(ObjectCheckTest, RewritesADamagedObjectBeforeItEvictsTheLastCopy) {
  config_.evict = false;
  restart_server();
  export_file(file_);
  config_.evict = true;
  restart_server();
  damage_object(make_content_key(file_));
  harness_->get_store().add_drop_observer(
      [&](const auto&, auto) { EXPECT_TRUE(has_object(file_)); });
  run_for(5s);
  EXPECT_FALSE(has_copy(file_));
}

TEST_P(ObjectCheckTest, ChecksAgainIfTheEvictionComesLongAfterTheWrite) {
  run_for(1s);  // The claim of a new archive lists the manifests.
  select_fault_ = [](RequestKind, const std::string& key) {
    return RequestFault{key.starts_with(kManifestDirectory) ? 20s : 0s};
  };
  export_file(file_);
  damage_object(make_content_key(file_));
  run_for(2min);
  EXPECT_TRUE(!has_copy(file_) && has_object(file_));
}

TEST_P(ObjectCheckTest, RefusesACompletionWithoutBytesAndRepairsFromTheTruck) {
  export_file(file_);
  EXPECT_TRUE(check_object(file_));
  damage_object(make_content_key(file_));
  EXPECT_EQ(check_object(file_).error().cause, ErrorCause::kDamaged);
  EXPECT_EQ(harness_->get_store().get_statistics().export_lost_upload_count, 1U);
  file_.attempt.ordinal = {2};
  export_file(file_);
  EXPECT_TRUE(!has_copy(file_) && has_object(file_));
  EXPECT_EQ(harness_->get_store().get_statistics().export_lost_upload_count, 0U);
}

TEST_P(ObjectCheckTest, TheScrubRecordsALossAndTheReturnOfTheObject) {
  export_file(file_);
  damage_object(make_content_key(file_));
  run_for(config_.scrub_interval + 1min);
  EXPECT_EQ(get_status(), ObjectStatus::kLost);
  bucket_.replace_object(make_content_key(file_),
                         {file_.content.view.begin(), file_.content.view.end()});
  run_for(config_.scrub_interval + 1min);
  EXPECT_EQ(get_status(), ObjectStatus::kVerified);
}

TEST_P(ObjectCheckTest, ReturnsNoByteOfADamagedPrefixOrWithADamagedList) {
  for (const bool damages_list : {false, true}) {
    file_ = make_test_file(damages_list ? "list" : "prefix", 5 * kMebibyte);
    harness_->upload_prefix(file_, 4 * kMebibyte + 10);
    run_for(2min);
    EXPECT_TRUE(is_prefix(read_object(file_), file_, 4 * kMebibyte + 10));
    const std::string key = get_record(file_).state.exports.at(0).key;
    damage_object(damages_list ? *find_checksum_list_key(key) : key);
    EXPECT_THAT(read_object(file_).error().message, HasSubstr(key));
    EXPECT_EQ(get_status(), ObjectStatus::kLost);
  }
}

TEST_P(ObjectCheckTest, ReturnsNoByteOfADamagedCompleteObject) {
  for (const std::size_t size : {std::size_t{100}, 2 * storage::kMaxReadSize + 10}) {
    for (const bool was_read : {false, true}) {
      file_ = export_file(make_test_file(fmt::format("{}-{}", size, was_read), size));
      EXPECT_TRUE(!was_read || is_content(read_object(file_), file_));
      damage_object(make_content_key(file_));
      const auto block = harness_->wait_for_result<SharedBytes>(
          std::bind_front(&Exporter::read_object, exporter_.get(), file_.key,
                          get_record(file_).state.exports.at(0), 10, /*is_seal_compared=*/false));
      ASSERT_FALSE(block);
      EXPECT_EQ(block.error().cause, ErrorCause::kDamaged);
      EXPECT_EQ(get_status(), ObjectStatus::kLost);
    }
  }
}

using ObjectReadTest = ExporterFixture;

TEST_F(ObjectReadTest, AcceptsANewTagOnlyWithTheSameBytes) {
  const TestFile file = export_file(make_test_file("log", 100));
  bucket_.replace_object(make_content_key(file),
                         {file.content.view.begin(), file.content.view.end()});
  EXPECT_TRUE(is_content(read_object(file), file));
  EXPECT_EQ(get_record(file).state.exports.at(0).tag, bucket_.objects[make_content_key(file)].tag);
  bucket_.replace_object(make_content_key(file), Buffer(100));
  EXPECT_EQ(read_object(file).error().cause, ErrorCause::kDamaged);
}

TEST_F(ObjectReadTest, TheScrubChecksAPrefixWhoseUploadHasResumed) {
  config_.scrub_interval = 10s;
  restart_server();
  const TestFile file = make_test_file("log", 1000);
  harness_->upload_prefix(file, 500);
  run_for(2min);
  harness_->upload_prefix(file, 100);
  bucket_.objects.erase(list_data_keys().at(0));
  run_for(20s);
  EXPECT_EQ(get_record(file).state.exports.at(0).status, ObjectStatus::kLost);
}

TEST_F(ObjectReadTest, TakesNeitherAnOutageNorARefusalForALoss) {
  const TestFile file = export_file(make_test_file("log", 100));
  for (const ErrorCause cause : {ErrorCause::kUnavailable, ErrorCause::kPermissionDenied}) {
    fail_requests("", cause);
    EXPECT_EQ(check_object(file).error().cause, cause);
    EXPECT_EQ(read_object(file).error().cause, cause);
    run_for(2 * config_.scrub_interval);
    EXPECT_EQ(get_record(file).state.exports.at(0).status, ObjectStatus::kVerified);
  }
}

class UnchangedTagTest : public ExporterFixture {
 protected:
  void corrupt_object(const TestFile& file) {
    bucket_.objects.at(make_content_key(file)).content = SharedBytes::take(Buffer(file.seal.size));
  }
};

TEST_F(UnchangedTagTest, RefusesACompletionWithoutBytesAndRewritesTheObject) {
  TestFile file = export_file(make_test_file("log", 100));
  ASSERT_TRUE(check_object(file));
  corrupt_object(file);
  EXPECT_FALSE(check_object(file));
  file.attempt.ordinal = {2};
  EXPECT_TRUE(has_object(export_file(file)));
  EXPECT_EQ(exporter_->get_statistics().lost_object_count, 1U);
}

TEST_F(UnchangedTagTest, ReturnsNoAlteredRange) {
  const TestFile file = export_file(make_test_file("log", storage::kMaxReadSize + 1));
  corrupt_object(file);
  EXPECT_FALSE(read_object(file));
  EXPECT_EQ(get_record(file).state.exports.at(0).status, ObjectStatus::kLost);
}

TEST_F(UnchangedTagTest, ReadsAnOldObjectBeforeItEvictsTheCopy) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("log", 100));
  run_for(20min);
  corrupt_object(file);
  config_.evict = true;
  restart_server();
  run_for(10s);
  EXPECT_TRUE(!has_copy(file) && has_object(file));
}

TEST_F(UnchangedTagTest, ReadsANewObjectBeforeItEvictsTheCopyAfterARestart) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("log", 100));
  corrupt_object(file);
  config_.evict = true;
  restart_server();
  run_for(10s);
  EXPECT_TRUE(!has_copy(file) && has_object(file));
}

TEST_F(UnchangedTagTest, ReliesOnTheWriteOfAnotherReplicaOnlyForSeconds) {
  for (const bool is_delayed : {false, true}) {
    coordinator_->rank = 0;
    const TestFile file = save_file(make_test_file(is_delayed ? "delayed" : "immediate", 100));
    ASSERT_TRUE(harness_->run_until([&] { return has_object(file); }));
    while (get_record(file).state.exports.empty()) run_for(1ms);
    const storage::UploadState exported_state = get_record(file).state;
    replace_disk();
    coordinator_->rank = 1;
    save_file(file);
    if (is_delayed) {
      run_for(10s);
      corrupt_object(file);
    }
    ASSERT_TRUE(harness_->merge_state(file.key, exported_state));
    run_for(5min);
    EXPECT_TRUE(!has_copy(file) && has_object(file));
    EXPECT_EQ(data_request_counts_[RequestKind::kGet] > 0, is_delayed);
  }
}

TEST_F(UnchangedTagTest, EvictsWithoutADownloadWhileItsOwnExportsWait) {
  const TestFile file = export_file(make_test_file("log", 100));
  storage::UploadState exported_state = get_record(file).state;
  config_.concurrency = 1;
  replace_disk();
  run_for(10s);
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kPut ? 20s : 1ms};
  };
  for (int index = 0; index < 150; ++index) save_file(make_test_file(std::to_string(index), 100));
  coordinator_->rank = 1;
  save_file(file);
  exported_state.manifest->unix_seconds = harness_->get_store().get_unix_seconds();
  ASSERT_TRUE(harness_->merge_state(file.key, exported_state));
  EXPECT_TRUE(harness_->run_until([&] { return !has_copy(file); }, 3s));
  EXPECT_EQ(data_request_counts_[RequestKind::kGet], 0);
}

using LateMountTest = ExporterFixture;

TEST_F(LateMountTest, EvictsWhatAnotherReplicaExportedBeforeTheMount) {
  const TestFile file = export_file(make_test_file("log", 100));
  const storage::UploadState exported_state = get_record(file).state;
  replace_disk();
  run_for(1min);
  select_fault_ = [](RequestKind, const std::string&) {
    return make_fault(ErrorCause::kUnavailable);
  };
  restart_server();
  coordinator_->rank = 1;
  run_for(1min);
  save_file(file);
  ASSERT_TRUE(harness_->merge_state(file.key, exported_state));
  run_for(1min);
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_FALSE(has_copy(file));
}

TEST_F(ObjectReadTest, RepeatedChecksShareOneSlowRead) {
  const TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kGet ? 20s : 0s};
  };
  std::vector<std::uint64_t> checked_sizes;
  for (std::size_t count = 1; count <= 2; ++count) {
    exporter_->check_object(
        file.key, get_record(file).state.exports.at(0),
        [&](std::uint64_t size) { checked_sizes.push_back(size); }, [](const auto&) {});
    run_for(5s);
    EXPECT_EQ(checked_sizes, std::vector<std::uint64_t>(count, 0));
  }
  EXPECT_TRUE(check_object(file));
  EXPECT_TRUE(check_object(file));
  EXPECT_EQ(data_request_counts_[RequestKind::kGet], 1U);
  bucket_.objects.erase(make_content_key(file));
  EXPECT_FALSE(check_object(file));
}

TEST_F(ObjectReadTest, ChecksOfADirectoryShareOnlyARunningRead) {
  const TestFile file = export_file(make_test_file("log", 100));
  target_->are_tags_reliable = false;
  select_fault_ = [](RequestKind, const std::string&) { return RequestFault{5s}; };
  exporter_->check_object(file.key, get_record(file).state.exports.at(0), nullptr,
                          [](const auto&) {});
  for (const std::size_t read_count : {1, 2}) {
    EXPECT_TRUE(check_object(file));
    EXPECT_EQ(data_request_counts_[RequestKind::kGet], read_count);
  }
}

TEST_F(ObjectReadTest, EvictionOfSpeculativeBytesSharesTheReadOfTheirUpload) {
  const TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kGet ? 5s : 0s};
  };
  harness_->upload_prefix(file, 50);
  ASSERT_TRUE(has_copy(file));
  EXPECT_TRUE(check_object(file));
  run_for(1min);
  EXPECT_FALSE(has_copy(file));
  EXPECT_EQ(data_request_counts_[RequestKind::kGet], 1U);
}

TEST_F(ObjectReadTest, CountsALossOnlyOnceAQuorumExcludesARemoval) {
  const TestFile removed = export_file(make_test_file("removed", 100));
  const TestFile lost = export_file(make_test_file("lost", 100));
  const storage::ExportRecord object = get_record(removed).state.exports.at(0);
  ASSERT_TRUE(remove_file(removed));
  bucket_.objects.erase(make_content_key(lost));
  coordinator_->has_read_quorum = false;
  exporter_->check_object(removed.key, object, nullptr, [](const auto&) {});
  EXPECT_FALSE(read_object(lost));
  run_for(1min);
  coordinator_->has_read_quorum = true;
  run_for(1min);
  EXPECT_EQ(exporter_->get_statistics().lost_object_count, 1U);
  EXPECT_EQ(get_record(removed).state.exports.at(0).status, storage::ObjectStatus::kDeleted);
}

TEST_F(ObjectReadTest, CountsEachLossOfAnObjectOnce) {
  TestFile file = make_test_file("log", 100);
  for (const std::uint64_t loss_count : {1U, 2U}) {
    file.attempt.ordinal = {loss_count};
    const storage::ExportRecord object = get_record(export_file(file)).state.exports.at(0);
    bucket_.objects.erase(object.key);
    for (const std::uint64_t offset : {0U, 50U}) {
      exporter_->read_object(file.key, object, offset, false, [](const auto&) {});
    }
    run_for(1s);
    EXPECT_EQ(exporter_->get_statistics().lost_object_count, loss_count);
  }
}

TEST_F(ObjectReadTest, ReadsAMovedObjectFromATargetThatIsNotExternal) {
  const TestFile file = export_file(make_test_file("log", 100));
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kCheckExternal ? make_fault(ErrorCause::kUnavailable)
                                               : RequestFault();
  };
  restart_server();
  bucket_.objects.at(make_content_key(file)).tag = "moved";
  EXPECT_TRUE(storage::testing::is_content(read_object(file), file));
  EXPECT_FALSE(check_object(file));

  // A missing object may be in an archive that is unmounted.
  bucket_.objects.erase(make_content_key(file));
  restart_server();
  const Expected<Buffer> content = read_object(file);
  EXPECT_TRUE(!content && content.error().is_temporary());
  EXPECT_EQ(get_record(file).state.exports.at(0).status, storage::ObjectStatus::kVerified);
}

TEST_F(ObjectReadTest, CountsNoLossForAnObjectThatWasRemovedMeanwhile) {
  const TestFile file = export_file(make_test_file("log", 100));
  const storage::ExportRecord object = get_record(file).state.exports.at(0);
  ASSERT_TRUE(remove_file(file));
  exporter_->check_object(file.key, object, nullptr, [](const auto&) {});
  run_for(1s);
  EXPECT_EQ(exporter_->get_statistics().lost_object_count, 0U);
}

TEST_F(ObjectReadTest, TheScrubReportsAnUnreadableObjectUntilItIsReadable) {
  export_file(make_test_file("log", 100));
  fail_requests("truck/", ErrorCause::kPermissionDenied);
  run_for(config_.scrub_interval + 1min);
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    ASSERT_THAT(exporter_->get_statistics().export_failure, HasSubstr("cannot check"));
  }
  restart_server();
  run_for(5s);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("cannot check"));
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_EQ(exporter_->get_statistics().export_failure, "");
}

TEST_F(ObjectReadTest, TheScrubKeepsItsRateWhenEveryTagHasChanged) {
  config_.scrub_bytes_per_second = 1000;
  restart_server();
  for (int index = 0; index < 30; ++index) {
    const TestFile file = export_file(make_test_file(std::to_string(index), 50'000));
    bucket_.objects.at(make_content_key(file)).tag += "-copy";
  }
  while (data_request_counts_[RequestKind::kGet] == 0) run_for(1s);
  run_for(100s);
  EXPECT_LE(data_request_counts_[RequestKind::kGet], 6U);
}

TEST_F(ObjectReadTest, TheScrubReadsAnObjectWithoutARecordedTag) {
  const TestFile file = export_file(make_test_file("log", 100));
  storage::ExportRecord migrated = get_record(file).state.exports.at(0);
  migrated.tag.clear();
  ++migrated.revision;
  ASSERT_TRUE(harness_->merge_state(file.key, {.exports = {migrated}}));
  bucket_.replace_object(migrated.key, Buffer(100));
  run_for(config_.scrub_interval + 1min);
  EXPECT_EQ(get_record(file).state.exports.at(0).status, ObjectStatus::kLost);
}

TEST_F(ObjectReadTest, RecordsTheHashOfAPrefixWithoutAChecksumList) {
  run_for(1s);  // Claims the archive.
  const TestFile file = make_test_file("log", 100);
  storage::UploadState state = file.make_open_state();
  state.exports = {{.key = ".partial/truck/log@0.50-of-100.1",
                    .attempt = file.attempt,
                    .size = 50,
                    .is_partial = true}};
  const Bytes prefix = file.content.view.first(50);
  bucket_.replace_object(state.exports[0].key, {prefix.begin(), prefix.end()});
  ASSERT_TRUE(harness_->merge_state(file.key, state));
  EXPECT_TRUE(is_prefix(read_object(file), file, 50));
  bucket_.replace_object(state.exports[0].key, Buffer(50));
  EXPECT_FALSE(read_object(file));
  EXPECT_EQ(get_record(file).state.exports.at(0).status, ObjectStatus::kLost);
}

}  // namespace
}  // namespace haul::exporter
