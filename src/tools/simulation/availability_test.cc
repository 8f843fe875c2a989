// Combined faults during which every agent must save files.
#include <fmt/core.h>

#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

enum class Return : std::uint8_t { kSameDisks, kOldDisks, kEmptyDisks, kHealedPartition };

class AvailabilityTest : public ClusterFixture {
 protected:
  explicit AvailabilityTest(std::size_t member_count, bool has_archive = false)
      : ClusterFixture({.member_count = member_count,
                        .zone_count = 3,
                        .agents = std::vector<AgentShape>(kAgentCount),
                        .replacement_timeout = 30s,
                        .has_archive = has_archive}) {}

  void spool_files(const std::string& name, std::size_t size = 20'000) {
    for (SimulatedAgent& agent : cluster_.get_agents()) {
      Buffer content(size);
      random_.fill_bytes(content);
      agent.get_spool().create_file(name, std::move(content));
    }
  }
  void restart_agents() {
    for (SimulatedAgent& agent : cluster_.get_agents()) {
      agent.kill_process();
      agent.start_process();
    }
  }
  bool wait_until_ready(std::size_t index, Duration timeout) {
    return cluster_.run_until(
        timeout, [&] { return cluster_.get_node(index)->get_status().unready_cause.empty(); });
  }
  [[nodiscard]] const cluster::ClusterMap& get_map() {
    return cluster_.get_map_service().get_map();
  }

  static constexpr std::size_t kAgentCount = 12;
  SeededRandom random_{1};
};

class ZoneOutageTest : public AvailabilityTest,
                       public testing::WithParamInterface<std::tuple<std::size_t, Return>> {
 protected:
  ZoneOutageTest() : AvailabilityTest(std::get<0>(GetParam())) {}
};

