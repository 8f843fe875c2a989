// Reservations, the order of versions, Seals and tombstones.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"
#include "upload/protocol/report_stamp.h"

namespace haul::cluster::testing {
namespace {

using upload::Ordinal;

class VersionTest : public ::testing::Test {
 protected:
  void send_file(std::size_t entry, const TestFile& file) {
    const Ordinal ordinal = cluster_.reserve_ordinal(entry, {"truck", "name"}).value();
    ASSERT_TRUE(cluster_.upload_file(entry, file, ordinal).is_completed);
  }
  Expected<Buffer> read_latest(std::size_t entry) {
    return cluster_.read_version(entry, {{"truck", "name"}});
  }
  // Server 0 alone stores the file and its completion. Its state then spreads, and its bytes do
  // not.
  void complete_on_one_replica(const TestFile& file) {
    cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
      return !std::holds_alternative<WriteRequest>(message.body) &&
             !std::holds_alternative<ReadReply>(message.body);
    });
    ASSERT_FALSE(cluster_.upload_file(0, file).is_completed);
    ASSERT_TRUE(cluster_.find_record(1, file).state.is_complete());
  }

  TestCluster cluster_;
  const TestFile first_ = make_test_file("name", 100'000, 1);
  const TestFile second_ = make_test_file("name", 100'000, 2);
};

TEST_F(VersionTest, SessionNumbersRiseAndExceedTheKnownOne) {
  const auto reserve_session = [&](std::size_t entry, std::uint64_t known_number) {
    return cluster_.reserve_ordinal(entry, {.truck = "truck",
                                            .name = std::string(upload::kSessionName),
                                            .known_session_number = known_number});
  };
  const Ordinal first = reserve_session(0, 0).value();
  EXPECT_GT(reserve_session(1, 0).value(), first);
  EXPECT_GT(reserve_session(2, first.value + 1000).value().value, first.value + 1000);
  EXPECT_GT(reserve_session(0, 0).value().value, first.value + 1001);
  for (const std::uint64_t number : {std::uint64_t{UINT32_MAX}, UINT64_MAX})
    EXPECT_TRUE(has_error(reserve_session(0, number), ErrorCause::kLimitExceeded));
  EXPECT_TRUE(cluster_.list_uploads(0).value().empty());
  EXPECT_EQ(cluster_.reserve_ordinal(0, {"truck"}).value().get_epoch(), 1U);
}

TEST_F(VersionTest, ConcurrentReservationsGetDifferentValues) {
  for (const char* name : {"", "name"}) {
    std::vector<ingest::WriterId> writers;
    for (std::size_t index = 0; index < 12; ++index) {
      writers.push_back(cluster_.send_request(index % 3, ingest::ReserveRequest{"truck", name}));
    }
    cluster_.run_for(1s);
    std::set<Ordinal> ordinals;
    for (const ingest::WriterId writer : writers)
      ordinals.insert(cluster_.get_log(writer).reserved.value());
    EXPECT_EQ(ordinals.size(), writers.size());
  }
}

TEST_F(VersionTest, EpochsRiseThroughTheLossOfEachDiskInTurn) {
  std::uint64_t epoch = cluster_.reserve_ordinal(0, {"truck", "", 6}).value().get_epoch();
  EXPECT_EQ(epoch, 7U);
  for (std::size_t index = 0; index < 6; ++index) {
    cluster_.isolate_servers({(index + 1) % 3});
    const std::uint64_t next = cluster_.reserve_ordinal(index % 3, {"truck"}).value().get_epoch();
    EXPECT_GT(next, std::exchange(epoch, next));
    cluster_.wipe_server(index % 3);
    cluster_.isolate_servers({});
    ASSERT_TRUE(cluster_.wait_for_catch_up(index % 3));
  }
}

TEST_F(VersionTest, EachSendBecomesTheLatestOnAnyTwoReplicas) {
  std::size_t isolated = 0;
  for (const TestFile* file : {&first_, &second_, &first_}) {
    cluster_.isolate_servers({isolated});
    send_file((isolated + 1) % 3, *file);
    isolated = (isolated + 1) % 3;
    cluster_.isolate_servers({isolated});
    EXPECT_TRUE(is_content(read_latest((isolated + 1) % 3), *file));
  }
}

TEST_F(VersionTest, SendAndAgentOvertakeEachOther) {
  ASSERT_TRUE(cluster_.upload_file(0, first_).is_completed);
  send_file(1, second_);
  EXPECT_TRUE(is_content(read_latest(2), second_));
  ASSERT_TRUE(cluster_.upload_file(0, first_).is_completed);
  EXPECT_TRUE(is_content(read_latest(2), first_));
}

TEST_F(VersionTest, AgentLearnsOfAHigherEpochOnlyUnderTheSameName) {
  ASSERT_TRUE(cluster_.upload_file(0, first_, Ordinal::create(2, 1).value()).is_completed);
  const auto find_superseding_epoch = [&](const TestFile& file) {
    const ingest::WriterId writer = cluster_.send_request(
        1, ingest::OpenRequest{
               .key = file.key, .ordinal = cluster_.take_ordinal(), .checks_order = true});
    cluster_.run_for(1s);
    return cluster_.get_log(writer).opened.value().superseding_epoch;
  };
  EXPECT_EQ(find_superseding_epoch(second_), 2U);
  EXPECT_EQ(find_superseding_epoch(make_test_file("other", 10)), 0U);
}

TEST_F(VersionTest, AttemptThatCommitsLateDoesNotBecomeTheLatest) {
  const Ordinal early_ordinal = cluster_.reserve_ordinal(0, {"truck", "name"}).value();
  send_file(1, second_);
  ASSERT_TRUE(cluster_.upload_file(0, first_, early_ordinal).is_completed);
  EXPECT_TRUE(is_content(read_latest(2), second_));
}

TEST_F(VersionTest, CompletionWhoseBytesWereNeverCommittedHidesNothing) {
  ASSERT_TRUE(cluster_.upload_file(0, first_).is_completed);
  complete_on_one_replica(second_);
  cluster_.cut_power(0);
  cluster_.set_filter(nullptr);
  EXPECT_TRUE(is_content(read_latest(1), first_));

  // After their restarts, only all three replicas can prove it.
  cluster_.wipe_server(0);
  for (const std::size_t index : {1, 2}) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
  }
  EXPECT_TRUE(is_content(read_latest(1), first_));
  cluster_.cut_power(0);
  EXPECT_TRUE(has_error(read_latest(1), ErrorCause::kUnavailable));
}

TEST_F(VersionTest, QueryWritesBackTheBytesOfACompletionThatItReports) {
  complete_on_one_replica(first_);
  cluster_.isolate_servers({2});
  ASSERT_TRUE(is_content(read_latest(0), first_));
  cluster_.wipe_server(0);
  cluster_.isolate_servers({});
  EXPECT_TRUE(is_content(read_latest(2), first_));
}

TEST_F(VersionTest, TombstoneCoversOnlyTheAttemptsThatItSaw) {
  const Ordinal ordinal = cluster_.take_ordinal();
  ASSERT_TRUE(cluster_.upload_file(0, first_, ordinal).is_completed);
  cluster_.run_for(1s);
  cluster_.set_filter([](std::size_t from, std::size_t, const PeerMessage& message) {
    const auto* sync = std::get_if<SyncRequest>(&message.body);
    return from != 0 || std::holds_alternative<ListRequest>(message.body) ||
           (sync != nullptr && !sync->state.is_removed());
  });
  ASSERT_FALSE(cluster_.remove_file(0, first_));
  ASSERT_TRUE(cluster_.find_record(0, first_).state.is_removed());
  EXPECT_EQ(cluster_.upload_file(0, first_, ordinal).failure.value().error.cause,
            ErrorCause::kRemoved);

  cluster_.isolate_servers({0});
  ASSERT_TRUE(cluster_.upload_file(1, first_).is_completed);
  cluster_.isolate_servers({});
  cluster_.run_for(10s);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(is_content(cluster_.read_local_copy(index, first_), first_)) << index;
  }
}

