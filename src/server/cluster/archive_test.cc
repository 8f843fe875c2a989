// The archive as a replica that can fail, on a single server and in a cluster.
#include <gtest/gtest-spi.h>

#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class ArchiveTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  void save_and_export(bool should_evict) {
    ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
    cluster_.run_for(1s);
    cluster_.export_prefix(file_, file_.seal.size, should_evict);
  }

  void store_mismatched_copies() {
    for (std::size_t index = 0; index < GetParam(); ++index) {
      cluster_.get_store(index)
          .open_writer(file_.key, {}, [](const auto&) {})
          ->append_data(0, make_test_file("", file_.seal.size, 2).content, std::nullopt);
    }
  }

  void evict_prefix() {
    ASSERT_EQ(cluster_.upload_prefix(0, file_, 200'000).committed_offset, 200'000U);
    cluster_.run_for(1s);
    cluster_.export_prefix(file_, 200'000, /*should_evict=*/true);
  }

  // Sends only what the server asks for.
  WriterLog resume_upload() {
    const ingest::WriterId writer = cluster_.open_writer(0, file_);
    const WriterLog& log = cluster_.get_log(writer);
    EXPECT_TRUE(cluster_.run_until([&] { return log.opened.has_value(); }));
    cluster_.append_range(writer, file_, log.opened.value().resume_offset, file_.seal.size);
    EXPECT_TRUE(cluster_.run_until([&] { return log.is_completed; }));
    return log;
  }

  std::size_t count_kept_mismatched_copies() {
    store_mismatched_copies();
    cluster_.run_for(30s);
    std::size_t count = 0;
    for (std::size_t index = 0; index < GetParam(); ++index) {
      if (cluster_.find_record(index, file_).copy.is_mismatched()) ++count;
    }
    return count;
  }

  void expect_local_copies() {
    cluster_.run_for(20s);
    for (std::size_t index = 0; index < GetParam(); ++index) {
      EXPECT_TRUE(is_content(cluster_.read_local_copy(index, file_), file_)) << index;
    }
  }

  const std::shared_ptr<TestArchiveContent> archive_ = std::make_shared<TestArchiveContent>();
  TestCluster cluster_{{.server_count = GetParam(), .archive = archive_}};
  const TestFile file_ = make_test_file("file", 500'000);
};

INSTANTIATE_TEST_SUITE_P(ServerCount, ArchiveTest, ::testing::Values(1, 3));

TEST_P(ArchiveTest, CompletesAnEvictedVersionAgainWithoutItsBytes) {
  save_and_export(/*should_evict=*/true);
  EXPECT_TRUE(is_content(cluster_.read_file(0, file_), file_));
  EXPECT_EQ(resume_upload().opened.value().resume_offset, file_.seal.size);
  cluster_.run_for(10s);
  EXPECT_TRUE(cluster_.find_record(0, file_).copy.is_absent());
}

TEST_P(ArchiveTest, EvictedVersionOpensAtItsEndWithoutSpaceForItsBytes) {
  save_and_export(/*should_evict=*/true);
  cluster_.run_for(20s);
  cluster_.get_store(GetParam() / 2).reload_config({.truck_quota_bytes = 1});
  if (GetParam() > 1) cluster_.cut_power(2);
  cluster_.run_for(20s);
  // Delays the check of the object.
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<SyncReply>(message.body);
  });
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(0, file_));
  cluster_.run_for(300ms);
  cluster_.isolate_servers({});
  EXPECT_TRUE(cluster_.run_until([&] { return log.opened.has_value(); }));
  EXPECT_EQ(log.opened.value().committed_offset, file_.seal.size);
}

TEST_P(ArchiveTest, OpenWaitsForAnObjectCheckThatMakesProgress) {
  save_and_export(/*should_evict=*/true);
  archive_->stalls_checks = true;
  // The truck moves to another entry server during the check.
  const upload::Ordinal ordinal = cluster_.take_ordinal();
  cluster_.open_writer(GetParam() - 1, file_, ordinal);
  cluster_.run_for(1s);
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(0, file_, ordinal));
  cluster_.run_for(1s);
  for (std::uint64_t size = 0; size < file_.seal.size; size += 100'000) {
    for (const auto& [observer, callback] : archive_->stalled_checks) observer(size);
    cluster_.run_for(10s);
    EXPECT_EQ(log.checked_size, size);
  }
  for (const auto& [observer, callback] : archive_->stalled_checks) callback({});
  ASSERT_TRUE(cluster_.run_until([&] { return log.opened.has_value(); }));
  EXPECT_EQ(log.opened.value().resume_offset, file_.seal.size);
}

