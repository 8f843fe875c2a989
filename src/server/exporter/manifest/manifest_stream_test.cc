#include "server/exporter/manifest/manifest.h"
#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using catalog::RestoreScope;

class ManifestStreamTest : public ExporterFixture {
 protected:
  [[nodiscard]] std::size_t count_manifests() const {
    return std::ranges::count_if(bucket_.objects, [](const auto& object) {
      return object.first.starts_with(kManifestDirectory);
    });
  }

  void adopt_announcement() {
    const auto [stream, number] = coordinator_->announcement;
    coordinator_->merge_manifest_cursors({{stream, number}});
  }

  // The disk has no record, so it shows which manifests a pass has read.
  void restore_backup(const catalog::ManifestCursors& cursors) {
    replace_disk();
    coordinator_->manifest_cursors = cursors;
    coordinator_->is_history_unverified = true;
  }

  void count_manifest_requests() {
    request_counts_.clear();
    select_fault_ = [this](RequestKind kind, const std::string& key) {
      if (key.starts_with(layout_.get_manifest_prefix())) ++request_counts_[kind];
      return RequestFault{10ms};
    };
  }

  bool is_restored(const TestFile& file) { return get_record(file).state.is_complete(); }

  const KeyLayout layout_{coordinator_->id};
  std::map<RequestKind, std::size_t> request_counts_;
};

TEST_F(ManifestStreamTest, ThirtyFilesASecondShareTheirManifests) {
  constexpr std::size_t kFileCount = 900;
  const TimePoint start_time = harness_->get_time();
  for (std::size_t index = 1; index <= kFileCount; ++index) {
    save_file(make_test_file(std::to_string(index), 100));
    const TimePoint next_time = start_time + from_seconds(static_cast<double>(index) / 30);
    run_for(std::max(next_time - harness_->get_time(), Duration()));
  }
  ASSERT_LT(harness_->get_time() - start_time, 31s);
  run_for(3s);
  EXPECT_EQ(webhook_->accepted_events.size(), kFileCount);
  EXPECT_LE(count_manifests(), kFileCount / 20);
}

TEST_F(ManifestStreamTest, AnIdleServerAndARemovalWaitForNoBatch) {
  run_for(1s);
  const TestFile file = save_file(make_test_file("log", 100));
  run_for(100ms);
  EXPECT_FALSE(has_copy(file));
  for (int index = 0; index < 30; ++index) {
    save_file(make_test_file(std::to_string(index), 100));
    run_for(100ms);
  }
  const TimePoint start_time = harness_->get_time();
  EXPECT_TRUE(remove_file(file));
  EXPECT_LT(harness_->get_time() - start_time, 250ms);
}

TEST_F(ManifestStreamTest, MultipartExportsDoNotKeepTheirSlotsForAnInterval) {
  coordinator_->rank.reset();
  for (int index = 0; index < 80; ++index) {
    save_file(make_test_file(std::to_string(index), kMebibyte + 1));
  }
  config_.part_bytes = kMebibyte;
  coordinator_->rank = 0;
  restart_server();
  run_for(4s);
  EXPECT_EQ(exporter_->get_statistics().evicted_upload_count, 80U);
}

TEST_F(ManifestStreamTest, AFailedCommitEndsTheAnnouncementsOfItsStream) {
  export_file(make_test_file("first", 100));
  const catalog::ManifestCursor cursor = coordinator_->announcement;
  EXPECT_EQ(cursor.number, count_manifests());
  const TestFile file = make_test_file("uncommitted", 100);
  coordinator_->uncommittable_keys = {file.key};
  export_file(file);
  EXPECT_TRUE(has_copy(file));
  coordinator_->uncommittable_keys = {};
  run_for(20s);
  EXPECT_FALSE(has_copy(file));
  EXPECT_THAT(coordinator_->announcement, ::testing::FieldsAre(cursor.stream, cursor.number));
  run_for(1min);
  export_file(make_test_file("later", 100));
  EXPECT_THAT(coordinator_->announcement, ::testing::FieldsAre(::testing::Ne(cursor.stream), 2U));
}

TEST_F(ManifestStreamTest, ARestoreReadsExactlyTheManifestsBeyondItsCursors) {
  const TestFile known = export_file(make_test_file("known", 100));
  adopt_announcement();
  const catalog::ManifestCursors cursors = coordinator_->manifest_cursors;
  run_for(20min);
  const TestFile later = export_file(make_test_file("later", 100));
  replace_disk();  // It also sets the clock back.
  const TestFile unannounced = export_file(make_test_file("of_an_unknown_writer", 100));
  restore_backup(cursors);
  count_manifest_requests();
  restore_index(RestoreScope::kUnread);
  EXPECT_TRUE(is_restored(later) && is_restored(unannounced));
  EXPECT_FALSE(is_restored(known));
  EXPECT_EQ(request_counts_[RequestKind::kGet], 4U);  // Two exports and their events.

  restore_backup(std::map(coordinator_->manifest_cursors));
  count_manifest_requests();
  restore_index(RestoreScope::kUnread);
  EXPECT_EQ(request_counts_[RequestKind::kGet], 0U);
}

