// Parses arbitrary text as a cluster map. An accepted map must survive formatting and parsing, and
// must give a truck three different replicas.
#include <set>

#include "cluster/placement.h"
#include "cluster_runtime/map_json.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul;
  const auto map = cluster_runtime::parse_map(to_string_view({data, size}));
  if (!map) return 0;
  const auto reparsed = cluster_runtime::parse_map(cluster_runtime::format_map(*map));
  HAUL_CHECK(reparsed && encode(*reparsed) == encode(*map));
  const auto servers = cluster::Placement(*map).get_replicas("truck").servers;
  HAUL_CHECK(std::set(servers.begin(), servers.end()).size() == cluster::kReplicaCount);
  return 0;
}
