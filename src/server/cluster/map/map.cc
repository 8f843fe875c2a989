#include "server/cluster/map/map.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/sha256.h"
#include "server/cluster/map/map_history.h"

namespace haul::cluster {
namespace {

bool is_valid_name(std::string_view name) {
  return name.size() <= kMaxNameLength &&
         std::ranges::all_of(name, [](char letter) { return letter > ' ' && letter <= '~'; });
}

Expected<> validate_server(const ServerEntry& server) {
  if (server.name.empty() || !is_valid_name(server.name) || !is_valid_name(server.zone)) {
    return make_error(ErrorCause::kInvalidArgument,
                      "server name={:?} and zone={:?} must each have at most {} printable ASCII "
                      "characters and no space, and the name must not be empty",
                      server.name, server.zone, kMaxNameLength);
  }
  if (server.state > ServerState::kDrained) {
    return make_error(ErrorCause::kInvalidArgument, "server {} has an unknown state", server.name);
  }
  if (server.aliases.size() > kMaxAliasCount) {
    return make_error(ErrorCause::kInvalidArgument, "server {} has {} aliases; the limit is {}",
                      server.name, server.aliases.size(), kMaxAliasCount);
  }
  std::vector<SocketAddress> addresses = server.aliases;
  addresses.insert(addresses.begin(), server.listen_address);
  if (server.peer_host_name.empty()) {
    addresses.push_back(server.peer_address);
  } else if (server.peer_address.port == 0) {
    return make_error(ErrorCause::kInvalidArgument, "peer {} of server {} needs a port",
                      server.format_peer(), server.name);
  }
  for (const SocketAddress& address : addresses) {
    if (address.port == 0 || address.ip.is_unspecified()) {
      return make_error(ErrorCause::kInvalidArgument,
                        "address {} of server {} needs a host and a port", address.to_string(),
                        server.name);
    }
  }
  return {};
}

// Undoes the handoffs one by one; each must have started from a valid membership.
Expected<> validate_interrupted_handoffs(const ClusterMap& map) {
  std::set<std::string_view> members;
  for (const ServerEntry& server : map.servers) {
    if (server.is_member() != server.is_in_handoff()) members.insert(server.name);
  }
  for (const ServerEntry& entry : map.interrupted_handoffs) {
    const ServerEntry* server = map.find_server(entry.name);
    const bool is_undone =
        entry.is_member() ? members.erase(entry.name) == 1 : members.insert(entry.name).second;
    if (!is_undone || entry.state > ServerState::kDrained || !entry.is_in_handoff() ||
        server == nullptr || server->zone != entry.zone || members.size() < kReplicaCount ||
        map.find_handoff_server() == nullptr) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the interrupted handoff of server {:?} does not match the servers",
                        entry.name);
    }
  }
  return {};
}

Expected<> require_no_handoff(const ClusterMap& map) {
  const ServerEntry* server = map.find_handoff_server();
  if (server == nullptr) return {};
  return make_error(ErrorCause::kUnavailable,
                    "the handoff for server {} (state {}) is still running", server->name,
                    to_string(server->state));
}

Expected<ServerEntry*> require_server(ClusterMap& map, std::string_view name) {
  auto server = std::ranges::find(map.servers, name, &ServerEntry::name);
  if (server != map.servers.end()) return &*server;
  return make_error(ErrorCause::kNotFound, "the cluster map has no server named {:?}", name);
}

Expected<ClusterMap> require_valid_map(ClusterMap map) {
  HAUL_TRY(validate_map(map));
  return map;
}

std::set<std::pair<std::string, std::string>> list_members(const ClusterMap& map) {
  std::set<std::pair<std::string, std::string>> members;
  for (const ServerEntry& server : map.servers) {
    if (server.is_member()) members.emplace(server.name, server.zone);
  }
  return members;
}

void end_server_transitions(ClusterMap& map) {
  for (ServerEntry& server : map.servers) {
    server.state = server.is_member() ? ServerState::kActive : ServerState::kDrained;
  }
}

