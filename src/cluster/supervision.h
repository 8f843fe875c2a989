// Decides the map changes that need no operator. Any server may apply one with a compare-and-swap.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/map.h"

namespace haul::cluster {

struct ServerReport {
  bool is_alive = false;             // It renewed its lease in the last few seconds.
  std::uint64_t finished_epoch = 0;  // See Node::get_finished_epoch().
};

// By server name. A server without an entry has been missing for the replacement timeout.
using ServerReports = std::map<std::string, ServerReport, std::less<>>;

// The members that are not alive.
std::vector<std::string> list_missing_servers(const ClusterMap& map, const ServerReports& reports);

// True if more than one member, and more than a tenth of them, are missing.
bool is_partition_suspected(const ClusterMap& map, const ServerReports& reports);
// The servers that have not yet received all that the running handoff gives them.
std::vector<std::string> list_unfinished_servers(const ClusterMap& map,
                                                 const ServerReports& reports);

// As drain_server(), but also during a handoff that waits for `name` alone.
Expected<ClusterMap> plan_drain(const ClusterMap& map, const ServerReports& reports,
                                std::string_view name, bool is_lost);

// Finishes a handoff that nothing waits for, or, with `may_replace`, drains a server that stays
// missing. Replacement stops while more than one server and more than 10% of all are missing, which
// suggests a partition.
std::optional<ClusterMap> plan_automatic_change(const ClusterMap& map, const ServerReports& reports,
                                                bool may_replace);

}  // namespace haul::cluster
