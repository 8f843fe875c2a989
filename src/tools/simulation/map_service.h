// Stands for etcd in a simulated cluster: it holds the map and the servers' leases.
#pragma once

#include <map>
#include <string>

#include "server/cluster/map/supervision.h"
#include "server/cluster/node.h"

namespace haul::simulation {

class MapService {
 public:
  // A server that has not synchronized for `replacement_timeout` may be drained automatically.
  MapService(cluster::ClusterMap map, Duration replacement_timeout);

  [[nodiscard]] const cluster::ClusterMap& get_map() const { return map_; }
  [[nodiscard]] bool is_in_handoff() const { return map_.find_handoff_server() != nullptr; }
  // Each returns false if the change is refused.
  bool add_server(const cluster::ServerEntry& server, const std::string& lost_name);
  bool drain_server(const std::string& name, bool is_lost);
  void restore_backup(cluster::ClusterMap map) { map_ = std::move(map); }

  // One exchange with a server: it reads the map or writes a newer one back, renews its lease,
  // reports its finished epoch, and applies the automatic change that is due, if any.
  Expected<> synchronize(TimePoint now, const std::string& name, cluster::Node& node);

 private:
  struct Lease {
    TimePoint renewal_time;
    cluster::ServerReport report;
  };

  [[nodiscard]] cluster::ServerReports collect_reports() const;
  bool apply_change(Expected<cluster::ClusterMap> next_map);

  cluster::ClusterMap map_;
  Duration replacement_timeout_;
  TimePoint now_{};
  std::map<std::string, Lease> leases_;
};

}  // namespace haul::simulation
