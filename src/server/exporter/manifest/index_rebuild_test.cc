#include <absl/strings/escaping.h>

#include "server/exporter/manifest/manifest.h"
#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

using RebuildTest = ExporterFixture;

TEST_F(RebuildTest, RestoresVersionsRemovalsAndDeliveries) {
  TestFile first = export_file(make_test_file("log", 100, 1));
  TestFile second = make_test_file("log", 100, 2);
  second.attempt.ordinal = {2};
  export_file(second);
  first.attempt.ordinal = {3};
  export_file(first);
  const TestFile removed = export_file(make_test_file("removed", 100));
  EXPECT_TRUE(remove_file(removed));
  webhook_->select_fault = [](const auto&) { return make_fault(ErrorCause::kUnavailable); };
  export_file(make_test_file("undelivered", 100));
  const nlohmann::json undelivered_event = webhook_->refused_events.at(0);
  // The rebuilt state names the later manifest that records the event's delivery.
  const auto get_states = [&] {
    std::vector states{get_record(first).state, get_record(second).state};
    for (storage::UploadState& state : states) EXPECT_TRUE(std::exchange(state.manifest, {}));
    return states;
  };
  const std::vector expected_states = get_states();

  replace_disk();
  restore_index();
  run_for(1min);
  EXPECT_EQ(get_states(), expected_states);
  EXPECT_TRUE(get_record(removed).state.is_removed());
  EXPECT_THAT(webhook_->accepted_events, ElementsAre(undelivered_event));
}

TEST_F(RebuildTest, StaysUnavailableUntilEveryManifestWasRead) {
  const TestFile file = export_file(make_test_file("log", 100));
  config_.rebuild_index = true;
  fail_requests(bucket_.list_objects(std::string(kManifestDirectory), "").keys.at(0),
                ErrorCause::kPermissionDenied);
  replace_disk();
  run_for(1min);
  EXPECT_TRUE(coordinator_->is_rebuilding);
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_FALSE(coordinator_->is_rebuilding);
  EXPECT_TRUE(get_record(file).state.is_complete());
}

class DamagedManifestTest : public ExporterFixture, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(IsRepaired, DamagedManifestTest, ::testing::Bool());

TEST_P(DamagedManifestTest, RebuildWaitsUntilTheOperatorRestoresOrDeletesIt) {
  const TestFile first = export_file(make_test_file("first", 100));
  const TestFile second = export_file(make_test_file("second", 100));
  std::erase_if(bucket_.objects, [&](const auto& object) {
    return object.first > bucket_.list_objects(std::string(kManifestDirectory), "").keys.at(0) &&
           to_string_view(object.second.content.view).find("first") != std::string::npos;
  });
  const std::string key = bucket_.list_objects(std::string(kManifestDirectory), "").keys.at(0);
  const MemoryBucket::Object original = bucket_.objects.at(key);
  bucket_.replace_object(key, {1});
  replace_disk();
  bool is_restored = false;
  exporter_->restore_index(catalog::RestoreScope::kAll, [&](const auto&) { is_restored = true; });
  run_for(1min);
  EXPECT_TRUE(!is_restored && coordinator_->is_rebuilding);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr(key));
  bucket_.objects.erase(key);
  if (GetParam()) bucket_.objects[key] = original;
  run_for(1min);
  EXPECT_TRUE(is_restored && !coordinator_->is_rebuilding);
  EXPECT_EQ(get_record(first).state.is_complete(), GetParam());
  EXPECT_TRUE(get_record(second).state.is_complete());
}

TEST_F(RebuildTest, ReadsAManifestWithOneDamagedHalf) {
  const TestFile file = export_file(make_test_file("log", 100));
  const std::map original_objects = bucket_.objects;
  for (const bool damages_first_half : {true, false}) {
    for (const auto& [key, object] : original_objects) {
      if (!key.starts_with(kManifestDirectory)) continue;
      Buffer content(object.content.view.begin(), object.content.view.end());
      std::fill_n(damages_first_half ? content.begin() : content.end() - 20, 20, 0xFF);
      bucket_.replace_object(key, content);
    }
    replace_disk();
    restore_index();
    EXPECT_TRUE(get_record(file).state.is_complete());
  }
}

class ManifestScrubTest : public ExporterFixture, public ::testing::WithParamInterface<bool> {
 protected:
  std::vector<std::string> list_manifest_keys() const {
    std::vector<std::string> keys;
    for (const auto& [key, object] : bucket_.objects) {
      if (key.starts_with(kManifestDirectory)) keys.push_back(key);
    }
    return keys;
  }
};

INSTANTIATE_TEST_SUITE_P(IsAltered, ManifestScrubTest, ::testing::Bool());

