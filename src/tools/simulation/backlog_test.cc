// Many trucks get files at once, behind the link of one server.
#include <gtest/gtest.h>

#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {
namespace {

class BacklogTest : public testing::Test {
 protected:
  void connect_trucks(std::size_t truck_count, double truck_rate_mbit) {
    cluster_ = std::make_unique<SimulatedCluster>(ClusterShape{.member_count = 1,
                                                               .truck_count = truck_count,
                                                               .truck_rate_mbit = truck_rate_mbit,
                                                               .truck_rtt = 55ms,
                                                               .commit_check_probability = 0});
    for (std::size_t index = 0; index < truck_count; ++index) enqueue_file(index, 10);
    ASSERT_TRUE(cluster_->run_for(2s));
  }

  void enqueue_file(std::size_t truck_index, std::uint64_t size) {
    ++file_count_;
    cluster_->get_truck(truck_index)
        .enqueue_file(
            cluster_->create_file(truck_index, std::to_string(file_count_), size, file_count_));
  }

  // Returns the seconds from the first file's arrival until each truck has saved its file.
  std::vector<double> run_backlog(const std::vector<std::uint64_t>& sizes, Duration arrival_gap) {
    World& world = cluster_->get_world();
    const TimePoint start_time = world.get_time();
    std::vector<double> seconds(sizes.size());
    cluster_->set_completion_handler(
        [&](std::size_t index) { seconds[index] = to_seconds(world.get_time() - start_time); });
    for (std::size_t index = 0; index < sizes.size(); ++index) {
      enqueue_file(index, sizes[index]);
      cluster_->run_for(arrival_gap);
    }
    EXPECT_TRUE(cluster_->run_until(1min, [this] { return cluster_->are_trucks_idle(); }));
    return seconds;
  }

  std::unique_ptr<SimulatedCluster> cluster_;
  std::uint64_t file_count_ = 0;
};

class SaturatedLinkTest : public BacklogTest, public testing::WithParamInterface<int> {};

// The link needs 12.3 s for the payload.
TEST_P(SaturatedLinkTest, SmallFilesPassTheLargeOnesAndTheLinkStaysBusy) {
  constexpr std::size_t kTruckCount = 150;
  connect_trucks(kTruckCount, 50);
  cluster_->get_server(0).set_input_link(
      {.rate_mbit = 50, .max_delay = std::chrono::milliseconds(GetParam())});
  std::vector<std::uint64_t> sizes;
  for (std::size_t index = 0; index < kTruckCount; ++index)
    sizes.push_back(index % 2 == 0 ? 1'000'000 : 25'000);
  const std::vector<double> seconds = run_backlog(sizes, 13ms);
  std::size_t late_small_count = 0;
  for (std::size_t index = 1; index < kTruckCount; index += 2)
    late_small_count += seconds[index] > 3.5 ? 1 : 0;
  EXPECT_LE(late_small_count, 2U);
  EXPECT_LT(std::ranges::max(seconds), 1.4 * 12.3);
}

INSTANTIATE_TEST_SUITE_P(QueueMilliseconds, SaturatedLinkTest, testing::Values(30, 2000));

TEST_F(BacklogTest, TheLossAndTheQueuesOfTheTrucksOwnLinksCauseNoLimit) {
  constexpr std::size_t kTruckCount = 100;
  connect_trucks(kTruckCount, 0.5);
  cluster_->get_server(0).set_input_link({.rate_mbit = 10'000}, /*loss_probability=*/0.08);
  const std::vector<double> seconds =
      run_backlog(std::vector<std::uint64_t>(kTruckCount, 400'000), 10ms);
  EXPECT_EQ(cluster_->get_server(0).get_upload_server()->get_counters().preemption_count, 0U);
  EXPECT_LT(std::ranges::max(seconds), 12);
}

}  // namespace
}  // namespace haul::simulation
