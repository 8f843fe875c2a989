// Runs a node in a server process; in a cluster, with its peer transport and its source of maps.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "os/runtime/event_loop.h"
#include "server/cluster/io/cpu_meter.h"
#include "server/cluster/io/service_config.h"
#include "server/cluster/io/service_status.h"
#include "server/cluster/node.h"
#include "transport/tls/credentials.h"

namespace haul::cluster_runtime {

class EtcdAgent;
class PeerTransport;
struct NodeView;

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
  [[nodiscard]] ServiceStatus get_status() const;
  void set_credentials(const tls::CredentialsPtr& credentials);
  // `observer` runs before each turn of the node, which may report what the store has made durable.
  void set_turn_observer(std::function<void()> observer) { turn_observer_ = std::move(observer); }

 private:
  Service() = default;
  Expected<> join_cluster(ServiceConfig& config, runtime::EventLoop& loop,
                          const tls::CredentialsPtr& credentials);
  Expected<> apply_static_map(ServiceConfig& config);
  void start_etcd_agent(const ServiceConfig& config, runtime::EventLoop& loop);
  void send_frame(cluster::ServerId recipient, cluster::PeerFrame frame);
  [[nodiscard]] NodeView get_node_view() const;

  void log_changes(const cluster::NodeStatus& status);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  SecureRandom random_;
  cluster::ServerId own_id_ = 0;
  std::unique_ptr<cluster::Node> node_;
  std::unique_ptr<PeerTransport> transport_;  // Null on a single server.
  std::unique_ptr<EtcdAgent> etcd_agent_;
  std::uint64_t map_version_ = 0;     // As last logged.
  std::optional<bool> is_caught_up_;  // As last logged.
  std::function<void()> turn_observer_;
  CpuMeter cpu_meter_;
  Duration replacement_timeout_{};
  bool has_export_target_ = false;
  TimePoint next_report_time_;
  runtime::EventLoop::Registration registration_;
};

}  // namespace haul::cluster_runtime
