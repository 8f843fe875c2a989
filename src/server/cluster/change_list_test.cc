#include <map>

#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster {
namespace {

using testing::make_test_file;
using testing::TestCluster;

catalog::ListPage list_changes(TestCluster& cluster, std::size_t entry,
                               std::map<ServerId, catalog::ChangePosition>& positions) {
  catalog::ListQuery query{.changed_since = std::vector<catalog::ChangePosition>()};
  for (const auto& [server, position] : positions) query.changed_since->push_back(position);
  catalog::ListPage page =
      cluster
          .wait_for_result<catalog::ListPage>([&](auto callback) {
            cluster.get_node(entry).get_catalog().list_uploads(query, callback);
          })
          .value();
  for (const catalog::ChangePosition& position : page.positions)
    positions[position.server_id] = position;
  return page;
}

TEST(ChangeListTest, ACompletionThatOneReplicaStoredLongAgoIsListedWhenItCommits) {
  TestCluster cluster;
  std::map<ServerId, catalog::ChangePosition> positions;
  const auto file = make_test_file("late", 1000);
  cluster.isolate_servers({0});
  cluster.append_range(cluster.open_writer(0, file), file, 0, 1000);
  cluster.run_for(1min);
  ASSERT_GT(cluster.find_record(0, file).copy.get_stored_size(), 0U);
  EXPECT_TRUE(list_changes(cluster, 1, positions).entries.empty());
  EXPECT_EQ(positions.size(), 2U);
  cluster.isolate_servers({});
  ASSERT_TRUE(cluster.upload_file(1, file).is_completed);
  cluster.run_for(1min);
  EXPECT_TRUE(list_changes(cluster, 1, positions).entries.at(0).is_complete());
  EXPECT_TRUE(list_changes(cluster, 2, positions).entries.empty());
}

TEST(ChangeListTest, AChangeOnOneReplicaListsTheCommittedState) {
  TestCluster cluster;
  std::map<ServerId, catalog::ChangePosition> positions;
  const auto file = make_test_file("clip", 1000);
  ASSERT_TRUE(cluster.upload_file(0, file).is_completed);
  cluster.run_for(1min);
  list_changes(cluster, 0, positions);
  for (std::size_t index = 0; index < 3; ++index) {
    auto without_one = positions;
    without_one.erase(std::next(without_one.begin(), static_cast<std::ptrdiff_t>(index)));
    EXPECT_TRUE(list_changes(cluster, 0, without_one).entries.at(0).is_complete());
  }
}

}  // namespace

}  // namespace haul::cluster
