#include "server/cluster/io/service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "os/runtime/socket.h"
#include "server/cluster/io/code_pages.h"
#include "server/cluster/io/etcd_agent.h"
#include "server/cluster/io/map_json.h"
#include "server/cluster/io/peer_transport.h"

namespace haul::cluster_runtime {
namespace {

constexpr Duration kReportInterval = 100ms;
constexpr Duration kRefusalWarningDuration = 30s;
// More frequent writes could fill the smallest congestion window before a delayed ACK leaves.
constexpr Duration kMinDelayedAckFlushInterval = 8ms;

std::string describe_outage(const cluster::NodeStatus& status, bool has_etcd) {
  return fmt::format(
      "the trucks of {} partitions wait, since servers {} do not answer; start them{}",
      status.unavailable_partition_count, fmt::join(status.unreachable_servers, ", "),
      has_etcd
          ? ". If that takes over 15 s and no other server takes their place, etcd, a "
            "majority or a free server in their zones is missing; `haul cluster remove --lost` "
            "gives up a destroyed one"
          : ", even on empty disks. With a map in etcd, other servers can take their place");
}

}  // namespace

Expected<std::unique_ptr<Service>> Service::start(ServiceConfig config, runtime::EventLoop& loop,
                                                  storage::Store& store,
                                                  const tls::CredentialsPtr& credentials) {
  config.node.name = credentials->get_identity().name;
  config.node.is_single = !config.is_enabled();
  std::unique_ptr<Service> service(new Service);
  service->own_id_ = cluster::compute_server_id(config.node.name);
  auto node = cluster::Node::create(config.node, store, service->random_, runtime::read_clock(),
                                    std::bind_front(&Service::send_frame, service.get()));
  HAUL_TRY(node);
  service->node_ = std::move(*node);
  if (config.is_enabled()) HAUL_TRY(service->join_cluster(config, loop, credentials));
  service->registration_ = loop.add_task(*service);
  return service;
}

Expected<> Service::join_cluster(ServiceConfig& config, runtime::EventLoop& loop,
                                 const tls::CredentialsPtr& credentials) {
  if (config.map_file.empty() == config.etcd.endpoints.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "a cluster needs either a map file or etcd endpoints");
  }
  if (config.map_file.empty() && !config.peer_listen_address) {
    return make_error(ErrorCause::kInvalidArgument,
                      "a server that uses etcd needs a peer listen address");
  }
  if (!config.map_file.empty()) HAUL_TRY(apply_static_map(config));
  auto transport =
      PeerTransport::start(loop, *config.peer_listen_address, config.peer_thread_count, credentials,
                           std::bind_front(&cluster::Node::handle_peer_frame, node_.get()));
  if (!transport) {
    return make_error(transport.error().cause,
                      "the peer address of {:?}, from cluster.peer_listen or the map: {}",
                      config.node.name, transport.error().message);
  }
  transport_ = std::move(*transport);
  if (config.map_file.empty()) start_etcd_agent(config, loop);
  if (const Expected<> result = lock_code_pages(); !result) {
    spdlog::info("a slow disk may stall this server unless RLIMIT_MEMLOCK is 128 MiB or more: {}",
                 result.error().message);
  }
  return {};
}

Service::~Service() = default;

Expected<> Service::apply_static_map(ServiceConfig& config) {
  const Expected<cluster::ClusterMap> map = read_map_file(config.map_file);
  HAUL_TRY(map);
  const cluster::ServerEntry* server = map->find_server(config.node.name);
  if (server == nullptr) {
    return make_error(ErrorCause::kInvalidArgument,
                      "cluster map {} has no server named {:?}, the name in the certificate",
                      config.map_file, config.node.name);
  }
  const std::shared_ptr<const cluster::Placement> stored = node_->get_placement();
  if (map->find_handoff_server() != nullptr || (stored && stored->get_map().epoch != map->epoch)) {
    return make_error(ErrorCause::kInvalidArgument,
                      "cluster map {} has a running handoff or another epoch than the stored map; "
                      "membership changes need etcd",
                      config.map_file);
  }
  if (!config.peer_listen_address) {
    // For a host name, which need not resolve yet, this is [::]. A kernel may lack IPv6.
    config.peer_listen_address = server->peer_address;
    if (!server->peer_host_name.empty() && !runtime::open_socket(AF_INET6, SOCK_STREAM)) {
      config.peer_listen_address->ip = IpAddress::from_v4(0);
    }
  }
  return node_->update_map(*map);
}

