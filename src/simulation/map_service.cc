#include "simulation/map_service.h"

#include <algorithm>

namespace haul::simulation {

bool MapService::add_server(cluster::ServerEntry server) {
  return apply_change(cluster::add_server(map_, std::move(server)));
}

bool MapService::drain_server(const std::string& name, bool is_lost) {
  return apply_change(cluster::drain_server(map_, name, is_lost));
}

Expected<> MapService::synchronize(const std::string& name, cluster::Node& node) {
  HAUL_TRY(node.update_map(map_));
  finished_epochs_[name] = node.get_finished_epoch();
  if (is_in_handoff() && std::ranges::all_of(map_.servers, [&](const cluster::ServerEntry& server) {
        return !server.is_member() || finished_epochs_[server.name] == map_.epoch;
      })) {
    map_ = cluster::finish_handoff(map_);
  }
  return {};
}

bool MapService::apply_change(Expected<cluster::ClusterMap> next_map) {
  if (next_map) map_ = std::move(*next_map);
  return next_map.has_value();
}

}  // namespace haul::simulation
