#include "server/service/shard_directory.h"

#include <gtest/gtest.h>

namespace haul::server {
namespace {

TEST(ShardDirectoryTest, KeepsATruckOnTheShardOfItsFirstSessionUntilItHasNone) {
  ShardDirectory directory(3);
  ShardDirectory::Entry& first = *directory.add_session("truck", 1).entry;
  const ShardDirectory::Assignment second = directory.add_session("truck", 2);
  EXPECT_EQ(second.entry->second.shard_index, 1U);
  EXPECT_EQ(second.other_session_count, 0U);
  EXPECT_EQ(directory.add_session("other", 0).other_session_count, 2U);

  directory.remove_session(first);
  ShardDirectory::Entry& third = *directory.add_session("truck", 0).entry;
  EXPECT_EQ(third.second.shard_index, 1U);
  directory.remove_session(*second.entry);
  directory.remove_session(third);
  EXPECT_EQ(directory.add_session("truck", 2).entry->second.shard_index, 2U);
}

}  // namespace
}  // namespace haul::server
