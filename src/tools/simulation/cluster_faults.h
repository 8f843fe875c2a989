// Random, overlapping faults for a simulated cluster.
#pragma once

#include <string>
#include <vector>

#include "tools/simulation/clock_faults.h"
#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

// The longest outage of ClusterShape::loses_two_replicas.
inline constexpr Duration kTwoReplicaFaultDuration = 30s;

// Crashes, pauses, partitions and disk errors hit any number of servers. Faults that destroy synced
// data stay within P7: they hit one server, and another only after the cluster was healthy again.
class ClusterFaults {
 public:
  // Starts injecting faults, and starts none after `end`.
  ClusterFaults(SimulatedCluster& cluster, FaultTimeline& timeline, TimePoint end);

  // Ends every fault, and starts every server that was not destroyed.
  void heal_everything();

 private:
  using Injector = void (ClusterFaults::*)(std::size_t server_index);

  std::vector<FaultInjector> list_faults();
  void inject_next_fault();
  void inject_fault();
  [[nodiscard]] bool may_need_declaration() const;
  [[nodiscard]] std::vector<std::uint64_t> list_process_ids() const;
  void declare_server_lost(std::size_t index);
  void restart_server(std::size_t index);
  void set_link_for_a_period(std::size_t from, std::size_t to, LinkState state);
  // Between `side` and the other servers.
  void set_partition(const std::set<std::size_t>& side, bool cuts_outgoing, bool cuts_incoming,
                     LinkState state);
  // Selects the only server that may lose data now: `candidate`, unless another one already has.
  std::size_t select_damaged_server(std::size_t candidate);

  void stop_two_replicas();
  void crash_server(std::size_t index);
  void cut_power(std::size_t index);
  void cut_all_power(std::size_t index);
  void restart_in_turn(std::size_t index);
  void pause_server(std::size_t index);
  void partition_servers(std::size_t index);
  void cut_link(std::size_t index);
  void stall_links(std::size_t index);
  void change_membership_in_partition(std::size_t index);
  void hide_from_trucks(std::size_t index);
  void degrade_peer_network(std::size_t index);
  void degrade_disk(std::size_t index);
  void jump_clock(std::size_t index);
  void wipe_disk(std::size_t index);
  void restore_old_disk(std::size_t index);
  void flip_bits(std::size_t index);
  void fail_sectors(std::size_t index);
  void cut_map_service(std::size_t index);
  void change_membership(std::size_t index);
  void destroy_server(std::size_t index);
  void restore_map_service(std::size_t index);
  void rebuild_index(std::size_t index);
  void kill_truck(std::size_t index);

  SimulatedCluster& cluster_;
  std::size_t truck_count_;
  std::size_t started_server_count_;
  TimePoint end_;
  FaultTimeline& timeline_;
  SeededRandom& random_;
  Duration mean_interval_;
  ClockFaults clock_faults_;
  std::vector<FaultInjector> injectors_;
  std::vector<cluster::ClusterMap> map_backups_;
  std::map<std::size_t, std::vector<std::shared_ptr<const storage::DiskImage>>> snapshots_;
  std::set<std::size_t> destroyed_servers_;
  // Since a destruction in a healthy cluster. Empty once the membership changes again.
  std::vector<std::uint64_t> surviving_process_ids_;
  // A flipped bit may stay undetected while the cluster is healthy.
  bool has_latent_damage_ = false;
  bool is_healed_ = false;
};

}  // namespace haul::simulation
