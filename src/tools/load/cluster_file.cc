#include "tools/load/cluster_file.h"

#include <nlohmann/json.hpp>

#include "base/file.h"

namespace haul::load {
namespace {

Expected<ClusterDescription> parse_cluster(const std::string& text) try {
  const auto root = nlohmann::json::parse(text);
  ClusterDescription cluster{.truck_credentials = root.at("truck_credentials"),
                             .operator_credentials = root.at("operator_credentials")};
  for (const auto& server : root.at("servers")) {
    const auto listen_address = parse_socket_address(server.at("listen").get<std::string>());
    HAUL_TRY(listen_address);
    const auto admin_address = parse_socket_address(server.at("admin").get<std::string>());
    HAUL_TRY(admin_address);
    cluster.listen_addresses.push_back(*listen_address);
    cluster.admin_addresses.push_back(*admin_address);
  }
  return cluster;
} catch (const nlohmann::json::exception& exception) {
  return make_error(ErrorCause::kInvalidArgument, "{}", exception.what());
}

}  // namespace

Expected<ClusterDescription> read_cluster_file(const std::filesystem::path& path) {
  auto cluster = read_file(path, 16 * kMebibyte).and_then(parse_cluster);
  if (cluster) return cluster;
  return make_error(ErrorCause::kInvalidArgument, "cannot use the cluster file {}: {}",
                    path.string(), cluster.error().message);
}

}  // namespace haul::load
