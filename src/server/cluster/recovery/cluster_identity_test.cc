#include <gmock/gmock.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using ::testing::HasSubstr;

TEST(ClusterIdentityTest, EmptyDiskTakesTheIdAndTheMapFromItsPeers) {
  TestCluster cluster;
  const std::optional<ClusterId> id = cluster.get_node(1).get_cluster_id();
  ASSERT_TRUE(id);
  for (const bool knows_map : {true, false}) {
    cluster.wipe_server(0, knows_map);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_node(0).get_status().unready_cause, "");
    EXPECT_EQ(cluster.get_node(0).get_cluster_id(), id);
  }
}

TEST(ClusterIdentityTest, DiskOfAnotherClusterChangesNothingAndAnswersNothing) {
  TestCluster other({.seed = 2});
  ASSERT_TRUE(other.upload_file(0, make_test_file("foreign", 10)).is_completed);
  ClusterMap later_map = other.get_map();
  ++later_map.version;
  other.publish_map(later_map);
  other.run_for(1s);

  TestCluster cluster;
  const TestFile file = make_test_file("file", 10);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.cut_power(0);
  cluster.get_disk(0).restore_snapshot(*other.get_disk(0).take_snapshot());
  cluster.start_server(0);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.list_uploads(1).value().size(), 1U);
  EXPECT_EQ(cluster.get_node(1).get_status().map_version, 1U);
  EXPECT_TRUE(has_error(cluster.read_file(0, file), ErrorCause::kUnavailable));
  EXPECT_THAT(cluster.get_node(0).get_status().unready_cause, HasSubstr("cluster_id"));
  EXPECT_FALSE(cluster.get_node(0).get_report().is_alive);

  ClusterMap map = cluster.get_map();
  map.cluster_id = cluster.get_node(1).get_cluster_id();
  EXPECT_TRUE(has_error(cluster.get_node(0).update_map(map), ErrorCause::kWrongCluster));
  EXPECT_TRUE(cluster.get_node(1).update_map(map));
}

TEST(ClusterIdentityTest, NewClusterTakesAnotherArchivesIdOnlyForARebuild) {
  const auto archive = std::make_shared<TestArchiveContent>();
  archive->cluster_id = ClusterId{1, 2, 3};
  TestCluster cluster({.archive = archive});
  EXPECT_NE(cluster.get_node(2).get_cluster_id().value(), archive->cluster_id);
  for (std::size_t index = 0; index < 3; ++index) cluster.wipe_server(index);
  cluster.get_node(1).set_rebuilding(true);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node(2).get_cluster_id(), archive->cluster_id);
}

class ArchiveIdentityTest : public ::testing::Test {
 protected:
  // Without the origin of any map.
  static constexpr ClusterId kArchivedId{1, 2, 3};

  static void wipe_servers(TestCluster& cluster, std::size_t server_count) {
    for (std::size_t index = 0; index < server_count; ++index) cluster.wipe_server(index);
    cluster.run_for(3s);
  }

  const std::shared_ptr<TestArchiveContent> archive_ = std::make_shared<TestArchiveContent>();
};

TEST_F(ArchiveIdentityTest, ClusterFindsItsIdAmongOthersByItsOriginOrItsMembers) {
  archive_->other_clusters = {{{9}, {"other"}}};
  TestCluster cluster({.archive = archive_});
  archive_->cluster_id = cluster.get_node(0).get_cluster_id().value();
  wipe_servers(cluster, 3);
  EXPECT_EQ(cluster.get_node(2).get_cluster_id(), archive_->cluster_id);

  archive_->cluster_id = kArchivedId;
  archive_->member_tags = {"drained", cluster.get_node(0).get_member_tag()};
  wipe_servers(cluster, 3);
  EXPECT_THAT(cluster.get_node(0).get_status().unready_cause, HasSubstr("export.cluster_id"));
  for (const std::size_t index : {1, 2}) {
    archive_->member_tags.insert(cluster.get_node(index).get_member_tag());
  }
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_node(2).get_cluster_id(), kArchivedId);
}

TEST_F(ArchiveIdentityTest, SingleServerTakesOnlyASingleServersId) {
  TestCluster server({.server_count = 1, .archive = archive_});
  const std::string single_tag = server.get_node(0).get_member_tag();
  archive_->cluster_id = kArchivedId;
  for (const std::set<std::string>& tags : {std::set<std::string>(), {"member", single_tag}}) {
    archive_->member_tags = tags;
    wipe_servers(server, 1);
    EXPECT_EQ(server.get_node(0).get_cluster_id(), std::nullopt);
    EXPECT_THAT(server.get_node(0).get_status().unready_cause, HasSubstr("export.cluster_id"));
  }
  archive_->member_tags = {single_tag};
  server.run_for(3s);
  EXPECT_EQ(server.get_node(0).get_cluster_id(), kArchivedId);
}

TEST_F(ArchiveIdentityTest, SingleServerWithUploadsKeepsItsId) {
  TestCluster server({.server_count = 1, .archive = archive_});
  const ClusterId id = server.get_node(0).get_cluster_id().value();
  ASSERT_TRUE(server.upload_file(0, make_test_file("file", 10)).is_completed);
  archive_->cluster_id = kArchivedId;
  archive_->member_tags = {server.get_node(0).get_member_tag()};
  server.get_node(0).set_rebuilding(true);
  server.run_for(3s);
  EXPECT_EQ(server.get_node(0).get_cluster_id(), id);
}

