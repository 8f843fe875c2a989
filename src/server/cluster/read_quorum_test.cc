#include "server/cluster/quorum.h"

#include <gtest/gtest.h>

namespace haul::cluster {
namespace {

constexpr std::uint64_t kSize = 100;

class QuorumTest : public ::testing::Test {
 protected:
  void add_reply(std::size_t rank, CopyStatus copy) {
    quorum_.add_reply(rank, {.copy = std::move(copy),
                             .reply_number = ++reply_count_,
                             .is_current = true,
                             .may_commit = true,
                             .incarnations = {1, 2, 3}});
  }

  static CopyStatus make_completed_copy(std::uint64_t held_size, bool is_unrepairable = false) {
    return {.state = {.generation = 1, .completion_sequence = 1},
            .held_size = held_size,
            .required_size = is_unrepairable ? held_size : kSize,
            .is_verified = held_size == kSize,
            .is_unrepairable = is_unrepairable};
  }

  Quorum quorum_;
  std::uint64_t reply_count_ = 0;
};

TEST_F(QuorumTest, CompletionThatOvertakesItsBytesIsNotSettled) {
  for (std::size_t rank = 0; rank < kReplicaCount; ++rank) add_reply(rank, {});
  add_reply(0, make_completed_copy(kSize));
  add_reply(1, make_completed_copy(0));
  EXPECT_FALSE(quorum_.is_settled());
  add_reply(1, make_completed_copy(kSize));
  EXPECT_TRUE(quorum_.is_settled());
  EXPECT_TRUE(quorum_.get_committed().is_verified);
}

TEST_F(QuorumTest, LossIsSettledOnlyAfterAllThreeReplicasReportIt) {
  add_reply(0, make_completed_copy(0, /*is_unrepairable=*/true));
  add_reply(1, make_completed_copy(0, /*is_unrepairable=*/true));
  EXPECT_FALSE(quorum_.is_settled());
  add_reply(2, make_completed_copy(0));
  EXPECT_FALSE(quorum_.is_settled());
  add_reply(2, make_completed_copy(0, /*is_unrepairable=*/true));
  EXPECT_TRUE(quorum_.is_settled());
  EXPECT_FALSE(quorum_.get_committed().is_verified);
}

}  // namespace
}  // namespace haul::cluster
