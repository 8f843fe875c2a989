#include "truck/agent/core/link_budget.h"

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

TEST(PreviousMonthTest, HasEveryDayOfThePreviousBillingMonth) {
  constexpr std::int64_t kFirstDay = 20'832;  // 2027-01-14.
  LinkBudget budget({});
  budget.set_settings({{"modem", {.reset_day = 15}}});
  for (std::int64_t day = kFirstDay; day < kFirstDay + 60; ++day) {
    budget.set_time(day * 86'400);
    budget.add_bytes("modem", 1);
  }
  EXPECT_EQ(budget.get_used_bytes("modem"), 28U);
  EXPECT_EQ(budget.get_previous_month_bytes("modem"), 31U);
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
  LinkBudget second = make_budget(first.take_snapshot(false));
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

TEST(LinkBudgetTest, ReserveIsLeftToTheHighestPriority) {
  LinkBudget budget({});
  budget.set_settings({{"modem", {.is_metered = true, .monthly_quota = 1000, .reserve = 100}}});
  const auto is_usable = [&](bool uses_reserve) {
    return !budget.make_policy(LinkPolicy::kAny, {{1, "modem"}}, uses_reserve).overrides.empty();
  };
  budget.add_bytes("modem", 899);
  EXPECT_TRUE(is_usable(false));
  budget.add_bytes("modem", 1);
  EXPECT_FALSE(is_usable(false));
  EXPECT_TRUE(is_usable(true));
  budget.add_bytes("modem", 100);
  EXPECT_FALSE(is_usable(true));
}

TEST(LinkBudgetTest, LinkFollowsItsHardwareThroughRenamesAndRestarts) {
  LinkBudget first = make_budget();
  first.set_devices({{"modem", "port-1"}, {"other", "port-2"}});
  LinkBudget second({}, first.get_bindings());
  second.set_settings({{"modem", first.get_settings("modem")}});
  second.set_devices({{"modem", "port-2"}, {"other", "port-1"}});
  EXPECT_EQ(second.get_link("other"), "modem");
  EXPECT_EQ(second.get_link("modem"), "other");
  second.set_devices({{"modem", "port-3"}, {"other", "port-1"}});
  EXPECT_EQ(second.get_link("modem"), "modem+");
  second.set_devices({{"modem", "replacement"}});
  EXPECT_EQ(second.get_link("modem"), "modem");
}

TEST(LinkBudgetTest, UnlistedModemIsMeteredOnceAnyLinkIs) {
  LinkBudget budget = make_budget();
  budget.set_devices({{"wwan1", "port-1", true}, {"wlan0", "port-2", false}});
  EXPECT_TRUE(budget.get_settings("wwan1").is_metered);
  EXPECT_FALSE(budget.get_settings("wlan0").is_metered);
  budget.set_settings({});
  EXPECT_FALSE(budget.get_settings("wwan1").is_metered);
}

// 1 MB/s, and a write that takes 60 ms.
TEST(LinkBudgetTest, PowerLossAtASteadyRateLosesNoByteAndAddsLittle) {
  const LinkSettingsMap settings{{"modem", {.is_metered = true}}};
  LinkBudget budget({});
  budget.set_settings(settings);
  std::vector<LinkUsage> stored_usage;
  std::vector<LinkUsage> written_usage;
  int write_count = 0;
  for (int step = 0, write_step = -5; step < 1000; ++step) {
    budget.add_bytes("modem", 20'000);
    if (step == write_step + 3) stored_usage = written_usage;
    if (budget.needs_saving() && step >= write_step + 5) {
      written_usage = budget.take_snapshot(false);
      write_step = step;
      ++write_count;
    }
    if (step < 10) continue;
    const std::uint64_t used_bytes = budget.get_used_bytes("modem");
    ASSERT_GE(LinkBudget(stored_usage).get_used_bytes("modem"), used_bytes) << "step=" << step;
    ASSERT_LT(LinkBudget(stored_usage).get_used_bytes("modem"), used_bytes + kMebibyte);
  }
  EXPECT_LT(write_count, 60);
  EXPECT_EQ(LinkBudget(budget.take_snapshot(true)).get_used_bytes("modem"), 20'000'000U);
}

TEST(LinkBudgetTest, AllowanceOfAnIdleLinkCoversItsHeartbeats) {
  LinkBudget budget({});
  budget.set_settings({{"modem", {.is_metered = true}}});
  budget.add_bytes("modem", 1'000'000);
  while (budget.has_unsaved_bytes()) budget.take_snapshot(false);
  EXPECT_EQ(LinkBudget(budget.take_snapshot(false)).get_used_bytes("modem"),
            1'000'000 + 8 * kKibibyte);
  budget.add_bytes("wifi", 1'000'000);
  budget.add_bytes("modem", 4000);
  EXPECT_FALSE(budget.needs_saving());
  budget.add_bytes("modem", 100);
  EXPECT_TRUE(budget.needs_saving());
}

TEST(LinkBudgetTest, CountFollowsEachChangeOfTheResetDay) {
  LinkBudget first = make_budget();
  first.add_bytes("modem", 100);
  first.set_time(kFirstOfJanuary + 9 * kDay);
  first.add_bytes("modem", 500);
  LinkBudget second(first.take_snapshot(true));
  for (const auto& [reset_day, byte_count] : {std::pair(5U, 500U), {20, 600}, {5, 500}}) {
    second.set_settings({{"modem", {.reset_day = reset_day}}});
    second.set_time(kFirstOfJanuary + 9 * kDay);
    EXPECT_EQ(second.get_used_bytes("modem"), byte_count);
  }
}

TEST(LinkBudgetTest, ClockThatFallsBehindAndReturnsLosesNoByte) {
  LinkBudget budget = make_budget();
  budget.add_bytes("modem", 600);
  budget.set_time(kFirstOfJanuary - 200 * kDay);
  budget.add_bytes("modem", 300);
  budget.set_time(kFirstOfJanuary);
  EXPECT_EQ(budget.get_used_bytes("modem"), 900);
}

TEST(LinkBudgetTest, BytesOfAClockThatWasAheadEndWithTheMonth) {
  LinkBudget budget = make_budget();
  budget.set_time(kFirstOfJanuary + 200 * kDay);
  budget.add_bytes("modem", 300);
  budget.set_time(kFirstOfJanuary);
  budget.set_time(kFirstOfJanuary + 14 * kDay);
  EXPECT_EQ(budget.get_used_bytes("modem"), 0);
}

TEST(LinkBudgetTest, BytesBeforeTheFirstServerTimeBelongToItsMonth) {
  LinkBudget budget = make_budget({{"modem", 2026 * 12 + 11, 600}});
  budget.add_bytes("modem", 30);
  EXPECT_EQ(budget.get_used_bytes("modem"), 630);
  budget.set_time(kFirstOfJanuary + 14 * kDay);
  budget.confirm_time();
  EXPECT_EQ(budget.get_used_bytes("modem"), 30);
}

}  // namespace
}  // namespace haul::agent
