// The queue, resumption, the deadline and the choice of server.
#include <gtest/gtest-spi.h>

#include "transport/tls/authority/authority.h"
#include "upload/client/testing/growing_source.h"
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

class ClientTest : public UploadFixture {
 protected:
  // The source then discards that prefix.
  std::shared_ptr<GrowingSource> commit_single_pass_prefix(std::size_t server_count) {
    start_two_paths(server_count);
    auto source = std::make_shared<GrowingSource>("stream");
    source->description.supplies_ordinal = false;
    source->description.is_single_pass = true;
    source->append_bytes(1000);
    enqueue_source(source);
    run_until(1s);
    EXPECT_FALSE(find_events(EventKind::kCommitted).empty());
    source->first_offset = 1000;
    return source;
  }
  void start_two_paths(std::size_t server_count = 1) {
    start_hosts({make_path(4, 50ms), make_path(2, 70ms)}, server_count);
  }
  void add_total_outage(Duration begin, Duration end) {
    for (const std::size_t index : {0, 1}) network_->add_outage(index, {begin, end});
  }
  TimedEvent run_to_failure() {
    run_to_end();
    EXPECT_EQ(events_.back().kind, EventKind::kFailed);
    return events_.back();
  }
};

TEST_F(ClientTest, SavesFilesOfEverySizeClassOnOneConnection) {
  start_two_paths();
  for (const std::size_t size :
       {0UL, 1UL, kMaxSpeculativeSize, kMaxSpeculativeSize + 1, 2'000'000UL}) {
    enqueue_file(std::to_string(size), size);
  }
  expect_all_saved();
  EXPECT_EQ(find_events(EventKind::kOpened).size(), 5U);
  EXPECT_EQ(client_->get_status().counters.opened_connection_count, 1U);
  EXPECT_EQ(servers_[0].ingest->appended_bytes, 2 * kMaxSpeculativeSize + 2'000'002);
  EXPECT_GT(get_sent_bytes(1), 300'000U);
}

TEST_F(ClientTest, TheReservationOfAnOrdinalCostsOneRoundTrip) {
  start_hosts({make_path(100, 500ms)});
  enqueue_file("first", 1000);
  expect_all_saved();
  const Duration first_time = get_time();
  EXPECT_LT(first_time, 2200ms);
  enqueue_file("second", 1000);
  expect_all_saved();
  EXPECT_LT(get_time() - first_time, 1100ms);
  EXPECT_EQ(events_.back().ordinal, Ordinal{1});
}

TEST_F(ClientTest, PipelinesMoreFilesThanOneConnectionMayHaveOpen) {
  start_hosts({make_path(50, 100ms)});
  for (int index = 0; index < 1000; ++index) enqueue_file(std::to_string(index), 500);
  expect_all_saved();
  EXPECT_LT(get_time(), 2s);
}

TEST_F(ClientTest, SendsAtMostTheSpeculativePrefixOfASavedFile) {
  start_two_paths();
  enqueue_file("file", 1'000'000);
  expect_all_saved();
  enqueue_file("file", 1'000'000);
  expect_all_saved();
  EXPECT_EQ(find_events(EventKind::kOpened).back().committed_offset, 1'000'000U);
  EXPECT_LE(client_->get_status().counters.payload_bytes, 1'000'000 + kMaxSpeculativeSize);
}

TEST_F(ClientTest, ANewAttemptResumesOneRoundTripAfterItsOpen) {
  start_hosts({make_path(4, 500ms)});
  const UploadId id = enqueue_file("file", 20'000'000);
  run_until(5s);
  client_->cancel_upload(id);
  run_until(10s);
  const Buffer& bytes = servers_[0].ingest->contents.begin()->second.bytes;
  const std::size_t stored_size = bytes.size();
  ASSERT_GT(stored_size, kMaxSpeculativeSize);
  enqueue_file("file", 20'000'000);
  EXPECT_TRUE(run_until(10'900ms, [&] { return bytes.size() > stored_size; }));
}

TEST_F(ClientTest, ResumesAfterAServerRestart) {
  start_two_paths();
  enqueue_file("file", 3'000'000);
  run_until(2s);
  kill_server(0);
  run_until(5s);
  const std::uint64_t committed_offset = events_.back().committed_offset;
  start_server(0);
  expect_all_saved();
  const TimedEvent reopening = find_events(EventKind::kOpened).back();
  EXPECT_GT(committed_offset, 0U);
  EXPECT_EQ(events_.front().open_count, 1U);
  EXPECT_GE(events_.back().open_count, 2U);
  EXPECT_GE(reopening.committed_offset, committed_offset);
  EXPECT_THAT(reopening.time, AllOf(Ge(5s), Le(6500ms)));
}

TEST_F(ClientTest, RestartsAtZeroAfterARemovalButNotForever) {
  start_two_paths();
  enqueue_file("file", 2'000'000);
  run_until(1s);
  servers_[0].ingest->remove_versions();
  expect_all_saved();
  EXPECT_EQ(events_.back().generation, 2U);

  enqueue_file("other", 2'000'000);
  for (int count = 0; count < 10; ++count) {
    run_until(get_time() + 1s);
    servers_[0].ingest->remove_versions();
  }
  EXPECT_THAT(run_to_failure().error.message, HasSubstr("removed 6 times"));
}

TEST_F(ClientTest, ARemovalAfterACommitEndsASinglePassSource) {
  const auto source = commit_single_pass_prefix(1);
  servers_[0].ingest->remove_versions();
  source->append_bytes(1);
  run_until(3s);
  const std::vector<TimedEvent> failures = find_events(EventKind::kFailed);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].error.cause, ErrorCause::kRemoved);
  EXPECT_EQ(failures[0].open_count, 1U);
}

TEST_F(ClientTest, ASinglePassSourceContinuesAfterAFence) {
  const auto source = commit_single_pass_prefix(1);
  constexpr unsigned kFenceCount = 10;
  for (unsigned index = 0; index < kFenceCount; ++index) {
    servers_[0].ingest->stop_attempts(/*is_only_fenced=*/true);
    source->append_bytes(1);
    run_until(get_time() + 1s);
  }
  source->finish_content();
  expect_all_saved();
  EXPECT_EQ(find_events(EventKind::kOpened).size(), kFenceCount + 1);
}

TEST_F(ClientTest, ATombstoneThatFollowsAFenceEndsASinglePassSource) {
  const auto source = commit_single_pass_prefix(2);
  servers_[0].ingest->stop_attempts(/*is_only_fenced=*/true);
  servers_[0].ingest->remove_versions();
  servers_[1].ingest->contents = servers_[0].ingest->contents;
  source->append_bytes(1);
  run_until(3s);
  const std::vector<TimedEvent> failures = find_events(EventKind::kFailed);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].error.cause, ErrorCause::kRemoved);
}

