#include "server/cluster/supervision.h"

#include <set>

#include "server/cluster/placement.h"

namespace haul::cluster {

std::vector<std::string> list_missing_servers(const ClusterMap& map, const ServerReports& reports) {
  std::vector<std::string> names;
  for (const ServerEntry& server : map.servers) {
    const auto report = reports.find(server.name);
    if (server.is_member() && (report == reports.end() || !report->second.is_alive)) {
      names.push_back(server.name);
    }
  }
  return names;
}

bool is_partition_suspected(const ClusterMap& map, const ServerReports& reports) {
  const auto missing_count = std::ssize(list_missing_servers(map, reports));
  return missing_count > 1 &&
         missing_count * 10 > std::ranges::count_if(map.servers, &ServerEntry::is_member);
}

std::vector<std::string> list_unfinished_servers(const ClusterMap& map,
                                                 const ServerReports& reports) {
  if (map.find_handoff_server() == nullptr) return {};
  const Placement placement(map);
  std::set<ServerId> gaining_servers;
  for (const ReplicaSet& replicas : placement.get_partitions()) {
    if (replicas.gaining) gaining_servers.insert(*replicas.gaining);
  }
  std::vector<std::string> names;
  for (const ServerEntry& server : map.servers) {
    const auto report = reports.find(server.name);
    if (gaining_servers.contains(compute_server_id(server.name)) &&
        (report == reports.end() || report->second.finished_epoch != map.epoch)) {
      names.push_back(server.name);
    }
  }
  return names;
}

Expected<ClusterMap> plan_drain(const ClusterMap& map, const ServerReports& reports,
                                std::string_view name, bool is_lost) {
  const std::vector<std::string> unfinished = list_unfinished_servers(map, reports);
  if (unfinished.size() == 1 && unfinished.front() == name) {
    return interrupt_handoff(map, name, is_lost);
  }
  return drain_server(map, name, is_lost);
}

std::optional<ClusterMap> plan_automatic_change(const ClusterMap& map, const ServerReports& reports,
                                                bool may_replace) {
  if (map.find_handoff_server() != nullptr && list_unfinished_servers(map, reports).empty()) {
    return finish_handoff(map);
  }
  if (!may_replace || is_partition_suspected(map, reports)) return std::nullopt;
  for (const std::string& name : list_missing_servers(map, reports)) {
    if (reports.contains(name)) continue;
    if (Expected<ClusterMap> next = plan_drain(map, reports, name, false)) return std::move(*next);
  }
  return std::nullopt;
}

bool ReplacementTimer::take_turn(TimePoint now, const ClusterMap& map,
                                 const ServerReports& reports) {
  ServerReports continuously_alive = reports;
  std::erase_if(continuously_alive, [&](const auto& entry) {
    const auto previous = previous_reports_.find(entry.first);
    return previous == previous_reports_.end() || !previous->second.is_alive ||
           previous->second.alive_revision != entry.second.alive_revision;
  });
  previous_reports_ = reports;
  if (!start_time_ || is_partition_suspected(map, continuously_alive)) start_time_ = now;
  return now - *start_time_ >= timeout_;
}

}  // namespace haul::cluster