void Service::start_etcd_agent(const ServiceConfig& config, runtime::EventLoop& loop) {
  replacement_timeout_ = config.replacement_timeout;
  has_export_target_ = config.has_export_target;
  etcd_agent_ = std::make_unique<EtcdAgent>(
      config.etcd, config.node.name, config.replacement_timeout, get_node_view(),
      [this, &loop](cluster::ClusterMap map) {
        loop.post([this, map = std::move(map)] {
          if (const Expected<> result = node_->update_map(map); !result) {
            spdlog::error("refusing the cluster map in etcd: {}", result.error().message);
          }
        });
      });
}

ServiceStatus Service::get_status() const {
  ServiceStatus status{node_->get_status(runtime::read_clock()), node_->get_placement()};
  if (!status.node.repair_failure.empty())
    status.warnings.push_back("repair: " + status.node.repair_failure);
  if (status.node.unavailable_partition_count > 0) {
    status.warnings.push_back(describe_outage(status.node, etcd_agent_ != nullptr));
  }
  if (transport_) {
    status.peer_counters = transport_->get_counters();
    for (const auto& [peer, refusal] : transport_->get_refusals()) {
      if (runtime::read_clock() - refusal.time >= kRefusalWarningDuration) continue;
      const cluster::ServerEntry* server =
          status.placement ? status.placement->find_server(peer) : nullptr;
      if (server == nullptr) continue;
      status.warnings.push_back(
          fmt::format("server {} is refused: {}", server->name, refusal.message));
    }
  }
  if (etcd_agent_) {
    EtcdStatus etcd = etcd_agent_->get_status();
    status.is_etcd_reachable = etcd.is_reachable;
    status.missing_servers = std::move(etcd.missing_servers);
    if (!etcd.failure.empty()) status.warnings.push_back("etcd: " + etcd.failure);
    if (!etcd.replacement_failure.empty()) status.warnings.push_back(etcd.replacement_failure);
  }
  return status;
}

void Service::set_credentials(const tls::CredentialsPtr& credentials) {
  if (transport_) transport_->set_credentials(credentials);
}

void Service::send_frame(cluster::ServerId recipient, cluster::PeerFrame frame) {
  const std::shared_ptr<const cluster::Placement> placement = node_->get_placement();
  const cluster::ServerEntry* entry = placement ? placement->find_server(recipient) : nullptr;
  const cluster::ServerEntry* own_entry = placement ? placement->find_server(own_id_) : nullptr;
  const bool is_in_other_zone =
      entry != nullptr && own_entry != nullptr && entry->zone != own_entry->zone;
  transport_->send_frame(recipient, entry, is_in_other_zone, std::move(frame));
}

NodeView Service::get_node_view() const {
  NodeView view{node_->get_placement(), node_->get_cluster_id(), node_->get_report()};
  if (has_export_target_) {
    view.archive_use = ArchiveUse::kPresent;
  } else if (!view.placement ||
             (!node_->lacks_export_target() && node_->get_status().is_uninitialized)) {
    view.archive_use = ArchiveUse::kUnknown;
  } else {
    view.archive_use = node_->lacks_export_target() ? ArchiveUse::kByPeers : ArchiveUse::kAbsent;
  }
  for (const auto& [peer, refusal] : transport_->get_refusals()) {
    if (runtime::read_clock() - refusal.time < replacement_timeout_) {
      view.report.refused_peers.insert(peer);
    }
  }
  return view;
}

void Service::log_changes(const cluster::NodeStatus& status) {
  if (std::exchange(map_version_, status.map_version) != status.map_version) {
    spdlog::info("using cluster map version={} with {} servers", map_version_,
                 node_->get_placement()->get_map().servers.size());
  }
  if (status.map_version == 0 || is_caught_up_ == status.is_caught_up()) return;
  is_caught_up_ = status.is_caught_up();
  if (status.is_caught_up()) {
    spdlog::info("caught up with the other replicas; {} copies await repair",
                 status.pending_repair_count);
  } else {
    spdlog::info("catching up: {} of {} partitions need an answer from another replica",
                 status.stale_partition_count, status.partition_count);
  }
}

void Service::process(TimePoint now) {
  if (turn_observer_) turn_observer_();
  node_->process(now);
  if (now < next_report_time_ || !transport_) return;
  next_report_time_ = now + kReportInterval;
  node_->add_busy_time(cpu_meter_.take_busy_time(now));
  const cluster::NodeStatus status = node_->get_status();
  log_changes(status);
  transport_->set_delayed_acks(status.flush_interval >= kMinDelayedAckFlushInterval);
  if (!etcd_agent_) return;
  NodeView view = get_node_view();
  node_->set_works_without_etcd(view.report.is_alive && etcd_agent_->is_lease_overdue(now));
  etcd_agent_->set_node_view(std::move(view));
}

TimePoint Service::get_next_deadline() const { return node_->get_next_deadline(); }

}  // namespace haul::cluster_runtime
