#include "server/cluster/map/supervision.h"

#include <fmt/format.h>

#include <tuple>

#include "server/cluster/map/map_holders.h"

namespace haul::cluster {
namespace {

// The share of a receiver's free space that a handoff may take.
constexpr double kMaxFreeSpaceFraction = 0.8;

// The receivers in the running handoff whose report has another epoch in `field`. With
// `includes_voters`, also such next voters, unless they are a minority.
std::vector<std::string> list_lagging_receivers(const ClusterMap& map, const ServerReports& reports,
                                                std::uint64_t ServerReport::*field,
                                                bool includes_voters) {
  if (map.find_handoff_server() == nullptr) return {};
  const Placement placement(map);
  std::set<ServerId> gaining_servers;
  for (const ReplicaSet& replicas : placement.get_partitions()) {
    for (const ServerId server : replicas.servers) {
      if (replicas.is_gaining(server)) gaining_servers.insert(server);
    }
  }
  std::set<ServerId> done_servers;
  for (const auto& [name, report] : reports) {
    if (report.*field == map.epoch) done_servers.insert(compute_server_id(name));
  }
  const std::vector<ServerId>& voters = placement.get_next_voters();
  if (includes_voters &&
      count_common_servers(voters, done_servers) < get_majority_size(voters.size()))
    gaining_servers.insert(voters.begin(), voters.end());
  std::vector<std::string> names;
  for (const ServerEntry& server : map.servers) {
    const ServerId id = compute_server_id(server.name);
    if (gaining_servers.contains(id) && !done_servers.contains(id)) names.push_back(server.name);
  }
  return names;
}

Expected<> require_merged_handoff(const ClusterMap& map, const ServerReports& reports,
                                  std::string_view changed_name) {
  // The merge may be waiting for a missing member, whose replacement needs this change.
  if (!list_missing_servers(map, reports).empty()) return {};
  for (const std::string& name : list_lagging_receivers(map, reports, &ServerReport::merged_epoch,
                                                        /*includes_voters=*/false)) {
    if (name == changed_name || !is_alive(reports, name)) continue;
    return make_error(ErrorCause::kUnavailable,
                      "the handoff for server {} is still running, and {} has not merged its "
                      "records yet; only its cancellation can start now",
                      map.find_handoff_server()->name, name);
  }
  return {};
}

// Without a fence, the new server would answer no query for the partitions that it takes.
Expected<> require_fence(const ClusterMap& next, const ServerReports& reports) {
  MapHolders holders(std::make_shared<const Placement>(next));
  for (const auto& [name, report] : reports) {
    if (report.is_alive) holders.add_holder(compute_server_id(name));
  }
  if (holders.has_fence()) return {};
  return make_error(ErrorCause::kUnavailable,
                    "too few members are alive for an addition; start {}, even on an empty disk, "
                    "or declare a lost one with --replace-lost",
                    fmt::join(list_missing_servers(next, reports), " or "));
}

// Some partitions. Those that no server reports as large are assumed to be of equal size.
struct PartitionTotal {
  double count = 0;
  double large_bytes = 0;

