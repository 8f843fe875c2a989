// A truck's retries while its server is overloaded, or behind a deep queue.
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

using emulator::Directions;

const emulator::MiddleboxConfig kStripOptions{emulator::StripOptionsConfig{}};

class BackoffTest : public UploadFixture {
 protected:
  static constexpr std::size_t kPathCount = 3;

  // An endpoint with few connections reports no overload, so each server gets idle ones.
  void start_upload(std::size_t server_count) {
    start_hosts({make_path(1, 50ms), make_path(1, 60ms), make_path(1, 70ms)}, server_count);
    for (const ServerHost& host : servers_) {
      for (int index = 0; index < 64; ++index) {
        idle_streams_.push_back(endpoint_.connect(
            now_, {.server = host.address, .stream = {.keepalive_interval = {}}}));
      }
    }
    run_until(2s);
    enqueue_file("clip", 20'000'000);
    run_until(5s);
  }

  // The first `server_count` servers report `input_delay` for `duration`.
  void run_overloaded(std::size_t server_count, Duration input_delay, Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      for (std::size_t index = 0; index < server_count; ++index)
        servers_[index].endpoint->record_input_delay(input_delay);
      run_until(get_time() + 10ms);
    }
  }

  Duration measure_commit_delay() {
    const Duration start_time = get_time();
    const std::size_t commit_count = find_events(EventKind::kCommitted).size();
    run_until(start_time + 30s,
              [&] { return find_events(EventKind::kCommitted).size() > commit_count; });
    return get_time() - start_time;
  }

  [[nodiscard]] ClientCounters get_counters() const { return client_->get_status().counters; }

  std::vector<mptcp::StreamPtr> idle_streams_;
};

TEST_F(BackoffTest, ATruckSendsLittleWhileItsOverloadedServerDropsEveryPacket) {
  start_upload(1);
  run_overloaded(1, 1s, 1s);
  for (std::size_t index = 0; index < kPathCount; ++index)
    network_->add_outage(index, {6s, 16s, Directions::kUplink});
  run_overloaded(1, 1s, 1s);
  const std::uint64_t packet_count = client_packet_count_;
  run_overloaded(1, 1s, 9s);
  EXPECT_LT(client_packet_count_ - packet_count, 9 * 10U);
  EXPECT_EQ(get_counters().opened_connection_count, 1U);
  EXPECT_LT(measure_commit_delay(), 10s);
}

TEST_F(BackoffTest, ATruckStartsNoHandshakeWithAnotherOverloadedServer) {
  start_upload(2);
  run_overloaded(2, 200ms, 1s);
  servers_[0].ingest->is_blocked = true;
  run_overloaded(2, 200ms, 20s);
  EXPECT_GT(get_counters().opened_connection_count, 1U);
  EXPECT_EQ(get_counters().server_change_count, 0U);
}

TEST_F(BackoffTest, ATruckLeavesAnOverloadedServerThatDoesNotCommitForAHealthyOne) {
  start_upload(2);
  run_overloaded(1, 200ms, 1s);
  servers_[0].ingest->is_blocked = true;
  run_overloaded(1, 200ms, 3s);
  EXPECT_EQ(client_->get_status().server, servers_[1].address);
}

TEST_F(BackoffTest, ATruckLeavesAServerThatDiesWhileItIsOverloaded) {
  start_upload(2);
  run_overloaded(1, 1s, 20s);
  kill_server(0);
  servers_[1].ingest->contents = servers_[0].ingest->contents;
  run_until(get_time() + 200ms);
  EXPECT_LT(measure_commit_delay(), 3s);
}

// The backoff postpones the multipath connection, whose overdue deadline must not cause a busy
// loop.
TEST_F(BackoffTest, AnIdlePoolOnAPlainConnectionSleepsDuringAnOverload) {
  client_config_.idle_timeout.reset();
  start_hosts({make_path(1, 50ms), make_path(1, 60ms, {kStripOptions})});
  network_->add_outage(0, {0s, 3s});
  for (int index = 0; index < 64; ++index) {
    idle_streams_.push_back(
        endpoint_.connect(now_, {.server = servers_[0].address, .offers_multipath = false}));
  }
  run_overloaded(1, 1s, 10s);
  EXPECT_GT(driver_.get_next_deadline(), now_);
}

TEST_F(BackoffTest, AShortOverloadKeepsTheFailoverLimit) {
  start_upload(1);
  run_overloaded(1, 200ms, 500ms);
  network_->add_outage(0, {get_time()});
  network_->add_outage(1, {get_time()});
  run_until(15s);
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(BackoffTest, LateAnswersCauseFewReplacements) {
  std::vector paths{make_path(1, 50ms), make_path(1, 60ms, {kStripOptions})};
  for (emulator::PathConfig& path : paths)
    path.rtt_steps = {{3s, 700ms}, {5s, 1400ms}, {8s, 2500ms}};
  start_hosts(paths, 3);
  enqueue_file("clip", 20'000'000);
  run_until(40s);
  EXPECT_LE(get_counters().opened_connection_count, 4U);
  EXPECT_EQ(get_counters().server_change_count, 0U);
}

TEST_F(BackoffTest, AClosedFlowAnswersLatePacketsWithFewResets) {
  start_hosts({make_path(20, 200ms)});
  enqueue_file("clip", 20'000'000);
  run_until(5s);
  client_.reset();
  const std::uint64_t packet_count = client_packet_count_;
  run_until(5500ms);
  EXPECT_LE(client_packet_count_ - packet_count, 3U);  // With the RST of the close.
}

TEST_F(BackoffTest, ALargeFileSendsLittleBeforeItHasOpened) {
  start_hosts({make_path(20, 50ms)});
  enqueue_file("first", 1000);
  run_to_end();
  network_->add_outage(0, {get_time(), Duration::max(), Directions::kDownlink});
  const std::uint64_t payload_bytes = get_counters().payload_bytes;
  enqueue_file("clip", 5'000'000);
  run_until(get_time() + 100ms);
  EXPECT_LE(get_counters().payload_bytes - payload_bytes, 8 * kKibibyte);
}

}  // namespace
}  // namespace haul::upload
