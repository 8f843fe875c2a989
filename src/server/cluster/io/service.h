// Runs a cluster node in a server process: its peer transport and its source of maps.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "os/runtime/event_loop.h"
#include "server/cluster/io/server_queries.h"
#include "server/cluster/io/service_config.h"
#include "server/cluster/io/service_status.h"
#include "server/cluster/node.h"
#include "transport/tls/credentials.h"

namespace haul::cluster_runtime {

class EtcdAgent;
class PeerTransport;

// Create, use and destroy it on the thread of `loop`, or while that loop is not running. The loop
// must not run afterwards. Block signals first: it starts threads.
class Service final : private Task {
 public:
  // Adds the node to `loop` as a task. The caller adds the store, which must outlive the service.
  static Expected<std::unique_ptr<Service>> start(ServiceConfig config, runtime::EventLoop& loop,
                                                  storage::Store& store,
                                                  const tls::CredentialsPtr& credentials);
  ~Service() override;

  [[nodiscard]] cluster::Node& get_node() { return *node_; }
  [[nodiscard]] ServerQueries& get_queries() { return *queries_; }
  [[nodiscard]] ServiceStatus get_status() const;
  void set_credentials(const tls::CredentialsPtr& credentials);

  // Thread-safe. Returns upload::PreferredServers: the truck's replicas, best first.
  template <typename PreferredServers>
  [[nodiscard]] PreferredServers find_preferred_servers(std::string_view truck) const {
    const std::shared_ptr<const cluster::Placement> placement = get_published_placement();
    if (!placement) return {};
    PreferredServers preferred{placement->get_map().version};
    for (const cluster::ServerId server : placement->get_replicas(truck).servers) {
      preferred.addresses.push_back(placement->find_server(server)->listen_address);
    }
    return preferred;
  }

 private:
  Service() = default;
  Expected<> apply_static_map(ServiceConfig& config);
  void start_etcd_agent(const ServiceConfig& config, runtime::EventLoop& loop);
  void send_message(cluster::ServerId recipient, cluster::PeerMessage message);
  [[nodiscard]] std::shared_ptr<const cluster::Placement> get_published_placement() const;

  void log_catch_up();
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  SecureRandom random_;
  std::unique_ptr<cluster::Node> node_;
  std::optional<ServerQueries> queries_;
  std::unique_ptr<PeerTransport> transport_;
  std::unique_ptr<EtcdAgent> etcd_agent_;
  std::uint64_t finished_epoch_ = 0;
  std::optional<bool> is_caught_up_;  // As last logged.
  TimePoint next_log_time_;
  mutable std::mutex placement_mutex_;
  std::shared_ptr<const cluster::Placement> placement_;  // Written under placement_mutex_.
  runtime::EventLoop::Registration registration_;
};

}  // namespace haul::cluster_runtime