TEST_F(ManifestStreamTest, AGapInAStreamHidesNoLaterManifest) {
  const TestFile first = export_file(make_test_file("first", 100));
  const TestFile second = export_file(make_test_file("second", 100));
  std::erase_if(bucket_.objects, [](const auto& object) {
    return get_manifest_position(object.first).number % 3 == 1;
  });
  restore_backup({});
  restore_index(RestoreScope::kUnread);
  EXPECT_TRUE(is_restored(first) && is_restored(second));
}

TEST_F(ManifestStreamTest, AFinishedStreamCostsOneListingUntilItsManifestsAreDeleted) {
  constexpr std::size_t kStreamCount = 40;
  constexpr std::size_t kRangeCount = 17 + 2;  // The checkpoints are listed twice.
  for (std::size_t index = 0; index < 4 * kStreamCount; ++index) {
    if (index % 4 == 0) restart_server();
    export_file(make_test_file(std::to_string(index), 100));
    adopt_announcement();
  }
  count_manifest_requests();
  restore_index(RestoreScope::kUnread);
  EXPECT_LE(request_counts_[RequestKind::kList], kRangeCount + kStreamCount);
  EXPECT_EQ(request_counts_[RequestKind::kGet], 0U);
  std::erase_if(bucket_.objects,
                [](const auto& object) { return object.first.starts_with(kManifestDirectory); });
  count_manifest_requests();
  restore_index(RestoreScope::kUnread);
  EXPECT_EQ(request_counts_[RequestKind::kList], kRangeCount);
}

TEST_F(ManifestStreamTest, ACheckEndsWhenOtherReplicasHaveReadTheManifests) {
  run_for(1s);
  fail_requests(layout_.get_manifest_prefix());
  bool is_finished = false;
  exporter_->restore_index(RestoreScope::kUnread, [&](const auto&) { is_finished = true; });
  run_for(1min);
  EXPECT_FALSE(is_finished);
  coordinator_->is_checked = true;
  run_for(1min);
  EXPECT_TRUE(is_finished);
  EXPECT_TRUE(coordinator_->manifest_cursors.empty());
}

// An archive and a disk of release 0.2.1.
class UpgradedStreamTest : public ManifestStreamTest {
 protected:
  static constexpr std::uint64_t kLastNumber = 1'800'000'000'000;

  std::string write_time_keyed_manifest(const TestFile& file, std::uint64_t number) {
    Buffer entries;
    append_manifest_entry(entries, {file.key,
                                    {.latest_attempt = file.attempt,
                                     .seal = file.seal,
                                     .completions = {{file.attempt, 1, true}},
                                     .archived_attempt = file.attempt,
                                     .manifest = {{1}}}});
    const Buffer manifest = duplicate_entries(entries);
    std::string key =
        make_manifest_key(layout_, {.number = number, .sha256 = compute_sha256(manifest)});
    bucket_.replace_object(key, manifest);
    return key;
  }