  void add_partition(std::uint64_t reported_bytes) {
    ++count;
    large_bytes += static_cast<double>(reported_bytes);
  }
  [[nodiscard]] double estimate_bytes(double mean_bytes) const {
    return large_bytes + count * mean_bytes;
  }
};

const ServerList& get_holders(const ReplicaSet& replicas) {
  return replicas.is_moving() ? replicas.earlier_sets.back().servers : replicas.servers;
}

std::map<PartitionIndex, std::uint64_t> merge_large_partitions(const ServerReports& reports) {
  std::map<PartitionIndex, std::uint64_t> sizes;
  for (const auto& [name, report] : reports) {
    if (!report.space) continue;
    for (const auto& [partition, byte_count] : report.space->large_partition_bytes) {
      sizes[partition] = std::max(sizes[partition], byte_count);
    }
  }
  return sizes;
}

// What `server` has of the large partitions that it gains, such as the copies of an earlier handoff
// that it has not yet deleted. With `is_drained`, its small partitions are all such copies, which
// it either gains again or deletes.
double count_retained_bytes(const Placement& placement, ServerId server, const DiskSpace& space,
                            bool is_drained) {
  double retained_bytes = 0;
  auto small_partition_bytes = static_cast<double>(space.stored_bytes);
  for (const auto& [partition, byte_count] : space.large_partition_bytes) {
    small_partition_bytes -= static_cast<double>(byte_count);
    if (partition >= placement.get_partitions().size()) continue;
    const ReplicaSet& replicas = placement.get_partitions()[partition];
    if (std::ranges::count(replicas.servers, server) >
        std::ranges::count(get_holders(replicas), server)) {
      retained_bytes += static_cast<double>(byte_count);
    }
  }
  return retained_bytes + (is_drained ? std::max(small_partition_bytes, 0.0) : 0.0);
}

Expected<> require_space(const ClusterMap& map, const ClusterMap& next,
                         const ServerReports& reports) {
  std::map<ServerId, PartitionTotal> held;
  std::map<ServerId, PartitionTotal> gained;
  std::map<PartitionIndex, std::uint64_t> large_sizes = merge_large_partitions(reports);
  const Placement placement(next);
  for (PartitionIndex partition = 0; partition < next.partition_count; ++partition) {
    const ReplicaSet& replicas = placement.get_partitions()[partition];
    const ServerList& holders = get_holders(replicas);
    for (const ServerId server : holders) held[server].add_partition(large_sizes[partition]);
    for (const ServerId server : replicas.servers) {
      if (std::ranges::count(holders, server) == 0) {
        gained[server].add_partition(large_sizes[partition]);
      }
    }
  }
  double other_bytes = 0;
  double held_count = 0;
  for (const auto& [name, report] : reports) {
    const PartitionTotal& total = held[compute_server_id(name)];
    if (!report.space || total.count == 0) continue;
    other_bytes +=
        std::max(static_cast<double>(report.space->stored_bytes) - total.large_bytes, 0.0);
    held_count += total.count;
  }
  const double mean_bytes = other_bytes / std::max(held_count, 1.0);
  for (const auto& [name, report] : reports) {
    const ServerId server = compute_server_id(name);
    if (!report.space) continue;
    // What it has beyond its share has come with the running handoff.
    const double surplus_bytes =
        static_cast<double>(report.space->stored_bytes) - held[server].estimate_bytes(mean_bytes);
    const double received_bytes =
        std::max(map.find_handoff_server() != nullptr ? surplus_bytes : 0.0,
                 count_retained_bytes(placement, server, *report.space, held[server].count == 0));
    const double needed_bytes = gained[server].estimate_bytes(mean_bytes) - received_bytes;
    if (needed_bytes > kMaxFreeSpaceFraction * static_cast<double>(report.space->free_bytes) &&
        (name == next.find_handoff_server()->name || !next.find_handoff_server()->is_member())) {
      return make_error(ErrorCause::kNoSpace,
                        "server {} would receive about {:.0f} bytes, but has free_bytes={}; add a "
                        "server with more space first",
                        name, needed_bytes, report.space->free_bytes);
    }
  }
  return {};
}

Expected<ClusterMap> check_handoff(const ClusterMap& map, Expected<ClusterMap> next,
                                   const ServerReports& reports) {
  if (!next || next->epoch == map.epoch) return next;
  const ServerEntry& server = *next->find_handoff_server();
  const ServerEntry* running = map.find_handoff_server();
  if (running != nullptr && running->name == server.name) return next;
  if (server.state == ServerState::kLost) return next;
  HAUL_TRY(require_merged_handoff(map, reports, server.name));
  HAUL_TRY(require_space(map, *next, reports));
  return next;
}

// The handoff may be waiting for a missing member, so the limit must not prevent its drain.
Expected<ClusterMap> check_change_count(const ClusterMap& map, Expected<ClusterMap> next,
                                        const ServerReports& reports) {
  if (!next || next->epoch == map.epoch ||
      next->interrupted_handoffs.size() <= kInterruptedHandoffSoftLimit) {
    return next;
  }
  if (list_missing_servers(*next, reports).size() >= list_missing_servers(map, reports).size()) {
    return make_error(ErrorCause::kUnavailable,
                      "the running handoff has reached its limit of {} changes; until it ends, "
                      "only a member without a lease can be drained or replaced",
                      kInterruptedHandoffSoftLimit);
  }
  return next;
}

// An earlier run of the same command may have done it.
Expected<ClusterMap> declare_lost(ClusterMap map, std::string_view name) {
  const ServerEntry* server = map.find_server(name);
  if (name.empty() || (server != nullptr && !server->is_member() && !map.is_leaving(name))) {
    return map;
  }
  return drain_server(std::move(map), name, /*is_lost=*/true);
}

Expected<> require_no_needed_copy(const ClusterMap& map, const ServerReports& reports,
                                  std::string_view name) {
  std::set<ServerId> scanned_servers;
  for (const auto& [reporter, report] : reports) {
    // A stopped server's last report outlives its handoff, whose receivers now report instead.
    const ServerEntry* server = map.find_server(reporter);
    if (server == nullptr || server->state == ServerState::kDrained) continue;
    if (!report.is_first_scan_running) scanned_servers.insert(compute_server_id(reporter));
    if (!report.needed_holders.contains(compute_server_id(name))) continue;
    return make_error(ErrorCause::kUnavailable,
                      "server {} stays in the map: {} lacks bytes that the handoff could not read "
                      "from it. Make its disk readable, or send again or remove the uploads that "
                      "`haul list` shows with `one copy` or that `haul status` of {} names; "
                      "--lost accepts their loss",
                      name, reporter, reporter);
  }
  const Placement placement(map);
  for (const ReplicaSet& replicas : placement.get_partitions()) {
    if (std::ranges::any_of(replicas.servers,
                            [&](ServerId id) { return scanned_servers.contains(id); })) {
      continue;
    }
    return make_error(ErrorCause::kUnavailable,
                      "server {} stays in the map until {} or another replica of its partitions "
                      "has started and scanned its index",
                      name, placement.find_server(replicas.servers.front())->name);
  }
  return {};
}

// A partitioned server may keep its lease, and a restored etcd has none, so the members decide.
std::set<ServerId> list_down_servers(const ClusterMap& map, const ServerReports& reports) {
  std::map<ServerId, std::size_t> report_counts;
  std::size_t server_count = 0;
  for (const ServerEntry& server : map.servers) {
    if (!server.is_in_service()) continue;
    ++server_count;
    if (!is_alive(reports, server.name)) continue;
    const ServerReport& report = reports.at(server.name);
    for (const ServerId peer : report.down_peers) {
      report_counts[peer] += report.refused_peers.contains(peer) ? 0 : 1;
    }
  }
  std::set<ServerId> servers;
  for (const auto& [server, count] : report_counts) {
    if (count >= get_majority_size(server_count)) servers.insert(server);
  }
  return servers;
}

std::optional<ClusterMap> plan_temporary_drain(const ClusterMap& map,
                                               const ServerReports& reports) {
  const std::set<ServerId> down_servers = list_down_servers(map, reports);
  if (down_servers.size() < 2 || std::ranges::none_of(reports, [](const auto& entry) {
        return entry.second.is_alive && entry.second.is_current && !entry.second.down_peers.empty();
      })) {
    return std::nullopt;
  }
  const Placement placement(map);
  const std::vector<PartitionIndex> stopped = list_stopped_partitions(placement, down_servers);
  std::map<ServerId, std::size_t> stopped_counts;
  for (const PartitionIndex index : stopped) {
    for (const ServerId server : placement.get_partitions()[index].servers) {
      if (down_servers.contains(server)) ++stopped_counts[server];
    }
  }
  // Of equals, one without a report has been missing for longer.
  std::set<std::tuple<std::size_t, bool, std::string>, std::greater<>> candidates;
  for (const auto& [server, count] : stopped_counts) {
    const std::string& name = placement.find_server(server)->name;
    candidates.emplace(count, !reports.contains(name), name);
  }
  for (const auto& [count, is_overdue, name] : candidates) {
    Expected<ClusterMap> next = drain_server(map, name, /*is_lost=*/false);
    if (!next) return std::nullopt;
    std::ranges::find(next->servers, name, &ServerEntry::name)->should_rejoin = true;
    const Placement next_placement(*next);
    const std::vector<ServerId>& voters = next_placement.get_voters();
    if (!next_placement.permits_early_commits() ||
        count_common_servers(voters, down_servers) >= get_witness_count(voters.size())) {
      return std::nullopt;
    }
    if (list_stopped_partitions(next_placement, down_servers).size() < stopped.size() &&
        require_space(map, *next, reports)) {
      return std::move(*next);
    }
  }
  return std::nullopt;
}

// Another handoff makes the agents take new epochs, so it waits until no member is down.
std::optional<ClusterMap> plan_rejoin(const ClusterMap& map, const ServerReports& reports) {
  if (std::ranges::none_of(map.servers, &ServerEntry::should_rejoin) ||
      !list_missing_servers(map, reports).empty()) {
    return std::nullopt;
  }
  std::set<ServerId> down_servers;
  for (const ServerEntry& server : map.servers) {
    if (!server.is_member()) continue;
    const std::set<ServerId>& peers = reports.at(server.name).down_peers;
    down_servers.insert(peers.begin(), peers.end());
  }
  const auto is_down = [&](const ServerEntry& server) {
    return down_servers.contains(compute_server_id(server.name));
  };
  for (const ServerEntry& server : map.servers) {
    if (server.is_member() && is_down(server)) return std::nullopt;
  }
  for (const ServerEntry& server : map.servers) {
    if (!server.should_rejoin || is_down(server)) continue;
    if (Expected<ClusterMap> next = plan_addition(map, reports, server)) return std::move(*next);
  }
  return std::nullopt;
}

}  // namespace

std::vector<PartitionIndex> list_stopped_partitions(const Placement& placement,
                                                    const std::set<ServerId>& down_servers) {
  const auto get_zone = [&](ServerId server) { return placement.find_server(server)->zone; };
  std::vector<PartitionIndex> partitions;
  for (PartitionIndex index = 0; const ReplicaSet& replicas : placement.get_partitions()) {
    ServerList running;
    std::ranges::copy_if(replicas.servers, std::back_inserter(running),
                         [&](ServerId server) { return !down_servers.contains(server); });
    bool is_stopped = running.size() < 2;
    if (running.size() == 2 && replicas.is_moving()) {
      const auto gaining_count = std::ranges::count_if(
          running, [&](ServerId server) { return replicas.is_gaining(server); });
      const std::string zone = get_zone(running[0]);
      const auto zone_count =
          std::ranges::count(replicas.earlier_sets.back().servers, zone, get_zone);
      is_stopped = gaining_count == 2 ||
                   (gaining_count == 1 && zone == get_zone(running[1]) && zone_count < 2);
    }
    if (is_stopped) partitions.push_back(index);
    ++index;
  }
  return partitions;
}

bool is_alive(const ServerReports& reports, std::string_view name) {
  const auto report = reports.find(name);
  return report != reports.end() && report->second.is_alive;
}

std::vector<std::string> list_missing_servers(const ClusterMap& map, const ServerReports& reports) {
  std::vector<std::string> names;
  for (const ServerEntry& server : map.servers) {
    if (server.is_member() && !is_alive(reports, server.name)) names.push_back(server.name);
  }
  return names;
}

std::vector<std::string> list_overdue_servers(const ClusterMap& map, const ServerReports& reports) {
  std::vector<std::string> names = list_missing_servers(map, reports);
  std::erase_if(names, [&](const std::string& name) {
    const ServerId server = compute_server_id(name);
    return reports.contains(name) || std::ranges::any_of(reports, [&](const auto& entry) {
             return entry.second.refused_peers.contains(server);
           });
  });
  return names;
}

bool is_partition_suspected(const ClusterMap& map, const ServerReports& reports) {
  const auto missing_count = std::ssize(list_missing_servers(map, reports));
  return missing_count > 1 &&
         missing_count * 10 > std::ranges::count_if(map.servers, &ServerEntry::is_member);
}

std::vector<std::string> list_unfinished_servers(const ClusterMap& map,
                                                 const ServerReports& reports) {
  return list_lagging_receivers(map, reports, &ServerReport::finished_epoch,
                                /*includes_voters=*/true);
}

Expected<ClusterMap> plan_addition(const ClusterMap& map, const ServerReports& reports,
                                   const ServerEntry& server, std::string_view lost_name) {
  if (lost_name == server.name) {
    return make_error(ErrorCause::kInvalidArgument, "server {} cannot replace itself", server.name);
  }
  const auto add_lost_declaration = [&](ClusterMap next) {
    return check_change_count(map, declare_lost(std::move(next), lost_name), reports);
  };
  const ServerEntry* existing = map.find_server(server.name);
  if (existing != nullptr && existing->zone == server.zone) {
    // A server at another address than the map's holds no lease.
    if (existing->listen_address != server.listen_address ||
        existing->format_peer() != server.format_peer() || existing->aliases != server.aliases) {
      Expected<ClusterMap> next = change_addresses(map, server);
      return next && existing->is_member() ? add_lost_declaration(std::move(*next)) : next;
    }
    if (existing->is_member()) return add_lost_declaration(map);
  }
  if (!is_alive(reports, server.name)) {
    return make_error(ErrorCause::kUnavailable,
                      "server {} has no lease in etcd; start it before adding it", server.name);
  }
  Expected<ClusterMap> next = check_handoff(map, add_server(map, server), reports);
  if (next) next = add_lost_declaration(*next);
  if (next && !map.is_leaving(server.name)) HAUL_TRY(require_fence(*next, reports));
  return next;
}

Expected<ClusterMap> plan_drain(const ClusterMap& map, const ServerReports& reports,
                                std::string_view name, bool is_lost) {
  return check_change_count(map, check_handoff(map, drain_server(map, name, is_lost), reports),
                            reports);
}

Expected<ClusterMap> plan_removal(const ClusterMap& map, const ServerReports& reports,
                                  std::string_view name, bool is_lost) {
  Expected<ClusterMap> next = erase_server(map, name);
  if (next && !is_lost) HAUL_TRY(require_no_needed_copy(map, reports, name));
  return next;
}

std::optional<ClusterMap> plan_automatic_change(const ClusterMap& map, const ServerReports& reports,
                                                bool may_replace) {
  if (std::optional<ClusterMap> next = plan_rejoin(map, reports)) return next;
  const std::vector<std::string> unfinished = list_unfinished_servers(map, reports);
  if (map.find_handoff_server() != nullptr && unfinished.empty()) return finish_handoff(map);
  if (std::optional<ClusterMap> next = plan_temporary_drain(map, reports)) return next;
  if (!may_replace || is_partition_suspected(map, reports) ||
      std::ranges::any_of(unfinished, std::bind_front(is_alive, std::cref(reports)))) {
    return std::nullopt;
  }
  for (const std::string& name : list_overdue_servers(map, reports)) {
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
