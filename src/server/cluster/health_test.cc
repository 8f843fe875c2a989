// Readiness, leases and the selection of entry servers.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class HealthTest : public ::testing::Test {
 protected:
  // Of 1,000 trucks that ask at once.
  std::size_t count_redirections(std::size_t index) {
    std::size_t count = 0;
    for (int truck = 0; truck < 1000; ++truck) {
      const ingest::Route route = cluster_.get_node(index).find_route(
          std::to_string(truck), ingest::SessionActivity::kBusy);
      if (!route.should_redirect) continue;
      ++count;
      EXPECT_NE(route.addresses.at(0), cluster_.make_entry(index).listen_address);
    }
    return count;
  }

  TestCluster cluster_{{.server_count = 4}};
};

TEST_F(HealthTest, ServerThatNoPeerReachesIsNeitherReadyNorAlive) {
  cluster_.isolate_servers({0});
  cluster_.run_for(5s);
  EXPECT_NE(cluster_.get_node(0).get_status().unready_cause, "");
  EXPECT_FALSE(cluster_.get_node(0).get_report().is_alive);
  EXPECT_TRUE(cluster_.get_node(1).get_report().is_alive);
  cluster_.isolate_servers({});
  cluster_.run_for(1s);
  EXPECT_TRUE(cluster_.get_node(0).get_report().is_alive);
}

TEST_F(HealthTest, ServerWhoseDiskFailsOrHangsIsNotAlive) {
  const std::vector<std::size_t> replicas = cluster_.get_replicas("truck");
  cluster_.get_disk(replicas[0]).get_conditions().sync_failure_probability = 1;
  cluster_.get_disk(replicas[1]).get_conditions().is_blocked = true;
  cluster_.upload_file(0, make_test_file("file", 0));
  cluster_.run_for(25s);
  EXPECT_FALSE(cluster_.get_node(replicas[0]).get_report().is_alive);
  EXPECT_FALSE(cluster_.get_node(replicas[1]).get_report().is_alive);
  EXPECT_TRUE(cluster_.get_node(replicas[2]).get_report().is_alive);
}

TEST_F(HealthTest, SlowServerRedirectsAtABoundedRateAndIsPreferredLast) {
  const std::size_t slow = cluster_.get_replicas("truck")[0];
  const std::size_t healthy = (slow + 1) % 4;
  cluster_.set_send_delay(slow, 300ms);
  cluster_.run_for(3s);
  EXPECT_GT(count_redirections(slow), 10U);
  EXPECT_EQ(count_redirections(slow), 0U);
  EXPECT_EQ(count_redirections(healthy), 0U);
  EXPECT_EQ(cluster_.get_node(healthy)
                .find_route("truck", ingest::SessionActivity::kIdle)
                .addresses.at(2),
            cluster_.make_entry(slow).listen_address);
  cluster_.set_send_delay(slow, 0ms);
  cluster_.run_for(30s);
  EXPECT_EQ(count_redirections(slow), 0U);
}

TEST_F(HealthTest, EvenlySlowClusterRedirectsNobody) {
  for (std::size_t index = 0; index < 4; ++index) cluster_.set_send_delay(index, 300ms);
  for (int count = 0; count < 100; ++count) {
    cluster_.run_for(250ms);
    for (std::size_t index = 0; index < 4; ++index)
      ASSERT_EQ(count_redirections(index), 0U) << count;
  }
}

TEST_F(HealthTest, CountsThePartitionsWithTwoReplicasDown) {
  cluster_.cut_power(0);
  cluster_.run_for(5s);
  EXPECT_EQ(cluster_.get_node(3).get_status().unavailable_partition_count, 0U);
  cluster_.cut_power(1);
  cluster_.run_for(5s);
  EXPECT_GT(cluster_.get_node(3).get_status().unavailable_partition_count, 0U);
}

TEST(MinorityHealthTest, ServerIsReadyOnlyWhileItReachesHalfOfTheServers) {
  TestCluster cluster({.server_count = 8});
  cluster.isolate_servers({0, 1, 2, 3});
  cluster.run_for(8s);
  EXPECT_EQ(cluster.get_node(0).get_status().unready_cause, "");

  TestCluster odd_cluster({.server_count = 7});
  odd_cluster.isolate_servers({0, 1, 2});
  odd_cluster.run_for(8s);
  EXPECT_NE(odd_cluster.get_node(0).get_status().unready_cause, "");
  EXPECT_TRUE(odd_cluster.get_node(0).get_report().is_alive);
  EXPECT_EQ(odd_cluster.get_node(3).get_status().unready_cause, "");
  odd_cluster.isolate_servers({});
  EXPECT_TRUE(odd_cluster.wait_for_catch_up(0));
}

}  // namespace
}  // namespace haul::cluster::testing
