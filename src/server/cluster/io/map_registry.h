// The cluster's keys in etcd:
//
//   map                    the cluster map as JSON
//   archive                the cluster id while the cluster has an archive, and otherwise empty
//   servers/NAME/alive     exists while the server renews a short lease
//   servers/NAME/epoch     its finished and merged epochs and its stored and free bytes, under a
//                          lease that lasts for the replacement timeout
#pragma once

#include <functional>
#include <optional>

#include "server/cluster/io/etcd_client.h"
#include "server/cluster/map/supervision.h"

namespace haul::cluster_runtime {

struct StoredMap {
  std::optional<cluster::ClusterMap> map;
  std::int64_t revision = 0;
};

// Blocking, and not thread-safe.
class MapRegistry {
 public:
  using MapChange = std::function<Expected<cluster::ClusterMap>(const cluster::ClusterMap&,
                                                                const cluster::ServerReports&)>;

  explicit MapRegistry(EtcdConfig config) : client_(std::move(config)) {}

  // Downloads the map only if its revision differs from the last one read.
  Expected<StoredMap> read_map();
  // Fails with kNotFound if etcd has no map.
  Expected<cluster::ClusterMap> require_map();
  Expected<cluster::ServerReports> read_reports();
  // Returns false if the map has changed since `revision`.
  Expected<bool> replace_map(const cluster::ClusterMap& map, std::int64_t revision);
  // Applies `change` to the latest map, again if another change intervenes, and returns the result.
  Expected<cluster::ClusterMap> change_map(const MapChange& change);

  // An empty `cluster_id` records that there is no archive.
  Expected<> record_archive(const std::optional<catalog::ClusterId>& cluster_id);
  // Fails with the operator's steps if the cluster has recorded one.
  Expected<> require_no_archive(const catalog::ClusterId& cluster_id);

  // Renews or recreates the server's two keys.
  Expected<> publish_report(const std::string& name, const cluster::ServerReport& report,
                            Duration replacement_timeout);

 private:
  struct LeasedKey {
    std::optional<EtcdClient::LeaseId> lease;
    std::optional<std::string> value;
  };

  Expected<std::string> read_archive_value();
  Expected<> refresh_key(LeasedKey& state, const std::string& key, const std::string& value,
                         Duration lifetime);

  EtcdClient client_;
  StoredMap stored_map_;
  LeasedKey alive_key_;
  LeasedKey epoch_key_;
};

}  // namespace haul::cluster_runtime