  void SetUp() override {
    for (std::uint64_t index = 0; index < kOldCount; ++index) {
      write_time_keyed_manifest(make_test_file(std::to_string(index), 0),
                                kLastNumber - 61'000 - 100 * index);
    }
    write_time_keyed_manifest(hidden_file_, kLastNumber - 600'000);
    skewed_key_ = write_time_keyed_manifest(skewed_file_, kLastNumber - 20'000);
    later_key_ = write_time_keyed_manifest(later_file_, kLastNumber + 1);
    const std::string key = make_manifest_key(layout_, {.number = kLastNumber});
    harness_->get_store().put_metadata("export_last_manifest", {key.begin(), key.end()},
                                       [](const Expected<>&) {});
    run_for(1s);
    count_manifest_requests();
  }

  static constexpr std::size_t kOldCount = 2000;
  const TestFile hidden_file_ = make_test_file("from_a_slow_clock", 0);
  const TestFile skewed_file_ = make_test_file("skewed", 0);
  const TestFile later_file_ = make_test_file("later", 0);
  std::string skewed_key_;
  std::string later_key_;
};

TEST_F(UpgradedStreamTest, AMemberReadsTheOldManifestsOnce) {
  coordinator_->rank.reset();  // The scrub reads no manifest.
  restart_server();
  restore_index(RestoreScope::kUnread);
  EXPECT_TRUE(is_restored(skewed_file_) && is_restored(later_file_) && is_restored(hidden_file_));
  const std::size_t read_count = request_counts_[RequestKind::kGet];
  restart_server();
  restore_index(RestoreScope::kUnread);
  EXPECT_EQ(request_counts_[RequestKind::kGet], read_count);
}

// Under the earlier release, a newer disk of a peer may have supplied another entry of it.
TEST_F(UpgradedStreamTest, AManifestThatARecordNamesIsReadToo) {
  coordinator_->rank.reset();  // No export replaces the reference.
  const std::string key = write_time_keyed_manifest(hidden_file_, kLastNumber - 600'000);
  const catalog::Version version =
      parse_manifest(key, bucket_.objects.at(key).content.view).value().at(0);
  harness_->get_store().merge_state(make_test_file("other_entry", 0).key,
                                    {.manifest = version.state.manifest}, [](const auto&) {});
  run_for(1s);
  restart_server();
  restore_index(RestoreScope::kUnread);
  EXPECT_TRUE(is_restored(hidden_file_));
}

TEST_F(UpgradedStreamTest, TheReadOfTheOldManifestsContinuesAfterARestart) {
  restart_server();
  exporter_->restore_index(RestoreScope::kUnread, [](const auto&) {});
  ASSERT_TRUE(
      harness_->run_until([&] { return request_counts_[RequestKind::kGet] > kOldCount / 2; }));
  EXPECT_TRUE(coordinator_->has_read_recent_manifests);
  restart_server();
  restore_index(RestoreScope::kUnread);
  EXPECT_TRUE(is_restored(hidden_file_));
  EXPECT_LT(request_counts_[RequestKind::kGet], kOldCount + 50);
}

TEST_F(UpgradedStreamTest, ASingleServerReadsFromItsLastKeyAlsoAfterAReboot) {
  is_single_server_ = coordinator_->is_history_unverified = true;
  restart_server();
  restore_index(RestoreScope::kRecent);
  EXPECT_TRUE(is_restored(later_file_));
  EXPECT_EQ(request_counts_[RequestKind::kGet], 1U);
}

TEST_F(UpgradedStreamTest, APossibleBackupReadsAllTimeKeysButUploadsAwaitOnlyTheLastMinute) {
  coordinator_->is_history_unverified = true;
  restart_server();
  restore_index(RestoreScope::kRecent);
  EXPECT_TRUE(is_restored(later_file_));
  EXPECT_EQ(request_counts_[RequestKind::kGet], 2U);
  coordinator_->is_history_unverified = false;
  restart_server();
  bool is_checked = false;
  exporter_->restore_index(RestoreScope::kUnread, [&](const auto&) { is_checked = true; });
  const TestFile new_file = export_file(make_test_file("new", 100));
  EXPECT_TRUE(has_object(new_file) && !is_checked);
  ASSERT_TRUE(harness_->run_until([&] { return is_checked; }));
  EXPECT_TRUE(is_restored(hidden_file_));
}

TEST_F(UpgradedStreamTest, OnlyAManifestAfterTheLastKeyIsAwaitedFromColdStorage) {
  bucket_.objects.at(later_key_).is_cold = true;
  restart_server();
  bool is_checked = false;
  exporter_->restore_index(RestoreScope::kUnread, [&](const auto&) { is_checked = true; });
  run_for(1min);
  EXPECT_FALSE(is_checked);
  bucket_.objects.at(later_key_).is_cold = false;
  bucket_.objects.at(skewed_key_).is_cold = true;
  run_for(1min);
  EXPECT_TRUE(is_checked);
}

TEST_F(UpgradedStreamTest, AManifestThatIsRefusedButNotColdIsAwaited) {
  fail_requests(skewed_key_, ErrorCause::kFailed);
  restart_server();
  bool is_checked = false;
  exporter_->restore_index(RestoreScope::kUnread, [&](const auto&) { is_checked = true; });
  run_for(1min);
  EXPECT_FALSE(is_checked);
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_TRUE(is_restored(skewed_file_));
}

TEST_F(UpgradedStreamTest, ASupersededMarkerStillExcludesItsState) {
  bucket_.replace_object(fmt::format("{}{}-1", layout_.get_superseded_prefix(),
                                     to_hex(compute_sha256(encode(later_file_.key)))),
                         {'\n'});
  restore_index(RestoreScope::kUnread);
  EXPECT_TRUE(is_restored(skewed_file_));
  EXPECT_FALSE(is_restored(later_file_));
}

}  // namespace
}  // namespace haul::exporter
