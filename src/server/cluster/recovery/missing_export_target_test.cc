// A member whose configuration lacks the [export] table of the others.
#include <gmock/gmock.h>

#include "server/catalog/policy.h"
#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

class MissingExportTargetTest : public ::testing::Test {
 protected:
  void restart_without_target(std::size_t index) {
    cluster_.cut_power(index);
    cluster_.start_server(index);
    cluster_.get_node(index).set_archive(nullptr);
  }

  Expected<catalog::HoldResult> add_hold(std::size_t index) {
    return cluster_.wait_for_result<catalog::HoldResult>([&](auto callback) {
      cluster_.get_node(index).get_policy().add_hold({"case", "truck"}, callback);
    });
  }

  const std::shared_ptr<TestArchiveContent> archive_ = std::make_shared<TestArchiveContent>();
  TestCluster cluster_{{.archive = archive_}};
};

TEST_F(MissingExportTargetTest, ItRefusesAHoldUntilNoMemberHasATarget) {
  restart_without_target(0);
  ASSERT_TRUE(cluster_.wait_for_catch_up(0));
  EXPECT_TRUE(has_error(add_hold(0), ErrorCause::kUnavailable));
  EXPECT_THAT(cluster_.get_node(0).get_status().export_failure, ::testing::HasSubstr("[export]"));
  EXPECT_TRUE(cluster_.upload_file(0, make_test_file("file", 1000)).is_completed);
  for (const std::size_t index : {1, 2}) {
    restart_without_target(index);
    ASSERT_TRUE(cluster_.wait_for_catch_up(index));
  }
  cluster_.run_for(5s);
  EXPECT_TRUE(add_hold(0));
}

TEST_F(MissingExportTargetTest, ItsBackupDoesNotSpareTheOthersTheArchive) {
  archive_->is_down = true;
  cluster_.get_node_config().may_be_restored = true;
  for (const std::size_t index : {0, 1, 2}) cluster_.cut_power(index);
  for (const std::size_t index : {0, 1, 2}) cluster_.start_server(index);
  for (const std::size_t index : {0, 1}) cluster_.get_node(index).set_archive(nullptr);
  cluster_.run_for(30s);
  for (const std::size_t index : {0, 1, 2})
    EXPECT_TRUE(has_error(cluster_.list_uploads(index), ErrorCause::kUnavailable)) << index;
}

}  // namespace
}  // namespace haul::cluster::testing