// The map needs the server's entry and zone until the running handoff ends.
bool has_unfinished_handoff(const ClusterMap& map, const ServerEntry& server) {
  return server.is_in_handoff() ||
         std::ranges::count(map.interrupted_handoffs, server.name, &ServerEntry::name) > 0;
}

Expected<> begin_handoff(ClusterMap& map) {
  if (map.interrupted_handoffs.size() >= kMaxInterruptedHandoffCount) {
    HAUL_TRY(require_no_handoff(map));
  }
  if (const ServerEntry* running = map.find_handoff_server()) {
    map.interrupted_handoffs.insert(map.interrupted_handoffs.begin(), *running);
  }
  end_server_transitions(map);
  ++map.epoch;
  return {};
}

}  // namespace

ClusterMap make_single_server_map(std::string name) {
  return {.partition_count = 1, .servers = {{.name = std::move(name)}}};
}

ServerId compute_server_id(std::string_view name) {
  return load_big_endian<ServerId>(compute_sha256(to_bytes(name)).data());
}

std::string_view to_string(ServerState state) {
  static constexpr std::array<std::string_view, 5> kNames{"active", "joining", "leaving", "lost",
                                                          "drained"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string ServerEntry::format_peer() const {
  return peer_host_name.empty() ? peer_address.to_string()
                                : fmt::format("{}:{}", peer_host_name, peer_address.port);
}

const ServerEntry* ClusterMap::find_server(std::string_view name) const {
  auto server = std::ranges::find(servers, name, &ServerEntry::name);
  return server == servers.end() ? nullptr : &*server;
}

const ServerEntry* ClusterMap::find_handoff_server() const {
  auto server = std::ranges::find_if(servers, &ServerEntry::is_in_handoff);
  return server == servers.end() ? nullptr : &*server;
}

bool ClusterMap::is_leaving(std::string_view name) const {
  const auto is_match = [&](const ServerEntry& server) {
    return server.name == name && server.state == ServerState::kLeaving;
  };
  return std::ranges::any_of(servers, is_match) ||
         std::ranges::any_of(interrupted_handoffs, is_match);
}

Expected<> validate_map(const ClusterMap& map) {
  if (map.version == 0 || map.epoch == 0) {
    return make_error(ErrorCause::kInvalidArgument, "version={} and epoch={} must be at least 1",
                      map.version, map.epoch);
  }
  if (map.partition_count == 0 || map.partition_count > kMaxPartitionCount) {
    return make_error(ErrorCause::kInvalidArgument, "partition_count={} must be from 1 to {}",
                      map.partition_count, kMaxPartitionCount);
  }
  if (map.servers.size() > kMaxServerCount) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the cluster map has {} servers; the limit is {}", map.servers.size(),
                      kMaxServerCount);
  }
  if (map.interrupted_handoffs.size() > kMaxInterruptedHandoffCount) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the cluster map has more than {} interrupted handoffs",
                      kMaxInterruptedHandoffCount);
  }
  std::set<ServerId> ids;
  std::set<std::pair<std::string_view, SocketAddress>> peers;
  for (const ServerEntry& server : map.servers) {
    HAUL_TRY(validate_server(server));
    if (!ids.insert(compute_server_id(server.name)).second ||
        !peers.emplace(server.peer_host_name, server.peer_address).second) {
      return make_error(ErrorCause::kInvalidArgument,
                        "server name {} or peer address {} occurs twice", server.name,
                        server.format_peer());
    }
  }
  const auto active_count =
      std::ranges::count(map.servers, ServerState::kActive, &ServerEntry::state);
  if (static_cast<std::size_t>(active_count) < kReplicaCount) {
    return make_error(ErrorCause::kInvalidArgument,
                      "a cluster needs {} active servers; this map has {}", kReplicaCount,
                      active_count);
  }
  if (std::ranges::count_if(map.servers, &ServerEntry::is_in_handoff) > 1) {
    return make_error(ErrorCause::kInvalidArgument, "more than one server is joining or leaving");
  }
  return validate_interrupted_handoffs(map);
}

