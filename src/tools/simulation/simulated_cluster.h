// Servers with the production replication code, trucks and an operator, in virtual time.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>

#include "tools/simulation/age_checker.h"
#include "tools/simulation/durability_checker.h"
#include "tools/simulation/early_commit_observer.h"
#include "tools/simulation/map_service.h"
#include "tools/simulation/peer_network.h"
#include "tools/simulation/policy_checker.h"
#include "tools/simulation/simulated_agent.h"
#include "tools/simulation/simulated_operator.h"
#include "tools/simulation/simulated_server.h"
#include "tools/simulation/simulated_truck.h"

namespace haul::simulation {

struct ClusterShape {
  std::uint64_t seed = 1;
  std::size_t member_count = 3;  // 1 is a single server, without a map.
  std::size_t spare_count = 0;   // Further servers, which are neither running nor in the map.
  std::size_t zone_count = 1;    // Server N is in zone N modulo this.
  std::size_t truck_count = 1;
  // Whether truck `truck_count + N` exists, as a second process with the name of truck N.
  bool has_second_writers = false;
  std::vector<AgentShape> agents;   // Further trucks, named agent-N.
  bool shares_first_truck = false;  // The first agent is truck-0, which also runs `send`.
  bool stresses_agents = false;     // See run_random_agent().
  bool has_clock_faults = false;    // See ClockFaults.
  bool skips_time = false;          // See SimulatedCluster::skip_time().
  bool loses_two_replicas = false;  // Of the first agent; with zones, also the rest of one zone.
  double erasure_probability = 0;   // Of an erasure by age beside each query of ClusterLoad.
  double truck_rate_mbit = 2;
  Duration truck_rtt = 20ms;
  Duration replacement_timeout = 10min;
  bool has_archive = false;  // And a webhook.
  bool evicts = false;
  ArchiveFeatures archive_features;
  std::optional<catalog::ChunkLimits> chunk_limits;  // Set for `commit_through_archive`.
  Duration partial_idle_time = 1h;
  Duration scrub_interval = 10s;
  Duration catalog_delay = 24h;
  Duration export_delay = 2min;
  // The share of commits after which the disks are searched for two synced copies.
  double commit_check_probability = 1;
  ServerCosts costs;
  std::size_t open_credit_budget = upload::ServerConfig().open_credit_budget;
  std::size_t min_admitted_pool_count = upload::ServerConfig().min_admitted_pool_count;

  [[nodiscard]] std::size_t get_process_count() const {
    return truck_count * (has_second_writers ? 2 : 1);
  }
};

// What a server has lost when it starts again.
enum class CrashKind : std::uint8_t { kKill, kPowerLoss, kWipe };

// Every client operation is recorded in the world's history. A truck repeats a failed upload.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(const ClusterShape& shape);

  [[nodiscard]] const ClusterShape& get_shape() const { return shape_; }
  [[nodiscard]] bool is_single_server() const { return shape_.member_count == 1; }
  World& get_world() { return world_; }
  SimulatedArchive& get_archive() { return archive_; }
  SimulatedWebhook& get_webhook() { return webhook_; }
  DurabilityChecker& get_durability_checker() { return durability_checker_; }
  AgeChecker& get_age_checker() { return age_checker_; }
  PolicyChecker& get_policy_checker() { return policy_checker_; }
  PeerNetwork& get_peer_network() { return peer_network_; }
  MapService& get_map_service() { return map_service_; }
  SimulatedOperator& get_operator() { return operator_; }
  SimulatedTruck& get_truck(std::size_t index) { return trucks_[index]; }
  std::deque<SimulatedAgent>& get_agents() { return agents_; }
  SimulatedServer& get_server(std::size_t index) { return hosts_[index].server; }
  [[nodiscard]] std::size_t get_server_count() const { return hosts_.size(); }
  // Null while the server is not running.
  [[nodiscard]] cluster::Node* get_node(std::size_t index) const;
  // The truck's replicas under the current map in their order, and then the other servers.
  [[nodiscard]] std::vector<std::size_t> list_servers_by_preference(const std::string& truck) const;
  // Called when an upload is complete or cancelled.
  void set_completion_handler(std::function<void(std::size_t truck_index)> handler) {
    completion_handler_ = std::move(handler);
  }

