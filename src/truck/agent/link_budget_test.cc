#include "truck/agent/link_budget.h"

#include <gmock/gmock.h>

namespace haul::agent {
namespace {

using mptcp::InterfaceUse;
using testing::ElementsAre;
using testing::Pair;

constexpr std::int64_t kDay = 86'400;
constexpr std::int64_t kFirstOfJanuary = 1'798'761'600;  // 2027.

LinkBudget make_budget(const std::vector<LinkUsage>& usage = {}) {
  LinkBudget budget(usage);
  budget.set_settings({{"modem", {.is_metered = true, .monthly_quota = 1000, .reset_day = 15}}});
  budget.set_time(kFirstOfJanuary);
  return budget;
}

TEST(LinkBudgetTest, PolicyFollowsMeteringAndQuota) {
  const std::vector<NetworkInterface> interfaces{{1, "modem"}, {2, "wifi"}};
  const auto wifi = Pair(2, InterfaceUse::kActive);
  LinkBudget budget = make_budget();
  const auto get_uses = [&](LinkPolicy policy) {
    return budget.make_policy(policy, interfaces).overrides;
  };
  budget.add_bytes("modem", 999);
  EXPECT_THAT(get_uses(LinkPolicy::kAny), ElementsAre(Pair(1, InterfaceUse::kActive), wifi));
  EXPECT_THAT(get_uses(LinkPolicy::kPreferUnmetered),
              ElementsAre(Pair(1, InterfaceUse::kBackup), wifi));
  EXPECT_THAT(get_uses(LinkPolicy::kUnmeteredOnly), ElementsAre(wifi));
  budget.add_bytes("modem", 1);
  EXPECT_THAT(get_uses(LinkPolicy::kAny), ElementsAre(wifi));
}

TEST(LinkBudgetTest, QuotaSurvivesARestartAndEndsOnTheResetDay) {
  LinkBudget first = make_budget();
  first.add_bytes("modem", 1000);
  LinkBudget second = make_budget(first.take_snapshot());
  second.set_time(kFirstOfJanuary + 14 * kDay - 1);
  EXPECT_TRUE(second.is_exhausted("modem"));
  second.set_time(kFirstOfJanuary + 14 * kDay);
  EXPECT_EQ(second.get_used_bytes("modem"), 0);
}

TEST(LinkBudgetTest, ClockThatJumpsAheadAndReturnsLosesNoByte) {
  LinkBudget budget = make_budget();
  budget.add_bytes("modem", 600);
  budget.set_time(kFirstOfJanuary + 200 * kDay);
  budget.add_bytes("modem", 300);
  budget.set_time(kFirstOfJanuary);
  EXPECT_EQ(budget.get_used_bytes("modem"), 900);
}

TEST(LinkBudgetTest, NeedsSavingAfterHalfAPercent) {
  LinkBudget budget = make_budget();
  budget.add_bytes("modem", 1'000'000);
  budget.take_snapshot();
  budget.add_bytes("wifi", 1'000'000);
  budget.add_bytes("modem", 5000);
  EXPECT_FALSE(budget.needs_saving());
  budget.add_bytes("modem", 100);
  EXPECT_TRUE(budget.needs_saving());
}

}  // namespace
}  // namespace haul::agent
