// Reads the cluster.json that `haul cluster up` writes.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"

namespace haul::load {

struct ClusterDescription {
  std::vector<SocketAddress> listen_addresses;
  std::vector<SocketAddress> admin_addresses;
  std::string truck_credentials;
  std::string operator_credentials;
};

// Fails with ErrorCause::kInvalidArgument and names the file and the cause.
Expected<ClusterDescription> read_cluster_file(const std::filesystem::path& path);

}  // namespace haul::load
