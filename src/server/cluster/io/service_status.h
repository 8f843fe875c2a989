// What a cluster server reports to `haul status` and to Prometheus.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/cluster/core/node_config.h"
#include "server/cluster/map/placement.h"

namespace haul::cluster_runtime {

// Totals since the process started.
struct PeerCounters {
  std::uint64_t dropped_frame_count = 0;
  std::uint64_t sent_byte_count = 0;        // TLS records, without the headers of TCP and IP.
  std::uint64_t other_zone_byte_count = 0;  // Included in sent_byte_count.
};

struct ServiceStatus {
  cluster::NodeStatus node;
  std::shared_ptr<const cluster::Placement> placement;  // Null until a map is known.
  std::optional<bool> is_etcd_reachable;                // Empty with a static map.
  std::vector<std::string> missing_servers;             // According to etcd.
  std::vector<std::string> warnings;
  PeerCounters peer_counters;

  struct Metric {
    std::string_view name;  // A counter if it ends in "_total".
    std::string_view help;
    std::uint64_t value = 0;
  };
  [[nodiscard]] std::vector<Metric> list_metrics() const;
};

}  // namespace haul::cluster_runtime
