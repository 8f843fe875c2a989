// Backups that precede a handoff, and foreign data directories.
#include <gmock/gmock.h>

#include "server/catalog/policy.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using ::testing::HasSubstr;

// Servers 0 to 2 are backed up, and then hand every partition over to servers 3 to 5. The
// parameter adds an archive, to which nothing is exported.
class RestoreAcrossGrowthTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    for (const TestFile* file : {&clip_, &empty_, &removed_})
      ASSERT_TRUE(cluster_.upload_file(0, *file).is_completed);
    ASSERT_TRUE(cluster_.remove_file(0, removed_));
    ASSERT_TRUE(cluster_.wait_for_result<catalog::HoldResult>([&](auto callback) {
      cluster_.get_node(0).get_policy().add_hold({"case", clip_.key.truck}, callback);
    }));
    cluster_.run_for(3s);
    for (std::size_t index = 0; index < 3; ++index)
      backups_.push_back(cluster_.get_disk(index).take_snapshot());
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_.publish_map(add_server(cluster_.get_map(), cluster_.make_entry(index + 3)).value());
      ASSERT_TRUE(cluster_.run_handoff());
      cluster_.publish_map(
          drain_server(cluster_.get_map(), cluster_.make_entry(index).name, false).value());
      ASSERT_TRUE(cluster_.run_handoff());
    }
    ClusterMap map = cluster_.get_map();
    map.cluster_id = cluster_.get_node(0).get_cluster_id();
    cluster_.publish_map(map);
    cluster_.get_node_config().may_be_restored = true;
    for (std::size_t index = 0; index < 6; ++index) {
      cluster_.cut_power(index);
      index < 3 ? cluster_.get_disk(index).restore_snapshot(*backups_[index])
                : cluster_.get_disk(index).wipe();
    }
  }

  void start_servers(std::initializer_list<std::size_t> indexes) {
    for (const std::size_t index : indexes) cluster_.start_server(index);
  }

  Expected<std::vector<catalog::Hold>> list_holds() {
    return cluster_.wait_for_result<std::vector<catalog::Hold>>(
        [&](auto callback) { cluster_.get_node(3).get_policy().list_holds(callback); });
  }

  void expect_restored_records() {
    for (const std::size_t index : {3, 4, 5}) {
      ASSERT_TRUE(cluster_.wait_for_catch_up(index))
          << cluster_.get_node(index).get_status().unready_cause;
    }
    EXPECT_EQ(list_holds().value().size(), 1U);
    EXPECT_TRUE(is_content(cluster_.read_file(3, clip_), clip_));
    EXPECT_TRUE(is_content(cluster_.read_file(3, empty_), empty_));
    cluster_.run_for(5s);
    EXPECT_TRUE(cluster_.find_record(3, removed_).state.is_removed());
    EXPECT_EQ(cluster_.find_record(0, removed_).state, UploadState());
  }

  TestCluster cluster_{{.server_count = 3,
                        .spare_count = 3,
                        .archive = GetParam() ? std::make_shared<TestArchiveContent>() : nullptr}};
  const TestFile clip_ = make_test_file("clip", 20'000);
  const TestFile empty_ = make_test_file("empty", 0);
  const TestFile removed_ = make_test_file("removed", 1'000);
  std::vector<std::shared_ptr<const storage::DiskImage>> backups_;
};

TEST_P(RestoreAcrossGrowthTest, RecordsWithoutBytesReachTheNewReplicas) {
  start_servers({0, 1, 2, 3, 4, 5});
  expect_restored_records();
}

TEST_P(RestoreAcrossGrowthTest, NothingIsAbsentUntilEveryServerHasHandedOverItsRecords) {
  // With an archive, only those drained servers are awaited that answer. These deliver no record.
  if (GetParam()) {
    cluster_.set_filter([](std::size_t from, std::size_t, const PeerMessage& message) {
      return from >= 3 || !std::holds_alternative<SyncRequest>(message.body);
    });
    start_servers({0, 1, 2});
  }
  start_servers({3, 4, 5});
  for (int start_count = 1; start_count <= 2; ++start_count) {
    cluster_.run_for(30s);
    EXPECT_TRUE(has_error(cluster_.read_file(3, clip_), ErrorCause::kUnavailable));
    EXPECT_TRUE(has_error(cluster_.list_uploads(3), ErrorCause::kUnavailable));
    EXPECT_TRUE(has_error(list_holds(), ErrorCause::kUnavailable));
    EXPECT_FALSE(cluster_.reserve_ordinal(3, {.truck = removed_.key.truck, .name = "removed"}));
    EXPECT_THAT(cluster_.get_node(3).get_status().unready_cause,
                HasSubstr("server-0, server-1, server-2;"));
    for (const std::size_t index : {3, 4, 5}) cluster_.cut_power(index);
    start_servers({3, 4, 5});
  }
  if (GetParam()) {
    cluster_.set_filter(nullptr);
    cluster_.run_for(1min);  // The audits' backoff has grown.
  } else {
    start_servers({0, 1, 2});
  }
  expect_restored_records();
}

INSTANTIATE_TEST_SUITE_P(Archive, RestoreAcrossGrowthTest, ::testing::Bool());

TEST(FirstStartTest, ANewClusterAwaitsNoRecordOfAMemberThatNeverStarted) {
  TestCluster cluster({.server_count = 5});
  ClusterMap map = cluster.get_map();
  map.cluster_id = cluster.get_node(0).get_cluster_id();
  cluster.publish_map(map);
  for (const std::size_t index : {0, 1, 2, 3, 4}) cluster.cut_power(index);
  for (const std::size_t index : {0, 1, 2, 3}) cluster.wipe_server(index);
  cluster.run_for(10s);
  cluster.publish_map(drain_server(map, "server-4", /*is_lost=*/true).value());
  // One of them is no replica, and so cannot hand its records over during the handoff.
  for (const std::size_t index : {0, 1, 2, 3}) {
    ASSERT_TRUE(cluster.merge_state(index, storage::make_reservation_key("truck", "name"),
                                    {.reserved_ordinal = cluster.take_ordinal()}));
  }
  ASSERT_TRUE(cluster.run_handoff());
  EXPECT_TRUE(cluster.wait_for_catch_up(0)) << cluster.get_node(0).get_status().unready_cause;
}

class SingleServerDirectoryTest : public ::testing::Test {
 protected:
  Expected<std::unique_ptr<Node>> join_cluster(bool has_documents = false) {
    return Node::create({.name = "member", .has_documents = has_documents}, server_.get_store(0),
                        random_, server_.get_time(), [](ServerId, const PeerFrame&) {});
  }

  SeededRandom random_{1};
  TestCluster server_{{.server_count = 1}};
};

TEST_F(SingleServerDirectoryTest, RulesKeepItOutOfACluster) {
  ASSERT_TRUE(server_.wait_for_result<catalog::RetentionRules>([&](auto callback) {
    server_.get_node(0).get_policy().set_retention({{{"*", 5s}}}, std::nullopt, callback);
  }));
  EXPECT_TRUE(has_error(join_cluster(), ErrorCause::kInvalidArgument));
}

TEST_F(SingleServerDirectoryTest, ACatalogRootKeepsItOutOfACluster) {
  ASSERT_TRUE(server_.merge_state(0, storage::make_root_key("truck"),
                                  {.catalog_root = storage::CatalogRoot{.number = 1}}));
  EXPECT_TRUE(has_error(join_cluster(), ErrorCause::kInvalidArgument));
}

TEST_F(SingleServerDirectoryTest, OnlyAnUnusedOneJoinsACluster) {
  EXPECT_TRUE(has_error(join_cluster(/*has_documents=*/true), ErrorCause::kInvalidArgument));
  EXPECT_TRUE(join_cluster());
}

}  // namespace
}  // namespace haul::cluster::testing