TEST_F(ClientTest, CancellationClosesTheWriterAndLetsTheNextUploadProceed) {
  start_two_paths();
  const UploadId id = enqueue_file("large", 5'000'000);
  enqueue_file("small", 1000);
  run_until(1s);
  client_->cancel_upload(id);
  events_.clear();
  run_until(3s);
  for (const TimedEvent& event : events_) EXPECT_EQ(event.description.name, "small");
  EXPECT_EQ(find_events(EventKind::kCompleted).size(), 1U);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 0U);
}

TEST_F(ClientTest, ReportsTheServersRefusal) {
  start_two_paths();
  servers_[0].ingest->open_failure =
      ingest::FailedReply{{ErrorCause::kUnavailable, "the disk is full"}};
  enqueue_file("file", 1'000'000);
  const TimedEvent failure = run_to_failure();
  EXPECT_EQ(failure.error.cause, ErrorCause::kUnavailable);
  EXPECT_THAT(failure.error.message, HasSubstr("the disk is full"));
  EXPECT_LT(get_time(), 1s);
}

TEST_F(ClientTest, ASinglePassSourceOpensAgainAfterATemporaryRefusal) {
  start_two_paths();
  servers_[0].ingest->open_failure = ingest::FailedReply{{ErrorCause::kIo, "a write failed"}};
  const auto source = std::make_shared<GrowingSource>("stream");
  source->description.is_single_pass = true;
  source->append_bytes(1000);
  source->finish_content();
  enqueue_source(source);
  run_until(3s);
  servers_[0].ingest->open_failure.reset();
  run_until(10s);
  EXPECT_EQ(find_events(EventKind::kCompleted).size(), 1U);
}

