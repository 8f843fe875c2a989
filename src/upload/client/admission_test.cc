// Trucks that a server tells to wait, since it admits fewer than there are.
#include <deque>

#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

using testing::HasSubstr;

constexpr std::size_t kLargeSize = 20'000'000;

class AdmissionTest : public UploadFixture {
 protected:
  struct Truck {
    std::unique_ptr<Client> client;
    Duration commit_time{};
    Duration longest_gap{};
  };

  void start_server_with_limit(std::size_t pool_count, std::size_t server_count = 1) {
    server_config_.max_admitted_pool_count = pool_count;
    start_hosts({make_path(2, 40ms)}, server_count);
  }

  void start_busy_trucks(std::size_t count, Priority priority = 0) {
    const SharedBytes content = SharedBytes::take(make_random_bytes());
    for (; count > 0; --count) {
      Truck& truck = trucks_.emplace_back(Truck{.commit_time = get_time()});
      truck.client = std::make_unique<Client>(
          driver_, client_config_, [this, &truck](TimePoint, const UploadEvent& event) {
            EXPECT_NE(event.kind, EventKind::kFailed) << event.error.message;
            if (event.kind != EventKind::kCommitted) return;
            const Duration gap = get_time() - std::exchange(truck.commit_time, get_time());
            truck.longest_gap = std::max(truck.longest_gap, gap);
          });
      truck.client->enqueue_upload(
          std::make_shared<MemorySource>(std::to_string(trucks_.size()), content), priority);
    }
    run_until(get_time() + 1s);
  }

  [[nodiscard]] bool is_waiting() const {
    const ClientStatus status = client_->get_status();
    return !status.paths.empty() && status.paths[0].limit == SendLimit::kServer &&
           status.paths[0].bytes_per_second == 0;
  }
  [[nodiscard]] ServerCounters get_counters() const { return servers_[0].server->get_counters(); }

  std::deque<Truck> trucks_;

 private:
  static Buffer make_random_bytes() {
    Buffer content(kLargeSize);
    SeededRandom(1).fill_bytes(content);
    return content;
  }
};

TEST_F(AdmissionTest, EveryTruckCommitsInEachRoundOnItsFirstConnectionAndRepeatsNoBytes) {
  start_server_with_limit(2);
  start_busy_trucks(8);
  run_until(100s);
  EXPECT_EQ(get_counters().waiting_pool_count, 6U);
  std::uint64_t payload_bytes = 0;
  for (const Truck& truck : trucks_) {
    EXPECT_LT(std::max(truck.longest_gap, get_time() - truck.commit_time), 20s);
    EXPECT_EQ(truck.client->get_status().counters.opened_connection_count, 1U);
    payload_bytes += truck.client->get_status().counters.payload_bytes;
  }
  EXPECT_GT(get_counters().appended_bytes, 20'000'000U);  // The link carries 24 MB.
  EXPECT_LT(payload_bytes, get_counters().appended_bytes * 105 / 100);
}

TEST_F(AdmissionTest, AWaitingTruckShowsTheServerAsItsLimitAndSendsOnlyHeartbeats) {
  start_server_with_limit(0);
  enqueue_file("file", 1'000'000);
  run_until(5s);
  EXPECT_TRUE(is_waiting());
  const std::uint64_t packet_count = client_packet_count_;
  run_until(45s);
  EXPECT_LE(client_packet_count_ - packet_count, 25U);
  EXPECT_EQ(client_->get_status().counters.opened_connection_count, 1U);
  EXPECT_EQ(get_counters().open_upload_count, 1U);
  EXPECT_EQ(get_counters().opened_upload_count, 0U);
}

