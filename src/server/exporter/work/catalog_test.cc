#include <algorithm>
#include <map>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/exporter/segment/checkpoint.h"
#include "server/exporter/segment/segment_format.h"
#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using catalog::CatalogedVersion;
using upload::VersionKey;

class CatalogTest : public ExporterFixture {
 protected:
  CatalogTest() {
    config_.catalog_delay = 10s;
    bucket_.page_size = 100;
    restart_server();
    coordinator_->is_checked = true;
    run_for(1s);  // The first verification and scrub end, so that none misses the objects of
                  // store_record().
    select_fault_ = [this](RequestKind kind, const std::string& key) {
      if (kind == RequestKind::kGet) ++read_counts_[key];
      return RequestFault{10ms};
    };
  }
  ~CatalogTest() override { select_fault_ = nullptr; }

  storage::AgedRoot get_root() { return harness_->get_store().find_catalog_root(truck_).value(); }

  [[nodiscard]] std::size_t count_keys(std::string_view part) const {
    return std::ranges::count_if(bucket_.objects, [&](const auto& object) {
      return object.first.find(part) != std::string::npos;
    });
  }

  [[nodiscard]] std::size_t count_reads(std::string_view part) const {
    std::size_t count = 0;
    for (const auto& [key, read_count] : read_counts_)
      count += key.find(part) != std::string::npos ? read_count : 0;
    return count;
  }

  // An exported record whose recording ended at `unix_seconds`.
  VersionKey store_record(const std::string& name, std::int64_t unix_seconds) {
    const TestFile file = make_test_file(name, 10);
    harness_->get_store().merge_state(file.key,
                                      {.latest_attempt = file.attempt,
                                       .modification_time_ns = Duration(unix_seconds * 1s).count(),
                                       .seal = file.seal,
                                       .completions = {{file.attempt, unix_seconds, true}},
                                       .exports = {{.key = name,
                                                    .is_copy = true,
                                                    .attempt = file.attempt,
                                                    .size = 10,
                                                    .sha256 = file.seal.sha256,
                                                    .tag = "1"}},
                                       .archived_attempt = file.attempt},
                                      [](const auto&) {});
    return file.key;
  }

  std::vector<VersionKey> list_keys(catalog::SegmentQuery query) {
    std::vector<VersionKey> keys;
    for (query.root = get_root();; query.after = keys.back()) {
      const auto page = harness_
                            ->wait_for_result<catalog::SegmentPage>(
                                std::bind_front(&Exporter::list_cataloged, exporter_.get(), query))
                            .value();
      for (const CatalogedVersion& version : page.versions) keys.push_back(version.key);
      if (!page.is_truncated) return keys;
    }
  }

  Expected<catalog::CatalogedVersions> find_version(const storage::AgedRoot& root,
                                                    const VersionKey& key) {
    return harness_->wait_for_result<catalog::CatalogedVersions>(
        std::bind_front(&Exporter::find_cataloged, exporter_.get(), root, std::vector{key}));
  }

  const std::string truck_ = make_test_file("", 0).key.truck;
  std::map<std::string, std::size_t> read_counts_;
};

TEST_F(CatalogTest, ARecordLeavesOnlyAtItsAgeAndKeepsIt) {
  config_.catalog_delay = 1min;
  restart_server();
  const TestFile file = export_file(make_test_file("clip", 1000));
  coordinator_->merge_manifest_cursors(
      {{coordinator_->announcement.stream, coordinator_->announcement.number}});
  run_for(35s);
  const storage::UploadState state = get_record(file).state;
  EXPECT_EQ(get_root().root.version_count, 1U);
  EXPECT_TRUE(state.is_complete());
  for (int index = 0; index < 10; ++index) {
    store_record(std::to_string(index), 1);
    run_for(10s);
  }
  EXPECT_EQ(get_record(file).state, storage::UploadState());
  const CatalogedVersion version = find_version(get_root(), file.key).value().at(0).value();
  EXPECT_EQ(version.state, state);
  EXPECT_GT(version.age, 135s);
  EXPECT_LT(version.age, 141s);
}

TEST_F(CatalogTest, ASlowRootUpdateLosesNoAge) {
  select_fault_ = [](RequestKind kind, const std::string& key) {
    const bool is_slow = kind == RequestKind::kPut && key.find("/segments/") != std::string::npos;
    return RequestFault{is_slow ? Duration(10min) : 10ms};
  };
  const VersionKey key = store_record("clip", 1);
  run_for(15min);
  const CatalogedVersion version = find_version(get_root(), key).value().at(0).value();
  EXPECT_GT(version.age, 15min - 3s);
  EXPECT_LE(version.age, 15min);
}

