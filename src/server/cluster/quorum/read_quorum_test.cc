#include "server/cluster/quorum/read_quorum.h"

#include <gtest/gtest.h>

#include "server/storage/testing/test_upload.h"

namespace haul::cluster {
namespace {

constexpr QuorumEligibility kCurrent{true, true, 1, 2, 3};

CopyStatus make_copy(std::uint64_t stored_size) {
  return {storage::testing::make_test_file("file", 100).make_complete_state(), stored_size, 100};
}

TEST(ReadQuorumTest, CompletionThatOvertakesItsBytesIsNotCommitted) {
  ReadQuorum quorum(3, 3);
  quorum.add_reply(0, kCurrent, make_copy(100));
  quorum.add_reply(1, kCurrent, make_copy(40));
  EXPECT_FALSE(quorum.find_committed_version(/*needs_bytes=*/true));
  EXPECT_EQ(quorum.get_target_size(), 100U);
  quorum.add_reply(1, kCurrent, make_copy(100));
  EXPECT_TRUE(quorum.find_committed_version(true).value().state.is_complete());
}

TEST(ReadQuorumTest, OnlyEverySourceProvesThatASizeWasNeverCommitted) {
  ReadQuorum quorum(3, 4);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    quorum.add_reply(rank, kCurrent, make_copy(40));
    EXPECT_FALSE(quorum.find_committed_version(/*needs_bytes=*/true));
  }
  quorum.add_reply(3, {}, make_copy(0));
  const CommittedVersion version = quorum.find_committed_version(true).value();
  EXPECT_EQ(version.size, 40U);
  EXPECT_FALSE(version.state.is_complete());
}

TEST(ReadQuorumTest, RepliesThatNameDifferentIncarnationsDoNotCountTogether) {
  ReadQuorum quorum(3, 3);
  quorum.add_reply(0, kCurrent, make_copy(100));
  quorum.add_reply(1, {true, true, 9, 2, 3}, make_copy(100));
  EXPECT_FALSE(quorum.is_committed(make_copy(100).state));
}

}  // namespace
}  // namespace haul::cluster