TEST_P(ArchiveTest, ReopeningAfterSpeculativeBytesFetchesNoCopy) {
  save_and_export(/*should_evict=*/true);
  const ingest::WriterId writer_id = cluster_.open_writer(0, file_);
  cluster_.append_range(writer_id, file_, 0, 200'000);
  cluster_.run_for(1s);
  ASSERT_FALSE(cluster_.find_record(0, file_).copy.is_absent());
  EXPECT_EQ(resume_upload().opened.value().resume_offset, file_.seal.size);
  EXPECT_FALSE(cluster_.find_record(0, file_).copy.is_verified());
}

TEST_P(ArchiveTest, TakesTheBytesAgainIfTheObjectCheckStopsMakingProgress) {
  save_and_export(/*should_evict=*/true);
  archive_->stalls_checks = true;
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(0, file_));
  cluster_.run_for(1s);
  for (const auto& [observer, callback] : archive_->stalled_checks) observer(0);
  ASSERT_TRUE(cluster_.run_until([&] { return log.opened.has_value(); }, 16s));
  EXPECT_EQ(log.opened.value().resume_offset, 0U);
}

// An expected failure: journal/bugs/slow_object_check_resends_saved_file.md.
TEST_P(ArchiveTest, OpenWaitsForASlowBlockOfAnEvictedPrefix) {
  if (GetParam() != 1) return;  // The archive defers only one replica's read.
  evict_prefix();
  archive_->defers_next_read = true;
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(0, file_));
  cluster_.run_for(4s);
  archive_->resume_read();
  cluster_.get_node(0);  // Wakes it.
  ASSERT_TRUE(cluster_.run_until([&] { return log.opened.has_value(); }));
  const std::uint64_t resume_offset = log.opened.value().resume_offset;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(resume_offset, 0U), "resume_offset");
}

TEST_P(ArchiveTest, OpenReportsTheProgressOfFetchingAnEvictedPrefix) {
  evict_prefix();
  archive_->max_read_size = 64 * kKibibyte;
  EXPECT_GE(resume_upload().checked_size, 128 * kKibibyte);
}

TEST_P(ArchiveTest, TakesTheBytesAgainIfTheObjectIsLost) {
  save_and_export(/*should_evict=*/true);
  archive_->objects.clear();
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 0U);
  expect_local_copies();
}

TEST_P(ArchiveTest, RepairsNothingFromAnAlteredObject) {
  evict_prefix();
  archive_->objects.begin()->second = make_test_file("", 200'000, 2).content;
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 0U);
  expect_local_copies();
}

TEST_P(ArchiveTest, TakesTheBytesAgainIfEveryCopyCameFromAnAlteredObject) {
  save_and_export(/*should_evict=*/true);
  archive_->objects.clear();
  store_mismatched_copies();
  cluster_.run_for(5s);
  ASSERT_TRUE(cluster_.find_record(0, file_).copy.is_mismatched());
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 0U);
  expect_local_copies();
}

TEST_P(ArchiveTest, KeepsAMismatchedCopyIfALaterBlockOfTheObjectIsDamaged) {
  save_and_export(/*should_evict=*/true);
  Buffer damaged(file_.content.view.begin(), file_.content.view.end());
  damaged.back() ^= 1;
  archive_->intact_size = damaged.size() / 2;
  archive_->objects.begin()->second = SharedBytes::take(damaged);
  EXPECT_EQ(count_kept_mismatched_copies(), GetParam());
}

TEST_P(ArchiveTest, DropsAMismatchedCopyIfTheObjectIsIntact) {
  save_and_export(/*should_evict=*/true);
  EXPECT_EQ(count_kept_mismatched_copies(), 0U);
}

TEST_P(ArchiveTest, ReplacesAMismatchedCopyWhileEvictionIsOff) {
  save_and_export(/*should_evict=*/true);
  archive_->is_eviction_enabled = false;
  archive_->max_read_size = 64 * kKibibyte;
  store_mismatched_copies();
  cluster_.run_for(30s);
  for (std::size_t index = 0; index < GetParam(); ++index)
    EXPECT_FALSE(cluster_.find_record(index, file_).copy.is_mismatched()) << index;
}

using ReplicatedArchiveTest = ArchiveTest;
INSTANTIATE_TEST_SUITE_P(ServerCount, ReplicatedArchiveTest, ::testing::Values(3));

