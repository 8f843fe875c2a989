// The [cluster] table of a server's configuration.
#pragma once

#include <optional>

#include "os/config/reader.h"
#include "server/cluster/core/node_config.h"
#include "server/cluster/io/etcd_client.h"

namespace haul::cluster_runtime {

struct ServiceConfig {
  cluster::NodeConfig node;  // The name is taken from the certificate.
  // Default: this server's peer address in `map_file`.
  std::optional<SocketAddress> peer_listen_address;
  // Exactly one of these two.
  std::string map_file;
  EtcdConfig etcd;
  // With etcd, a server that is missing for this long has its replicas moved to the others.
  Duration replacement_timeout = 10min;
  std::size_t peer_thread_count = 2;
  bool has_export_target = false;  // From the [export] table.

  [[nodiscard]] bool is_enabled() const { return !map_file.empty() || !etcd.endpoints.empty(); }

  bool operator==(const ServiceConfig&) const = default;
};

void read_service_config(config::Table table, ServiceConfig& config);

}  // namespace haul::cluster_runtime