TEST_P(ManifestScrubTest, WritesTheManifestsOfObjectsPrefixesAndTombstonesAgain) {
  const TestFile complete = export_file(make_test_file("complete", 100));
  const TestFile removed = export_file(make_test_file("removed", 100));
  const TestFile kept = export_file(make_test_file("kept", 100));
  const TestFile partial = make_test_file("partial", 100);
  EXPECT_TRUE(remove_file(removed) && remove_file(kept, /*keeps_objects=*/true));
  harness_->upload_prefix(partial, 50);
  run_for(2min);
  const std::vector<std::string> damaged_keys = list_manifest_keys();
  for (const std::string& key : damaged_keys) {
    bucket_.objects.erase(key);
    if (GetParam()) bucket_.replace_object(key, {1});
  }
  run_for(config_.scrub_interval);
  EXPECT_EQ(exporter_->get_statistics().lost_manifest_entry_count, 4U);
  const std::vector<std::string> keys_after_repair = list_manifest_keys();
  run_for(2 * config_.scrub_interval);
  EXPECT_EQ(list_manifest_keys(), keys_after_repair);

  // Nothing shows that every entry of an irreparable manifest was replaced.
  replace_disk();
  exporter_->restore_index(catalog::RestoreScope::kAll, [](const auto&) {});
  run_for(1min);
  EXPECT_EQ(coordinator_->is_rebuilding, GetParam());
  for (const std::string& key : damaged_keys) bucket_.objects.erase(key);
  run_for(1min);
  EXPECT_FALSE(coordinator_->is_rebuilding);
  EXPECT_TRUE(is_content(read_object(complete), complete));
  EXPECT_TRUE(is_prefix(read_object(partial), partial, 50));
  EXPECT_TRUE(get_record(removed).state.is_removed() && get_record(kept).state.is_removed());
  run_for(2 * config_.scrub_interval);
  EXPECT_EQ(exporter_->get_statistics().lost_manifest_entry_count, 0U);
  EXPECT_THAT(webhook_->accepted_events, IsEmpty());
}

TEST_F(RebuildTest, TheScrubWritesAManifestForARecordThatNamesNone) {
  const TestFile file = export_file(make_test_file("log", 100));
  storage::UploadState state = get_record(file).state;
  state.manifest.reset();
  std::erase_if(bucket_.objects,
                [](const auto& object) { return object.first.starts_with(kManifestDirectory); });
  replace_disk();
  coordinator_->commit_state(file.key, state, [](const Expected<>&) {});
  run_for(config_.scrub_interval + 1min);
  replace_disk();
  restore_index();
  EXPECT_TRUE(get_record(file).state.is_complete());
}

TEST_F(RebuildTest, TheScrubDoesNotTakeAnOutageForALostManifest) {
  export_file(make_test_file("log", 100));
  fail_requests(std::string(kManifestDirectory));
  run_for(2 * config_.scrub_interval);
  EXPECT_EQ(exporter_->get_statistics().lost_manifest_entry_count, 0U);
}

// Buckets outlive releases, so these bytes must stay readable.
TEST_F(RebuildTest, ReadsAManifestOfFormat1) {
  const std::string bytes = absl::HexStringToBytes(
      "000000010000000174000000016e00000000000000070900000000000000000000000000"
      "000000000000000000000000000000000000000000000000000200000000000000010000"
      "00000000000700000000000000050000000000000000010000000000000007000000016b");
  const std::string digest = to_hex(compute_sha256(to_bytes(bytes)));
  bucket_.replace_object(kFormat1ManifestDirectory + digest.substr(0, 3) + "/" + digest,
                         {bytes.begin(), bytes.end()});
  restore_index();
  run_for(1min);
  const auto state = harness_->find_record({"t", "n", upload::derive_upload_id({7, {9}})}).state;
  ASSERT_TRUE(state.is_complete());
  EXPECT_EQ(state.completions.back().attempt.ordinal.value, 5U);
  EXPECT_EQ(state.get_generation(), 2U);
  EXPECT_EQ(state.exports.at(0).key, "k");
  EXPECT_THAT(webhook_->accepted_events, IsEmpty());

  std::erase_if(bucket_.objects,
                [](const auto& object) { return object.first.starts_with(kManifestDirectory); });
  replace_disk();
  restore_index(catalog::RestoreScope::kUnread);
  EXPECT_THAT(harness_->scan_records({}), IsEmpty());

  // A single server waits while its disk lacks the record, and merges nothing.
  is_single_server_ = true;
  replace_disk();
  run_for(1min);
  EXPECT_TRUE(coordinator_->is_rebuilding);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("export.rebuild_index"));
  storage::UploadState undelivered = state;
  undelivered.completions.back().is_notified = false;
  undelivered.archived_attempt = undelivered.latest_attempt;
  ASSERT_TRUE(harness_->merge_state({"t", "n", upload::derive_upload_id({7, {9}})}, undelivered));
  run_for(1min);
  EXPECT_FALSE(coordinator_->is_rebuilding);
  EXPECT_THAT(webhook_->accepted_events, SizeIs(1));

  // A later manifest, here from the scrub, has the undelivered event.
  replace_disk();
  webhook_->select_fault = [](const auto&) { return make_fault(ErrorCause::kUnavailable); };
  std::erase_if(bucket_.objects,
                [](const auto& object) { return object.first.starts_with(kManifestDirectory); });
  ASSERT_TRUE(harness_->merge_state({"t", "n", upload::derive_upload_id({7, {9}})}, undelivered));
  run_for(1min);
  ASSERT_FALSE(webhook_->refused_events.empty());
  for (const std::size_t expected_count : {1, 0}) {
    replace_disk();
    restore_index();
    run_for(1min);
    EXPECT_THAT(webhook_->accepted_events, SizeIs(expected_count));
  }
}