Expected<> check_succession(const ClusterMap& known, const ClusterMap& next) {
  if (have_diverged(known, next)) {
    return make_error(ErrorCause::kUnavailable,
                      "cluster map version={} does not descend from the stored version={}",
                      next.version, known.version);
  }
  if (next.version == known.version) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the cluster map differs from the stored one, but both have version={}",
                      known.version);
  }
  if (next.partition_count != known.partition_count) {
    return make_error(ErrorCause::kInvalidArgument,
                      "partition_count={} differs from the stored value {}", next.partition_count,
                      known.partition_count);
  }
  if (next.epoch < known.epoch ||
      (next.epoch == known.epoch && list_members(next) != list_members(known))) {
    return make_error(ErrorCause::kInvalidArgument,
                      "cluster map version={} changes the servers or zones of version={} without a "
                      "handoff; membership changes need etcd",
                      next.version, known.version);
  }
  return {};
}

Expected<ClusterMap> add_server(ClusterMap map, ServerEntry server) {
  map = make_successor(map);
  const ServerEntry* existing = map.find_server(server.name);
  if (existing != nullptr && existing->is_member()) {
    return make_error(ErrorCause::kInvalidArgument, "server {} is already a member", server.name);
  }
  if (existing != nullptr && existing->zone != server.zone &&
      has_unfinished_handoff(map, *existing)) {
    return make_error(ErrorCause::kUnavailable,
                      "server {} must keep zone={:?} until the running handoff has ended",
                      server.name, existing->zone);
  }
  HAUL_TRY(begin_handoff(map));
  std::erase_if(map.servers, [&](const ServerEntry& entry) { return entry.name == server.name; });
  server.state = ServerState::kJoining;
  server.should_rejoin = false;
  map.servers.push_back(std::move(server));
  return require_valid_map(std::move(map));
}

Expected<ClusterMap> drain_server(ClusterMap map, std::string_view name, bool is_lost) {
  map = make_successor(map);
  auto server = require_server(map, name);
  HAUL_TRY(server);
  const bool was_temporary = std::exchange((*server)->should_rejoin, false);
  if (is_lost && map.is_leaving(name)) {
    for (auto* entries : {&map.servers, &map.interrupted_handoffs}) {
      for (ServerEntry& entry : *entries) {
        if (entry.name == name && entry.state == ServerState::kLeaving)
          entry.state = ServerState::kLost;
      }
    }
    return require_valid_map(std::move(map));
  }
  if (!(*server)->is_member()) {
    if (was_temporary) return map;
    return make_error(ErrorCause::kInvalidArgument, "server {} is already {}", name,
                      to_string((*server)->state));
  }
  HAUL_TRY(begin_handoff(map));
  (*server)->state = is_lost ? ServerState::kLost : ServerState::kLeaving;
  return require_valid_map(std::move(map));
}

Expected<ClusterMap> erase_server(ClusterMap map, std::string_view name) {
  map = make_successor(map);
  auto server = require_server(map, name);
  HAUL_TRY(server);
  if ((*server)->state != ServerState::kDrained) {
    return make_error(ErrorCause::kUnavailable, "server {} is {}, not drained", name,
                      to_string((*server)->state));
  }
  if (has_unfinished_handoff(map, **server)) HAUL_TRY(require_no_handoff(map));
  std::erase_if(map.servers, [&](const ServerEntry& entry) { return entry.name == name; });
  return require_valid_map(std::move(map));
}

Expected<ClusterMap> change_addresses(ClusterMap map, const ServerEntry& server) {
  map = make_successor(map);
  const auto entry = require_server(map, server.name);
  HAUL_TRY(entry);
  (*entry)->listen_address = server.listen_address;
  (*entry)->peer_address = server.peer_address;
  (*entry)->peer_host_name = server.peer_host_name;
  (*entry)->aliases = server.aliases;
  return require_valid_map(std::move(map));
}

ClusterMap finish_handoff(ClusterMap map) {
  map = make_successor(map);
  end_server_transitions(map);
  map.interrupted_handoffs.clear();
  map.branch_epochs.clear();
  return map;
}

}  // namespace haul::cluster