TEST(RebuildTest, TellsUploadsToReopen) {
  TestCluster server({.server_count = 1});
  const TestFile file = make_test_file("file", 10);
  const ingest::WriterId running_writer = server.open_writer(0, file);
  server.run_for(100ms);
  server.get_node(0).set_rebuilding(true);
  server.append_range(running_writer, file, 0, 5);
  const auto should_reopen = [&](ingest::WriterId writer) {
    server.run_until([&] { return server.get_log(writer).is_ended(); });
    return server.get_log(writer).failure.value().should_reopen;
  };
  EXPECT_TRUE(should_reopen(running_writer));
  EXPECT_TRUE(should_reopen(server.send_request(0, ingest::ReserveRequest{"truck"})));
  server.run_for(1min);
  EXPECT_TRUE(should_reopen(server.open_writer(0, file)));
  EXPECT_FALSE(should_reopen(server.send_request(0, ingest::ReserveRequest{"truck"})));
}

TEST(RebuildTest, RefusedUploadsDoNotKeepTheirAdmission) {
  TestCluster server({.server_count = 1});
  server.get_node(0).set_rebuilding(true);
  for (int index = 0; index < 200; ++index) {
    server.open_writer(0, make_test_file(std::to_string(index), 10));
  }
  server.run_for(1s);
  server.get_node(0).set_rebuilding(false);
  EXPECT_TRUE(server.upload_file(0, make_test_file("file", 10)).is_completed);
}

TEST(RebuildTest, AMemberWithHistoryNeedsAQuorumOnlyForItsOwnTrucks) {
  using catalog::RestoreOutcome;
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", 10);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.run_for(1s);
  const std::vector<std::size_t> replicas = cluster.get_replicas(file.key.truck);
  const std::size_t other_index = 6 - replicas[0] - replicas[1] - replicas[2];
  UploadState state = cluster.find_record(replicas[0], file).state;
  const auto restore_state = [&](std::size_t index) {
    return cluster.wait_for_result<RestoreOutcome>(
        std::bind_front(&Node::restore_state, &cluster.get_node(index), file.key, state));
  };
  cluster.isolate_servers({replicas[1], replicas[2]});
  EXPECT_EQ(restore_state(replicas[0]), RestoreOutcome::kRestored);
  state = merge_states(state, state.make_tombstone(false));
  EXPECT_EQ(restore_state(other_index), RestoreOutcome::kRestored);
  EXPECT_FALSE(restore_state(replicas[0]));
  state.manifest = {.revision = 1, .number = 1, .stream = 7};
  EXPECT_EQ(restore_state(other_index), RestoreOutcome::kUncommitted);
  state.manifest->revision = 2;
  EXPECT_EQ(restore_state(replicas[0]), RestoreOutcome::kUncommitted);
  EXPECT_TRUE(includes_state(cluster.find_record(replicas[0], file).state, state));
  const auto restore_root = std::bind_front(&Node::restore_state, &cluster.get_node(replicas[0]),
                                            storage::make_root_key(file.key.truck),
                                            UploadState{.catalog_root = storage::CatalogRoot{1}});
  EXPECT_EQ(cluster.wait_for_result<RestoreOutcome>(restore_root), RestoreOutcome::kUncommitted);
  EXPECT_TRUE(cluster.get_store(replicas[0]).find_catalog_root(file.key.truck));
  cluster.get_node(other_index).set_rebuilding(true);
  EXPECT_FALSE(restore_state(other_index));
}

TEST(RebuildTest, AManifestOfFormat1KeepsAnEventThatADiskHasNotDelivered) {
  TestCluster cluster({.server_count = 4});
  const TestFile file = make_test_file("file", 0);
  UploadState state{.latest_attempt = {{1}, 1}, .seal = file.seal};
  state.completions = {{state.latest_attempt}};
  ASSERT_TRUE(cluster.wait_for_result<void>(
      std::bind_front(&Node::commit_state, &cluster.get_node(0), file.key, state)));
  cluster.run_for(1s);
  state.completions.back().is_notified = true;
  for (std::size_t index = 0; index < 8; ++index) {
    Node& node = cluster.get_node(index % 4);
    node.set_rebuilding(index >= 4);
    EXPECT_TRUE(cluster.wait_for_result<catalog::RestoreOutcome>(
        std::bind_front(&Node::restore_state, &node, file.key, state)));
  }
  for (const std::size_t index : cluster.get_replicas(file.key.truck)) {
    EXPECT_FALSE(cluster.find_record(index, file).state.completions.at(0).is_notified);
  }
}

TEST(RebuildTest, AReadWaitsForTheEndOfAnArchiveCheck) {
  const auto archive = std::make_shared<TestArchiveContent>();
  TestCluster cluster({.archive = archive});
  const TestFile file = make_test_file("file", 10);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  archive->is_down = true;
  for (std::size_t index = 0; index < 3; ++index) cluster.cut_power(index);
  for (std::size_t index = 0; index < 3; ++index) cluster.start_server(index);
  cluster.run_for(2s);
  archive->is_down = false;
  ASSERT_THAT(cluster.get_node(0).get_status().unready_cause, HasSubstr("manifests"));
  EXPECT_TRUE(cluster.read_file(0, file));
}

TEST(RebuildTest, SuspendsEveryServerUntilItHasFinished) {
  TestCluster cluster({.server_count = 5});
  const TestFile file = make_test_file("file", 10);
  cluster.get_node(4).set_rebuilding(true);
  cluster.run_for(10ms);
  cluster.isolate_servers({4});
  cluster.run_for(1min);
  for (std::size_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(has_error(cluster.read_file(index, file), ErrorCause::kUnavailable));
    EXPECT_FALSE(cluster.reserve_ordinal(index, {"truck"}));
    EXPECT_FALSE(cluster.upload_file(index, file).opened);
  }
  cluster.get_node(4).set_rebuilding(false);
  cluster.isolate_servers({});
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.upload_file(0, file).is_completed);
}

}  // namespace
}  // namespace haul::cluster::testing