TEST_F(VersionTest, SealOfOtherBytesIsRefusedAndStoredNowhere) {
  const TestFile altered{first_.key, first_.seal, second_.content};
  EXPECT_EQ(cluster_.upload_file(0, altered).failure.value().error.cause,
            ErrorCause::kContentMismatch);
  cluster_.run_for(5s);
  EXPECT_TRUE(has_error(read_latest(1), ErrorCause::kNotFound));
  const WriterLog log = cluster_.upload_prefix(1, first_, 0);
  EXPECT_EQ(log.opened.value().resume_state.value().compute_digest(), second_.seal.sha256);
}

TEST_F(VersionTest, SealedVersionTakesNoOtherSeal) {
  const TestFile longer = make_test_file("name", 200'000, 1);
  ASSERT_TRUE(cluster_.upload_file(0, first_).is_completed);
  const WriterLog log = cluster_.upload_file(1, {first_.key, longer.seal, longer.content});
  EXPECT_EQ(log.failure.value().error.cause, ErrorCause::kContentMismatch);
  EXPECT_EQ(cluster_.upload_prefix(1, first_, 0).opened.value().seal, first_.seal);
  EXPECT_TRUE(is_content(read_latest(2), first_));
}

TEST_F(VersionTest, ReplicasWithDifferentBytesAreATypedError) {
  cluster_.isolate_servers({0});
  cluster_.upload_prefix(0, first_, 50'000);
  cluster_.upload_prefix(1, {first_.key, second_.seal, second_.content}, 50'000);
  cluster_.isolate_servers({2});
  EXPECT_EQ(cluster_.upload_prefix(0, first_, 0).failure.value().error.cause,
            ErrorCause::kContentMismatch);
}

TEST_F(VersionTest, CopyThatDiffersFromTheSealIsReplaced) {
  cluster_.isolate_servers({0});
  cluster_.upload_prefix(0, {first_.key, second_.seal, second_.content}, 50'000);
  ASSERT_TRUE(cluster_.upload_file(1, first_).is_completed);
  cluster_.isolate_servers({});
  EXPECT_TRUE(is_content(read_latest(0), first_));
  cluster_.run_for(10s);
  EXPECT_TRUE(is_content(cluster_.read_local_copy(0, first_), first_));
}

TEST(CompletionLimitTest, RefusesACompletionThatWouldDropAPendingEvent) {
  TestCluster cluster({.server_count = 1, .node = {.has_webhook = true}});
  const TestFile file = make_test_file("file", 10);
  for (std::size_t count = 0; count < storage::kMaxCompletionCount; ++count) {
    ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  }
  EXPECT_EQ(cluster.upload_file(0, file).failure.value().error.cause, ErrorCause::kOverloaded);
}

TEST(EpochLimitTest, NoRequestExhaustsTheEpochsOfATruck) {
  using upload::Ordinal;
  TestCluster cluster;
  const TestFile file = make_test_file("file", 10);
  const std::string& truck = file.key.truck;
  EXPECT_FALSE(cluster.upload_file(0, file, *Ordinal::create(Ordinal::kMaxEpoch, 0)).is_completed);
  // A binary search reserves the highest epoch that the servers grant.
  std::uint64_t epoch = 0;
  for (std::uint64_t step = (Ordinal::kMaxEpoch + 1) / 2; step > 0; step /= 2) {
    if (cluster.reserve_ordinal(0, {truck, "", epoch + step - 1})) epoch += step;
  }
  EXPECT_GT(epoch, 1'000'000U);
  EXPECT_TRUE(has_error(cluster.reserve_ordinal(1, {truck}), ErrorCause::kOverloaded));
  cluster.run_for(15min);
  const Expected<Ordinal> ordinal = cluster.reserve_ordinal(1, {truck});
  ASSERT_TRUE(ordinal);
  EXPECT_TRUE(cluster.upload_file(2, file, *ordinal).is_completed);
}

}  // namespace
}  // namespace haul::cluster::testing