TEST_F(ClientTest, WaitsForAPrefixThatTheServerMayRestore) {
  start_two_paths();
  const auto source = std::make_shared<GrowingSource>("stream");
  source->append_bytes(1000);
  enqueue_source(source);
  run_until(5s);
  source->first_offset = 1000;
  servers_[0].ingest->is_prefix_unavailable = true;
  source->append_bytes(1000);
  source->finish_content();
  run_until(8s);
  EXPECT_EQ(find_events(EventKind::kOpened).size(), 1U);
  servers_[0].ingest->is_prefix_unavailable = false;
  run_until(15s);
  EXPECT_EQ(find_events(EventKind::kCompleted).size(), 1U);
}

TEST_F(ClientTest, FailsAtOnceWithAnotherAuthority) {
  const tls::Validity validity{0, 4'000'000'000};
  const auto files = tls::Authority::generate(random_, validity)
                         .issue(random_, tls::Role::kTruck, "truck", validity);
  client_config_.tls_context->set_credentials(tls::Credentials::parse(files.value()).value());
  start_two_paths(2);
  enqueue_file("file", 1000);
  EXPECT_EQ(run_to_failure().error.cause, ErrorCause::kPermissionDenied);
  EXPECT_LT(get_time(), 1s);
}

TEST_F(ClientTest, SurvivesAnOutageOf59Seconds) {
  start_two_paths();
  add_total_outage(2s, 61s);
  enqueue_file("file", 3'000'000);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 60s);
}

TEST_F(ClientTest, FailsEveryUploadAfterAnOutageOf62Seconds) {
  start_two_paths();
  add_total_outage(2s, 64s);
  enqueue_file("file", 3'000'000);
  enqueue_file("queued", 1000);
  run_to_end();
  const std::vector<TimedEvent> failures = find_events(EventKind::kFailed);
  const TimedEvent last_commit = find_events(EventKind::kCommitted).back();
  ASSERT_EQ(failures.size(), 2U);
  EXPECT_EQ(failures[0].error.cause, ErrorCause::kTimeout);
  EXPECT_THAT(failures[0].error.message, HasSubstr("unreachable"));
  EXPECT_EQ(failures[0].committed_offset, last_commit.committed_offset);
  EXPECT_EQ(failures[1].time - last_commit.time, 61s);
}

TEST_F(ClientTest, ExtendsTheDeadlineOnceForAReplyAfterAnOutage) {
  start_two_paths();
  enqueue_file("file", 3'000'000);
  add_total_outage(3s, 61s);
  run_until(2s);
  servers_[0].ingest->is_blocked = true;
  EXPECT_THAT(run_to_failure().time, AllOf(Ge(66s), Le(67s)));
}

TEST_F(ClientTest, FailsOnTheSameConnectionWhenTheDiskBlocks) {
  server_config_.max_session_unreleased_bytes = 200'000;
  start_two_paths();
  enqueue_file("file", 3'000'000);
  run_until(1s);
  servers_[0].ingest->is_blocked = true;
  const TimedEvent failure = run_to_failure();
  EXPECT_THAT(failure.error.message, HasSubstr("answers but does not commit"));
  EXPECT_THAT(failure.time, AllOf(Ge(61s), Le(62500ms)));
  EXPECT_EQ(client_->get_status().counters.opened_connection_count, 1U);
}

TEST_F(ClientTest, WaitsForALongReadBackButNotForItsRepetition) {
  start_two_paths();
  servers_[0].ingest->is_blocked = true;
  enqueue_file("file", 1000);
  for (int index = 0; index < 20; ++index) {
    run_until(get_time() + 10s);
    servers_[0].ingest->report_check_progress(1 + index % 10);
  }
  EXPECT_THAT(run_to_failure().time, AllOf(Ge(161s), Le(162s)));
}

TEST_F(ClientTest, WaitsForALimitedRepetitionOfACheckAfterRestarts) {
  start_two_paths();
  enqueue_file("saved", 10);
  int pass_count = 0;
  for (; pass_count < 20 && find_events(EventKind::kFailed).empty(); ++pass_count) {
    servers_[0].ingest->is_blocked = true;
    for (std::uint64_t size = 1; size <= 10; ++size) {
      run_until(get_time() + 10s);
      servers_[0].ingest->report_check_progress(size);
    }
    kill_server(0);
    start_server(0);
  }
  EXPECT_THAT(pass_count, AllOf(Ge(7), Le(12)));
}

