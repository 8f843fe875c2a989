#include <gmock/gmock.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using ::testing::HasSubstr;

const Error kRebuildError{ErrorCause::kUnavailable, "the server is rebuilding its index"};

TEST(RebuildNoticesTest, EveryServerIsUnavailableUntilTheRebuildEnds) {
  TestCluster cluster({.server_count = 6});
  const TestFile file = make_test_file("file", 1000);
  cluster.get_store(0).set_unavailable(kRebuildError);
  cluster.run_for(1s);
  for (std::size_t entry = 0; entry < 6; ++entry) {
    EXPECT_TRUE(has_error(cluster.read_file(entry, file), ErrorCause::kUnavailable));
    EXPECT_TRUE(has_error(cluster.list_uploads(entry), ErrorCause::kUnavailable));
    EXPECT_TRUE(has_error(cluster.remove_file(entry, file), ErrorCause::kUnavailable));
    EXPECT_THAT(
        cluster.upload_file(entry, file).failure.value_or(storage::FailedReply()).error.message,
        HasSubstr("rebuilding"));
    EXPECT_THAT(cluster.get_node(entry).get_status().rebuild_cause, HasSubstr("rebuilding"));
  }
  cluster.get_store(0).set_unavailable(std::nullopt);
  cluster.run_for(1s);
  for (std::size_t entry = 0; entry < 6; ++entry) {
    EXPECT_TRUE(has_error(cluster.read_file(entry, file), ErrorCause::kNotFound));
  }
  EXPECT_TRUE(cluster.upload_file(1, file).is_completed);
}

TEST(RebuildNoticesTest, ACrashOfTheRebuildingServerDoesNotEndTheRebuild) {
  TestCluster cluster;
  const TestFile file = make_test_file("file", 1000);
  cluster.get_store(0).set_unavailable(kRebuildError);
  cluster.run_for(1s);
  cluster.cut_power(0);
  cluster.run_for(1min);
  EXPECT_TRUE(has_error(cluster.read_file(1, file), ErrorCause::kUnavailable));
  cluster.start_server(0);
  cluster.run_for(1s);
  EXPECT_TRUE(has_error(cluster.read_file(1, file), ErrorCause::kNotFound));
}

}  // namespace
}  // namespace haul::cluster::testing
