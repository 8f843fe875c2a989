// What `haul erase` needs: ages, conditional removals, and a list of all that may hold bytes.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class ErasureTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kPrefixSize = 50'000;

  catalog::ListPage list_hidden(std::size_t entry) {
    return cluster_
        .wait_for_result<catalog::ListPage>([&](auto callback) {
          cluster_.get_node(entry).get_catalog().list_uploads({.includes_hidden = true}, callback);
        })
        .value();
  }
  [[nodiscard]] static catalog::RemoveQuery make_query(const catalog::CatalogEntry& entry) {
    return {.filter = {entry.key.truck, entry.key.name, std::nullopt, entry.key.upload_id},
            .includes_hidden = true,
            .completion_sequence = entry.completion_sequence,
            .append_unix_seconds = entry.append_unix_seconds};
  }
  Expected<catalog::RemoveResult> remove_listed(const catalog::CatalogEntry& entry) {
    return cluster_.wait_for_result<catalog::RemoveResult>([&](auto callback) {
      cluster_.get_node(0).get_catalog().remove_versions(make_query(entry), callback);
    });
  }

  TestCluster cluster_;
  const TestFile file_ = make_test_file("file", 100'000);
};

TEST_F(ErasureTest, AWriterIsToldOfAFenceOnlyIfNoQuorumHasATombstone) {
  const upload::Ordinal ordinal = cluster_.take_ordinal();
  ASSERT_EQ(cluster_.upload_prefix(0, file_, kPrefixSize, ordinal).committed_offset, kPrefixSize);
  const UploadState fence{.latest_attempt = {ordinal}, .fenced_attempt = {ordinal}};
  const auto expect_failure = [&](bool should_reopen) {
    const WriterLog log = cluster_.upload_file(0, file_, ordinal);
    ASSERT_TRUE(log.failure);
    EXPECT_EQ(log.failure->error.cause, ErrorCause::kRemoved);
    EXPECT_EQ(log.failure->should_reopen, should_reopen);
  };
  for (const std::size_t index : {0U, 1U, 2U})
    ASSERT_TRUE(cluster_.merge_state(index, file_.key, fence));
  expect_failure(/*should_reopen=*/true);
  // The entry server answers first, and has missed the tombstone.
  cluster_.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != 0 || std::holds_alternative<WriteStatus>(message.body);
  });
  for (const std::size_t index : {1U, 2U})
    ASSERT_TRUE(cluster_.merge_state(index, file_.key, fence.make_tombstone(false)));
  expect_failure(/*should_reopen=*/false);
}

TEST(MedianClockTest, OneWrongClockChangesNoEstimate) {
  for (const std::int64_t offset_seconds : {-90'000, 90'000}) {
    TestCluster cluster({.first_clock_offset_seconds = offset_seconds});
    cluster.run_for(1s);
    const std::int64_t expected = cluster.get_store(1).get_unix_seconds();
    for (const std::size_t index : {0U, 1U}) {
      EXPECT_LE(std::abs(cluster.get_node(index).estimate_time().unix_seconds - expected), 2);
    }
  }
}

TEST(MedianClockTest, TwoClocksThatDifferAreNoMajority) {
  for (const std::int64_t offset_seconds : {-90'000, 0, 90'000}) {
    TestCluster cluster({.first_clock_offset_seconds = offset_seconds});
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.get_node(0).estimate_time().has_majority);
    EXPECT_NEAR(cluster.get_node(0).estimate_time().offset_seconds, -offset_seconds, 2);
    for (const std::size_t index : {0U, 1U, 2U}) cluster.cut_power(index);
    cluster.start_server(0);
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.get_node(0).estimate_time().has_majority);
    cluster.start_server(1);
    cluster.run_for(2s);
    for (const std::size_t index : {0U, 1U})
      EXPECT_EQ(cluster.get_node(index).estimate_time().has_majority, offset_seconds == 0);
  }
}

