// Moves of the archive with random faults during the verification; see models/move.m. The new
// location is another name for the simulated archive, from which an incomplete copy loses an
// object.
#include "server/catalog/archive_report.h"
#include "server/exporter/core/location.h"
#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kMemberCount = 4;
constexpr std::size_t kTruckCount = 6;

class ArchiveMoveTest : public ClusterFixture, public testing::WithParamInterface<std::uint64_t> {
 protected:
  ArchiveMoveTest()
      : ClusterFixture({.seed = GetParam(),
                        .member_count = kMemberCount,
                        .spare_count = 1,
                        .truck_count = kTruckCount,
                        .has_archive = true,
                        .evicts = true}) {}

  template <typename Predicate>
  bool holds_on_all_servers(Predicate predicate) {
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      SimulatedServer& server = cluster_.get_server(index);
      if (server.is_running() && !predicate(server)) return false;
    }
    return true;
  }

  // As the admin API does, except that only one member receives the result.
  template <typename Planner>
  void change_register(Planner plan) {
    const std::size_t index = random_.draw_u64() % kMemberCount;
    const catalog::ArchiveReport report{cluster_.get_node(index)->get_archive_register(),
                                        exporter::hash_location({.directory = "/new"})};
    const catalog::ArchiveRegister next = plan({{"server", report}}).value();
    cluster_.get_server(index).post_action(
        [next](cluster::Node& node) { node.merge_archive_register(next); });
    ASSERT_TRUE(cluster_.run_until(10s, [&] {
      return holds_on_all_servers([&](const SimulatedServer& server) {
        return server.get_node()->get_archive_register().has_same_round(next);
      });
    }));
  }

  bool wait_for_round(catalog::RoundState state, bool is_confirmed) {
    return cluster_.run_until(5min, [&] {
      return holds_on_all_servers([&](const SimulatedServer& server) {
        const catalog::ArchiveRegister& current = server.get_node()->get_archive_register();
        return current.round.state == state && current.is_confirmed == is_confirmed;
      });
    });
  }

  void inject_fault(const SimulatedCluster::Backup& backup) {
    const std::size_t index = random_.draw_u64() % kMemberCount;
    switch (GetParam() / 2 % 4) {
      case 0:
        return restart_server(index, CrashKind::kPowerLoss);
      case 1:
        return restart_server(index, CrashKind::kWipe);
      case 2:
        cluster_.set_damaged_server(index);
        return restore_disk(index, *backup[index]);
      default:
        ASSERT_TRUE(cluster_.add_server(kMemberCount));
    }
  }

  SeededRandom random_{GetParam()};
};

TEST_P(ArchiveMoveTest, LocationIsConfirmedOnlyIfTheCopyIsComplete) {
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  for (std::size_t truck = 0; truck < kTruckCount; ++truck) {
    cluster_.get_truck(truck).enqueue_file(cluster_.create_file(truck, "log", 5000, truck));
  }
  ASSERT_TRUE(wait_for_uploads());
  const auto has_no_copy = [](const SimulatedServer& server) {
    return server.get_store()->get_statistics().stored_bytes == 0;
  };
  // The evictions must be durable: a remaining copy would complete the archive.
  ASSERT_TRUE(cluster_.run_until(5min, [&] { return holds_on_all_servers(has_no_copy); }) &&
              cluster_.run_for(5s));
  for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
    cluster_.get_server(index).get_config().exporter.directory = "/new";
    if (index < kMemberCount) restart_server(index, CrashKind::kKill);
    ASSERT_TRUE(wait_until_healthy());
  }
  ASSERT_TRUE(holds_on_all_servers(has_no_copy));
  const bool is_complete = GetParam() % 2 == 0;
  SimulatedArchive& archive = cluster_.get_archive();
  if (!is_complete) archive.lose_object(archive.list_data_keys().at(GetParam() % kTruckCount));

  archive.get_conditions().max_delay = 500ms;
  change_register(catalog::plan_move);
  cluster_.run_for(from_seconds(3 * random_.draw_fraction()));
  inject_fault(backup);
  ASSERT_TRUE(wait_for_round(
      is_complete ? catalog::RoundState::kPassed : catalog::RoundState::kFailed, is_complete));
  archive.get_conditions() = {};
  ASSERT_TRUE(wait_until_healthy() && cluster_.run_for(30s));
  const auto has_no_loss = [](const SimulatedServer& server) {
    return server.get_store()->get_statistics().export_lost_upload_count == 0;
  };
  EXPECT_TRUE(holds_on_all_servers(has_no_loss));

  change_register([](const std::vector<catalog::MemberReport>& members) {
    return catalog::plan_verification(members, /*accepts_loss=*/true);
  });
  ASSERT_TRUE(wait_for_round(
      is_complete ? catalog::RoundState::kPassed : catalog::RoundState::kFailed, true));
  EXPECT_EQ(holds_on_all_servers(has_no_loss), is_complete);
  EXPECT_TRUE(upload_file(file_x_) && wait_for_eviction());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveMoveTest, testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace haul::simulation
