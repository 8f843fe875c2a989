// What replicas answer between their start and their read of the manifests, and their cursors.
#include <gmock/gmock.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using ::testing::Contains;
using ::testing::Pair;

class ArchiveCheckTest : public ::testing::Test {
 protected:
  void restart_servers(const std::vector<std::size_t>& indexes) {
    for (const std::size_t index : indexes) cluster_.cut_power(index);
    for (const std::size_t index : indexes) cluster_.start_server(index);
    cluster_.run_for(1s);
  }

  const std::shared_ptr<TestArchiveContent> archive_ = std::make_shared<TestArchiveContent>();
  TestCluster cluster_{{.archive = archive_}};
};

TEST_F(ArchiveCheckTest, APendingCheckStopsOnlyWhatNeedsHistory) {
  archive_->is_down = true;
  restart_servers({0, 1, 2});
  EXPECT_TRUE(cluster_.upload_file(0, make_test_file("of_an_agent", 10)).is_completed);
  EXPECT_TRUE(cluster_.reserve_ordinal(0, {.truck = "truck", .recorded_epoch = 1}));
  for (const char* name : {"", "name"}) {
    EXPECT_TRUE(has_error(cluster_.reserve_ordinal(0, {"truck", name}), ErrorCause::kUnavailable));
  }
  archive_->is_down = false;
  for (const char* name : {"", "name"}) EXPECT_TRUE(cluster_.reserve_ordinal(0, {"truck", name}));
}

TEST_F(ArchiveCheckTest, OneReplicaNeedsNoArchiveButTwoDo) {
  archive_->is_down = true;
  restart_servers({0});
  EXPECT_FALSE(cluster_.get_node(0).needs_archive_check());
  restart_servers({0, 1});
  EXPECT_TRUE(cluster_.get_node(0).needs_archive_check());
  EXPECT_TRUE(cluster_.upload_file(0, make_test_file("of_an_agent", 10)).is_completed);
}

TEST_F(ArchiveCheckTest, OnlyACheckedDiskStoresAnAnnouncement) {
  cluster_.get_node(0).announce_manifest({7, 1});
  cluster_.run_for(3s);
  archive_->is_down = true;
  restart_servers({1, 2});
  cluster_.get_node(0).announce_manifest({7, 2});
  cluster_.run_for(3s);
  EXPECT_THAT(cluster_.get_node(1).get_manifest_cursors(), Contains(Pair(7, 1)));
  archive_->is_down = false;
  cluster_.run_for(3s);
  EXPECT_THAT(cluster_.get_node(1).get_manifest_cursors(), Contains(Pair(7, 2)));
}

TEST_F(ArchiveCheckTest, ANewDiskReceivesTheCursorsOfFinishedStreams) {
  cluster_.get_node(0).announce_manifest({7, 5});
  cluster_.run_for(3s);
  cluster_.wipe_server(0);
  cluster_.run_for(5s);
  EXPECT_THAT(cluster_.get_node(0).get_manifest_cursors(), Contains(Pair(7, 5)));
}

}  // namespace
}  // namespace haul::cluster::testing