TEST_P(ReplicatedArchiveTest, StalledReplicasNeverOpenAnEvictedVersionAtItsStart) {
  save_and_export(/*should_evict=*/true);
  cluster_.cut_power(2);
  // The second replica's disk stalls at each point of the open in turn.
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    cluster_.run_for(5s);
    const WriterLog& log = cluster_.get_log(cluster_.open_writer(0, file_));
    cluster_.run_for(delay);
    cluster_.get_disk(1).get_conditions().is_blocked = true;
    ASSERT_TRUE(cluster_.run_until([&] { return log.opened || log.failure; }));
    ASSERT_TRUE(log.opened ? log.opened->resume_offset == file_.seal.size
                           : log.failure.value().should_reopen)
        << to_seconds(delay);
    cluster_.get_disk(1).get_conditions().is_blocked = false;
  }
}

TEST_P(ReplicatedArchiveTest, EvictedVersionOpensAtItsEndWithoutTwoCurrentReplicas) {
  save_and_export(/*should_evict=*/true);
  for (const std::size_t index : {1U, 2U}) cluster_.cut_power(index);
  cluster_.start_server(1);
  cluster_.run_for(5s);
  EXPECT_EQ(resume_upload().opened.value().resume_offset, file_.seal.size);
}

TEST_P(ReplicatedArchiveTest, RestartedObjectCheckMakesTheTruckReopen) {
  save_and_export(/*should_evict=*/true);
  cluster_.cut_power(2);
  archive_->stalls_checks = true;
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(0, file_));
  for (const std::uint64_t size : {200'000U, 0U}) {
    cluster_.run_for(1s);
    ASSERT_FALSE(log.failure);
    for (const auto& [observer, callback] : archive_->stalled_checks) observer(size);
  }
  cluster_.run_for(1s);
  EXPECT_TRUE(log.failure && log.failure->should_reopen);
}

TEST_P(ArchiveTest, TakesTheBytesAgainIfTheObjectCannotBeChecked) {
  save_and_export(/*should_evict=*/true);
  archive_->is_down = true;
  EXPECT_TRUE(has_error(cluster_.read_file(0, file_), ErrorCause::kUnavailable));
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 0U);
  expect_local_copies();
}

TEST_P(ArchiveTest, ObjectOfARemovedAttemptIsNoCopy) {
  save_and_export(/*should_evict=*/true);
  archive_->fails_deletions = true;
  EXPECT_TRUE(has_error(cluster_.remove_file(0, file_), ErrorCause::kUnavailable));
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 0U);
  expect_local_copies();
}

TEST_P(ArchiveTest, ReplicasContinueARemovalOnceTheArchiveAnswers) {
  save_and_export(/*should_evict=*/true);
  archive_->is_down = true;
  EXPECT_TRUE(has_error(cluster_.remove_file(0, file_), ErrorCause::kUnavailable));
  cluster_.run_for(60s);
  EXPECT_EQ(cluster_.list_uploads(0).value().size(), 1U);
  archive_->is_down = false;
  cluster_.run_for(10s);
  EXPECT_TRUE(cluster_.list_uploads(0).value().empty());
  EXPECT_TRUE(archive_->objects.empty());
}

TEST_P(ArchiveTest, ReadThatOverlapsARemovalReportsNoLoss) {
  save_and_export(/*should_evict=*/true);
  archive_->defers_next_read = true;
  const catalog::CatalogEntry entry = cluster_.list_uploads(0).value().at(0);
  const auto data = cluster_.wait_for_result<SharedBytes>([&](const auto& callback) {
    cluster_.get_node(0).get_catalog().read_data(entry, 0, callback);
    ASSERT_TRUE(cluster_.run_until([&] { return archive_->resume_read != nullptr; }));
    EXPECT_TRUE(cluster_.remove_file(0, file_));
    archive_->resume_read();
    cluster_.get_node(0);  // Wakes it.
  });
  ASSERT_TRUE(has_error(data, ErrorCause::kUnavailable));
  EXPECT_TRUE(data.error().message.ends_with("it was removed")) << data.error().message;
}

TEST_P(ArchiveTest, RepeatedRemovalFinishesTheDeletion) {
  save_and_export(/*should_evict=*/true);
  archive_->is_down = true;
  EXPECT_FALSE(cluster_.remove_file(0, file_));
  archive_->is_down = false;
  EXPECT_TRUE(cluster_.remove_file(0, file_));
  EXPECT_TRUE(archive_->objects.empty());
}

