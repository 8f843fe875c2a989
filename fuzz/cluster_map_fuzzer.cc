// A map that parses must survive formatting, and place every partition on servers that it names.
#include "server/cluster/io/map_json.h"
#include "server/cluster/map/placement.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul;
  auto map = cluster_runtime::parse_map(std::string(data, data + size));
  if (!map) return 0;
  HAUL_CHECK(cluster_runtime::parse_map(cluster_runtime::format_map(*map)).value() == *map);
  map->partition_count = 16;
  const cluster::Placement placement(*map);
  for (const cluster::ReplicaSet& replicas : placement.get_partitions()) {
    for (const cluster::ServerId server : replicas.list_sources()) {
      HAUL_CHECK(placement.find_server(server) != nullptr);
    }
  }
  return 0;
}