TEST_F(ClientTest, ObjectCheckDelaysOnlyLargeFilesAndOnlyWhileItIsSlow) {
  start_two_paths();
  servers_[0].ingest->unanswered_prefix = "saved";
  enqueue_file("saved-1", 100'000'000);
  enqueue_file("saved-2", 20'000'000);
  enqueue_file("new", 10'000);
  std::uint64_t checked_size = 0;
  const auto report_progress = [&](Duration interval) {
    for (int index = 0; index < 3; ++index) {
      servers_[0].ingest->report_check_progress(checked_size += 4 * kMebibyte);
      run_until(get_time() + interval);
    }
  };
  run_until(1s);
  report_progress(10s);
  EXPECT_EQ(find_events(EventKind::kCompleted).size(), 1U);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 1U);
  EXPECT_LT(servers_[0].ingest->appended_bytes, 10'000'000U);
  report_progress(1s);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 2U);
}

// An expected failure: journal/bugs/object_check_blocks_new_file.md.
TEST_F(ClientTest, SlowObjectCheckDoesNotDelayALargeFile) {
  start_two_paths();
  servers_[0].ingest->unanswered_prefix = "saved";
  enqueue_file("saved", 100'000'000);
  enqueue_file("new", 4 * kMebibyte + 1);
  run_until(1s);
  for (std::uint64_t block_count = 1; block_count <= 5; ++block_count) {
    servers_[0].ingest->report_check_progress(block_count * 4 * kMebibyte);
    run_until(get_time() + 10s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(find_events(EventKind::kCompleted).size(), 1U), "kCompleted");
}

TEST_F(ClientTest, FailsWhenAProxyAcknowledgesForAServerThatIsGone) {
  start_hosts({make_path(4, 50ms, {{emulator::TerminatingProxyConfig{}}})});
  enqueue_file("file", 3'000'000);
  run_until(1s);
  kill_server(0);
  EXPECT_THAT(run_to_failure().time, AllOf(Ge(61s), Le(62500ms)));
}

TEST_F(ClientTest, LaterUploadsDoNotHideAStalledOne) {
  start_two_paths();
  servers_[0].ingest->blocked_name = "stalled";
  enqueue_file("stalled", 1000);
  for (int index = 0; index < 7; ++index) {
    enqueue_file(std::to_string(index), 1000);
    run_until(get_time() + 10s);
  }
  const std::vector<TimedEvent> failures = find_events(EventKind::kFailed);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].description.name, "stalled");
  EXPECT_EQ(failures[0].time, find_events(EventKind::kCommitted).front().time + 61s);
}

TEST_F(ClientTest, AnOvertakenUploadSurvivesAnOutageBelowTheTimeout) {
  start_two_paths();
  add_total_outage(21s, 70s);
  servers_[0].ingest->blocked_name = "overtaken";
  enqueue_file("overtaken", 1000);
  for (int index = 0; index < 4; ++index) {
    enqueue_file(std::to_string(index), 1000);
    run_until(get_time() + 10s);
  }
  run_until(75s);
  EXPECT_EQ(find_events(EventKind::kFailed).size(), 0U);
  run_until(135s);
  EXPECT_EQ(find_events(EventKind::kFailed).size(), 1U);
}

TEST_F(ClientTest, ClosesAnIdleConnectionAndThenHasNoTimer) {
  start_two_paths();
  enqueue_file("file", 1000);
  run_until(29s);
  EXPECT_EQ(servers_[0].server->get_counters().session_count, 1U);
  run_until(32s);
  EXPECT_EQ(servers_[0].server->get_counters().session_count, 0U);
  EXPECT_EQ(driver_.get_next_deadline(), kNever);
}

TEST_F(ClientTest, SendsNothingOnAnIdleConnectionThatWillClose) {
  start_two_paths();
  enqueue_file("file", 1000);
  run_until(2s);
  const std::uint64_t packet_count = client_packet_count_;
  run_until(29s);
  EXPECT_EQ(client_packet_count_, packet_count);
  enqueue_file("later", 1000);
  expect_all_saved();
  EXPECT_LT(get_time(), 29500ms);
}

