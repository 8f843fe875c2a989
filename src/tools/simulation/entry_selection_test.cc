// How fast trucks leave an entry server that fails, and that they stay in an even overload.
#include <gmock/gmock.h>

#include "tools/simulation/overload_run.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kTruckCount = 12;

// Each truck saves one small file after another, until `is_busy` is cleared.
class BusyCluster : public SimulatedCluster {
 public:
  BusyCluster(const ClusterShape& shape, std::size_t queue_length)
      : SimulatedCluster(shape), completion_times(shape.truck_count) {
    set_completion_handler([this](std::size_t index) {
      completion_times[index] = get_world().get_time();
      if (is_busy) enqueue_file(index);
    });
    for (std::size_t count = 0; count < shape.truck_count * queue_length; ++count) {
      enqueue_file(count % shape.truck_count);
    }
  }

  upload::ServerCounters get_counters(std::size_t index) {
    return get_server(index).get_upload_server()->get_counters();
  }

  bool is_busy = true;
  std::vector<TimePoint> completion_times;

 private:
  void enqueue_file(std::size_t index) {
    ++file_count_;
    get_truck(index).enqueue_file(
        create_file(index, std::to_string(file_count_), 2'000, file_count_));
  }

  std::uint64_t file_count_ = 0;
};

class EntrySelectionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.run_for(3s));
    ASSERT_GT(cluster_.get_counters(0).session_count, 0U);
  }

  // The seconds until every truck has saved a file that was not yet on its way back.
  double measure_recovery() {
    const TimePoint fault_time = cluster_.get_world().get_time();
    cluster_.run_until(
        10s, [&] { return std::ranges::min(cluster_.completion_times) > fault_time + 100ms; });
    return to_seconds(cluster_.get_world().get_time() - fault_time);
  }

  BusyCluster cluster_{{.truck_count = kTruckCount,
                        .truck_rate_mbit = 8,
                        .truck_rtt = 55ms,
                        .commit_check_probability = 0},
                       1};
};

TEST_F(EntrySelectionTest, TrucksLeaveADeadServer) {
  cluster_.crash_server(0, CrashKind::kPowerLoss);
  EXPECT_LE(measure_recovery(), 1.5);
}

TEST_F(EntrySelectionTest, TrucksLeaveAPausedServer) {
  cluster_.get_server(0).set_paused(true);
  EXPECT_LE(measure_recovery(), 1.5);
}

TEST_F(EntrySelectionTest, TrucksLeaveAServerThatReachesNoReplica) {
  cluster_.set_peer_links(0, LinkState::kDropping);
  EXPECT_LE(measure_recovery(), 1.5);
}

TEST_F(EntrySelectionTest, IdleTrucksLeaveADegradedServerAfterOneRedirectionEach) {
  cluster_.is_busy = false;
  cluster_.run_for(3s);
  const std::uint64_t session_count = cluster_.get_counters(0).session_count;
  ASSERT_GT(session_count, 0U);
  cluster_.get_peer_network().set_send_rate(0, 500);
  cluster_.run_for(4s);
  EXPECT_EQ(cluster_.get_counters(0).session_count, 0U);
  EXPECT_EQ(cluster_.get_node(0)->get_status().counters.redirection_count, session_count);
}

TEST(EvenOverloadTest, MovesUnderOnePercentOfTheTrucksInAMinute) {
  BusyCluster cluster({.truck_count = 150, .commit_check_probability = 0, .costs = kOverloadCosts},
                      3);
  const auto count_handshakes = [&] {
    std::uint64_t count = 0;
    for (std::size_t index = 0; index < 3; ++index) {
      count += cluster.get_counters(index).authenticated_session_count;
    }
    return count;
  };
  cluster.run_for(10s);
  const std::uint64_t handshake_count = count_handshakes();
  ASSERT_TRUE(cluster.run_for(1min));
  EXPECT_GT(cluster.get_server(0).get_cpu_time(), 1min);
  EXPECT_LT(100 * (count_handshakes() - handshake_count), cluster.get_shape().truck_count);
}

}  // namespace
}  // namespace haul::simulation