TEST(CompletionTimeTest, OneWrongClockDoesNotBackdateACompletion) {
  const auto measure_completion_time = [](std::int64_t offset_seconds, std::size_t entry) {
    TestCluster cluster({.first_clock_offset_seconds = offset_seconds});
    EXPECT_TRUE(cluster.upload_file(entry, make_test_file("file", 1000)).is_completed);
    return static_cast<double>(cluster.list_uploads(1).value().at(0).completion_unix_seconds);
  };
  const double expected = measure_completion_time(0, 0);
  EXPECT_NEAR(measure_completion_time(-90'000, 0), expected, 2);
  EXPECT_NEAR(measure_completion_time(-90'000, 1), expected, 2);
  EXPECT_NEAR(measure_completion_time(90'000, 0), expected, 2);
  EXPECT_NEAR(measure_completion_time(90'000, 1), expected, 2);
}

TEST(CompletionTimeTest, LaterOfTwoClocksAppliesUnlessAMajorityHasOutvotedIt) {
  // Server 2 is down, and the restarted servers have never received its clock.
  const auto measure_completion_time = [](std::int64_t offset_seconds, std::size_t entry,
                                          bool restarts_peer) {
    TestCluster cluster({.first_clock_offset_seconds = offset_seconds});
    cluster.run_for(1s);
    cluster.cut_power(2);
    for (const std::size_t index : {0U, 1U}) {
      if (index != entry && !restarts_peer) continue;
      cluster.cut_power(index);
      cluster.start_server(index);
    }
    // The Seal precedes the peer's first frame.
    const TestFile file = make_test_file("file", 0);
    const ingest::WriterId writer_id = cluster.open_writer(entry, file);
    cluster.get_node(entry).handle_request({writer_id, ingest::SealRequest{file.seal}});
    EXPECT_TRUE(cluster.run_until([&] { return cluster.get_log(writer_id).is_completed; }));
    return static_cast<double>(cluster.find_record(1, file).state.completions.at(0).unix_seconds);
  };
  const double expected = measure_completion_time(0, 1, false);
  EXPECT_NEAR(measure_completion_time(90'000, 1, false), expected, 5);
  for (const bool restarts_peer : {false, true}) {
    EXPECT_NEAR(measure_completion_time(-90'000, 0, restarts_peer), expected, 5);
    EXPECT_NEAR(measure_completion_time(-90'000, 1, restarts_peer), expected, 5);
  }
}

TEST(CompletionTimeTest, DrainedAndRemovedServersOutvoteNoMember) {
  for (const std::int64_t offset_seconds : {-90'000, 90'000}) {
    TestCluster cluster({.server_count = 4,
                         .spare_count = 3,
                         .first_clock_offset_seconds = offset_seconds,
                         .offset_clock_count = 4});
    const auto expect_correct_date = [&](const std::string& name) {
      cluster.run_for(2s);
      const TestFile file = make_test_file(name, 1000);
      ASSERT_TRUE(cluster.upload_file(4, file).is_completed);
      const std::int64_t expected = cluster.get_store(4).get_unix_seconds();
      EXPECT_NEAR(cluster.find_record(4, file).state.completions.at(0).unix_seconds - expected, 0,
                  5)
          << name;
      EXPECT_NEAR(cluster.get_node(4).estimate_time().unix_seconds - expected, 0, 5) << name;
    };
    for (const std::size_t index : {4U, 5U, 6U}) {
      cluster.publish_map(add_server(cluster.get_map(), cluster.make_entry(index)).value());
      ASSERT_TRUE(cluster.run_handoff());
    }
    for (std::size_t index = 0; index < 4; ++index) {
      const std::string name = cluster.make_entry(index).name;
      cluster.publish_map(drain_server(cluster.get_map(), name, false).value());
      ASSERT_TRUE(cluster.run_handoff());
    }
    expect_correct_date("after the drains");
    for (std::size_t index = 0; index < 4; ++index) {
      cluster.publish_map(erase_server(cluster.get_map(), cluster.make_entry(index).name).value());
      cluster.cut_power(index);
    }
    expect_correct_date("after the removals");
  }
}

TEST(AppendTimeTest, FastReplicaDoesNotPostdateAPrefix) {
  TestCluster cluster({.first_clock_offset_seconds = 90'000});
  const TestFile file = make_test_file("file", 3000);
  cluster.upload_prefix(0, file, 1000);
  cluster.run_for(1s);
  const storage::LastAppend append = cluster.find_record(0, file).state.last_append;
  EXPECT_NEAR(append.unix_seconds - cluster.get_store(1).get_unix_seconds(), 0, 5);
}

TEST(AppendTimeTest, SlowReplicaWithTheLongestPrefixDoesNotBackdateIt) {
  TestCluster cluster({.first_clock_offset_seconds = -90'000});
  const TestFile file = make_test_file("file", 3000);
  const ingest::WriterId writer_id = cluster.open_writer(0, file);
  cluster.append_range(writer_id, file, 0, 1000);
  cluster.run_for(1s);
  cluster.isolate_servers({0});
  cluster.append_range(writer_id, file, 1000, 2000);
  cluster.run_for(1s);
  const storage::LastAppend append = cluster.find_record(0, file).state.last_append;
  EXPECT_EQ(append.size, 2000U);
  EXPECT_NEAR(append.unix_seconds - cluster.get_store(1).get_unix_seconds(), 0, 5);
}

TEST_F(ErasureTest, RemovalOfAnOldPrefixDeletesNothingThatCommitsMeanwhile) {
  int removal_count = 0;
  int commit_count = 0;
  for (int step = 0; step < 200; ++step) {
    const TestFile file = make_test_file("file", 100'000, 1, fmt::format("truck-{}", step));
    const ingest::WriterId writer = cluster_.open_writer(1, file);
    cluster_.append_range(writer, file, 0, kPrefixSize);
    cluster_.run_for(3s);
    const catalog::CatalogEntry entry = cluster_.list_uploads(0, {file.key.truck}).value().at(0);
    // The removal starts from 5 ms before the truck's next bytes until 5 ms after them.
    const std::uint64_t end = step % 2 == 0 ? file.seal.size : file.seal.size - 1;
    const auto append_rest = [&] {
      cluster_.append_data(writer, {kPrefixSize, file.content.slice(kPrefixSize, end - kPrefixSize),
                                    /*should_flush=*/true});
      cluster_.append_range(writer, file, end, end);
    };
    const Duration delay = 50us * (step - 100);
    if (delay > 0us) append_rest();
    cluster_.run_for(std::max<Duration>(delay, {}));
    std::optional<bool> is_removed;
    cluster_.get_node(0).get_catalog().remove_versions(
        make_query(entry), [&](const auto& result) { is_removed = result.has_value(); });
    cluster_.run_for(std::max<Duration>(-delay, {}));
    if (delay <= 0us) append_rest();
    cluster_.run_for(1s);
    const WriterLog& log = cluster_.get_log(writer);
    if (log.is_completed || log.committed_offset > kPrefixSize) {
      ++commit_count;
      EXPECT_TRUE(is_prefix(cluster_.read_file(2, file), file, end)) << step;
    }
    removal_count += is_removed.value() ? 1 : 0;
  }
  EXPECT_GT(removal_count, 0);
  EXPECT_GT(commit_count, 0);
}

TEST_F(ErasureTest, RemovalBesideALaterAttemptErasesTheBytesOrFails) {
  int survivor_count = 0;
  int success_count = 0;
  int failure_count = 0;
  for (int step = 0; step < 100; ++step) {
    const TestFile file = make_test_file("file", 100'000, 1, fmt::format("truck-{}", step));
    cluster_.upload_prefix(1, file, kPrefixSize);
    cluster_.run_for(3s);
    const catalog::CatalogEntry entry = cluster_.list_uploads(0, {file.key.truck}).value().at(0);
    std::optional<Expected<catalog::RemoveResult>> result;
    cluster_.get_node(0).get_catalog().remove_versions(
        make_query(entry), [&](const auto& answer) { result = answer; });
    cluster_.run_for(100us * step);
    cluster_.upload_prefix(1, file, 0);
    cluster_.run_for(3s);
    const bool has_survived = !cluster_.read_file(2, file).value_or(Buffer{}).empty();
    survivor_count += has_survived ? 1 : 0;
    if (result.value()) {
      ++success_count;
      EXPECT_FALSE(has_survived) << step;
    } else if (result->error().cause == ErrorCause::kNotFound) {
      EXPECT_TRUE(has_survived) << step;  // `erase` omits the version.
    } else {
      ++failure_count;
      EXPECT_TRUE(has_error(*result, ErrorCause::kUnavailable)) << step;
    }
  }
  EXPECT_GT(survivor_count, 0);
  EXPECT_GT(success_count, 0);
  EXPECT_GT(failure_count, 0);
}

TEST_F(ErasureTest, ReplicaThatMissedARemovalKeepsNoBytesForALaterAttempt) {
  cluster_.upload_prefix(0, file_, kPrefixSize);
  cluster_.run_for(3s);
  cluster_.isolate_servers({2});
  ASSERT_TRUE(cluster_.remove_file(0, file_));
  // The new attempt reaches server 2 before the tombstone does.
  const upload::Ordinal ordinal = cluster_.take_ordinal();
  ASSERT_TRUE(cluster_.merge_state(2, file_.key, {.latest_attempt = {ordinal}}));
  cluster_.set_filter([](std::size_t, std::size_t to, const PeerMessage& message) {
    return to != 2 || !std::holds_alternative<ChangesReply>(message.body);
  });
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.upload_prefix(2, file_, 0, ordinal).opened.value().committed_offset, 0U);
  cluster_.set_filter(nullptr);
  cluster_.run_for(10s);
  for (const std::size_t index : {0U, 1U, 2U}) {
    EXPECT_TRUE(cluster_.find_record(index, file_).copy.is_absent()) << index;
    EXPECT_TRUE(has_error(cluster_.read_file(index, file_), ErrorCause::kNotFound)) << index;
  }
}

TEST_F(ErasureTest, StreamResumesOnlyWithTwoCurrentReplicas) {
  cluster_.upload_prefix(0, file_, kPrefixSize);
  for (const std::size_t index : {1U, 2U}) cluster_.cut_power(index);
  cluster_.start_server(1);
  const ingest::WriterId writer = cluster_.send_request(
      0, ingest::OpenRequest{.key = file_.key, .ordinal = cluster_.take_ordinal()});
  cluster_.run_for(2s);
  const WriterLog& log = cluster_.get_log(writer);
  EXPECT_FALSE(log.opened);
  cluster_.start_server(2);
  ASSERT_TRUE(cluster_.run_until([&] { return log.opened.has_value(); }));
  EXPECT_EQ(log.opened.value().committed_offset, kPrefixSize);
}

TEST_F(ErasureTest, LateTombstoneFreesNoBytesThatALaterAttemptHasAdopted) {
  const upload::Ordinal ordinal = cluster_.take_ordinal();
  cluster_.upload_prefix(0, file_, kPrefixSize, ordinal);
  ASSERT_EQ(cluster_.upload_prefix(0, file_, 0).opened.value().committed_offset, kPrefixSize);
  const UploadState tombstone = UploadState{.latest_attempt = {ordinal}}.make_tombstone(false);
  cluster_.run_for(1s);
  for (const std::size_t index : {0U, 1U, 2U})
    ASSERT_TRUE(cluster_.merge_state(index, file_.key, tombstone));
  EXPECT_TRUE(is_prefix(cluster_.read_file(2, file_), file_, kPrefixSize));
}

TEST_F(ErasureTest, FailedRemovalKeepsTheBytesForANewAttempt) {
  const upload::Ordinal ordinal = cluster_.take_ordinal();
  cluster_.upload_prefix(0, file_, kPrefixSize, ordinal);
  const catalog::CatalogEntry entry = list_hidden(0).entries.at(0);
  cluster_.isolate_servers({2});
  EXPECT_TRUE(has_error(remove_listed(entry), ErrorCause::kUnavailable));
  EXPECT_EQ(cluster_.upload_file(0, file_, ordinal).failure.value().error.cause,
            ErrorCause::kRemoved);
  EXPECT_EQ(cluster_.upload_prefix(0, file_, 0).opened.value().committed_offset, kPrefixSize);
  EXPECT_TRUE(cluster_.upload_file(0, file_).is_completed);
}

TEST_F(ErasureTest, AgeOfAPrefixCountsFromItsLastAppendAndSurvivesRepair) {
  constexpr std::int64_t kDeclaredTimeNs = 1'800'000'000'000'000'000;
  const ingest::WriterId writer =
      cluster_.send_request(0, ingest::OpenRequest{.key = file_.key,
                                                   .ordinal = cluster_.take_ordinal(),
                                                   .expected_size = kPrefixSize,
                                                   .modification_time_ns = kDeclaredTimeNs});
  cluster_.append_range(writer, file_, 0, kPrefixSize);
  cluster_.run_for(60s);
  const catalog::CatalogEntry first = list_hidden(0).entries.at(0);
  EXPECT_EQ(first.modification_time_ns, kDeclaredTimeNs);
  cluster_.append_range(writer, file_, kPrefixSize, kPrefixSize + 1);
  cluster_.run_for(60s);
  const catalog::CatalogEntry second = list_hidden(0).entries.at(0);
  EXPECT_NEAR(second.append_unix_seconds - first.append_unix_seconds, 60, 1);
  EXPECT_EQ(second.modification_time_ns / 1'000'000'000, second.append_unix_seconds);
  EXPECT_TRUE(has_error(remove_listed(first), ErrorCause::kNotFound));

  cluster_.wipe_server(1);
  cluster_.run_for(10s);
  EXPECT_EQ(list_hidden(1).entries.at(0).append_unix_seconds, second.append_unix_seconds);
  EXPECT_TRUE(remove_listed(second));
}

TEST_F(ErasureTest, HiddenListNamesAnAbsentServerOrHasItsUncommittedUpload) {
  cluster_.isolate_servers({0});
  ASSERT_FALSE(cluster_.upload_file(0, file_).is_completed);
  const catalog::ListPage page = list_hidden(1);
  EXPECT_TRUE(page.entries.empty());
  EXPECT_EQ(page.missing_servers, std::vector<std::string>{"server-0"});

  // Server 0 answers last, and its state has not spread.
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ChangesReply>(message.body) &&
           !std::holds_alternative<WriteRequest>(message.body);
  });
  cluster_.set_send_delay(0, 50ms);
  cluster_.run_for(5s);
  const catalog::ListPage complete_page = list_hidden(1);
  EXPECT_TRUE(complete_page.missing_servers.empty());
  EXPECT_EQ(complete_page.entries.size(), 1U);
}

// An expected failure: journal/bugs/erased_truck_returns_with_absent_server.md.
TEST(ErasureInHandoffTest, ServerThatWasDeclaredLostReturnsNoUploadThatAnErasureMissed) {
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", 100'000);
  const std::size_t lost = cluster.get_replicas(file.key.truck)[0];
  const std::string name = cluster.make_entry(lost).name;
  const auto list_hidden = [&] {
    return cluster
        .wait_for_result<catalog::ListPage>([&](auto callback) {
          cluster.get_node((lost + 1) % 4)
              .get_catalog()
              .list_uploads({.includes_hidden = true}, callback);
        })
        .value();
  };
  cluster.isolate_servers({lost});
  ASSERT_FALSE(cluster.upload_file(lost, file).is_completed);
  cluster.cut_power(lost);
  cluster.set_filter({});
  cluster.publish_map(drain_server(cluster.get_map(), name, true).value());
  ASSERT_TRUE(cluster.run_handoff());
  cluster.publish_map(erase_server(cluster.get_map(), name).value());
  cluster.run_for(5s);
  const catalog::ListPage page = list_hidden();
  ASSERT_TRUE(page.entries.empty() && page.missing_servers.empty());
  cluster.start_server(lost);
  cluster.run_for(1min);
  const bool is_erased = list_hidden().entries.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_erased), "is_erased");
}

TEST(ErasureInHandoffTest, LeavingServerFreesARemovedCopy) {
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", 100'000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  const std::size_t leaving = cluster.get_replicas(file.key.truck)[0];
  cluster.publish_map(
      drain_server(cluster.get_map(), cluster.make_entry(leaving).name, false).value());
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.find_record(leaving, file).copy.is_verified());
  ASSERT_TRUE(cluster.remove_file((leaving + 1) % 4, file));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.find_record(leaving, file).copy.is_absent());
}

}  // namespace
}  // namespace haul::cluster::testing
