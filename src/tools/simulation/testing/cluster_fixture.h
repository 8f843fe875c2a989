// Scripted control of a simulated cluster.
#pragma once

#include <gmock/gmock.h>

#include "tools/simulation/cluster_audit.h"

namespace haul::simulation {

// One truck, whose replicas are first_, second_ and third_ in its order of preference. Every test
// ends with audit_cluster(), which also checks each answer that the test received.
class ClusterFixture : public testing::Test {
 protected:
  using Outcome = history::Outcome;

  explicit ClusterFixture(const ClusterShape& shape = {}) : cluster_(shape) {}

  void SetUp() override { ASSERT_TRUE(wait_until_healthy()); }
  void TearDown() override {
    cluster_.get_peer_network().heal_links();
    EXPECT_GT(audit_cluster(cluster_), 0U);
    EXPECT_THAT(cluster_.get_world().get_violations(), testing::IsEmpty());
  }

  bool wait_until_healthy() {
    return cluster_.run_until(60s, [&] { return cluster_.is_healthy(); });
  }
  bool wait_for_uploads(Duration timeout = 30s) {
    return cluster_.run_until(timeout, [&] { return cluster_.are_trucks_idle(); });
  }
  bool upload_file(const SeededFile& file) {
    cluster_.get_truck(0).enqueue_file(file);
    return wait_for_uploads();
  }
  void restart_server(std::size_t index, CrashKind kind) {
    cluster_.crash_server(index, kind);
    ASSERT_TRUE(cluster_.start_server(index));
  }
  void restore_disk(std::size_t index, const storage::DiskImage& image) {
    cluster_.crash_server(index, CrashKind::kKill);
    cluster_.get_server(index).get_disk().restore_snapshot(image);
    ASSERT_TRUE(cluster_.start_server(index));
  }
  void set_links_between(std::size_t left, std::size_t right, LinkState state) {
    cluster_.get_peer_network().set_link_state(left, right, state);
    cluster_.get_peer_network().set_link_state(right, left, state);
  }
  void isolate_server(std::size_t index, bool is_isolated) {
    cluster_.set_peer_links(index, is_isolated ? LinkState::kDropping : LinkState::kUp);
    cluster_.set_reachable_by_trucks(index, !is_isolated);
  }

  // `start` receives the completion handler of one operation.
  template <typename Start>
  Outcome await_outcome(Start start) {
    auto outcome = std::make_shared<std::optional<Outcome>>();
    start([outcome](Outcome value) { *outcome = value; });
    cluster_.run_until(20s, [&] { return outcome->has_value(); });
    return outcome->value_or(Outcome::kUnknown);
  }
  Outcome get_latest(std::size_t server_index, const std::string& name = "clip") {
    return await_outcome([&](auto done) {
      cluster_.get_operator().get_file(cluster_.get_server(server_index), {{"truck-0", name}},
                                       done);
    });
  }
  Outcome remove_file(std::size_t server_index, const SeededFile& file) {
    return await_outcome([&](auto done) {
      cluster_.get_operator().remove_files(cluster_.get_server(server_index), {make_filter(file)},
                                           done);
    });
  }
  void expect_latest(std::size_t server_index, const SeededFile& file) {
    ASSERT_EQ(get_latest(server_index), Outcome::kSucceeded);
    EXPECT_THAT(cluster_.get_world().get_history().gets.back().matching_upload_ids,
                testing::ElementsAre(to_hex(file.get_key().upload_id)));
  }
  void expect_latest_size(std::size_t server_index, std::uint64_t size,
                          const std::string& name = "clip") {
    ASSERT_EQ(get_latest(server_index, name), Outcome::kSucceeded);
    EXPECT_EQ(cluster_.get_world().get_history().gets.back().returned_size, size);
  }
  bool wait_for_eviction() {
    return cluster_.run_until(5min, [&] {
      return std::ranges::all_of(std::array{first_, second_, third_}, [&](std::size_t index) {
        return cluster_.get_server(index).get_store()->get_statistics().stored_bytes == 0;
      });
    }) && cluster_.run_for(1s);
  }

  SimulatedAgent& get_agent() { return cluster_.get_agents().front(); }
  InodePtr spool_file(Buffer content) {
    return get_agent().get_spool().create_file("clip", std::move(content));
  }
  static Buffer read_content(const SeededFile& file) {
    Buffer content(file.get_seal().size);
    file.read(0, content);
    return content;
  }

  SimulatedCluster cluster_;
  const std::size_t first_ = cluster_.list_servers_by_preference("truck-0")[0];
  const std::size_t second_ = cluster_.list_servers_by_preference("truck-0")[1];
  const std::size_t third_ = cluster_.list_servers_by_preference("truck-0")[2];
  const SeededFile& file_x_ = cluster_.create_file(0, "clip", 400'000, 1);
  const SeededFile& file_y_ = cluster_.create_file(0, "clip", 300'000, 2);
};

}  // namespace haul::simulation
