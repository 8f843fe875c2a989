#include "tools/simulation/map_service.h"

#include "server/cluster/map/map_history.h"

namespace haul::simulation {
namespace {

constexpr Duration kLeaseTimeout = 2s;

}  // namespace

MapService::MapService(cluster::ClusterMap map, Duration replacement_timeout)
    : map_(std::move(map)), replacement_timeout_(replacement_timeout) {
  for (const cluster::ServerEntry& server : map_.servers) leases_[server.name] = {};
}

bool MapService::add_server(const cluster::ServerEntry& server, const std::string& lost_name) {
  leases_.try_emplace(server.name, Lease{now_});
  return apply_change(cluster::plan_addition(map_, collect_reports(), server, lost_name));
}

bool MapService::drain_server(const std::string& name, bool is_lost) {
  return apply_change(cluster::plan_drain(map_, collect_reports(), name, is_lost));
}

Expected<> MapService::synchronize(TimePoint now, const std::string& name, cluster::Node& node) {
  if (auto result = node.update_map(map_); !result && !result.error().is_temporary()) return result;
  now_ = now;
  const cluster::ServerReport report = node.get_report();
  if (!report.is_alive) return {};
  leases_[name] = {now, report};
  const auto write_back = cluster::plan_write_back(map_, node.get_placement()->get_map());
  HAUL_TRY(write_back);
  if (const std::optional<cluster::ClusterMap>& restored_map = *write_back) {
    map_ = *restored_map;
  } else if (auto next_map = cluster::plan_automatic_change(map_, collect_reports(), true)) {
    map_ = std::move(*next_map);
  }
  map_.cluster_id = node.get_cluster_id();
  return {};
}

cluster::ServerReports MapService::collect_reports() const {
  cluster::ServerReports reports;
  for (const auto& [name, lease] : leases_) {
    const Duration age = now_ - lease.renewal_time;
    if (age >= replacement_timeout_) continue;
    reports[name] = lease.report;
    reports[name].is_alive = age < kLeaseTimeout;
  }
  return reports;
}

bool MapService::apply_change(Expected<cluster::ClusterMap> next_map) {
  if (next_map) map_ = std::move(*next_map);
  return next_map.has_value();
}

}  // namespace haul::simulation
