// The directory of a cluster that runs on one host: credentials, map and server command lines.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "server/cluster/io/etcd_client.h"
#include "server/cluster/map/map.h"

namespace haul::local_cluster {

struct Options {
  std::filesystem::path directory;
  std::uint64_t server_count = 3;
  std::uint64_t spare_count = 0;  // Started, and left for `haul cluster add`.
  std::optional<std::uint64_t> zone_count;
  std::uint64_t thread_count = 1;
  std::vector<SocketAddress> advertised_addresses;  // For the map, one per server; may be empty.
  cluster_runtime::EtcdConfig etcd;                 // Without endpoints, the map is a file.
  std::optional<std::string> config_file;           // For every server.
};

struct LocalServer {
  cluster::ServerEntry entry;
  SocketAddress listen_address;  // entry.listen_address is the advertised one.
  SocketAddress admin_address;
  SocketAddress metrics_address;
  std::filesystem::path data_directory;
  std::filesystem::path log_file;
  std::vector<std::string> command;
  bool is_spare = false;
  int process_id = 0;
};

struct Layout {
  std::filesystem::path directory;
  std::filesystem::path authority_directory;
  std::filesystem::path truck_credentials;
  std::filesystem::path operator_credentials;
  std::vector<LocalServer> servers;
  std::vector<FileDescriptor> port_locks;
};

// Creates what is missing and selects free ports. A directory from an earlier run keeps its data.
Expected<Layout> prepare_layout(const Options& options);
// The content of cluster.json.
std::string format_layout(const Layout& layout);

}  // namespace haul::local_cluster
