#include "server/cluster/core/router.h"

#include <gtest/gtest.h>

namespace haul::cluster {
namespace {

using ingest::SessionActivity;

constexpr ServerHealth kSaturated{.cpu_percent = 100, .busy_session_count = 100};

class RouterTest : public ::testing::Test {
 protected:
  // The router is that of the first server, and the other two are alike.
  void set_healths(const ServerHealth& own, const ServerHealth& other, bool is_silent = false) {
    const ClusterMap map{.partition_count = 1, .servers = {{"a"}, {"b"}, {"c"}}};
    router_.set_view(std::make_shared<const Placement>(map),
                     {{compute_server_id("a"), {own}},
                      {compute_server_id("b"), {other, is_silent}},
                      {compute_server_id("c"), {other, is_silent}}});
  }
  int count_redirections(int session_count, SessionActivity activity = SessionActivity::kBusy) {
    int count = 0;
    while (session_count-- > 0)
      count += router_.find_route("truck", activity).should_redirect ? 1 : 0;
    return count;
  }
  bool should_stay() { return router_.find_route("truck", SessionActivity::kDelayed).should_stay; }

  Router router_{compute_server_id("a")};
};

TEST_F(RouterTest, DegradedServerKeepsHalfOfItsRedirectionsForBusySessions) {
  set_healths({.delay_us = 500'000}, {});
  EXPECT_EQ(count_redirections(1000, SessionActivity::kIdle), 100);
  EXPECT_EQ(count_redirections(1000), 100);
}

TEST_F(RouterTest, DelayedServerSendsNobodyToAQueueAsLongAsItsOwn) {
  const ServerHealth backlogged{.busy_session_count = 300, .backlog_session_count = 300};
  ServerHealth delayed = backlogged;
  delayed.delay_us = 1'500'000;
  set_healths(delayed, backlogged);
  EXPECT_LT(count_redirections(300, SessionActivity::kBacklogged), 30);
}

TEST_F(RouterTest, SaturatedServerMovesBusySessionsInProportionToItsSurplus) {
  set_healths(kSaturated, {.cpu_percent = 100, .busy_session_count = 50});
  EXPECT_EQ(count_redirections(100, SessionActivity::kIdle), 0);
  EXPECT_NEAR(count_redirections(100), 10, 2);
  // The sessions that are already moving count, although no health shows them yet.
  EXPECT_LT(count_redirections(1000), 10);
  set_healths(kSaturated, {.cpu_percent = 20, .busy_session_count = 100});
  EXPECT_NEAR(count_redirections(100), 20, 1);
}

TEST_F(RouterTest, UnsaturatedServerMovesOnlyBackloggedSessionsToAShorterBacklog) {
  // Followed logs keep most sessions of every server busy.
  set_healths({.busy_session_count = 3100, .backlog_session_count = 100},
              {.busy_session_count = 3000});
  EXPECT_EQ(count_redirections(3000), 0);
  EXPECT_NEAR(count_redirections(100, SessionActivity::kBacklogged), 37, 5);
  // Moves end before the other servers have more.
  EXPECT_LT(count_redirections(1000, SessionActivity::kBacklogged), 15);
}

TEST_F(RouterTest, BacklogMovesNobodyWithinItsFluctuationOrToASlowerServer) {
  for (const ServerHealth& other : {ServerHealth{.backlog_session_count = 60},
                                    {.cpu_percent = 100},
                                    {.delay_us = 90'000, .peak_delay_us = 90'000},
                                    {.is_failing = true}}) {
    set_healths({.backlog_session_count = 100}, other);
    EXPECT_EQ(count_redirections(1000, SessionActivity::kBacklogged), 0);
  }
}

TEST_F(RouterTest, BacklogsCountByTheRatesOfTheirServers) {
  const auto count_moves = [&](std::uint64_t own_rate, std::uint32_t other_count,
                               std::uint64_t other_rate) {
    set_healths({.backlog_session_count = 1000, .entry_bytes_per_second = own_rate},
                {.backlog_session_count = other_count, .entry_bytes_per_second = other_rate});
    return count_redirections(100, SessionActivity::kBacklogged);
  };
  EXPECT_EQ(count_moves(80'000'000, 500, 5'000'000), 0);
  EXPECT_GT(count_moves(5'000'000, 1000, 80'000'000), 30);
  // An idle server has no rate.
  EXPECT_GT(count_moves(80'000'000, 0, 0), 30);
}

TEST_F(RouterTest, ManyServersTogetherSendAnIdleOneNoMoreThanTheirOwnBacklog) {
  constexpr int kSenderCount = 20;
  const ServerHealth backlogged{.backlog_session_count = 1000};
  std::map<ServerId, KnownHealth> healths{{compute_server_id("a"), {backlogged}},
                                          {compute_server_id("b"), {backlogged}},
                                          {compute_server_id("c"), {}}};
  for (int index = 2; index < kSenderCount; ++index)
    healths[compute_server_id(std::to_string(index))] = {backlogged};
  const ClusterMap map{.partition_count = 1, .servers = {{"a"}, {"b"}, {"c"}}};
  router_.set_view(std::make_shared<const Placement>(map), healths);
  const int count = kSenderCount * count_redirections(1000, SessionActivity::kBacklogged);
  EXPECT_GT(count, 500);
  EXPECT_LT(count, 1000);
}

TEST_F(RouterTest, WaitingSessionMovesOnlyToAFarShorterQueue) {
  const ServerHealth own{
      .cpu_percent = 100, .busy_session_count = 400, .backlog_session_count = 400};
  set_healths(own, {.busy_session_count = 150, .backlog_session_count = 150});
  EXPECT_EQ(count_redirections(400, SessionActivity::kWaiting), 0);
  EXPECT_GT(count_redirections(40, SessionActivity::kBacklogged), 5);
  set_healths(own, {});
  EXPECT_GT(count_redirections(40, SessionActivity::kWaiting), 10);
}

TEST_F(RouterTest, SaturatedServerMovesNobodyToALongerBacklog) {
  set_healths({.cpu_percent = 100, .busy_session_count = 100, .backlog_session_count = 100},
              {.cpu_percent = 20, .busy_session_count = 200, .backlog_session_count = 200});
  EXPECT_EQ(count_redirections(1000, SessionActivity::kBacklogged), 0);
}

TEST_F(RouterTest, DelayedServerGivesSaturatedOnesItsSessionsGradually) {
  ServerHealth delayed = kSaturated;
  delayed.delay_us = 2'000'000;
  set_healths(delayed, kSaturated);
  EXPECT_EQ(count_redirections(100, SessionActivity::kIdle), 0);
  EXPECT_NEAR(count_redirections(100), 12, 1);
}

TEST_F(RouterTest, ServerThatItsOwnSessionsCongestIsOnlyBalanced) {
  set_healths({.delay_us = 400'000, .busy_session_count = 600}, {.peak_delay_us = 300});
  EXPECT_EQ(count_redirections(100, SessionActivity::kIdle), 0);
  EXPECT_NEAR(count_redirections(600), 75, 1);
  // The delay fades for seconds after the load has. One that lasts has another cause.
  for (int view = 1; view <= 40; ++view) {
    set_healths({.delay_us = 400'000, .busy_session_count = 200}, {.busy_session_count = 200});
    EXPECT_EQ(count_redirections(100, SessionActivity::kIdle), view < 40 ? 0 : 100) << view;
  }
}

TEST_F(RouterTest, LoadMovesNobodyWhereThatCannotHelp) {
  for (const auto& [own, other] : std::initializer_list<std::pair<ServerHealth, ServerHealth>>{
           {kSaturated, {.cpu_percent = 97, .busy_session_count = 85}},
           {{.cpu_percent = 50, .busy_session_count = 100}, {}},
           {{.cpu_percent = 100, .busy_session_count = 1}, {}},
           {kSaturated, {.delay_us = 90'000, .peak_delay_us = 90'000}}}) {
    set_healths(own, other);
    EXPECT_EQ(count_redirections(1000), 0) << own.cpu_percent << " " << other.cpu_percent;
  }
}

TEST_F(RouterTest, DelayedTruckStaysOnlyIfTheOtherReplicasAnswerAndAreSaturated) {
  set_healths(kSaturated, kSaturated);
  EXPECT_TRUE(should_stay());
  set_healths(kSaturated, kSaturated, /*is_silent=*/true);
  EXPECT_FALSE(should_stay());
  set_healths(kSaturated, {});
  EXPECT_FALSE(should_stay());
}

}  // namespace
}  // namespace haul::cluster
