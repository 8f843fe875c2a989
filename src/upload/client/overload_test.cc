// Many trucks connect at once to servers whose TLS handshakes are the bottleneck.
#include <deque>

#include "transport/tls/authority/authority.h"
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

constexpr std::size_t kTruckCount = 40;
// A handshake has two steps, so one handshake for each truck takes 16 s.
constexpr Duration kStepTime = 200ms;

class OverloadTest : public UploadFixture {
 protected:
  OverloadTest() {
    server_config_.tls_context = std::make_shared<tls::Context>(
        tls::create_test_credentials(tls::Role::kServer, "server"),
        tls::ContextOptions{.wall_clock = [] { return tls::kSimulatedWallTime; },
                            .executor =
                                [this](const tls::HandshakeJob& job) {
                                  steps_.push_back({job.work, job.completion});
                                },
                            .simulated_random = &random_});
  }

  // Returns when every truck has saved a file, or after 60 s.
  void run_trucks(std::size_t server_count,
                  std::vector<emulator::MiddleboxConfig> middleboxes = {}) {
    start_hosts({make_path(20, 50ms, std::move(middleboxes))}, server_count);
    for (std::size_t index = 0; index < kTruckCount; ++index) {
      trucks_.push_back(std::make_unique<Client>(
          driver_, client_config_, [this](TimePoint, const UploadEvent& event) {
            saved_count_ += event.kind == EventKind::kCompleted ? 1 : 0;
          }));
      trucks_.back()->enqueue_upload(
          std::make_shared<MemorySource>(std::to_string(index), SharedBytes::take(Buffer(20'000))));
    }
    run_handshakes([this] { return saved_count_ == kTruckCount; });
  }

  void run_handshakes(const std::function<bool()>& is_finished) {
    while (!is_finished() && get_time() < 60s) {
      run_until(get_time() + kStepTime);
      if (steps_.empty()) continue;
      const Step step = std::move(steps_.front());
      steps_.pop_front();
      step.work();
      step.completion(now_);
    }
  }

  [[nodiscard]] std::uint64_t count_opened_connections() const {
    std::uint64_t count = 0;
    for (const auto& truck : trucks_) count += truck->get_status().counters.opened_connection_count;
    return count;
  }

  std::size_t saved_count_ = 0;
  std::vector<std::unique_ptr<Client>> trucks_;

 private:
  struct Step {
    std::function<void()> work;
    std::function<void(TimePoint)> completion;
  };

  std::deque<Step> steps_;
};

class OverloadedServersTest : public OverloadTest,
                              public testing::WithParamInterface<std::size_t> {};

TEST_P(OverloadedServersTest, DoNotReceiveEverMoreHandshakes) {
  run_trucks(GetParam());
  EXPECT_EQ(saved_count_, kTruckCount);
  EXPECT_LT(get_time(), 28s);
  EXPECT_LE(count_opened_connections(), 3 * kTruckCount);
}

// The trucks cannot distinguish these servers' ACKs from those of a proxy before a dead server.
TEST_P(OverloadedServersTest, ServeEveryTruckOnPlainTcp) {
  server_config_.max_queued_handshake_step_count = 10;
  run_trucks(GetParam(), {{emulator::StripOptionsConfig{}}});
  EXPECT_EQ(saved_count_, kTruckCount);
  EXPECT_LT(get_time(), 25s);
}

TEST_P(OverloadedServersTest, ReceiveFewHandshakesFromIdleTrucks) {
  const auto path = make_path(20, 50ms, {{emulator::StripOptionsConfig{}}});
  start_hosts({path, path, path}, GetParam());
  client_config_.idle_timeout.reset();
  for (std::size_t index = 0; index < kTruckCount; ++index) {
    trucks_.push_back(std::make_unique<Client>(driver_, client_config_, nullptr));
  }
  run_handshakes([this] {
    return std::ranges::all_of(
        trucks_, [](const auto& truck) { return truck->get_status().server.has_value(); });
  });
  EXPECT_LT(get_time(), 25s);
  EXPECT_LE(count_opened_connections(), 3 * kTruckCount);
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, OverloadedServersTest, testing::Values(1, 3));

TEST_F(OverloadTest, ABoundedQueueMakesTrucksWaitUntilItsHandshakesCanFinish) {
  server_config_.max_queued_handshake_step_count = 10;
  run_trucks(1);
  EXPECT_EQ(saved_count_, kTruckCount);
  EXPECT_EQ(count_opened_connections(), kTruckCount);
  EXPECT_LT(get_time(), 20s);
}

}  // namespace
}  // namespace haul::upload
