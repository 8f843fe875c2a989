#include "tools/local_cluster/layout.h"

#include <fmt/format.h>
#include <sys/un.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/random.h"
#include "base/text.h"
#include "os/runtime/socket.h"
#include "server/cluster/io/map_json.h"
#include "server/cluster/io/map_registry.h"
#include "transport/tls/authority/authority.h"
#include "transport/tls/authority/authority_directory.h"

namespace haul::local_cluster {
namespace {

using cluster::ClusterMap;
namespace filesystem = std::filesystem;

constexpr const char* kTruckName = "truck-1";
constexpr const char* kMapFileName = "map.json";
constexpr std::size_t kDefaultZoneCount = 3;
// Below Linux's ephemeral ports, so that no outgoing connection takes the port of a dead server.
constexpr std::uint16_t kFirstPort = 10'000;
constexpr std::uint16_t kPortCount = 10'000;

bool can_bind(const SocketAddress& address, int type) {
  const Expected<FileDescriptor> socket = runtime::open_socket(AF_INET, type);
  return socket && runtime::bind_socket(*socket, address);
}

// A port is unbound before its server starts and while it is down. An abstract socket that is named
// after the port excludes the other clusters of this network namespace meanwhile.
Expected<FileDescriptor> lock_port(std::uint16_t port) {
  Expected<FileDescriptor> socket = runtime::open_socket(AF_UNIX, SOCK_STREAM);
  HAUL_TRY(socket);
  const std::string name = fmt::format("{}haul-port-{}", '\0', port);
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path, sizeof(address.sun_path));
  if (::bind(socket->get(), reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + name.size()) != 0) {
    return make_system_error(ErrorCause::kUnavailable, "cannot lock port={}", port);
  }
  return socket;
}

Expected<SocketAddress> reserve_address(Layout& layout) {
  SecureRandom random;
  for (int attempt = 0; attempt < 1000; ++attempt) {
    const SocketAddress address{
        IpAddress::from_v4(INADDR_LOOPBACK),
        static_cast<std::uint16_t>(kFirstPort + random.draw_below(kPortCount))};
    Expected<FileDescriptor> lock = lock_port(address.port);
    if (!lock || !can_bind(address, SOCK_STREAM) || !can_bind(address, SOCK_DGRAM)) continue;
    layout.port_locks.push_back(std::move(*lock));
    return address;
  }
  return make_error(ErrorCause::kUnavailable, "no loopback port from {} to {} can be bound",
                    kFirstPort, kFirstPort + kPortCount);
}

Expected<> ensure_credentials(const Layout& layout, tls::Role role, const std::string& name,
                              const filesystem::path& directory) {
  if (tls::Credentials::load(directory, role)) return {};
  HAUL_TRY(tls::issue_credentials(layout.authority_directory, role, name, directory));
  return {};
}

std::vector<std::string> build_command(const Options& options, const Layout& layout,
                                       const LocalServer& server) {
  std::vector<std::string> command{filesystem::read_symlink("/proc/self/exe"), "serve"};
  const auto add_option = [&](const char* name, const std::string& value) {
    command.insert(command.end(), {name, value});
  };
  add_option("--network", "udp");
  add_option("--threads", std::to_string(options.thread_count));
  add_option("--listen", server.listen_address.to_string());
  add_option("--admin-listen", server.admin_address.to_string());
  add_option("--metrics-listen", server.metrics_address.to_string());
  add_option("--data-dir", server.data_directory);
  add_option("--credentials", layout.directory / server.entry.name / "credentials");
  if (options.config_file) add_option("--config", filesystem::absolute(*options.config_file));
  if (options.server_count == 1) return command;
  add_option("--peer-listen", server.entry.peer_address.to_string());
  if (options.etcd.endpoints.empty()) {
    add_option("--cluster-map", layout.directory / kMapFileName);
  } else {
    add_option("--etcd", fmt::format("{}", fmt::join(options.etcd.endpoints, ",")));
  }
  return command;
}

Expected<LocalServer> prepare_server(const Options& options, Layout& layout) {
  const std::size_t index = layout.servers.size();
  LocalServer server{.entry = {.name = fmt::format("server-{}", index + 1)},
                     .is_spare = index >= options.server_count};
  // Zones of very different sizes would load the servers unevenly.
  if (options.zone_count || options.server_count >= 3 * kDefaultZoneCount) {
    server.entry.zone =
        fmt::format("zone-{}", index % options.zone_count.value_or(kDefaultZoneCount) + 1);
  }
  for (SocketAddress* address : {&server.listen_address, &server.admin_address,
                                 &server.metrics_address, &server.entry.peer_address}) {
    const Expected<SocketAddress> reserved = reserve_address(layout);
    HAUL_TRY(reserved);
    *address = *reserved;
  }
  server.entry.listen_address = options.advertised_addresses.empty()
                                    ? server.listen_address
                                    : options.advertised_addresses[index];
  const filesystem::path directory = layout.directory / server.entry.name;
  server.data_directory = directory / "data";
  server.log_file = directory / "serve.log";
  HAUL_TRY(
      ensure_credentials(layout, tls::Role::kServer, server.entry.name, directory / "credentials"));
  server.command = build_command(options, layout, server);
  return server;
}

// A later run has other ports, which a higher version of the same membership announces.
Expected<ClusterMap> build_map(const Layout& layout, std::optional<ClusterMap> previous) {
  ClusterMap map;
  for (const LocalServer& server : layout.servers) {
    if (!server.is_spare) map.servers.push_back(server.entry);
  }
  if (previous) {
    if (!std::ranges::equal(map.servers, previous->servers, {}, &cluster::ServerEntry::name,
                            &cluster::ServerEntry::name) ||
        previous->epoch != map.epoch) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the existing cluster map has other servers ({}); use a new directory and "
                        "an empty etcd, or the same --servers",
                        previous->servers.size());
    }
    if (!std::ranges::equal(map.servers, previous->servers, {}, &cluster::ServerEntry::zone,
                            &cluster::ServerEntry::zone)) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the existing cluster map has other zones; use a new directory and an "
                        "empty etcd, or the same --zones");
    }
    map.version = previous->version + 1;
  }
  HAUL_TRY(validate_map(map));
  return map;
}

