#include "tools/simulation/fault_sequences.h"

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

constexpr Duration kGrowthTimeout = 120s;

}  // namespace

void schedule_failover_to_lagging_replica(SimulatedCluster& cluster, FaultTimeline& timeline,
                                          Duration duration) {
  RandomSource& random = timeline.get_random();
  const std::vector<std::size_t> replicas = cluster.list_servers_by_preference("truck-0");
  const std::size_t rank = random.draw_below(cluster::kReplicaCount);
  const std::size_t stopped = replicas[(rank + 1 + random.draw_below(2)) % cluster::kReplicaCount];
  storage::SimulatedDisk& disk = cluster.get_server(replicas[rank]).get_disk();
  disk.get_conditions().capacity_bytes = disk.get_used_bytes();
  timeline.begin_fault(
      "the disk of " + get_server_name(replicas[rank]) + " is full",
      [&disk] { disk.get_conditions() = {}; }, duration);
  const auto stop_server = [&cluster, &timeline, stopped] {
    cluster.crash_server(stopped, CrashKind::kKill);
    timeline.begin_fault(
        get_server_name(stopped) + " and each send process are killed",
        [&cluster, stopped] {
          if (const Expected<> started = cluster.start_server(stopped); !started) {
            cluster.get_world().report_violation("a server cannot start: " +
                                                 started.error().message);
          }
        },
        1s);
    for (std::size_t index = 0; index < cluster.get_shape().get_process_count(); ++index) {
      cluster.get_truck(index).kill_process();
      cluster.get_truck(index).start_process();
    }
  };
  cluster.get_world().get_scheduler().call_after(
      draw_log_uniform(random, duration / 8, duration / 2), stop_server);
}

void schedule_abandoned_file(SimulatedCluster& cluster, FaultTimeline& timeline,
                             Duration duration) {
  static constexpr const char* kName = "abandoned.bin";
  RandomSource& random = timeline.get_random();
  SimulatedAgent& agent = cluster.get_agents().front();
  const std::size_t index = cluster.list_servers_by_preference(
      agent.get_name())[random.draw_below(cluster::kReplicaCount)];
  const auto create_file = [&agent, &random](const char* name) {
    Buffer content(1 + random.draw_below(1000));
    random.fill_bytes(content);
    agent.get_spool().create_file(name, std::move(content));
  };
  const auto delay_file = [=, &cluster, &timeline] {
    cluster.set_peer_links(index, LinkState::kHolding);
    timeline.begin_fault(
        "the links of " + get_server_name(index) + " hold messages",
        [&cluster, index] { cluster.set_peer_links(index, LinkState::kUp); }, duration);
    create_file(kName);
  };
  const auto abandon_file = [=, &cluster, &timeline, &agent, &random] {
    agent.kill_process();
    if (agent.get_spool().get_files().contains(kName)) agent.get_spool().delete_file(kName);
    timeline.begin_fault(
        agent.get_name() + " is killed, and loses " + kName, [&agent] { agent.start_process(); },
        duration);
    cluster.get_truck(0).enqueue_file(cluster.create_file(0, kName, 2000, random.draw_u64()));
  };
  create_file("connect.bin");  // The agent has a connection and an epoch afterwards.
  const Duration settle_time = cluster.get_shape().agents.front().settle_time;
  const Duration delay = settle_time + draw_log_uniform(random, 500ms, 1s);
  Scheduler& scheduler = cluster.get_world().get_scheduler();
  scheduler.call_after(delay, delay_file);
  scheduler.call_after(delay + settle_time + draw_log_uniform(random, 100ms, 1s), abandon_file);
}

bool can_restore_across_growth(SimulatedCluster& cluster) {
  if (cluster.is_single_server() || cluster.get_damaged_server() ||
      !cluster.get_world().get_violations().empty()) {
    return false;
  }
  const cluster::ClusterMap& map = cluster.get_map_service().get_map();
  for (std::size_t index = 0; index < cluster.get_server_count(); ++index) {
    if (map.find_server(get_server_name(index)) && !cluster.get_node(index)) return false;
  }
  return true;
}

void restore_across_growth(SimulatedCluster& cluster, FaultTimeline& timeline) {
  const auto wait_for_handoff = [&] {
    if (cluster.run_until(kGrowthTimeout, [&] { return cluster.is_healthy(); })) return true;
    cluster.get_world().report_violation("without any fault, a handoff does not end");
    return false;
  };
  const SimulatedCluster::Backup backup = cluster.back_up_all_disks();
  timeline.log_event("every disk is backed up, and three servers join");
  for (std::size_t count = 0; count < cluster::kReplicaCount; ++count) {
    cluster.add_server(cluster.create_server());
    if (!wait_for_handoff()) return;
  }
  for (std::size_t index = 0; index < backup.size(); ++index) {
    if (timeline.get_random().draw_bool(0.5) &&
        cluster.get_map_service().drain_server(get_server_name(index), false)) {
      timeline.log_event(get_server_name(index) + " is drained");
      if (!wait_for_handoff()) return;
    }
  }
  timeline.log_event("every disk is restored, and those of the added servers are lost");
  cluster.restore_all_disks(backup);
}

}  // namespace haul::simulation
