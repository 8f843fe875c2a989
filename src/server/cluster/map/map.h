// The versioned list of servers, and the changes that an operator or the replacement policy makes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/codec.h"
#include "base/error.h"
#include "server/catalog/coordinator.h"

namespace haul::cluster {

inline constexpr std::size_t kReplicaCount = 3;
inline constexpr std::size_t kMaxServerCount = 1024;
inline constexpr std::size_t kMaxNameLength = 64;
inline constexpr std::size_t kMaxAliasCount = 3;
inline constexpr std::size_t kMaxHistoryLength = 128;
inline constexpr std::size_t kMaxInterruptedHandoffCount = 64;
// Only the drain of a missing member exceeds it.
inline constexpr std::size_t kInterruptedHandoffSoftLimit = 32;
inline constexpr std::uint32_t kDefaultPartitionCount = 16384;
inline constexpr std::uint32_t kMaxPartitionCount = 65536;

// A hash of the server's name, which is the name in its certificate.
using ServerId = std::uint64_t;
ServerId compute_server_id(std::string_view name);

enum class ServerState : std::uint8_t {
  kActive,
  kJoining,  // Receives replicas in the running handoff.
  kLeaving,  // Gives up its replicas in the running handoff.
  kLost,     // As kLeaving, but an operator declared its data gone, so nothing waits for it.
  kDrained,  // Holds no replicas, and still accepts trucks.
};
std::string_view to_string(ServerState state);

struct ServerEntry {
  std::string name;
  std::string zone;
  SocketAddress listen_address;  // For trucks.
  SocketAddress peer_address;    // For other servers.
  ServerState state = ServerState::kActive;
  // Further addresses at which trucks reach listen_address, such as an IPv6 or a public one.
  std::vector<SocketAddress> aliases;
  // It was drained because partitions had lost two replicas, and is added again when it returns.
  bool should_rejoin = false;
  // If set, other servers resolve this lower-case name, and peer_address has only the port.
  std::string peer_host_name;

  HAUL_FIELDS(name, zone, listen_address, peer_address, state, aliases, should_rejoin,
              peer_host_name)
  // HOST:PORT, as in a map file.
  [[nodiscard]] std::string format_peer() const;
  [[nodiscard]] bool is_in_handoff() const {
    return state != ServerState::kActive && state != ServerState::kDrained;
  }
  [[nodiscard]] bool is_member() const {
    return state == ServerState::kActive || state == ServerState::kJoining;
  }
  // It is a member, or leaves in the running handoff.
  [[nodiscard]] bool is_in_service() const {
    return state != ServerState::kDrained && state != ServerState::kLost;
  }
  bool operator==(const ServerEntry&) const = default;
};

struct MapRevision {
  std::uint64_t version = 0;
  std::uint64_t fingerprint = 0;

  HAUL_FIELDS(version, fingerprint)
  auto operator<=>(const MapRevision&) const = default;
};

struct ClusterMap {
  std::uint64_t version = 1;  // Raised by every change. 0 means that no map is known.
  std::uint64_t epoch = 1;    // Raised when a handoff starts.
  std::uint32_t partition_count = kDefaultPartitionCount;  // Fixed for the life of a cluster.
  std::vector<ServerEntry> servers;
  // The handoffs that were interrupted on the way to the running one, the latest first: the server
  // of each, in the state that it had then.
  std::vector<ServerEntry> interrupted_handoffs;
  std::vector<MapRevision> history;  // Its latest ancestors, ascending. See map_history.h.
  // After a merge of diverged maps, the epochs at which the handoffs of a branch begin; ascending.
  std::vector<std::uint64_t> branch_epochs;
  // Only in a file or in etcd. A node keeps its id beside its map, and frames carry it apart.
  std::optional<catalog::ClusterId> cluster_id;

  HAUL_FIELDS(version, epoch, partition_count, servers, interrupted_handoffs, history,
              branch_epochs)
  [[nodiscard]] const ServerEntry* find_server(std::string_view name) const;
  // The server that joins or leaves, or null if no handoff is running.
  [[nodiscard]] const ServerEntry* find_handoff_server() const;
  // True if it is leaving in the running handoff, or was in an interrupted one, and is not lost.
  [[nodiscard]] bool is_leaving(std::string_view name) const;
  bool operator==(const ClusterMap&) const = default;
};

// A replica set of one. It is never stored or sent.
ClusterMap make_single_server_map(std::string name);

// Fails with ErrorCause::kInvalidArgument.
Expected<> validate_map(const ClusterMap& map);
// Fails likewise if `next`, which is neither older nor equal, cannot follow `known`; with
// kUnavailable if they have diverged, which plan_write_back() ends.
Expected<> check_succession(const ClusterMap& known, const ClusterMap& next);

// Each returns the next version. A handoff that is running becomes an interrupted one, which ends
// together with the new one. Adding a server that is leaving thus cancels its drain, and
// conversely.
Expected<ClusterMap> add_server(ClusterMap map, ServerEntry server);
// With `is_lost`, also applies to a server that is already leaving. Clears `should_rejoin`.
Expected<ClusterMap> drain_server(ClusterMap map, std::string_view name, bool is_lost);
// The server must be drained.
Expected<ClusterMap> erase_server(ClusterMap map, std::string_view name);
// Gives the server of that name the addresses of `server`. Starts no handoff.
Expected<ClusterMap> change_addresses(ClusterMap map, const ServerEntry& server);

// Precondition: list_unfinished_servers() is empty.
ClusterMap finish_handoff(ClusterMap map);

}  // namespace haul::cluster