TEST_F(CatalogTest, EachRootRenewsTheProofThatAnUnfinishedUploadHasNoSeal) {
  const TestFile file = make_test_file("unfinished", 10);
  harness_->get_store().merge_state(file.key, {.latest_attempt = file.attempt}, [](const auto&) {});
  for (std::uint64_t number = 1; number <= 2; ++number) {
    store_record(std::to_string(number), 1);
    run_for(10s);
    ASSERT_GE(get_root().root.number, number);
    EXPECT_EQ(get_record(file).state.unsealed_root_number, get_root().root.number);
  }
}

TEST_F(CatalogTest, ListingsOfManySegmentsAreCompleteAndReadOnlyMatchingBlocks) {
  std::map<VersionKey, std::int64_t> end_seconds;
  std::int64_t unix_seconds = 1'000'000;
  for (const std::size_t count : {6000, 2000, 600, 100, 3}) {
    for (std::size_t index = 0; index < count; ++index) {
      unix_seconds += 1000;
      end_seconds[store_record(fmt::format("{}/{:09}", index % 3, unix_seconds), unix_seconds)] =
          unix_seconds;
    }
    run_for(20s);
  }
  EXPECT_EQ(count_keys("/segments/"), 5U);
  const auto select_keys = [&](const auto& is_selected) {
    std::vector<VersionKey> keys;
    for (const auto& [key, seconds] : end_seconds) {
      if (is_selected(key, seconds)) keys.push_back(key);
    }
    return keys;
  };
  restart_server();
  read_counts_.clear();
  constexpr std::int64_t kSinceSeconds = 3'000'000;
  EXPECT_EQ(list_keys({.filter = {Duration(kSinceSeconds * 1s).count(),
                                  Duration((kSinceSeconds + 9000) * 1s).count()}}),
            select_keys([](const auto&, auto seconds) {
              return seconds >= kSinceSeconds && seconds <= kSinceSeconds + 9000;
            }));
  EXPECT_LE(count_reads("/segments/"), 1U + 3U);  // An index, and a block of each directory.
  for (const std::size_t limit : {7, 1000}) {
    EXPECT_EQ(list_keys({.limit = limit}), select_keys([](const auto&, auto) { return true; }));
  }
  EXPECT_EQ(list_keys({.name_prefix = "1/"}),
            select_keys([](const auto& key, auto) { return key.name[0] == '1'; }));
  const VersionKey key = std::next(end_seconds.begin(), 4000)->first;
  EXPECT_EQ(list_keys({.name = key.name}), std::vector{key});
}

TEST_F(CatalogTest, TheCacheLimitCoversTheDecodedEntries) {
  constexpr std::size_t kRecordCount = 1000;
  for (std::size_t index = 0; index < kRecordCount; ++index) store_record(std::to_string(index), 1);
  run_for(1min);
  const auto count_repeated_reads = [&](std::size_t max_buffer_bytes) {
    config_.max_buffer_bytes = max_buffer_bytes;
    restart_server();
    EXPECT_EQ(list_keys({.limit = kRecordCount}).size(), kRecordCount);
    read_counts_.clear();
    EXPECT_EQ(list_keys({.limit = kRecordCount}).size(), kRecordCount);
    return count_reads("/segments/");
  };
  EXPECT_EQ(count_repeated_reads(2 * kRecordCount * sizeof(SegmentEntry)), 0U);
  EXPECT_GT(count_repeated_reads(kRecordCount * sizeof(SegmentEntry)), 0U);
}

TEST_F(CatalogTest, AReaderOfAnOldRootContinuesFromTheLatest) {
  const VersionKey key = store_record("first", 1);
  run_for(20s);
  const storage::AgedRoot old_root = get_root();
  store_record("second", 1);
  run_for(20s);
  ASSERT_EQ(count_keys("/segments/"), 1U);
  restart_server();
  EXPECT_TRUE(find_version(old_root, key).value().at(0));
  std::erase_if(bucket_.objects, [](const auto& object) {
    return object.first.find("/segments/") != std::string::npos;
  });
  restart_server();
  EXPECT_EQ(find_version(get_root(), key).error().cause, ErrorCause::kUnavailable);
}

TEST_F(CatalogTest, ARootWhoseCommitFailedIsAdopted) {
  coordinator_->uncommittable_keys.insert(storage::make_root_key(truck_));
  const VersionKey first = store_record("first", 1);
  run_for(20s);
  EXPECT_TRUE(harness_->find_record(first).state.is_complete());
  EXPECT_EQ(count_keys("/t/"), 0U);
  const VersionKey second = store_record("second", 1);
  coordinator_->uncommittable_keys.clear();
  run_for(20s);
  EXPECT_EQ(list_keys({}), (std::vector{first, second}));
}

