// A sample of the random simulations, for the sanitizers. tests/test_stress.py runs many more
// seeds.
#include <gmock/gmock.h>

#include "tools/simulation/overload_run.h"
#include "tools/simulation/random_cluster.h"
#include "tools/simulation/random_scenario.h"
#include "tools/simulation/summary.h"

namespace haul::simulation {
namespace {

std::string run_transport_seed(std::uint64_t seed) {
  const Scenario scenario = draw_scenario(seed);
  const UploadResult result = UploadSimulation(scenario).run();
  EXPECT_THAT(result.violations, testing::IsEmpty()) << "haul stress transport --seed " << seed;
  return format_summary_json(scenario, result);
}

TEST(RandomRunTest, TransportSeedsKeepThePromises) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) run_transport_seed(seed);
}

// Each once paused for more than 2 s or made no progress; journal/long-runs.md has the causes.
TEST(RandomRunTest, RareTransportSeedsKeepThePromises) {
  for (const std::uint64_t seed :
       {3279,    5809,    25842,   110965,  120439,  140968,  206479,  406290,
        407009,  1049917, 1062538, 3035398, 3036610, 3086863, 3148346, 3299824,
        3300287, 3441335, 3286838, 4083777, 4086993, 4135499}) {
    run_transport_seed(seed);
  }
}

// Each paused for more than 2 s in 0.2.0; see journal/bugs/pause_after_rate_collapse.md.
TEST(RandomRunTest, SeedsWithACollapseOrAnEarlyRebindingKeepThePromises) {
  for (const std::uint64_t seed :
       {2340, 41001199, 41003824, 41010814, 41011097, 41015470, 41016357}) {
    run_transport_seed(seed);
  }
}

// The next three are in journal/bugs/pause_behind_long_records.md.
TEST(RandomRunTest, ACollapsedLinkDeliversEachRecordInTime) {
  for (const std::uint64_t seed : {1044, 41001549, 70005287}) run_transport_seed(seed);
}

TEST(RandomRunTest, ASilentPlainConnectionOnALongPathIsReplacedInTime) {
  for (const std::uint64_t seed : {70007656, 70011972}) run_transport_seed(seed);
}

TEST(RandomRunTest, RetransmissionsPassAFirewallThatBlocksAfterAHole) { run_transport_seed(588); }

TEST(RandomRunTest, PlainTcpReplacesASilentSubflowThatCannotRejoin) {
  run_transport_seed(81033045);
}

TEST(RandomRunTest, AReplacementOutlivesTheResetMultipathConnection) {
  run_transport_seed(81044928);
}

TEST(RandomRunTest, AnObsoleteCopyDoesNotDelayTheBlockingOne) { run_transport_seed(81034231); }

TEST(RandomRunTest, ARejoinedSlowLinkDoesNotRepeatSackedData) { run_transport_seed(113); }

TEST(RandomRunTest, AStalledConnectionLeavesASlowLinkToItsReplacement) {
  for (const std::uint64_t seed : {107036993, 107060804}) run_transport_seed(seed);
}

TEST(RandomRunTest, ClusterSeedsKeepThePromises) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const ClusterRunResult result = run_random_cluster(seed);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << "haul stress cluster --seed " << seed;
    EXPECT_GT(result.observation_count, 100U);
  }
}

TEST(RandomRunTest, ChunkSeedsKeepThePromises) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const ClusterRunResult result = run_random_chunks(seed);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << "haul stress chunks --seed " << seed;
    EXPECT_THAT(result.log, testing::Not(testing::HasSubstr(" chunks=0")));
  }
}

TEST(RandomRunTest, RetentionSeedsKeepThePromises) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const ClusterRunResult result = run_random_retention(seed);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << "haul stress retention --seed " << seed;
    EXPECT_THAT(result.log, testing::Not(testing::HasSubstr(" 0 versions deleted")));
  }
}

TEST(RandomRunTest, HoldsAndFilesSurviveARestoreAcrossGrowth) {
  for (const std::uint64_t seed : {7, 28}) {
    const ClusterRunResult result = run_random_retention(seed);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << "haul stress retention --seed " << seed;
  }
}

// The seed has a backlog of 2 kB files on three servers.
TEST(OverloadTest, BacklogOfSmallFilesKeepsTheGoodput) {
  const ClusterRunResult result = run_overload(108);
  EXPECT_THAT(result.log, testing::HasSubstr("300 queued files"));
  EXPECT_THAT(result.violations, testing::IsEmpty()) << result.log;
}

TEST(OverloadTest, SlowTrucksThatOfferTwiceTheCapacityTakeTurns) {
  const ClusterRunResult result = run_overload(7);
  EXPECT_THAT(result.log, testing::ContainsRegex("waiting_pool_count=[1-9]"));
  EXPECT_THAT(result.violations, testing::IsEmpty()) << result.log;
}

TEST(RandomRunTest, OneSeedReproducesARun) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    EXPECT_EQ(run_transport_seed(seed), run_transport_seed(seed));
  }
  EXPECT_EQ(run_random_cluster(1).log, run_random_cluster(1).log);
}

}  // namespace
}  // namespace haul::simulation
