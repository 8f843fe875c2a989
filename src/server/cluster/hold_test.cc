// Holds against a deletion that only the index has decided.
#include <gtest/gtest.h>

#include "server/catalog/policy.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

// journal/bugs/delayed_tombstone_ignores_hold_after_restore.md
class DelayedTombstoneTest : public ::testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(RestoresReplicas, DelayedTombstoneTest, ::testing::Bool());

TEST_P(DelayedTombstoneTest, HoldEitherProtectsOrReportsTheVersion) {
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", 2'000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.run_for(1s);
  const std::vector<std::size_t> replicas = cluster.get_replicas(file.key.truck);
  std::size_t entry_server = 0;
  while (std::ranges::count(replicas, entry_server) > 0) ++entry_server;
  const std::array images{cluster.get_disk(replicas[0]).take_snapshot(),
                          cluster.get_disk(replicas[1]).take_snapshot(),
                          cluster.get_disk(replicas[2]).take_snapshot()};

  bool has_sent_tombstone = false;
  cluster.set_filter([&](std::size_t, std::size_t, const PeerMessage& message) {
    const auto* sync = std::get_if<SyncRequest>(&message.body);
    const bool is_tombstone = sync != nullptr && sync->state.is_removed();
    has_sent_tombstone |= is_tombstone;
    return !is_tombstone;
  });
  cluster.get_node(entry_server)
      .get_catalog()
      .remove_versions({{file.key.truck, file.key.name}}, [](const auto&) {});
  ASSERT_TRUE(cluster.run_until([&] { return has_sent_tombstone; }));
  if (GetParam()) {
    for (std::size_t rank = 0; rank < replicas.size(); ++rank) {
      cluster.cut_power(replicas[rank]);
      cluster.get_disk(replicas[rank]).restore_snapshot(*images[rank]);
    }
    for (const std::size_t index : replicas) cluster.start_server(index);
    for (const std::size_t index : replicas) ASSERT_TRUE(cluster.wait_for_catch_up(index));
  }
  const auto hold = cluster.wait_for_result<catalog::HoldResult>([&](auto callback) {
    cluster.get_node(replicas[0]).get_policy().add_hold({"case", file.key.truck}, callback);
  });
  cluster.set_filter({});
  cluster.run_for(1min);

  const bool is_protected = hold && hold->version_count == 1;
  EXPECT_EQ(cluster.read_file(replicas[0], file).has_value(), is_protected);
}

TEST(ForwardedDeletionTest, NextReplicaContinuesAfterTheExecutorHasCrashed) {
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", 2'000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.run_for(1s);
  const std::vector<std::size_t> replicas = cluster.get_replicas(file.key.truck);
  std::size_t entry_server = 0;
  while (std::ranges::count(replicas, entry_server) > 0) ++entry_server;

  std::optional<std::size_t> executor;
  cluster.set_filter([&](std::size_t from, std::size_t, const PeerMessage& message) {
    const auto* sync = std::get_if<SyncRequest>(&message.body);
    if (sync == nullptr || !sync->state.is_being_removed()) return true;
    executor = from;
    return false;
  });
  std::optional<bool> has_succeeded;
  cluster.get_node(entry_server)
      .get_catalog()
      .remove_versions({{file.key.truck, file.key.name}},
                       [&](const auto& result) { has_succeeded = result.has_value(); });
  ASSERT_TRUE(cluster.run_until([&] { return executor.has_value(); }));
  ASSERT_NE(executor, entry_server);
  cluster.cut_power(executor.value());
  cluster.set_filter({});
  ASSERT_TRUE(cluster.run_until([&] { return has_succeeded.has_value(); }));
  EXPECT_EQ(has_succeeded, true);
  EXPECT_FALSE(cluster.read_file(entry_server, file));
}

}  // namespace
}  // namespace haul::cluster::testing