TEST_F(RebuildTest, ReadsAFullArchiveThatHasNoOwner) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kPut ? make_fault(ErrorCause::kNoSpace) : RequestFault();
  };
  restore_index(catalog::RestoreScope::kUnread);
}

TEST_F(RebuildTest, AnEmptyDiskThatHasNeverReadTheArchiveWaitsForIt) {
  is_single_server_ = true;
  fail_requests("");
  restart_server();
  run_for(1min);
  EXPECT_TRUE(coordinator_->is_rebuilding);
}

TEST_F(RebuildTest, ASingleServerReadsTheManifestsThatItsDiskLacksBeforeItAnswers) {
  const TestFile file = export_file(make_test_file("log", 100));
  is_single_server_ = true;
  replace_disk();
  ASSERT_TRUE(harness_->run_until([&] { return !coordinator_->is_rebuilding; }));
  EXPECT_TRUE(get_record(file).state.is_complete());
  export_file(make_test_file("later", 100));
  const auto [stream, number] = coordinator_->announcement;
  coordinator_->merge_manifest_cursors({{stream, number}});
  restart_server();
  run_for(1s);
  EXPECT_FALSE(coordinator_->is_rebuilding);
  EXPECT_EQ(exporter_->get_statistics().restored_manifest_count, 0U);
}

TEST_F(RebuildTest, ASingleServerWithItsDiskDoesNotWaitForAHangingArchive) {
  is_single_server_ = true;
  restart_server();
  run_for(1s);
  select_fault_ = [](RequestKind, const std::string&) { return RequestFault{30s}; };
  restart_server();
  run_for(6s);
  EXPECT_FALSE(coordinator_->is_rebuilding);
}

TEST_F(RebuildTest, AManifestThatIsOnlyComparedIsNotAwaitedFromColdStorage) {
  export_file(make_test_file("log", 100));
  bucket_.replace_object(kFormat1ManifestDirectory + std::string("000/0"), {1});
  for (auto& [key, object] : bucket_.objects) {
    object.is_cold =
        key.starts_with(kManifestDirectory) || key.starts_with(kFormat1ManifestDirectory);
  }
  is_single_server_ = true;
  replace_disk();
  run_for(1min);
  EXPECT_TRUE(coordinator_->is_rebuilding);
  std::erase_if(bucket_.objects,
                [](const auto& object) { return object.first.starts_with(kManifestDirectory); });
  run_for(1min);
  EXPECT_FALSE(coordinator_->is_rebuilding);
}

TEST_F(RebuildTest, ASecondClusterNeitherReadsNorDeletesTheObjectsOfTheFirst) {
  const auto list_clusters = [&] {
    return harness_
        ->wait_for_result<std::vector<catalog::ArchivedCluster>>(
            std::bind_front(&Exporter::list_clusters, exporter_.get()))
        .value();
  };
  const auto is_cluster = [](const catalog::ClusterId& id) {
    return ::testing::FieldsAre(id, ElementsAre("member"), false);
  };
  const TestFile shared = export_file(make_test_file("shared", 100));
  const catalog::ClusterId owner_id = coordinator_->id;
  EXPECT_THAT(list_clusters(), ElementsAre(is_cluster(owner_id)));

  replace_disk();
  coordinator_->id = {2};
  restore_index();
  EXPECT_THAT(harness_->scan_records({}), IsEmpty());
  export_file(make_test_file("own", 100));
  EXPECT_FALSE(has_copy(export_file(shared)));
  EXPECT_TRUE(remove_file(shared));
  EXPECT_THAT(list_data_keys(), ElementsAre(HasSubstr(".clusters/02"), make_content_key(shared)));
  EXPECT_THAT(exporter_->get_statistics().ownership_warning, HasSubstr("another cluster"));

  config_.rebuild_index = true;
  replace_disk();
  run_for(1min);
  EXPECT_THAT(harness_->scan_records({}), SizeIs(1));
  EXPECT_TRUE(get_record(shared).state.is_complete());
  EXPECT_THAT(list_clusters(), ElementsAre(is_cluster(owner_id), is_cluster({2})));

  replace_disk();
  coordinator_->id = {3};
  run_for(1min);
  EXPECT_TRUE(coordinator_->is_rebuilding);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("no manifest of cluster 03"));
}

TEST_F(RebuildTest, OnlyTheFormerOwnerReplacesADamagedOwnerObject) {
  const TestFile file = export_file(make_test_file("log", 100));
  bucket_.replace_object(kOwnerKey, {1});
  replace_disk();
  coordinator_->id = {2};
  export_file(make_test_file("other", 100));
  replace_disk();
  restore_index();
  EXPECT_THAT(remove_file(file).value(), IsEmpty());
  EXPECT_THAT(list_data_keys(), ElementsAre(HasSubstr(".clusters/02")));
}

}  // namespace
}  // namespace haul::exporter
