// The cluster map as JSON, in a file or in etcd.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "server/cluster/map/map.h"

namespace haul::cluster_runtime {

// Both validate the map, and fail with ErrorCause::kInvalidArgument.
Expected<cluster::ClusterMap> parse_map(std::string_view text);
Expected<cluster::ClusterMap> read_map_file(const std::filesystem::path& path);

// Sets the server's peer_address and peer_host_name from ADDRESS:PORT or NAME:PORT.
Expected<> parse_peer(std::string_view text, cluster::ServerEntry& server);

std::string format_map(const cluster::ClusterMap& map);

}  // namespace haul::cluster_runtime