TEST_F(CatalogTest, ARebuildRequiresTheManifestToWhichACheckpointHasMovedAHold) {
  const VersionKey hold_key = storage::make_reservation_key(storage::kPolicyTruck, "hold");
  harness_->get_store().merge_state(hold_key, {.policy = {1, 1, "hold"}}, [](const auto&) {});
  const VersionKey file_key = store_record("file", 1);
  run_for(20s);
  const auto earlier_objects = bucket_.objects;
  run_for(20s);
  const auto erase_keys = [&](std::string_view part) {
    std::erase_if(bucket_.objects,
                  [&](const auto& object) { return object.first.find(part) != std::string::npos; });
  };
  erase_keys("/s/");
  for (const auto& object : earlier_objects) {
    if (object.first.find("/s/") != std::string::npos) bucket_.objects.insert(object);
  }
  config_.rebuild_index = true;
  replace_disk();
  run_for(1min);
  EXPECT_TRUE(coordinator_->is_rebuilding);
  EXPECT_NE(exporter_->get_statistics().export_failure.find("a checkpoint needs manifest"),
            std::string::npos);

  erase_keys("/t/");
  run_for(5min);
  EXPECT_FALSE(coordinator_->is_rebuilding);
  EXPECT_EQ(harness_->find_record(hold_key).state.policy.content, "hold");
  EXPECT_EQ(list_keys({}), std::vector{file_key});
}

TEST_F(CatalogTest, AVerificationDeletesTheListOfAForgottenPrefix) {
  const TestFile file = make_test_file("prefix", 1000);
  harness_->upload_prefix(file, 500);
  run_for(5min);
  ASSERT_EQ(count_keys("/checksums/"), 1U);
  auto copied_objects = bucket_.objects;
  std::erase_if(copied_objects,
                [](const auto& object) { return object.first.starts_with(".haul/index/"); });
  ASSERT_TRUE(remove_file(file));
  run_for(10min);
  ASSERT_EQ(count_keys("/checksums/"), 0U);
  bucket_.objects.merge(copied_objects);
  coordinator_->merge_archive_register(
      catalog::plan_verification({{"server", exporter_->make_archive_report()}}, false).value());
  run_for(1min);
  EXPECT_EQ(count_keys(".partial/") + count_keys("/checksums/"), 0U);
}

TEST_F(CatalogTest, NoManifestIsDeletedUnderAMapThatMayBeOld) {
  coordinator_->is_map_current = false;
  export_file(make_test_file("clip", 1000));
  run_for(1min);
  EXPECT_GT(count_keys("/s/"), 0U);
  coordinator_->is_map_current = true;
  run_for(1min);
  EXPECT_EQ(count_keys("/s/"), 0U);
}

TEST_F(CatalogTest, TheScrubReadsAManifestOnceAndRepeatsAPurgeOnce) {
  coordinator_->is_checked = false;  // No checkpoint is written.
  std::vector<TestFile> files;
  files.reserve(50);
  for (int index = 0; index < 50; ++index)
    files.push_back(save_file(make_test_file(std::to_string(index), 10)));
  run_for(10min);
  ASSERT_TRUE(remove_file(files[0]));
  run_for(10min);
  read_counts_.clear();
  data_request_counts_.clear();
  run_for(1h);
  EXPECT_GT(count_reads("/s/"), 0U);
  EXPECT_LE(count_reads("/s/"), count_keys("/s/"));
  EXPECT_GT(std::exchange(data_request_counts_[RequestKind::kDelete], 0), 0U);
  run_for(3h);
  EXPECT_EQ(data_request_counts_[RequestKind::kDelete], 0U);
}

// An expected failure: journal/bugs/skipped_time_fails_retention_seeds.md.
TEST_F(CatalogTest, AWriteThatOutlastsEveryPurgeLeavesNoObject) {
  const TestFile file = export_file(make_test_file("clip", 1000));
  const MemoryBucket::Object object = bucket_.objects.at(make_content_key(file));
  ASSERT_TRUE(remove_file(file));
  run_for(2h);
  ASSERT_FALSE(has_object(file));
  bucket_.objects.emplace(make_content_key(file), object);
  run_for(3h);
  const bool has_late_object = has_object(file);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_late_object), "has_late_object");
}

TEST_F(CatalogTest, TheScrubChecksOnlyTheObjectsThatAListingDoesNotConfirm) {
  std::vector<TestFile> files;
  files.reserve(300);
  for (int index = 0; index < 300; ++index)
    files.push_back(save_file(make_test_file(std::to_string(index), 10)));
  run_for(10min);
  ASSERT_EQ(get_record(files[0]).state, storage::UploadState());
  bucket_.objects.erase(make_content_key(files[100]));
  bucket_.replace_object(make_content_key(files[200]), Buffer(10));
  data_request_counts_.clear();
  run_for(1h);
  EXPECT_EQ(harness_->get_store().get_statistics().export_lost_upload_count, 2U);
  EXPECT_LT(data_request_counts_[RequestKind::kHead] + data_request_counts_[RequestKind::kList],
            20U);
}

