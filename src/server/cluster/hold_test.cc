// Holds against a deletion that only the index has decided.
#include <gtest/gtest.h>

#include "server/catalog/policy.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

// One saved file, and an entry server that is none of its replicas.
class ForwardedDeletionTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
    cluster_.run_for(1s);
    replicas_ = cluster_.get_replicas(file_.key.truck);
    while (std::ranges::count(replicas_, entry_server_) > 0) ++entry_server_;
  }

  TestCluster cluster_{{.server_count = 4}};
  const TestFile file_ = make_test_file("file", 2'000);
  std::vector<std::size_t> replicas_;
  std::size_t entry_server_ = 0;
};

// journal/bugs/delayed_tombstone_ignores_hold_after_restore.md
class DelayedTombstoneTest : public ForwardedDeletionTest,
                             public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(RestoresReplicas, DelayedTombstoneTest, ::testing::Bool());

TEST_P(DelayedTombstoneTest, HoldEitherProtectsOrReportsTheVersion) {
  const std::array images{cluster_.get_disk(replicas_[0]).take_snapshot(),
                          cluster_.get_disk(replicas_[1]).take_snapshot(),
                          cluster_.get_disk(replicas_[2]).take_snapshot()};

  bool has_sent_tombstone = false;
  cluster_.set_filter([&](std::size_t, std::size_t, const PeerMessage& message) {
    const auto* sync = std::get_if<SyncRequest>(&message.body);
    const bool is_tombstone = sync != nullptr && sync->state.is_removed();
    has_sent_tombstone |= is_tombstone;
    return !is_tombstone;
  });
  cluster_.get_node(entry_server_)
      .get_catalog()
      .remove_versions({{file_.key.truck, file_.key.name}}, [](const auto&) {});
  ASSERT_TRUE(cluster_.run_until([&] { return has_sent_tombstone; }));
  if (GetParam()) {
    for (std::size_t rank = 0; rank < replicas_.size(); ++rank) {
      cluster_.cut_power(replicas_[rank]);
      cluster_.get_disk(replicas_[rank]).restore_snapshot(*images[rank]);
    }
    for (const std::size_t index : replicas_) cluster_.start_server(index);
    for (const std::size_t index : replicas_) ASSERT_TRUE(cluster_.wait_for_catch_up(index));
  }
  const auto hold = cluster_.wait_for_result<catalog::HoldResult>([&](auto callback) {
    cluster_.get_node(replicas_[0]).get_policy().add_hold({"case", file_.key.truck}, callback);
  });
  cluster_.set_filter({});
  cluster_.run_for(1min);

  const bool is_protected = hold && hold->version_count == 1;
  EXPECT_EQ(cluster_.read_file(replicas_[0], file_).has_value(), is_protected);
}

TEST_F(ForwardedDeletionTest, NextReplicaContinuesAfterTheExecutorHasCrashed) {
  std::optional<std::size_t> executor;
  cluster_.set_filter([&](std::size_t from, std::size_t, const PeerMessage& message) {
    const auto* sync = std::get_if<SyncRequest>(&message.body);
    if (sync == nullptr || !sync->state.is_being_removed()) return true;
    executor = from;
    return false;
  });
  std::optional<bool> has_succeeded;
  cluster_.get_node(entry_server_)
      .get_catalog()
      .remove_versions({{file_.key.truck, file_.key.name}},
                       [&](const auto& result) { has_succeeded = result.has_value(); });
  ASSERT_TRUE(cluster_.run_until([&] { return executor.has_value(); }));
  ASSERT_NE(executor, entry_server_);
  cluster_.cut_power(executor.value());
  cluster_.set_filter({});
  ASSERT_TRUE(cluster_.run_until([&] { return has_succeeded.has_value(); }));
  EXPECT_EQ(has_succeeded, true);
  EXPECT_FALSE(cluster_.read_file(entry_server_, file_));
}

TEST_F(ForwardedDeletionTest, DelayedRemovalCoversNoLaterUpload) {
  const auto remove_versions = [&](const catalog::RemoveQuery& query) {
    return cluster_.wait_for_result<catalog::RemoveResult>([&](auto callback) {
      cluster_.get_node(entry_server_).get_catalog().remove_versions(query, callback);
    });
  };
  const catalog::VersionFilter filter{file_.key.truck, file_.key.name};
  const auto dry_run = remove_versions({.filter = filter, .is_dry_run = true});
  ASSERT_TRUE(cluster_.read_file(entry_server_, file_));
  const catalog::RemoveQuery query{.filter = filter,
                                   .max_attempt_sequence = dry_run.value().max_attempt_sequence};
  ASSERT_TRUE(remove_versions(query));
  ASSERT_TRUE(cluster_.upload_file(0, file_).is_completed);
  EXPECT_FALSE(remove_versions(query));
  EXPECT_TRUE(cluster_.read_file(entry_server_, file_));
}

}  // namespace
}  // namespace haul::cluster::testing