Expected<> write_map_file(const Layout& layout) {
  const filesystem::path path = layout.directory / kMapFileName;
  std::optional<ClusterMap> previous;
  if (filesystem::exists(path)) {
    const Expected<ClusterMap> stored = cluster_runtime::read_map_file(path);
    HAUL_TRY(stored);
    previous = *stored;
  }
  return build_map(layout, previous).and_then([&](const ClusterMap& map) {
    return write_file_atomically(path, cluster_runtime::format_map(map));
  });
}

Expected<> write_etcd_map(const Layout& layout, const cluster_runtime::EtcdConfig& etcd,
                          bool is_new_directory) {
  cluster_runtime::MapRegistry registry(etcd);
  const Expected<cluster_runtime::StoredMap> stored = registry.read_map();
  HAUL_TRY(stored);
  if (stored->map && is_new_directory) {
    return make_error(ErrorCause::kInvalidArgument,
                      "etcd already holds the map of another cluster");
  }
  const Expected<ClusterMap> map = build_map(layout, stored->map);
  HAUL_TRY(map);
  const Expected<bool> is_replaced = registry.replace_map(*map, stored->revision);
  HAUL_TRY(is_replaced);
  if (*is_replaced) return {};
  return make_error(ErrorCause::kUnavailable,
                    "the map in etcd changed while the cluster was prepared");
}

}  // namespace

Expected<Layout> prepare_layout(const Options& options) {
  const std::uint64_t total_count = options.server_count + options.spare_count;
  if (!options.advertised_addresses.empty() && options.advertised_addresses.size() != total_count) {
    return make_error(ErrorCause::kInvalidArgument, "--advertise has {} addresses for {} servers",
                      options.advertised_addresses.size(), total_count);
  }
  if (options.zone_count > options.server_count) {
    return make_error(ErrorCause::kInvalidArgument, "--zones {} exceeds --servers {}",
                      options.zone_count.value_or(0), options.server_count);
  }
  if (options.spare_count > 0 && options.etcd.endpoints.empty()) {
    return make_error(ErrorCause::kInvalidArgument, "--spare needs --etcd");
  }
  if (options.server_count < cluster::kReplicaCount &&
      (options.server_count > 1 || !options.etcd.endpoints.empty())) {
    return make_error(ErrorCause::kInvalidArgument,
                      "--servers {}: expected at least {}, or 1 without --etcd",
                      options.server_count, cluster::kReplicaCount);
  }
  Layout layout{filesystem::absolute(options.directory)};
  layout.authority_directory = layout.directory / "ca";
  layout.truck_credentials = layout.directory / "truck";
  layout.operator_credentials = layout.directory / "operator";
  if (!filesystem::exists(layout.authority_directory / tls::kAuthorityKeyFileName)) {
    HAUL_TRY(tls::initialize_authority(layout.authority_directory));
  }
  HAUL_TRY(ensure_credentials(layout, tls::Role::kTruck, kTruckName, layout.truck_credentials));
  HAUL_TRY(
      ensure_credentials(layout, tls::Role::kOperator, "operator", layout.operator_credentials));
  while (layout.servers.size() < total_count) {
    Expected<LocalServer> server = prepare_server(options, layout);
    HAUL_TRY(server);
    layout.servers.push_back(std::move(*server));
  }
  if (options.server_count == 1) return layout;
  const bool is_new_directory = !filesystem::exists(layout.servers.front().data_directory);
  HAUL_TRY(options.etcd.endpoints.empty() ? write_map_file(layout)
                                          : write_etcd_map(layout, options.etcd, is_new_directory));
  return layout;
}

std::string format_layout(const Layout& layout) {
  nlohmann::ordered_json description{{"truck", kTruckName},
                                     {"truck_credentials", layout.truck_credentials.string()},
                                     {"operator_credentials", layout.operator_credentials.string()},
                                     {"ca_dir", layout.authority_directory.string()}};
  for (const LocalServer& server : layout.servers) {
    description[server.is_spare ? "spares" : "servers"].push_back(
        {{"name", server.entry.name},
         {"zone", server.entry.zone},
         {"pid", server.process_id},
         {"listen", server.listen_address.to_string()},
         {"admin", server.admin_address.to_string()},
         {"metrics", server.metrics_address.to_string()},
         {"peer", server.entry.peer_address.to_string()},
         {"data_dir", server.data_directory.string()},
         {"log", server.log_file.string()},
         {"command", server.command}});
  }
  return dump_json(description, 2) + '\n';
}

}  // namespace haul::local_cluster