TEST_F(AdmissionTest, AWaitingTruckCountsAsBackloggedEverySecondAndFollowsARedirection) {
  std::size_t backlogged_count = 0;
  bool should_redirect = false;
  server_hooks_.find_route = [&](const std::string&, ingest::SessionActivity activity) {
    backlogged_count += activity == ingest::SessionActivity::kWaiting ? 1 : 0;
    if (!should_redirect) return ingest::Route{};
    const bool is_first_server = servers_[1].server->get_counters().session_count == 0;
    return ingest::Route{1, {servers_[1].address, servers_[0].address}, is_first_server};
  };
  start_server_with_limit(0, 2);
  enqueue_file("file", 1'000'000);
  run_until(5s);
  backlogged_count = 0;
  run_until(15s);
  EXPECT_EQ(backlogged_count, 10U);
  should_redirect = true;
  run_until(17s);
  EXPECT_EQ(client_->get_status().server, servers_[1].address);
}

TEST_F(AdmissionTest, WaitingDoesNotRestartTheDeadline) {
  start_server_with_limit(0);
  enqueue_file("file", 1000);
  run_to_end();
  const std::vector<TimedEvent> failures = find_events(EventKind::kFailed);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_LT(failures[0].time, client_config_.progress_timeout + 1s);
  EXPECT_TRUE(failures[0].error.is_temporary());
  EXPECT_THAT(failures[0].error.message, HasSubstr("is overloaded"));
}

TEST_F(AdmissionTest, AnUrgentFilePassesTheQueueAndTheOtherFilesOfItsTruckKeepWaiting) {
  start_server_with_limit(0);
  enqueue_file("backlog", 1'000'000);
  ASSERT_TRUE(run_until(5s, [this] { return is_waiting(); }));
  enqueue_file("urgent", 20'000, 1);
  run_until(get_time() + 2s);
  ASSERT_EQ(find_events(EventKind::kCompleted).size(), 1U);
  for (const TimedEvent& event : events_) EXPECT_EQ(event.description.name, "urgent");
  EXPECT_TRUE(is_waiting());
}

TEST_F(AdmissionTest, ARaisedPriorityPassesTheQueue) {
  start_server_with_limit(2);
  start_busy_trucks(30);
  const UploadId id = enqueue_file("file", 300'000);
  ASSERT_TRUE(run_until(5s, [this] { return is_waiting(); }));
  client_->set_priority(id, 1);
  EXPECT_TRUE(
      run_until(get_time() + 4s, [&] { return !find_events(EventKind::kCompleted).empty(); }));
}

TEST_F(AdmissionTest, AnAgentWithSmallFilesSavesManyInOneTimeSlice) {
  start_server_with_limit(1);
  start_busy_trucks(3);
  for (int index = 0; index < 200; ++index)
    enqueue_file(fmt::format("small-{}", index), 1000 + index);
  expect_all_saved();
  EXPECT_LT(get_time(), 30s);
}

TEST_F(AdmissionTest, AWaitingTruckLeavesADeadServer) {
  start_server_with_limit(0, 2);
  server_config_.max_admitted_pool_count = 1;
  kill_server(1);
  start_server(1);
  enqueue_file("file", 1000);
  run_until(10s);
  ASSERT_TRUE(is_waiting());
  EXPECT_EQ(client_->get_status().counters.server_change_count, 0U);
  kill_server(0);
  expect_all_saved();
  EXPECT_LT(get_time(), 22s);
}

TEST_F(AdmissionTest, AWaitingTruckContinuesWithARestartedServer) {
  start_server_with_limit(0);
  enqueue_file("file", 1000);
  run_until(10s);
  ASSERT_TRUE(is_waiting());
  server_config_.max_admitted_pool_count = 1;
  kill_server(0);
  start_server(0);
  expect_all_saved();
  EXPECT_LT(get_time(), 16s);
}

TEST_F(AdmissionTest, AStripedFileIsSavedAcrossTimeSlices) {
  server_config_.max_admitted_pool_count = 1;
  start_hosts({make_path(1, 40ms), make_path(1, 300ms, {{emulator::StripOptionsConfig{}}})});
  start_busy_trucks(3);
  enqueue_file("file", 3'000'000);
  expect_all_saved();
  EXPECT_GE(find_events(EventKind::kOpened).size(), 3U);
  EXPECT_LT(find_longest_commit_gap(), 20s);
}

}  // namespace
}  // namespace haul::upload
