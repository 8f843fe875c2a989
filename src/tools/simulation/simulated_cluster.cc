#include "tools/simulation/simulated_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/simulation/random_draw.h"
#include "transport/wire/layout.h"

namespace haul::simulation {
namespace {

constexpr Duration kMapPollInterval = 500ms;
constexpr Duration kUploadRetryDelay = 1s;
constexpr std::uint32_t kPartitionCount = 64;
constexpr std::uint64_t kExportPartSize = 128 * kKibibyte;

// Each truck has one path, with the truck's index.
emulator::Workload make_workload(const ClusterShape& shape) {
  return {.seed = shape.seed,
          .paths = std::vector<emulator::PathConfig>(
              shape.get_process_count() + shape.agents.size(),
              {.name = "modem", .uplink = {shape.truck_rate_mbit}, .rtt = shape.truck_rtt})};
}

cluster::ServerEntry make_server_entry(const ClusterShape& shape, std::size_t index) {
  const SocketAddress address = get_listen_address(index);
  return {.name = get_server_name(index),
          .zone = shape.zone_count > 1 ? fmt::format("zone-{}", index % shape.zone_count) : "",
          .listen_address = address,
          .peer_address = {address.ip, 1}};
}

cluster::ClusterMap make_map(const ClusterShape& shape) {
  cluster::ClusterMap map{.partition_count = kPartitionCount};
  for (std::size_t index = 0; index < shape.member_count; ++index) {
    map.servers.push_back(make_server_entry(shape, index));
  }
  return map;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterShape& shape)
    : shape_(shape),
      world_(make_workload(shape)),
      random_(world_.draw_seed()),
      durability_checker_(*this, shape.commit_check_probability),
      archive_(world_, shape.archive_features,
               [this](const ArchivedObject& object) {
                 durability_checker_.check_deleted_object(object);
                 policy_checker_.check_deleted_object(
                     object.key,
                     std::bind_front(&DurabilityChecker::has_disk_copies, &durability_checker_));
               }),
      webhook_(world_),
      peer_network_(world_, std::bind_front(&SimulatedCluster::deliver_peer_message, this)),
      map_service_(make_map(shape), shape.replacement_timeout),
      operator_(world_, [this](const upload::VersionKey& key) {
        return !shape_.archive_features.has_reliable_tags &&
               std::ranges::any_of(archive_.find_objects(key, 0), &ArchivedObject::is_damaged);
      }) {
  operator_.set_removal_observer(std::bind_front(&AgeChecker::record_removal, &age_checker_));
  while (hosts_.size() < shape.member_count + shape.spare_count) create_server();
  for (std::size_t index = 0; index < shape.member_count; ++index) {
    HAUL_CHECK(start_server(index).has_value());
  }
  while (trucks_.size() < shape.get_process_count()) add_truck();
  for (const AgentShape& agent : shape.agents) add_agent(agent);
  world_.set_interceptor([this](Bytes packet) {
    if (unreachable_addresses_.empty()) return false;
    const wire::IpAddressPair addresses = wire::read_ip_addresses(packet).value();
    return unreachable_addresses_.contains(addresses.source) ||
           unreachable_addresses_.contains(addresses.destination);
  });
  poll_map_service();
}

SimulatedServerConfig SimulatedCluster::make_server_config(std::size_t index) {
  SimulatedServerConfig config{
      .index = index,
      .costs = shape_.costs,
      .upload = {.open_credit_budget = shape_.open_credit_budget,
                 .min_admitted_pool_count = shape_.min_admitted_pool_count}};
  config.handle_reservation =
      std::bind_front(&DurabilityChecker::record_reservation, &durability_checker_);
  config.handle_open = std::bind_front(&DurabilityChecker::record_open, &durability_checker_);
  config.handle_arrival = std::bind_front(&AgeChecker::record_arrival, &age_checker_);
  config.handle_record = [this, index](const storage::UploadRecord& record) {
    durability_checker_.record_copy(index, record);
    policy_checker_.record_state(record);
    age_checker_.record_state(record);
  };
  if (shape_.skips_time) {
    config.store.max_uptime_advance = 100 * 24h;
    config.handle_stored_record = std::bind_front(&PolicyChecker::record_state, &policy_checker_);
  }
  config.handle_commit = [this, index](const CommitReport& report) {
    if (early_commit_observer_.is_early_commit(index, may_commit_early(index, report.key.truck),
                                               report))
      durability_checker_.record_early_commit(report.key);
    durability_checker_.check_commit(report);
    age_checker_.record_commit(report);
  };
  config.handle_drop =
      std::bind_front(&DurabilityChecker::check_dropped_copy, &durability_checker_, index);
  if (!is_single_server()) {
    config.peer_sink = [this, index](cluster::ServerId recipient, const cluster::PeerFrame& frame) {
      SharedBytes bytes = SharedBytes::take(cluster::encode_peer_frame(frame));
      get_server(index).charge_peer_frame(frame, bytes.size());
      early_commit_observer_.handle_sent_frame(index, frame);
      peer_network_.send_message(index, server_indexes_.at(recipient), std::move(bytes));
    };
  }
  if (shape_.has_archive) {
    config.archive = &archive_;
    config.webhook = &webhook_;
    config.node.export_delay = shape_.export_delay;
    config.exporter = {.evict = shape_.evicts,
                       .commit_through_archive = shape_.chunk_limits.has_value(),
                       .chunk_limits = shape_.chunk_limits.value_or(catalog::ChunkLimits()),
                       .partial_idle_time = shape_.partial_idle_time,
                       .part_bytes = kExportPartSize,
                       .scrub_interval = shape_.scrub_interval,
                       .catalog_delay = shape_.catalog_delay};
  }
  return config;
}

bool SimulatedCluster::may_commit_early(std::size_t index, const std::string& truck) const {
  const cluster::Node& node = *get_node(index);
  const std::shared_ptr<const cluster::Placement> placement = node.get_placement();
  return placement->permits_early_commits() &&
         placement->get_replicas(truck).is_gaining(
             cluster::compute_server_id(get_server_name(index))) &&
         !node.get_replica_rank(truck);
}

TruckConfig SimulatedCluster::make_truck_config(std::string name, std::size_t path_index) const {
  TruckConfig config{.name = std::move(name),
                     .links = {{"modem", path_index, emulator::get_client_address(path_index)}}};
  for (std::size_t offset = 0; offset < shape_.member_count; ++offset) {
    config.client.servers.push_back(
        get_listen_address((path_index + offset) % shape_.member_count));
  }
  return config;
}

void SimulatedCluster::add_agent(const AgentShape& shape) {
  const std::string name = shape_.shares_first_truck && agents_.empty()
                               ? "truck-0"
                               : fmt::format("agent-{}", agents_.size());
  SimulatedAgent& agent =
      agents_.emplace_back(world_, make_truck_config(name, trucks_.size() + agents_.size()), shape);
  for (Host& host : hosts_) host.server.get_config().stream_observers[name] = &agent.get_checker();
  agent.start_process();
}

void SimulatedCluster::add_truck() {
  const std::size_t index = trucks_.size();
  TruckConfig config =
      make_truck_config(fmt::format("truck-{}", index % shape_.truck_count), index);
  const auto handle_event = [this, index](const SeededFile& file,
                                          const upload::UploadEvent& event) {
    if (event.kind == upload::EventKind::kCompleted && completion_handler_) {
      completion_handler_(index);
    } else if (event.kind == upload::EventKind::kFailed) {
      if (!event.error.is_temporary()) {
        world_.report_violation("P7: an upload failed permanently: " + event.error.message);
      }
      ++pending_retry_count_;
      world_.get_scheduler().call_after(kUploadRetryDelay, [this, index, &file] {
        --pending_retry_count_;
        trucks_[index].enqueue_file(file);
      });
    }
  };
  trucks_.emplace_back(world_, std::move(config), handle_event).start_process();
}

cluster::Node* SimulatedCluster::get_node(std::size_t index) const {
  return hosts_[index].server.get_node();
}

std::vector<std::size_t> SimulatedCluster::list_servers_by_preference(
    const std::string& truck) const {
  if (is_single_server()) return {0};
  const cluster::Placement placement(map_service_.get_map());
  std::vector<std::size_t> indexes;
  for (const cluster::ServerId server : placement.get_replicas(truck).servers) {
    indexes.push_back(server_indexes_.at(server));
  }
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
  return indexes;
}

void SimulatedCluster::cancel_uploads(std::size_t truck_index) {
  SimulatedTruck& truck = trucks_[truck_index];
  const bool was_busy = truck.get_queued_file_count() > 0;
  truck.kill_process();
  truck.clear_queue();
  if (was_busy && completion_handler_) completion_handler_(truck_index);
}

const SeededFile& SimulatedCluster::create_file(std::size_t truck_index, const std::string& name,
                                                std::uint64_t size, std::uint64_t content_seed) {
  return world_.get_files().add_file(
      {trucks_[truck_index].get_config().name, name, size, content_seed});
}

Expected<> SimulatedCluster::start_server(std::size_t index) {
  HAUL_TRY(get_server(index).start_process());
  synchronize_map(index);
  return {};
}

void SimulatedCluster::crash_server(std::size_t index, CrashKind kind) {
  SimulatedServer& server = get_server(index);
  kind == CrashKind::kKill ? server.kill_process() : server.reboot_host();
  if (kind == CrashKind::kPowerLoss) server.get_disk().lose_power();
  if (kind == CrashKind::kWipe) {
    server.get_disk().wipe();
    set_damaged_server(index);
  }
}

SimulatedCluster::Backup SimulatedCluster::back_up_all_disks() {
  Backup backup;
  for (Host& host : hosts_) backup.push_back(host.server.get_disk().take_snapshot());
  return backup;
}

void SimulatedCluster::restore_all_disks(const Backup& backup, bool uses_old_hosts) {
  const std::optional<std::size_t> damaged_index = damaged_server_;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    if (!get_server(index).is_running()) continue;
    crash_server(index, CrashKind::kWipe);
    // The backup of a damaged disk may refuse a start.
    if (index < backup.size() && backup[index] && index != damaged_index) {
      get_server(index).get_disk().restore_snapshot(*backup[index]);
      if (uses_old_hosts) get_server(index).return_to_old_host();
    }
    world_.get_scheduler().call_after(draw_log_uniform(random_, 100ms, 3s), [this, index] {
      HAUL_CHECK(start_server(index).has_value());
    });
  }
  damaged_server_.reset();
}

void SimulatedCluster::set_peer_links(std::size_t index, LinkState state) {
  for (std::size_t other = 0; other < hosts_.size(); ++other) {
    peer_network_.set_link_state(index, other, state);
    peer_network_.set_link_state(other, index, state);
  }
}

void SimulatedCluster::set_reachable_by_trucks(std::size_t index, bool is_reachable) {
  if (is_reachable) {
    unreachable_addresses_.erase(get_listen_address(index).ip);
  } else {
    unreachable_addresses_.insert(get_listen_address(index).ip);
  }
}

void SimulatedCluster::set_map_service_reachable(std::size_t index, bool is_reachable) {
  hosts_[index].reaches_map_service = is_reachable;
}

std::size_t SimulatedCluster::create_server() {
  const std::size_t index = hosts_.size();
  server_indexes_[cluster::compute_server_id(get_server_name(index))] = index;
  SimulatedServerConfig config = make_server_config(index);
  for (SimulatedAgent& agent : agents_)
    config.stream_observers[agent.get_name()] = &agent.get_checker();
  hosts_.emplace_back(world_, std::move(config));
  return index;
}

bool SimulatedCluster::add_server(std::size_t index, const std::string& lost_name) {
  return start_server(index) &&
         map_service_.add_server(make_server_entry(shape_, index), lost_name);
}

void SimulatedCluster::skip_time(Duration duration) {
  HAUL_CHECK(shape_.skips_time);
  world_.skip_time(duration);
  for (Host& host : hosts_) host.server.get_clocks().skip_time(duration);
}

bool SimulatedCluster::run_for(Duration duration) {
  run_until(duration, [] { return false; });
  return world_.get_violations().empty();
}

bool SimulatedCluster::run_until(Duration timeout, const std::function<bool()>& is_done) {
  return world_.get_scheduler().run_until(world_.get_time() + timeout, [&] {
    return !world_.get_violations().empty() || is_done();
  }) && world_.get_violations().empty();
}

bool SimulatedCluster::are_trucks_idle() const {
  return pending_retry_count_ == 0 &&
         std::ranges::all_of(agents_, &SimulatedAgent::is_spool_empty) &&
         std::ranges::all_of(trucks_, [](const SimulatedTruck& truck) {
           return truck.get_queued_file_count() == 0;
         });
}

bool SimulatedCluster::is_healthy() const {
  const cluster::ClusterMap& map = map_service_.get_map();
  return !map_service_.is_in_handoff() &&
         std::ranges::all_of(map.servers, [&](const cluster::ServerEntry& server) {
           if (!server.is_member()) return true;
           const auto* node = get_node(server_indexes_.at(cluster::compute_server_id(server.name)));
           if (!node) return false;
           const cluster::NodeStatus status = node->get_status(world_.get_time());
           return status.map_version == map.version && status.is_caught_up() &&
                  status.pending_repair_count == 0 && !status.is_auditing &&
                  status.unready_cause.empty();
         });
}

std::string SimulatedCluster::describe_state() const {
  const cluster::ClusterMap& map = map_service_.get_map();
  std::string text = fmt::format("map version {}, epoch {}, interrupted_handoff_count={}\n",
                                 map.version, map.epoch, map.interrupted_handoffs.size());
  for (const cluster::ServerEntry& server : map.servers) {
    text += fmt::format("  {}: {}", server.name, to_string(server.state));
    if (const auto* node = get_node(server_indexes_.at(cluster::compute_server_id(server.name)))) {
      const cluster::NodeStatus status = node->get_status(world_.get_time());
      text += fmt::format(
          ", map_version={} finished_epoch={} stale_partitions={} pending_repairs={} "
          "is_auditing={} {} {}",
          status.map_version, node->get_report().finished_epoch, status.stale_partition_count,
          status.pending_repair_count, status.is_auditing,
          status.unready_cause + status.repair_failure,
          hosts_[server_indexes_.at(cluster::compute_server_id(server.name))]
              .server.get_store()
              ->get_statistics()
              .disk_failure);
    }
    text += "\n";
  }
  for (std::size_t index = 0; index < trucks_.size(); ++index) {
    const upload::Client* client = trucks_[index].get_client();
    if (!client || trucks_[index].get_queued_file_count() == 0) continue;
    const upload::ClientStatus status = client->get_status();
    const auto replicas = list_servers_by_preference(trucks_[index].get_config().name);
    text += fmt::format(
        "  send process {}: preferred servers {}, server {}, sent {} and committed {} of {} "
        "bytes\n",
        index, fmt::join(replicas, " "), status.server ? status.server->to_string() : "none",
        status.sent_bytes, status.committed_bytes, status.queued_bytes);
  }
  for (const SimulatedAgent& agent : agents_) text += "  " + agent.describe_state() + "\n";
  return text;
}

void SimulatedCluster::deliver_peer_message(std::size_t from, std::size_t to,
                                            const SharedBytes& bytes) {
  get_server(to).post_action([=, this](cluster::Node& node) {
    cluster::PeerFrame frame = cluster::decode_peer_frame(bytes).value();
    get_server(to).charge_peer_frame(frame, bytes.size());
    early_commit_observer_.handle_received_frame(from, to, frame);
    node.handle_peer_frame(cluster::compute_server_id(get_server_name(from)), std::move(frame));
  });
}

void SimulatedCluster::synchronize_map(std::size_t index) {
  if (is_single_server() || !hosts_[index].reaches_map_service || get_server(index).is_paused())
    return;
  get_server(index).post_action([this, index](cluster::Node& node) {
    const auto result = map_service_.synchronize(world_.get_time(), get_server_name(index), node);
    if (!result) world_.report_violation("a server refused the map: " + result.error().message);
  });
}

void SimulatedCluster::poll_map_service() {
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    const Duration phase = from_seconds(random_.draw_fraction() * to_seconds(kMapPollInterval));
    world_.get_scheduler().call_after(phase, [this, index] { synchronize_map(index); });
  }
  world_.get_scheduler().call_after(kMapPollInterval, [this] { poll_map_service(); });
}

}  // namespace haul::simulation