TEST_P(ZoneOutageTest, EveryAgentSavesFilesWithoutAZoneAndOneMoreServer) {
  const auto [member_count, kind] = GetParam();
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  spool_files("before");
  ASSERT_TRUE(wait_for_uploads());
  ASSERT_TRUE(cluster_.run_for(5s));
  spool_files("interrupted", 600'000);
  ASSERT_TRUE(cluster_.run_for(1800ms));

  // Both are replicas of the first agent.
  const std::vector<std::size_t> replicas = cluster_.list_servers_by_preference("agent-0");
  std::set<std::size_t> stopped{replicas[0]};
  for (std::size_t index = replicas[1] % 3; index < member_count; index += 3) stopped.insert(index);
  const auto set_partition = [&](LinkState state) {
    for (const std::size_t inside : stopped) {
      cluster_.set_map_service_reachable(inside, state == LinkState::kUp);
      for (std::size_t outside = 0; outside < cluster_.get_server_count(); ++outside) {
        if (!stopped.contains(outside)) set_links_between(inside, outside, state);
      }
    }
  };
  if (kind == Return::kHealedPartition) {
    set_partition(LinkState::kDropping);
  } else {
    for (const std::size_t index : stopped) cluster_.crash_server(index, CrashKind::kPowerLoss);
  }
  spool_files("during");
  EXPECT_TRUE(wait_for_uploads(30s)) << cluster_.describe_state();
  restart_agents();
  spool_files("after_start");
  EXPECT_TRUE(wait_for_uploads(10s)) << cluster_.describe_state();
  EXPECT_EQ(get_map().epoch, 2U);
  // The two old replicas lack the file, and must not call it absent.
  const std::size_t entry = kind == Return::kHealedPartition ? replicas[0] : replicas[2];
  EXPECT_EQ(
      await_outcome([&](auto done) {
        cluster_.get_operator().get_file(cluster_.get_server(entry), {{"agent-0", "during"}}, done);
      }),
      Outcome::kUnknown);

  set_partition(LinkState::kUp);
  for (const std::size_t index : stopped) {
    // The single server keeps its disk, so that one copy of each commit survives.
    if (index != replicas[0] && kind == Return::kOldDisks) {
      cluster_.get_server(index).get_disk().restore_snapshot(*backup[index]);
    } else if (index != replicas[0] && kind == Return::kEmptyDisks) {
      cluster_.get_server(index).get_disk().wipe();
    }
    ASSERT_TRUE(cluster_.start_server(index));
  }
  spool_files("after_return");
  EXPECT_TRUE(wait_for_uploads(30s)) << cluster_.describe_state();
  ASSERT_TRUE(wait_until_healthy()) << cluster_.describe_state();
  EXPECT_TRUE(cluster_.run_until(60s, [&] {
    return std::ranges::all_of(get_map().servers, [](const cluster::ServerEntry& server) {
      return server.state == cluster::ServerState::kActive;
    });
  })) << cluster_.describe_state();
}

INSTANTIATE_TEST_SUITE_P(Returns, ZoneOutageTest,
                         testing::Combine(testing::Values(9, 12),
                                          testing::Values(Return::kSameDisks, Return::kOldDisks,
                                                          Return::kEmptyDisks,
                                                          Return::kHealedPartition)));

class SixServerTest : public AvailabilityTest {
 protected:
  SixServerTest() : AvailabilityTest(6) {}

  void run_rolling_restart(CrashKind kind) {
    spool_files("before");
    ASSERT_TRUE(wait_for_uploads());
    cluster_.crash_server(0, CrashKind::kPowerLoss);
    for (std::size_t index = 1; index < 6; ++index) {
      restart_server(index, kind);
      restart_agents();
      spool_files(fmt::format("file-{}", index));
      EXPECT_TRUE(wait_for_uploads(5s)) << cluster_.describe_state();
    }
  }
};

TEST_F(SixServerTest, RollingRestartWithAServerDownNeedsNoOperator) {
  run_rolling_restart(CrashKind::kKill);
  for (std::size_t index = 1; index < 6; ++index) EXPECT_TRUE(wait_until_ready(index, 1s));
  EXPECT_TRUE(upload_file(file_x_));
  EXPECT_TRUE(wait_until_healthy()) << cluster_.describe_state();
  EXPECT_EQ(get_map().find_server("server-0")->state, cluster::ServerState::kDrained);
}

TEST_F(SixServerTest, AgentsStartDuringARollingRebootWithAServerDown) {
  run_rolling_restart(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster_.start_server(0));
}

TEST_F(SixServerTest, OutageOfOneZoneMovesNoData) {
  for (const std::size_t index : {0, 3}) cluster_.crash_server(index, CrashKind::kPowerLoss);
  restart_agents();
  spool_files("during");
  EXPECT_TRUE(wait_for_uploads(5s));
  ASSERT_TRUE(cluster_.run_for(60s));
  EXPECT_EQ(get_map().epoch, 1U);
  for (const std::size_t index : {0, 3}) ASSERT_TRUE(cluster_.start_server(index));
}

TEST_F(SixServerTest, StaggeredStartMovesNoData) {
  for (std::size_t index = 0; index < 6; ++index) {
    cluster_.crash_server(index, CrashKind::kPowerLoss);
  }
  for (std::size_t index = 2; index < 6; ++index) ASSERT_TRUE(cluster_.start_server(index));
  ASSERT_TRUE(cluster_.run_for(25s));
  EXPECT_EQ(get_map().epoch, 1U);
  for (const std::size_t index : {0, 1}) ASSERT_TRUE(cluster_.start_server(index));
  spool_files("after");
  EXPECT_TRUE(wait_for_uploads(5s));
}

class SlowArchiveTest : public AvailabilityTest {
 protected:
  SlowArchiveTest() : AvailabilityTest(9, /*has_archive=*/true) {}
};

TEST_F(SlowArchiveTest, RestartOfOneServerPerZoneNeedsNoArchive) {
  ASSERT_TRUE(upload_file(file_x_));
  ASSERT_TRUE(cluster_.run_for(5s));
  cluster_.get_archive().get_conditions().refusal_probability = 1;
  for (const std::size_t index : {first_, second_, third_}) {
    cluster_.crash_server(index, CrashKind::kKill);
  }
  for (const std::size_t index : {first_, second_, third_})
    ASSERT_TRUE(cluster_.start_server(index));
  spool_files("first_start");
  cluster_.get_truck(0).enqueue_file(file_y_);
  EXPECT_TRUE(wait_for_uploads(5s)) << cluster_.describe_state();
  expect_latest(first_, file_y_);
  cluster_.get_archive().get_conditions() = {};
}

TEST_F(SlowArchiveTest, BackupsOfThreeReplicasStopNoAgentAndDenyNoFile) {
  spool_files("before");
  ASSERT_TRUE(wait_for_uploads());
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  ASSERT_TRUE(upload_file(file_x_));
  ASSERT_TRUE(cluster_.run_for(10s));
  ASSERT_FALSE(cluster_.get_archive().find_objects(file_x_.get_key(), 1).empty());
  cluster_.get_archive().get_conditions().refusal_probability = 1;
  for (const std::size_t index : {first_, second_, third_}) {
    cluster_.crash_server(index, CrashKind::kPowerLoss);
    cluster_.get_server(index).get_disk().restore_snapshot(*backup[index]);
  }
  for (const std::size_t index : {first_, second_, third_})
    ASSERT_TRUE(cluster_.start_server(index));
  restart_agents();
  spool_files("during");
  EXPECT_TRUE(wait_for_uploads(5s)) << cluster_.describe_state();
  EXPECT_EQ(get_latest(first_), Outcome::kUnknown);
  cluster_.get_archive().get_conditions() = {};
  ASSERT_TRUE(cluster_.run_for(60s));
  expect_latest(first_, file_x_);
}

}  // namespace
}  // namespace haul::simulation