TEST_F(ClientTest, APersistentIdleConnectionHasNoTimerAndReconnects) {
  client_config_.idle_timeout = std::nullopt;
  start_two_paths();
  run_until(40s);
  EXPECT_EQ(driver_.get_next_deadline(), kNever);
  EXPECT_EQ(servers_[0].server->get_next_deadline(), kNever);
  servers_[0].server->close_all_sessions();
  run_until(41s);
  EXPECT_EQ(servers_[0].server->get_counters().authenticated_session_count, 2U);
}

TEST_F(ClientTest, CommitsOnTheNextServerWithin2SecondsOfSilence) {
  start_two_paths(3);
  enqueue_file("file", 3'000'000);
  run_until(2s);
  kill_server(0);
  servers_[1].ingest->contents = servers_[0].ingest->contents;
  expect_all_saved();
  EXPECT_EQ(events_.back().server, servers_[1].address);
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(ClientTest, LeavesAServerThatAnswersButDoesNotCommit) {
  start_two_paths(3);
  enqueue_file("file", 3'000'000);
  run_until(2s);
  servers_[0].ingest->is_blocked = true;
  servers_[1].ingest->contents = servers_[0].ingest->contents;
  servers_[1].ingest->discard_unsynced_state();
  expect_all_saved();
  EXPECT_EQ(events_.back().server, servers_[1].address);
  EXPECT_LT(find_longest_commit_gap(), 2500ms);
}

// Below the highest committed offset, the commits of an empty server cause no event.
class EmptyServerTest : public ClientTest, public testing::WithParamInterface<bool> {};

TEST_P(EmptyServerTest, CommitsAsSoonAfterAFailoverAsAReplica) {
  const bool is_killed = GetParam();
  start_two_paths(3);
  enqueue_file("file", 3'000'000);
  run_until(2s);
  servers_[0].ingest->is_blocked = true;
  if (is_killed) kill_server(0);
  const auto& contents = servers_[1].ingest->contents;
  ASSERT_TRUE(run_until(
      10s, [&] { return !contents.empty() && contents.begin()->second.committed_offset > 0; }));
  EXPECT_LT(get_time() - find_events(EventKind::kCommitted).back().time,
            is_killed ? 1950ms : 2450ms);
  expect_all_saved();
}

INSTANTIATE_TEST_SUITE_P(KilledOrBlocked, EmptyServerTest, testing::Bool());

TEST_F(ClientTest, ChangesServersRarelyWhenNoneCommits) {
  start_two_paths(3);
  for (const ServerHost& host : servers_) host.ingest->is_blocked = true;
  enqueue_file("file", 100'000);
  EXPECT_EQ(run_to_failure().time, 61s);
  EXPECT_LE(client_->get_status().counters.opened_connection_count, 8U);
}

TEST_F(ClientTest, FindsTheOnlyLiveServerAmongMany) {
  start_two_paths(8);
  for (std::size_t index = 0; index < 7; ++index) kill_server(index);
  enqueue_file("file", 1000);
  expect_all_saved();
  EXPECT_LT(get_time(), 10s);
}

TEST_F(ClientTest, MovesToAPreferredServerAndFailsOverWithinTheLearnedList) {
  client_config_.servers = {{emulator::get_server_address(0), 7443}};
  server_hooks_.find_route = [this](const std::string&, ingest::SessionActivity) {
    return ingest::Route{1, {servers_[2].address, servers_[1].address}};
  };
  start_two_paths(3);
  enqueue_file("file", 3'000'000);
  run_until(2s);
  EXPECT_EQ(client_->get_status().server, servers_[2].address);
  EXPECT_EQ(servers_[0].server->get_counters().session_count, 0U);
  kill_server(2);
  expect_all_saved();
  EXPECT_EQ(events_.back().server, servers_[1].address);
}

TEST_F(ClientTest, TheWholePoolFollowsARedirection) {
  bool is_degraded = false;
  server_hooks_.find_route = [&](const std::string&, ingest::SessionActivity) {
    if (!is_degraded) return ingest::Route{1, {servers_[0].address, servers_[1].address}};
    const bool is_first_server = servers_[1].server->get_counters().session_count == 0;
    return ingest::Route{1, {servers_[1].address, servers_[0].address}, is_first_server};
  };
  start_hosts({make_path(4, 50ms), make_path(2, 70ms, {{emulator::StripOptionsConfig{}}})}, 2);
  enqueue_file("file", 5'000'000);
  run_until(2s);
  is_degraded = true;
  run_until(4s);
  EXPECT_EQ(servers_[0].server->get_counters().session_count, 0U);
  EXPECT_EQ(servers_[1].server->get_counters().session_count, 2U);
  EXPECT_EQ(client_->get_learned_servers().front(), servers_[1].address);
  expect_all_saved();
}

TEST_F(ClientTest, UsesAServerAddressThatIsResolvedLate) {
  start_two_paths();
  client_->set_servers({});
  enqueue_file("file", 1000);
  run_until(10s);
  EXPECT_TRUE(events_.empty());
  client_->set_servers({servers_[0].address});
  expect_all_saved();
  EXPECT_LT(get_time(), 10500ms);
}

TEST_F(ClientTest, ReportsTheEndOfItsBacklogAtOnce) {
  std::vector<std::uint64_t> file_counts;
  server_hooks_.handle_truck_report = [&](const std::string&, const TruckReport& report) {
    file_counts.push_back(report.backlog_file_count);
  };
  start_two_paths();
  enqueue_file("file", 100'000);
  run_until(1s);
  EXPECT_THAT(file_counts, testing::ElementsAre(1, 0));
}

TEST_F(ClientTest, DoesNotReportByteCountersWithoutABacklog) {
  std::vector<TruckReport> reports;
  server_hooks_.handle_truck_report = [&](const std::string&, const TruckReport& report) {
    reports.push_back(report);
  };
  start_two_paths();
  client_->set_truck_report({.links = {{.name = "wwan0"}}});
  enqueue_file("file", 1000);
  run_until(11s);
  reports.clear();
  TruckReport report{.spool_used_bytes = 1,
                     .links = {{.name = "wwan0", .sent_bytes = 2, .month_bytes = 3}}};
  client_->set_truck_report(report);
  run_until(25s);
  EXPECT_THAT(reports, testing::IsEmpty());
  report.last_error = "a read failed";
  client_->set_truck_report(report);
  run_until(26s);
  EXPECT_THAT(reports, testing::ElementsAre(report));
}

TEST_F(ClientTest, SendsOnlyPeriodicKeepalivesWhileItsQueueIsEmpty) {
  client_config_.idle_timeout = 1min;
  start_two_paths();
  enqueue_file("file", 10'000);
  expect_all_saved();
  run_until(1500ms);  // The spare handshakes have ended.
  const std::uint64_t start_count = client_packet_count_;
  run_until(get_time() + 10s);
  EXPECT_EQ(client_packet_count_ - start_count, 0U);
  run_until(get_time() + 5s);
  EXPECT_EQ(client_packet_count_ - start_count, 2U);
}

TEST_F(ClientTest, LearnsTheWallClockOfTheServer) {
  start_two_paths();
  enqueue_file("file", 1000);
  EXPECT_EQ(client_->get_server_unix_seconds(now_), std::nullopt);
  run_until(20500ms);
  EXPECT_EQ(client_->get_server_unix_seconds(now_), tls::kSimulatedWallTime.seconds + 20);
}

TEST_F(ClientTest, ReportsItsLinksAndSpool) {
  std::vector<TruckReport> reports;
  server_hooks_.handle_truck_report = [&](const std::string& truck, const TruckReport& report) {
    EXPECT_EQ(truck, "truck");
    reports.push_back(report);
  };
  start_two_paths();
  client_->set_truck_report({.spool_used_bytes = 5});
  enqueue_file("file", 1'000'000);
  run_until(25s);
  ASSERT_EQ(reports.size(), 2U);
  EXPECT_EQ(reports[1].spool_used_bytes, 5U);
  ASSERT_EQ(reports[1].links.size(), 2U);
  EXPECT_GT(reports[1].links[0].sent_bytes + reports[1].links[1].sent_bytes, 1'000'000U);
}

}  // namespace
}  // namespace haul::upload