TEST_F(CatalogTest, APassTakesOnlyAsManyRecordsAtOnceAsItsMemoryHolds) {
  config_.max_buffer_bytes = 8 * kMebibyte;
  restart_server();
  run_for(1s);
  // Each page of 1,000 records exceeds the memory, and so gets a root of its own.
  for (int index = 0; index < 2500; ++index) store_record(fmt::format("{:0800}", index), 1000);
  run_for(1min);
  EXPECT_EQ(harness_->scan_records({}).size(), 1U);
  EXPECT_GE(get_root().root.number, 3U);
}

TEST_F(CatalogTest, KeepsNoClaimsOfReplacedCheckpointsInMemory) {
  constexpr std::uint32_t kCheckpointCount = 300;
  SeededRandom random(1);
  Context context(config_,
                  {harness_->get_store(), *coordinator_, harness_->get_disk(), random, &*target_},
                  harness_->get_time());
  context.archive.set_identified();
  context.archive.set_readable({.cluster_id = {2}});
  struct JobTask final : Task {
    explicit JobTask(storage::JobQueue& queue) : jobs(queue) {}
    void process(TimePoint now) override { jobs.run_callbacks(now); }
    [[nodiscard]] TimePoint get_next_deadline() const override {
      return jobs.has_callbacks() ? TimePoint{} : kNever;
    }
    storage::JobQueue& jobs;
  } job_task(context.jobs);
  harness_->set_extra_tasks({&*target_, &*context.target, &job_task});
  const auto read_all = [&](const Checkpoints& known) {
    return harness_
        ->wait_for_result<Checkpoints>([&](auto done) { read_checkpoints(context, known, done); })
        .value();
  };
  // Partition 2 has only the first checkpoint.
  Checkpoints checkpoints;
  for (std::uint32_t index = 0; index < kCheckpointCount; ++index) {
    const std::uint32_t partition = index == 0 ? 2 : index % 2;
    const Checkpoint checkpoint{.partition_count = 3,
                                .partitions = {partition},
                                .cursors = {{1, index + 5}},
                                .roots = {{std::to_string(partition), {.number = index + 1}}}};
    ASSERT_TRUE(harness_->wait_for_result<void>(
        [&](auto done) { write_checkpoint(context, checkpoints, checkpoint, done); }));
    checkpoints = read_all(checkpoints);
  }
  EXPECT_EQ(count_reads("/t/"), kCheckpointCount);
  for (const Checkpoints& read : {checkpoints, read_all({})}) {
    EXPECT_EQ(std::ranges::count_if(read, [](auto& entry) { return !entry.second->roots.empty(); }),
              3);
    EXPECT_EQ(list_replaced_checkpoints(read, 3).size(), kCheckpointCount - 3);
    EXPECT_EQ(compute_horizon(read), (catalog::ManifestCursors{{1, 5}}));
    EXPECT_EQ(merge_roots(read).at("1").number, kCheckpointCount);
  }
  harness_->set_extra_tasks({});
}

TEST(CheckpointTest, TheHorizonNeedsEveryPartitionAndOutlivesADeletion) {
  Checkpoints checkpoints;
  const auto add_checkpoint = [&](std::uint32_t partition_count,
                                  std::vector<std::uint32_t> partitions,
                                  std::vector<catalog::ManifestCursor> cursors) {
    const std::uint64_t number = checkpoints.size() + 1;
    std::string key = fmt::format("t/{:016x}", number);
    checkpoints[key] = std::make_shared<Checkpoint>(
        Checkpoint{number, partition_count, std::move(partitions), std::move(cursors)});
    return key;
  };
  const std::string first = add_checkpoint(3, {0, 1}, {{1, 5}, {2, 5}});
  EXPECT_TRUE(compute_horizon(checkpoints).empty());
  add_checkpoint(3, {2}, {{1, 7}});
  EXPECT_EQ(compute_horizon(checkpoints), (catalog::ManifestCursors{{1, 5}}));
  add_checkpoint(3, {0}, {{1, 9}, {2, 5}});
  add_checkpoint(3, {1}, {{1, 9}});
  EXPECT_TRUE(list_replaced_checkpoints(checkpoints, 3).empty());
  add_checkpoint(1, {0}, {{1, 6}, {2, 5}});
  EXPECT_EQ(list_replaced_checkpoints(checkpoints, 1), std::vector{first});
  EXPECT_EQ(compute_horizon(checkpoints), (catalog::ManifestCursors{{1, 7}, {2, 5}}));
}

}  // namespace

}  // namespace haul::exporter
