// The time until the next commit when a server fails, behind middleboxes and on slow paths.
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

constexpr double kMaxCommitGapSeconds = 3;
const emulator::MiddleboxConfig kProxy{emulator::TerminatingProxyConfig{}};
const emulator::MiddleboxConfig kOptionStripper{emulator::StripOptionsConfig{}};

class ServerFailoverTest : public UploadFixture {
 protected:
  // Returns the seconds from now until the next commit.
  double measure_commit_delay() {
    const Duration start_time = get_time();
    const std::size_t commit_count = find_events(EventKind::kCommitted).size();
    EXPECT_TRUE(run_until(start_time + 60s, [&] {
      return find_events(EventKind::kCommitted).size() > commit_count;
    }));
    return to_seconds(get_time() - start_time);
  }

  // The server of the last commit keeps answering, but only the others commit; as in a cluster,
  // they hold the same prefix. Returns the seconds until the next commit.
  double measure_failover_delay() {
    const auto current = std::ranges::find(servers_, events_.back().server, &ServerHost::address);
    for (ServerHost& host : servers_) {
      host.ingest->is_blocked = &host == &*current;
      if (!host.ingest->is_blocked) host.ingest->contents = current->ingest->contents;
    }
    const Duration reply_flight_time = 200ms;
    run_until(get_time() + reply_flight_time);
    return to_seconds(reply_flight_time) + measure_commit_delay();
  }
};

TEST_F(ServerFailoverTest, SkipsTwoDeadServersWhoseHandshakesAProxyAcknowledges) {
  start_hosts({make_path(1, 45ms, {kProxy}), make_path(1, 80ms)}, 3);
  kill_server(0);
  kill_server(1);
  enqueue_file("file", 100'000);
  EXPECT_LT(measure_commit_delay(), kMaxCommitGapSeconds);
  expect_all_saved();
}

TEST_F(ServerFailoverTest, StartsOneHandshakePerServerWhileAProxyAcknowledgesForAll) {
  start_hosts({make_path(1, 45ms, {kProxy})}, 3);
  for (std::size_t index = 0; index < servers_.size(); ++index) kill_server(index);
  enqueue_file("file", 100'000);
  run_until(5s);
  EXPECT_EQ(client_->get_status().counters.opened_connection_count, servers_.size());
}

// The parameters are the middleboxes, and the time of the server's failure in milliseconds.
class TimedFailoverTest
    : public ServerFailoverTest,
      public testing::WithParamInterface<std::tuple<std::vector<emulator::MiddleboxConfig>, int>> {
};

TEST_P(TimedFailoverTest, LeavesAServerThatDiesAtAnyStepOfTheHandshakes) {
  start_hosts({make_path(1, 80ms, std::get<0>(GetParam()))}, 2);
  enqueue_file("file", 100'000);
  run_until(std::chrono::milliseconds(std::get<1>(GetParam())));
  kill_server(0);
  run_until(get_time() + 200ms);
  EXPECT_LT(measure_commit_delay() + 0.2, kMaxCommitGapSeconds);
}

TEST_P(TimedFailoverTest, ResumesCommitsSoonAfterAServerDiesDuringTheUpload) {
  const auto& [middleboxes, failure_time_ms] = GetParam();
  start_hosts({make_path(5, 45ms, middleboxes), make_path(2, 80ms, middleboxes)}, 2);
  enqueue_file("file", 8'000'000);
  run_until(3s + std::chrono::milliseconds(failure_time_ms));
  kill_server(0);
  servers_[1].ingest->contents = servers_[0].ingest->contents;
  run_until(get_time() + 200ms);
  EXPECT_LT(measure_commit_delay() + 0.2, 1.5);
}

INSTANTIATE_TEST_SUITE_P(EachStep, TimedFailoverTest,
                         testing::Combine(testing::Values(std::vector<emulator::MiddleboxConfig>(),
                                                          std::vector{kOptionStripper},
                                                          std::vector{kProxy}),
                                          testing::Range(30, 330, 40)));

// Each Progress message confirms less than 8 KiB: 100 ms at 0.5 Mbit/s.
TEST_F(ServerFailoverTest, LeavesAServerThatDoesNotCommitOnSlowPlainTcp) {
  start_hosts({make_path(0.5, 45ms, {kOptionStripper})}, 3);
  enqueue_file("file", 1'000'000);
  run_until(3s);
  EXPECT_LT(measure_failover_delay(), kMaxCommitGapSeconds);
}

TEST_F(ServerFailoverTest, KeepsAServerThatCommitsOnAVerySlowPath) {
  start_hosts({make_path(0.03, 45ms)}, 3);
  enqueue_file("file", 100'000);
  expect_all_saved();
  for (const TimedEvent& event : find_events(EventKind::kCommitted)) {
    EXPECT_EQ(event.server, servers_[0].address);
  }
}

TEST_F(ServerFailoverTest, ASuccessfulMoveDoesNotDelayTheNextOne) {
  start_hosts({make_path(1, 45ms)}, 3);
  enqueue_file("file", 8'000'000);
  for (const Duration fault_time : {3s, 18s, 33s}) {
    run_until(fault_time);
    EXPECT_LT(measure_failover_delay(), kMaxCommitGapSeconds) << to_seconds(fault_time);
  }
}

}  // namespace
}  // namespace haul::upload
