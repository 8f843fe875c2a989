#include "tools/simulation/simulated_cluster.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/synced_state.h"
#include "transport/wire/layout.h"

namespace haul::simulation {
namespace {

constexpr Duration kMapPollInterval = 500ms;
constexpr Duration kUploadRetryDelay = 1s;
constexpr std::uint32_t kPartitionCount = 64;

class NodeBackend final : public IngestBackend {
 public:
  explicit NodeBackend(std::unique_ptr<cluster::Node> node) : node_(std::move(node)) {}

  cluster::Node& get_node() { return *node_; }
  void handle_request(storage::IngestRequest request) override {
    node_->handle_request(std::move(request));
  }
  storage::Catalog& get_catalog() override { return *node_; }
  upload::ServerHooks create_hooks() override {
    return {.find_preferred_servers = [this](const std::string& truck) {
      upload::PreferredServers preferred;
      if (const auto placement = node_->get_placement()) {
        preferred.map_version = placement->get_map().version;
        for (const cluster::ServerId server : placement->get_replicas(truck).servers) {
          preferred.addresses.push_back(placement->find_server(server)->listen_address);
        }
      }
      return preferred;
    }};
  }
  void process(TimePoint now) override { node_->process(now); }
  [[nodiscard]] TimePoint get_next_deadline() const override { return node_->get_next_deadline(); }

