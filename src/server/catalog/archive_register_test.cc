#include "server/catalog/archive_register.h"

#include <gtest/gtest.h>

#include <vector>

#include "server/catalog/archive_report.h"

namespace haul::catalog {
namespace {

constexpr LocationHash kOld = 9;
constexpr LocationHash kNew = 2;

TEST(ArchiveRegisterTest, MergeIsCommutativeAndIdempotent) {
  const std::vector<ArchiveRegister> registers{{},
                                               {0, kOld, true, {0, RoundState::kPassed}},
                                               {1},
                                               {1, kOld},
                                               {1, kNew},
                                               {1, kNew, true, {1, RoundState::kPassed}},
                                               {1, kNew, false, {2}}};
  for (const ArchiveRegister& left : registers) {
    for (const ArchiveRegister& right : registers) {
      const ArchiveRegister merged = merge_registers(left, right);
      EXPECT_EQ(merged, merge_registers(right, left));
      EXPECT_EQ(merged, merge_registers(merged, left));
    }
  }
}

TEST(ArchiveRegisterTest, MajorityResolvesTwoLocationsWithoutConfirmingEither) {
  const ArchiveRegister conflict = merge_registers({0, kOld, true}, {0, kNew, true});
  std::vector<ArchiveAnnouncement> voters{{conflict, kNew}, {conflict, kOld}, {}};
  EXPECT_EQ(advance_register(voters[0], voters, 1).location, 0U);
  voters[2].configured_location = kNew;
  EXPECT_EQ(advance_register(voters[0], voters, 1), (ArchiveRegister{1, kNew}));
  EXPECT_EQ(advance_register(voters[1], voters, 1).location, 0U);
}

TEST(ArchiveRegisterTest, RoundEndsOnlyWithEveryPassOfThatRoundAndMap) {
  const ArchiveRegister moved{1, kNew, false, {1}};
  const ArchiveAnnouncement passed{moved, kNew, {7}};
  const auto advance_with = [&](const ArchiveAnnouncement& third) {
    return advance_register(passed, std::vector{passed, passed, third}, 7);
  };
  EXPECT_EQ(advance_with({moved, kNew}), moved);
  EXPECT_EQ(advance_with({moved, kNew, {6}}), moved);
  EXPECT_EQ(advance_with({{1, kNew}, kNew, {7}}), moved);
  EXPECT_EQ(advance_with({moved, kNew, {7, true}}),
            (ArchiveRegister{1, kNew, false, {1, RoundState::kFailed}}));
  EXPECT_EQ(advance_with(passed), (ArchiveRegister{1, kNew, true, {1, RoundState::kPassed}}));
}

TEST(ArchiveRegisterTest, MoveNeedsEveryMemberAndSupersedesEachRegister) {
  std::vector<MemberReport> members{{"a", ArchiveReport{{0, kOld, true}, kNew}}, {"b"}};
  EXPECT_FALSE(plan_move(members));
  members[1].report = ArchiveReport{{3, kOld, true}, kOld};
  EXPECT_FALSE(plan_move(members));
  members[1].report->configured_location = kNew;
  EXPECT_FALSE(plan_verification(members, false));
  const ArchiveRegister moved = plan_move(members).value();
  EXPECT_EQ(moved, (ArchiveRegister{4, kNew}));
  members[0].report->archive_register = moved;
  EXPECT_EQ(plan_move(members).value(), moved);
  EXPECT_EQ(plan_verification(members, true).value(),
            (ArchiveRegister{4, kNew, true, {.number = 1, .accepts_loss = true}}));
}

}  // namespace
}  // namespace haul::catalog
