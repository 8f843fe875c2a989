// Stands for etcd in a simulated cluster: it holds the map and orders its changes.
#pragma once

#include <map>
#include <string>

#include "cluster/map.h"
#include "cluster/node.h"

namespace haul::simulation {

class MapService {
 public:
  explicit MapService(cluster::ClusterMap map) : map_(std::move(map)) {}

  [[nodiscard]] const cluster::ClusterMap& get_map() const { return map_; }
  [[nodiscard]] bool is_in_handoff() const { return map_.find_handoff_server() != nullptr; }
  // Each returns false if the change is refused.
  bool add_server(cluster::ServerEntry server);
  bool drain_server(const std::string& name, bool is_lost);

  // One exchange with a server: it reads the map and reports its finished epoch. The handoff ends
  // when every member has reported the current one.
  Expected<> synchronize(const std::string& name, cluster::Node& node);

 private:
  bool apply_change(Expected<cluster::ClusterMap> next_map);

  cluster::ClusterMap map_;
  std::map<std::string, std::uint64_t> finished_epochs_;
};

}  // namespace haul::simulation
