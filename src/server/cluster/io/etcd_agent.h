// A server's thread for etcd: renews its leases, follows the map and takes its turn at supervision.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "base/random.h"
#include "server/cluster/io/map_registry.h"
#include "server/cluster/map/placement.h"

namespace haul::cluster_runtime {

// What a server knows of its cluster's archive.
enum class ArchiveUse : std::uint8_t {
  kUnknown,  // It has no export target, and its disk has no history.
  kPresent,
  kByPeers,  // It has no export target, but another member may have one.
  kAbsent,
};

struct NodeView {
  std::shared_ptr<const cluster::Placement> placement;  // Null until a map is known.
  std::optional<catalog::ClusterId> cluster_id;
  cluster::ServerReport report;
  ArchiveUse archive_use = ArchiveUse::kUnknown;
};

struct EtcdStatus {
  bool is_reachable = false;
  std::string failure;                       // Of the last round.
  std::string replacement_failure;           // Why an overdue server is not being replaced.
  std::vector<std::string> missing_servers;  // As of this server's last turn at supervision.
};

// Thread-safe. Nothing on the data path waits for it.
class EtcdAgent {
 public:
  // Runs on the agent's thread, for the first map that it reads and for each change.
  using MapHandler = std::function<void(cluster::ClusterMap)>;

  EtcdAgent(EtcdConfig config, std::string server_name, Duration replacement_timeout, NodeView node,
            MapHandler map_handler);

  void set_node_view(NodeView node);
  [[nodiscard]] EtcdStatus get_status() const;
  // True from well before the lease ends, and before the first one.
  [[nodiscard]] bool is_lease_overdue(TimePoint now) const;

 private:
  void run_rounds(const std::stop_token& stop_token);
  Expected<> run_round(const NodeView& node);
  // Returns true if it has tried to write the map.
  Expected<bool> restore_map(const NodeView& node, const StoredMap& stored);
  Expected<> publish_report(cluster::ServerReport report);
  // Fails if the cluster has an archive that `node` would ignore.
  Expected<> check_archive_use(const NodeView& node, const StoredMap& stored);
  Expected<> publish_archive_use(const NodeView& node);
  void log_handoff(const cluster::ServerEntry& server) const;
  Expected<> supervise_cluster();
  [[nodiscard]] bool was_paused(TimePoint now) const;

  MapRegistry registry_;
  const std::string server_name_;
  const Duration replacement_timeout_;
  MapHandler map_handler_;
  SecureRandom random_;
  std::optional<cluster::ClusterMap> delivered_map_;
  std::uint64_t published_epoch_ = 0;
  // An absent key proves nothing until every server has had time to write its own, so this is reset
  // after an outage of etcd, and after a pause in which this server may have missed one.
  cluster::ReplacementTimer replacement_timer_{replacement_timeout_};
  TimePoint last_round_time_;
  std::optional<ErrorCause> last_failure_cause_;
  std::optional<cluster::DiskSpace> published_space_;

  mutable std::mutex mutex_;
  std::condition_variable_any wakeup_;
  NodeView node_;           // Guarded by mutex_.
  bool has_news_ = false;   // Guarded by mutex_.
  EtcdStatus status_;       // Guarded by mutex_.
  TimePoint overdue_time_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace haul::cluster_runtime
