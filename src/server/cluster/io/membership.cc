#include "server/cluster/io/membership.h"

#include <algorithm>
#include <thread>

#include "os/runtime/event_loop.h"

namespace haul::cluster_runtime {
namespace {

using cluster::ClusterMap;
using cluster::ServerReports;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kLeaseTimeout = 5s;
// Longer than a repair's retry delay, so that space which was freed meanwhile counts.
constexpr Duration kFullReceiverTimeout = 10s;

bool has_same_servers(ClusterMap map, const ClusterMap& other) {
  map.cluster_id = other.cluster_id;
  return map == other;
}

Expected<> require_no_lease(const ServerReports& reports, const std::string& name) {
  if (!is_alive(reports, name)) return {};
  return make_error(ErrorCause::kUnavailable,
                    "server {} still has a lease in etcd, so it is not lost; a lease ends 5 s "
                    "after its server",
                    name);
}

// A server may work without reaching etcd. Its peers' reports say so until shortly after its end.
Expected<> wait_for_silence(MapRegistry& registry, const std::string& name) {
  const TimePoint deadline = runtime::read_clock() + kLeaseTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const Expected<ServerReports> reports = registry.read_reports();
    HAUL_TRY(reports);
    const auto witness = std::ranges::find_if(*reports, [&](const auto& entry) {
      return entry.second.is_alive &&
             entry.second.peers_without_etcd.contains(cluster::compute_server_id(name));
    });
    if (witness == reports->end()) return {};
    if (runtime::read_clock() < deadline) continue;
    return make_error(ErrorCause::kUnavailable,
                      "server {} cannot reach etcd, but works and answers {}, so it is not lost; "
                      "restore its access to etcd, or stop it",
                      name, witness->first);
  }
}

}  // namespace

Expected<> initialize_cluster(MapRegistry& registry, const ClusterMap& map) {
  if (map.find_handoff_server() != nullptr) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the first map of a cluster must not have a handoff");
  }
  HAUL_TRY(registry.replace_map(map, 0));
  HAUL_TRY(registry.change_map(
      [&](const ClusterMap& stored, const ServerReports&) -> Expected<ClusterMap> {
        if (has_same_servers(stored, map) && !stored.cluster_id) return map;
        if (stored == map || (has_same_servers(stored, map) && !map.cluster_id)) return stored;
        return make_error(ErrorCause::kInvalidArgument,
                          "etcd already holds another cluster map, version={}", stored.version);
      }));
  return {};
}

Expected<ClusterMap> start_addition(MapRegistry& registry, const cluster::ServerEntry& server,
                                    const std::string& lost_name) {
  if (!lost_name.empty()) HAUL_TRY(wait_for_silence(registry, lost_name));
  // A server takes its lease shortly after it is ready, or after the map has its new addresses.
  const TimePoint deadline = runtime::read_clock() + kLeaseTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    bool lacks_lease = false;
    Expected<ClusterMap> next = registry.change_map(
        [&](const ClusterMap& map, const ServerReports& reports) -> Expected<ClusterMap> {
          HAUL_TRY(require_no_lease(reports, lost_name));
          lacks_lease =
              !is_alive(reports, server.name) || !list_missing_servers(map, reports).empty();
          return plan_addition(map, reports, server, lost_name);
        });
    if (next ? next->find_server(server.name)->is_member()
             : !lacks_lease || runtime::read_clock() >= deadline) {
      return next;
    }
  }
}

Expected<ClusterMap> start_drain(MapRegistry& registry, const std::string& name, bool is_lost) {
  if (is_lost) HAUL_TRY(wait_for_silence(registry, name));
  return registry.change_map(
      [&](const ClusterMap& map, const ServerReports& reports) -> Expected<ClusterMap> {
        const cluster::ServerEntry* server = map.find_server(name);
        if (server != nullptr && !server->is_member() && !server->should_rejoin &&
            !(is_lost && map.is_leaving(name))) {
          return map;
        }
        if (is_lost) HAUL_TRY(require_no_lease(reports, name));
        return plan_drain(map, reports, name, is_lost);
      });
}

Expected<> erase_drained_server(MapRegistry& registry, const std::string& name, bool is_lost) {
  // A server publishes its report shortly after its start, or after a repair.
  const TimePoint deadline = runtime::read_clock() + kLeaseTimeout;
  for (bool was_planned = false;; std::this_thread::sleep_for(kPollInterval)) {
    bool is_refused = false;
    const Expected<ClusterMap> next =
        registry.change_map([&](const ClusterMap& map, const ServerReports& reports) {
          Expected<ClusterMap> planned = plan_removal(map, reports, name, is_lost);
          is_refused = !planned && planned.error().is_temporary();
          was_planned |= planned.has_value();
          return planned;
        });
    // An endpoint may have applied the change and lost its reply.
    if (was_planned && !next && next.error().cause == ErrorCause::kNotFound) return {};
    if (!is_refused || runtime::read_clock() >= deadline) return next.map([](const ClusterMap&) {});
  }
}

Expected<ClusterMap> wait_for_handoff(
    MapRegistry& registry, Duration timeout,
    const std::function<void(const std::vector<std::string>&)>& report_progress) {
  const TimePoint deadline = runtime::read_clock() + timeout;
  std::vector<std::string> reported_servers;
  TimePoint space_time = runtime::read_clock();
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Expected<ClusterMap> map = registry.require_map();
    if (map && map->find_handoff_server() == nullptr) return map;
    if (runtime::read_clock() >= deadline) {
      HAUL_TRY(map);
      return make_error(ErrorCause::kUnavailable,
                        "the handoff is still running after {} s, and continues in the background",
                        to_seconds(timeout));
    }
    const Expected<ServerReports> reports = registry.read_reports();
    if (!map || !reports) continue;
    const std::vector<std::string> servers = list_unfinished_servers(*map, *reports);
    const auto full =
        std::ranges::find_if(*reports, [](const auto& entry) { return entry.second.lacks_space; });
    if (full == reports->end()) {
      space_time = runtime::read_clock();
    } else if (runtime::read_clock() - space_time >= kFullReceiverTimeout) {
      return make_error(ErrorCause::kNoSpace,
                        "server {} lacks the space for its copies; the handoff continues once it "
                        "has more, or can be cancelled",
                        full->first);
    }
    if (!servers.empty() && std::exchange(reported_servers, servers) != servers) {
      report_progress(servers);
    }
  }
}

}  // namespace haul::cluster_runtime