 private:
  std::unique_ptr<cluster::Node> node_;
};

cluster::Node& to_node(IngestBackend& backend) {
  return static_cast<NodeBackend&>(backend).get_node();
}

// Each truck has one path, with the truck's index.
emulator::Workload make_workload(const ClusterShape& shape) {
  return {.seed = shape.seed,
          .paths = std::vector<emulator::PathConfig>(
              shape.get_process_count(),
              {.name = "modem", .uplink = {shape.truck_rate_mbit}, .rtt = shape.truck_rtt})};
}

cluster::ServerEntry make_server_entry(std::size_t index) {
  const SocketAddress address = get_listen_address(index);
  return {
      .name = get_server_name(index), .listen_address = address, .peer_address = {address.ip, 1}};
}

cluster::ClusterMap make_map(const ClusterShape& shape) {
  cluster::ClusterMap map{.partition_count = kPartitionCount};
  for (std::size_t index = 0; index < shape.member_count; ++index) {
    map.servers.push_back(make_server_entry(index));
  }
  return map;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterShape& shape)
    : world_(make_workload(shape)),
      random_(world_.draw_seed()),
      commit_check_probability_(shape.commit_check_probability),
      peer_network_(world_, std::bind_front(&SimulatedCluster::deliver_peer_message, this)),
      map_service_(make_map(shape), shape.replacement_timeout),
      operator_(world_) {
  for (std::size_t index = 0; index < shape.member_count + shape.spare_count; ++index) {
    server_indexes_[cluster::compute_server_id(get_server_name(index))] = index;
    hosts_.emplace_back(world_, make_server_config(index));
  }
  for (std::size_t index = 0; index < shape.member_count; ++index) {
    HAUL_CHECK(start_server(index).has_value());
  }
  while (trucks_.size() < shape.get_process_count()) add_truck(shape);
  world_.set_interceptor([this](Bytes packet) {
    if (unreachable_addresses_.empty()) return false;
    const wire::IpAddressPair addresses = wire::read_ip_addresses(packet).value();
    return unreachable_addresses_.contains(addresses.source) ||
           unreachable_addresses_.contains(addresses.destination);
  });
  poll_map_service();
}

SimulatedServerConfig SimulatedCluster::make_server_config(std::size_t index) {
  SimulatedServerConfig config{.index = index};
  config.handle_commit = std::bind_front(&SimulatedCluster::check_commit, this);
  config.create_backend = [this, index](storage::Store& store, storage::IngestReplySink reply_sink)
      -> Expected<std::unique_ptr<IngestBackend>> {
    auto node = cluster::Node::create(
        {.name = get_server_name(index)}, store, random_, world_.get_time(),
        [this, index](cluster::ServerId recipient, const cluster::PeerMessage& message) {
          peer_network_.send_message(index, server_indexes_.at(recipient),
                                     SharedBytes::take(cluster::encode_peer_message(message)));
        });
    HAUL_TRY(node);
    (*node)->set_reply_sink(std::move(reply_sink));
    return std::make_unique<NodeBackend>(std::move(*node));
  };
  return config;
}

void SimulatedCluster::add_truck(const ClusterShape& shape) {
  const std::size_t index = trucks_.size();
  TruckConfig config{.name = fmt::format("truck-{}", index % shape.truck_count),
                     .links = {{"modem", index, emulator::get_client_address(index)}}};
  for (std::size_t offset = 0; offset < shape.member_count; ++offset) {
    config.client.servers.push_back(get_listen_address((index + offset) % shape.member_count));
  }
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
  IngestBackend* backend = hosts_[index].server.get_backend();
  return backend ? &to_node(*backend) : nullptr;
}

std::array<std::size_t, cluster::kReplicaCount> SimulatedCluster::find_replicas(
    std::size_t truck_index) const {
  const cluster::Placement placement(map_service_.get_map());
  std::array<std::size_t, cluster::kReplicaCount> indexes{};
  std::ranges::transform(placement.get_replicas(trucks_[truck_index].get_config().name).servers,
                         indexes.begin(), [&](auto server) { return server_indexes_.at(server); });
  return indexes;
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
  server.kill_process();
  if (kind == CrashKind::kPowerLoss) server.get_disk().lose_power();
  if (kind == CrashKind::kWipe) {
    server.get_disk().wipe();
    damaged_server_ = index;
  }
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

bool SimulatedCluster::add_server(std::size_t index) {
  return start_server(index) && map_service_.add_server(make_server_entry(index));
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
  return pending_retry_count_ == 0 && std::ranges::all_of(trucks_, [](const SimulatedTruck& truck) {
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
           const cluster::NodeStatus status = node->get_status();
           return status.map_version == map.version && status.is_caught_up() &&
                  status.pending_repair_count == 0 && !status.is_auditing;
         });
}

std::string SimulatedCluster::describe_state() const {
  const cluster::ClusterMap& map = map_service_.get_map();
  std::string text = fmt::format("map version {}, epoch {}, interrupted_handoff_count={}\n",
                                 map.version, map.epoch, map.interrupted_handoffs.size());
  for (const cluster::ServerEntry& server : map.servers) {
    text += fmt::format("  {}: {}", server.name, to_string(server.state));
    if (const auto* node = get_node(server_indexes_.at(cluster::compute_server_id(server.name)))) {
      const cluster::NodeStatus status = node->get_status();
      text += fmt::format(
          ", map_version={} finished_epoch={} stale_partitions={} pending_repairs={} "
          "is_auditing={} {}",
          status.map_version, node->get_finished_epoch(), status.stale_partition_count,
          status.pending_repair_count, status.is_auditing, node->get_statistics().disk_failure);
    }
    text += "\n";
  }
  for (std::size_t index = 0; index < trucks_.size(); ++index) {
    const upload::Client* client = trucks_[index].get_client();
    if (!client || trucks_[index].get_queued_file_count() == 0) continue;
    const upload::ClientStatus status = client->get_status();
    const auto replicas = find_replicas(index);
    text += fmt::format(
        "  truck-{}: replicas {} {} {}, server {}, sent {} and committed {} of {} bytes\n", index,
        replicas[0], replicas[1], replicas[2], status.server ? status.server->to_string() : "none",
        status.sent_bytes, status.committed_bytes, status.queued_bytes);
  }
  return text;
}

void SimulatedCluster::deliver_peer_message(std::size_t from, std::size_t to,
                                            const SharedBytes& bytes) {
  get_server(to).post_action([from, bytes](IngestBackend& backend) {
    to_node(backend).handle_peer_message(cluster::compute_server_id(get_server_name(from)),
                                         cluster::decode_peer_message(bytes).value());
  });
}

void SimulatedCluster::synchronize_map(std::size_t index) {
  if (!hosts_[index].reaches_map_service || get_server(index).is_paused()) return;
  get_server(index).post_action([this, index](IngestBackend& backend) {
    const auto result =
        map_service_.synchronize(world_.get_time(), get_server_name(index), to_node(backend));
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

// A damaged server may have lost its copy after acknowledging it, and a removal may have freed
// both.
void SimulatedCluster::check_commit(const SeededFile& file, std::uint64_t offset,
                                    bool is_complete) {
  if ((offset == 0 && !is_complete) || !random_.draw_bool(commit_check_probability_) ||
      std::ranges::count(world_.get_history().removes, file.get_version(),
                         &history::Remove::version) > 0) {
    return;
  }
  const std::size_t required_count = damaged_server_ ? 1 : 2;
  std::size_t copy_count = 0;
  std::size_t completion_count = is_complete ? 0 : required_count;
  std::string copies;
  for (const Host& host : hosts_) {
    const SyncedPrefix prefix = SyncedState(host.server.get_disk()).find_prefix(file);
    if (prefix.size >= offset) ++copy_count;
    if (prefix.is_complete) ++completion_count;
    if (std::min(copy_count, completion_count) >= required_count) return;
    copies += " " + prefix.to_string();
  }
  world_.report_violation(fmt::format(
      "P7: offset={} is_complete={} of truck={} name={} was reported, but the disks have synced{}",
      offset, is_complete, file.get_identity().truck, file.get_identity().name, copies));
}

}  // namespace haul::simulation