TEST_P(ArchiveTest, ResumesAfterAnEvictedPrefix) {
  evict_prefix();
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 200'000U);
  expect_local_copies();
}

TEST_P(ArchiveTest, FetchesAnEvictedPrefixWithoutCheckingAllOfItFirst) {
  evict_prefix();
  archive_->stalls_checks = true;
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 200'000U);
}

TEST_P(ArchiveTest, AnUnreadablePrefixIsLostOnlyIfItsObjectIs) {
  evict_prefix();
  const auto count_losses_of_open = [&] {
    const ingest::WriterId writer =
        cluster_.send_request(0, ingest::OpenRequest{.key = file_.key,
                                                     .ordinal = cluster_.take_ordinal(),
                                                     .known_committed_offset = 200'000});
    EXPECT_TRUE(cluster_.run_until([&] { return cluster_.get_log(writer).opened.has_value(); }));
    return cluster_.get_node(0).get_status().counters.lost_upload_count;
  };
  archive_->is_down = true;
  for (const ErrorCause cause : {ErrorCause::kUnavailable, ErrorCause::kPermissionDenied}) {
    archive_->failure_cause = cause;
    EXPECT_EQ(count_losses_of_open(), 0U);
    EXPECT_TRUE(cluster_.upload_prefix(0, file_, 0).opened.value().may_restore_prefix);
  }
  archive_->is_down = false;
  archive_->objects.clear();
  EXPECT_EQ(count_losses_of_open(), 1U);
  EXPECT_EQ(count_losses_of_open(), 1U) << "a repeated Open counted the same loss again";
}

TEST_P(ArchiveTest, FetchesNoEvictedPrefixForTheSakeOfLaterBytesThatNobodyHas) {
  evict_prefix();
  UploadState state = cluster_.find_record(0, file_).state;
  state.add_synced_size(300'000);
  cluster_.get_node(0).commit_state(file_.key, state, [](const Expected<>&) {});
  cluster_.run_for(30s);
  const NodeStatus status = cluster_.get_node(0).get_status();
  EXPECT_EQ(status.counters.unrepairable_count, 1U);
  EXPECT_EQ(status.counters.repaired_byte_count + status.pending_repair_count, 0U);
}

// A read requests a repair until the slow third replica has shown that it lacks the bytes too.
TEST(RepeatedRepairTest, ReadsOfBytesThatNobodyHasLeaveNoRepairPending) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 400'000);
  ASSERT_EQ(cluster.upload_prefix(0, file, 200'000).committed_offset, 200'000U);
  cluster.run_for(1s);
  cluster.set_send_delay(2, 20ms);
  UploadState state = cluster.find_record(0, file).state;
  state.add_synced_size(300'000);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.cut_power(index);
    cluster.start_server(index);
    ASSERT_TRUE(cluster.merge_state(index, file.key, state));
  }
  for (int count = 0; count < 100; ++count) {
    cluster.get_node(0).read_version(file.key, [](const auto&) {});
    cluster.run_for(count < 50 ? 100ms : 2s);
  }
  for (std::size_t index = 0; index < 3; ++index) {
    const NodeStatus status = cluster.get_node(index).get_status();
    EXPECT_EQ(status.pending_repair_count, 0U);
    EXPECT_EQ(status.repair_failure, "");
  }
}

TEST_P(ArchiveTest, ScrubDoesNotRepeatTheRepairOfBytesThatNobodyHas) {
  ASSERT_EQ(cluster_.upload_prefix(0, file_, 200'000).committed_offset, 200'000U);
  UploadState state = cluster_.find_record(0, file_).state;
  state.add_synced_size(300'000);
  cluster_.get_node(0).commit_state(file_.key, state, [](const Expected<>&) {});
  cluster_.run_for(10s);
  cluster_.get_store(0).mark_unprocessed(file_.key, [](const Expected<>&) {});
  cluster_.get_store(0).mark_processed(cluster_.find_record(0, file_), [](const Expected<>&) {});
  EXPECT_FALSE(cluster_.run_until(
      [&node = cluster_.get_node(0)] { return node.get_status().pending_repair_count > 0; }, 5s));
  EXPECT_EQ(cluster_.get_node(0).get_status().counters.unrepairable_count, 1U);
}

TEST_P(ArchiveTest, RepairsACompleteVersionThatOnlyTheObjectOfAPrefixHolds) {
  evict_prefix();
  const TestFile sealed = make_test_file("file", 200'000);
  storage::UploadState state = cluster_.find_record(0, file_).state;
  state.seal = sealed.seal;
  state.completions = {{state.latest_attempt}};
  cluster_.get_node(0).commit_state(file_.key, state, [](const auto&) {});
  cluster_.run_for(20s);
  for (std::size_t index = 0; index < GetParam(); ++index) {
    EXPECT_TRUE(cluster_.find_record(index, file_).copy.is_verified()) << index;
  }
}

TEST_P(ArchiveTest, LostPrefixIsDamagedUntilTheTruckSendsItAgain) {
  evict_prefix();
  archive_->objects.clear();
  EXPECT_TRUE(has_error(cluster_.read_file(0, file_), ErrorCause::kDamaged));
  EXPECT_TRUE(has_error(cluster_.read_file(0, file_), ErrorCause::kDamaged));
  EXPECT_EQ(resume_upload().opened.value().resume_offset, 0U);
  expect_local_copies();
}

TEST_P(ArchiveTest, RepairsAfterAnExportWithoutEviction) {
  save_and_export(/*should_evict=*/false);
  ASSERT_TRUE(cluster_.get_disk(0).flip_bit("data-"));
  if (GetParam() > 1) cluster_.wipe_server(1);
  expect_local_copies();
}

TEST_P(ArchiveTest, EmptyDisksReadTheArchiveBeforeTheyAnswer) {
  save_and_export(/*should_evict=*/true);
  archive_->cluster_id = cluster_.get_node(0).get_cluster_id();
  archive_->manifest = {file_.key, cluster_.find_record(0, file_).state};
  archive_->is_down = true;
  for (std::size_t index = 0; index < GetParam(); ++index) cluster_.wipe_server(index);
  EXPECT_TRUE(has_error(cluster_.read_file(0, file_), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(cluster_.reserve_ordinal(0, {"truck"}), ErrorCause::kUnavailable));
  archive_->is_down = false;
  cluster_.run_for(5s);
  EXPECT_TRUE(is_content(cluster_.read_file(0, file_), file_));
  EXPECT_EQ(cluster_.reserve_ordinal(0, {"truck"}).value().get_epoch(), 2U);
}

TEST(EvictedPrefixResumptionTest, IsFetchedWhileTheOpenWaitsForADeadReplica) {
  TestCluster cluster({.archive = std::make_shared<TestArchiveContent>()});
  const TestFile file = make_test_file("file", 100'000);
  cluster.upload_prefix(0, file, 50'000);
  cluster.export_prefix(file, 50'000, /*should_evict=*/true);
  cluster.cut_power(2);
  const ingest::WriterId writer = cluster.send_request(
      0, ingest::OpenRequest{
             .key = file.key, .ordinal = cluster.take_ordinal(), .known_committed_offset = 50'000});
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.get_log(writer).opened);
  EXPECT_EQ(cluster.get_log(writer).committed_offset, 50'000U);
}

TEST(LostObjectReadTest, WaitsForAReplicaThatWasSilent) {
  const auto archive = std::make_shared<TestArchiveContent>();
  TestCluster cluster({.archive = archive});
  const TestFile file = make_test_file("file", 100'000);
  cluster.upload_file(0, file);
  cluster.export_prefix(file, file.seal.size, /*should_evict=*/true, /*keeping_index=*/2);
  archive->objects.clear();
  cluster.isolate_servers({2});
  cluster.run_for(30s);
  cluster.isolate_servers({});
  EXPECT_TRUE(is_content(cluster.read_file(0, file), file));
}

TEST(ArchiveOutageTest, OpenSaysWhetherAnEvictedPrefixMayReturn) {
  const auto archive = std::make_shared<TestArchiveContent>();
  TestCluster cluster({.server_count = 1, .archive = archive});
  const TestFile file = make_test_file("file", 100'000);
  cluster.upload_prefix(0, file, 50'000);
  cluster.export_prefix(file, 50'000, /*should_evict=*/true);
  archive->is_down = true;
  const ingest::OpenedReply opened = cluster.upload_prefix(0, file, 0).opened.value();
  EXPECT_EQ(opened.resume_offset, 0U);
  EXPECT_TRUE(opened.may_restore_prefix);
  archive->is_down = false;
  archive->objects.clear();
  EXPECT_FALSE(cluster.upload_prefix(0, file, 0).opened.value().may_restore_prefix);
}

}  // namespace
}  // namespace haul::cluster::testing
