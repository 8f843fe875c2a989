// haul cluster: starts a local cluster, and shows or changes the map in etcd.
#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "os/config/stderr_queue.h"
#include "server/cluster/io/map_json.h"
#include "server/cluster/io/membership.h"
#include "tools/local_cluster/launcher.h"

namespace haul::cli {
namespace {

using cluster::ClusterMap;
using cluster_runtime::MapRegistry;

constexpr double kMaxLocalServerCount = 100;

struct MapOptions {
  cluster_runtime::EtcdConfig etcd;
  cluster::ServerEntry server;
  std::string peer;
  std::string map_file;
  std::string lost_name;
  double timeout_seconds = 86'400;
  bool is_lost = false;
  bool is_json = false;
};

std::shared_ptr<MapOptions> add_etcd_options(Command& command) {
  auto options = std::make_shared<MapOptions>();
  cluster_runtime::EtcdConfig& etcd = options->etcd;
  command.add_option("--etcd", &etcd.endpoints, "etcd endpoints").set_value_name("URL").require();
  command.add_option("--etcd-prefix", &etcd.key_prefix, "Prefix of the cluster's keys");
  command.add_option("--etcd-ca", &etcd.authority_file, "PEM file of etcd's certificate authority");
  command.add_option("--etcd-certificate", &etcd.certificate_file, "PEM client certificate");
  command.add_option("--etcd-key", &etcd.key_file, "PEM client key");
  command.add_option("--etcd-user", &etcd.user, "The user, if etcd's authentication is on");
  command.add_option("--etcd-password-file", &etcd.password_file, "File with that user's password");
  return options;
}

std::shared_ptr<MapOptions> add_handoff_options(Command& command) {
  auto options = add_etcd_options(command);
  command.add_option("NAME", &options->server.name, "The name in the server's certificate")
      .require();
  command.add_option("--timeout", &options->timeout_seconds, "How long to wait for the handoff")
      .set_value_name("SECONDS")
      .set_range(0, 1e7);
  return options;
}

// Waits for the handoff that `map` runs, if it concerns the server.
Expected<> finish_change(MapRegistry& registry, const MapOptions& options, Expected<ClusterMap> map,
                         cluster::ServerState expected_state) {
  HAUL_TRY(map);
  const std::string& name = options.server.name;
  if (map->find_server(name)->is_in_handoff() ||
      std::ranges::count(map->interrupted_handoffs, name, &cluster::ServerEntry::name) > 0) {
    map = wait_for_handoff(
        registry, from_seconds(options.timeout_seconds),
        [](const std::vector<std::string>& servers) {
          config::write_stderr(fmt::format("waiting for {}\n", fmt::join(servers, ", ")));
        });
    HAUL_TRY(map);
  }
  const cluster::ServerEntry* server = map->find_server(name);
  if (server == nullptr || server->state != expected_state) {
    return make_error(ErrorCause::kUnavailable,
                      "another change of the map replaced this one for {}", name);
  }
  fmt::print("{} is {}\n", name, to_string(server->state));
  return {};
}

Expected<> drain_server(MapRegistry& registry, const MapOptions& options) {
  return finish_change(registry, options,
                       start_drain(registry, options.server.name, options.is_lost),
                       cluster::ServerState::kDrained);
}

Expected<> remove_server(const MapOptions& options) {
  MapRegistry registry(options.etcd);
  const Expected<ClusterMap> map = registry.require_map();
  HAUL_TRY(map);
  if (map->find_server(options.server.name) == nullptr) {
    fmt::print("{} is not in the cluster map, so nothing was removed\n", options.server.name);
    return {};
  }
  HAUL_TRY(drain_server(registry, options));
  return erase_drained_server(registry, options.server.name, options.is_lost);
}

Expected<> show_map(const MapOptions& options) {
  MapRegistry registry(options.etcd);
  const Expected<ClusterMap> map = registry.require_map();
  HAUL_TRY(map);
  if (options.is_json) {
    fmt::print("{}", cluster_runtime::format_map(*map));
    return {};
  }
  Expected<cluster::ServerReports> reports = registry.read_reports();
  HAUL_TRY(reports);
  constexpr std::string_view kRow = "{:<20} {:<12} {:<8} {:<8} {:<22} {}\n";
  fmt::print(kRow, "NAME", "ZONE", "STATE", "LEASE", "LISTEN", "PEER");
  for (const cluster::ServerEntry& server : map->servers) {
    const auto report = reports->find(server.name);
    fmt::print(kRow, server.name, server.zone, to_string(server.state),
               report != reports->end() && report->second.is_alive ? "alive" : "missing",
               server.listen_address.to_string(), server.format_peer());
  }
  fmt::print("map version {}, epoch {}\n", map->version, map->epoch);
  if (const auto servers = list_unfinished_servers(*map, *reports); !servers.empty()) {
    fmt::print("the handoff waits for {}\n", fmt::join(servers, ", "));
  }
  return {};
}

void add_up_command(Command& parent) {
  auto options = std::make_shared<local_cluster::Options>();
  auto directory = std::make_shared<std::string>();
  Command command = parent.add_subcommand(
      "up", "Run a cluster on this host, on the udp network, until SIGINT or SIGTERM",
      "haul cluster up --servers 3 --dir /tmp/haul-cluster");
  command.add_option("--servers", &options->server_count, "Number of servers: 1, or at least 3")
      .set_range(1, kMaxLocalServerCount);
  command.add_option("--dir", directory.get(), "For credentials, data, logs and cluster.json")
      .set_value_name("DIR")
      .require();
  command
      .add_option("--zones", &options->zone_count,
                  "Assign the servers to this many zones in turn (default: 3 from 9 servers on)")
      .set_range(1, kMaxLocalServerCount);
  command.add_option("--threads", &options->thread_count, "Packet threads of each server")
      .set_range(1, 64);
  command.add_option("--advertise", &options->advertised_addresses,
                     "The addresses that trucks learn, one per server, such as an emulator's");
  command.add_option("--etcd", &options->etcd.endpoints, "Keep the map in this etcd, not in a file")
      .set_value_name("URL");
  command.add_option("--spare", &options->spare_count, "Further servers, for `haul cluster add`")
      .set_range(0, kMaxLocalServerCount);
  command.add_option("--config", &options->config_file, "Configuration file for every server")
      .set_value_name("FILE");
  command.set_action([options, directory] {
    options->directory = *directory;
    return local_cluster::run_cluster(*options);
  });
}

void add_init_command(Command& parent) {
  Command command =
      parent.add_subcommand("init", "Store the first map of a cluster in etcd",
                            "haul cluster init --etcd https://192.0.2.9:2379 --map map.json");
  auto options = add_etcd_options(command);
  command.add_option("--map", &options->map_file, "The map").set_value_name("FILE").require();
  command.set_action([options] {
    MapRegistry registry(options->etcd);
    return cluster_runtime::read_map_file(options->map_file).and_then([&](const ClusterMap& map) {
      return initialize_cluster(registry, map);
    });
  });
}

void add_show_command(Command& parent) {
  Command command = parent.add_subcommand("show", "Print the map in etcd and each server's lease",
                                          "haul cluster show --etcd https://192.0.2.9:2379");
  auto options = add_etcd_options(command);
  command.add_option("--json", &options->is_json,
                     "Print only the map, in the format of a map file");
  command.set_action([options] { return show_map(*options); });
}

void add_addition_command(Command& parent) {
  Command command = parent.add_subcommand(
      "add",
      "Give a running server its share of the replicas, cancel its drain, or change its addresses",
      "haul cluster add ingest-4 --zone a --listen 192.0.2.4:7400 --peer 10.0.0.4:7403 "
      "--etcd https://192.0.2.9:2379");
  auto options = add_handoff_options(command);
  command.add_option("--listen", &options->server.listen_address, "Its address for trucks")
      .require();
  command.add_option("--peer", &options->peer, "Its address or host name for servers")
      .set_value_name("HOST:PORT")
      .require();
  command.add_option("--aliases", &options->server.aliases, "Its further addresses for trucks");
  command.add_option("--zone", &options->server.zone, "Its failure domain");
  command
      .add_option("--replace-lost", &options->lost_name,
                  "Also drain this member, whose disk is gone, as `remove --lost` does")
      .set_value_name("NAME");
  command.set_action([options]() -> Expected<> {
    HAUL_TRY(cluster_runtime::parse_peer(options->peer, options->server));
    MapRegistry registry(options->etcd);
    return finish_change(registry, *options,
                         start_addition(registry, options->server, options->lost_name),
                         cluster::ServerState::kActive);
  });
}

void add_drain_command(Command& parent) {
  Command command = parent.add_subcommand(
      "drain", "Move a server's replicas to the other servers, or cancel its addition",
      "haul cluster drain ingest-4 --etcd https://192.0.2.9:2379");
  command.set_action([options = add_handoff_options(command)] {
    MapRegistry registry(options->etcd);
    return drain_server(registry, *options);
  });
}

void add_remove_command(Command& parent) {
  Command command =
      parent.add_subcommand("remove", "Drain a server, running or not, and delete it from the map",
                            "haul cluster remove ingest-4 --etcd https://192.0.2.9:2379");
  auto options = add_handoff_options(command);
  command.add_option("--lost", &options->is_lost,
                     "Its disk is gone: do not wait for it even where it may hold the only copy");
  command.set_action([options] { return remove_server(*options); });
}

const CommandRegistration kClusterRegistration([](Command& root) {
  Command parent =
      root.add_subcommand("cluster", "Run a local cluster, or change a cluster's servers",
                          "haul cluster up --servers 3 --dir /tmp/haul-cluster");
  add_up_command(parent);
  add_init_command(parent);
  add_show_command(parent);
  add_addition_command(parent);
  add_drain_command(parent);
  add_remove_command(parent);
});

}  // namespace
}  // namespace haul::cli