  // Files with the same truck, name, size and `content_seed` are the same version.
  const SeededFile& create_file(std::size_t truck_index, const std::string& name,
                                std::uint64_t size, std::uint64_t content_seed);

  // Kills the process, which does not repeat its uploads when it starts again.
  void cancel_uploads(std::size_t truck_index);

  // Fails if the store cannot be opened.
  Expected<> start_server(std::size_t index);
  void crash_server(std::size_t index, CrashKind kind);
  // Wipes and restarts every running server, so that only the archive remains.
  void lose_all_disks() { restore_all_disks({}); }
  using Backup = std::vector<std::shared_ptr<const storage::DiskImage>>;
  Backup back_up_all_disks();
  // Restarts every running server on its disk in `backup`, or on an empty one. With
  // `uses_old_hosts`, nothing on the hosts shows that the disks are old.
  void restore_all_disks(const Backup& backup, bool uses_old_hosts = false);
  // Declares that this disk may have lost synced data, which P7 allows of one server at a time.
  void set_damaged_server(std::optional<std::size_t> index) {
    damaged_server_ = index;
    index ? durability_checker_.record_disk_fault(*index) : durability_checker_.end_disk_faults();
  }
  [[nodiscard]] std::optional<std::size_t> get_damaged_server() const { return damaged_server_; }
  // Both directions of the links to every other server.
  void set_peer_links(std::size_t index, LinkState state);
  void set_reachable_by_trucks(std::size_t index, bool is_reachable);
  void set_map_service_reachable(std::size_t index, bool is_reachable);
  // Creates a further spare server, and returns its index.
  std::size_t create_server();
  // Starts a spare server and adds it to the map. False if the map service refuses.
  bool add_server(std::size_t index, const std::string& lost_name = {});

  // Lets `duration` pass for the servers' clocks, without any event. Requires
  // ClusterShape::skips_time.
  void skip_time(Duration duration);

  // Each returns early, and false, at the first violation. run_until() is also false on timeout.
  bool run_for(Duration duration);
  bool run_until(Duration timeout, const std::function<bool()>& is_done);

  [[nodiscard]] bool are_trucks_idle() const;
  // What an operator checks before the next repair: no handoff runs, and every member is running,
  // has caught up and has nothing to repair.
  [[nodiscard]] bool is_healthy() const;
  // The map, each server and each busy truck, for the diagnosis of a failure.
  [[nodiscard]] std::string describe_state() const;

 private:
  struct Host {
    Host(World& world, SimulatedServerConfig config) : server(world, std::move(config)) {}
    SimulatedServer server;
    bool reaches_map_service = true;
  };

  SimulatedServerConfig make_server_config(std::size_t index);
  [[nodiscard]] TruckConfig make_truck_config(std::string name, std::size_t path_index) const;
  // Under its own map, that server is a gaining replica of `truck` and has not merged.
  [[nodiscard]] bool may_commit_early(std::size_t index, const std::string& truck) const;
  void add_truck();
  void add_agent(const AgentShape& shape);
  void deliver_peer_message(std::size_t from, std::size_t to, const SharedBytes& bytes);
  void synchronize_map(std::size_t index);
  void poll_map_service();

  ClusterShape shape_;
  World world_;
  SeededRandom random_;
  DurabilityChecker durability_checker_;
  EarlyCommitObserver early_commit_observer_;
  AgeChecker age_checker_{world_};
  PolicyChecker policy_checker_{world_, age_checker_};
  SimulatedArchive archive_;
  SimulatedWebhook webhook_;
  PeerNetwork peer_network_;
  MapService map_service_;
  SimulatedOperator operator_;
  std::map<cluster::ServerId, std::size_t> server_indexes_;
  std::deque<Host> hosts_;
  std::deque<SimulatedTruck> trucks_;
  std::deque<SimulatedAgent> agents_;
  std::set<IpAddress> unreachable_addresses_;
  std::optional<std::size_t> damaged_server_;
  std::size_t pending_retry_count_ = 0;
  std::function<void(std::size_t)> completion_handler_;
};

}  // namespace haul::simulation
