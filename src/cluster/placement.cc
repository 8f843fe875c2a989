#include "cluster/placement.h"

#include "base/random.h"
#include "base/sha256.h"

namespace haul::cluster {
namespace {

using Replicas = std::array<ServerId, kReplicaCount>;
using Zones = std::map<std::string_view, std::vector<ServerId>>;
using ScoredServer = std::pair<std::uint64_t, ServerId>;

std::uint64_t hash_bytes(Bytes bytes) {
  return load_big_endian<std::uint64_t>(compute_sha256(bytes).data());
}

// The kReplicaCount highest scores seen, in descending order.
struct HighestScores {
  std::array<ScoredServer, kReplicaCount> entries{};

  void insert(ScoredServer candidate) {
    if (candidate < entries.back()) return;
    for (ScoredServer& entry : entries) {
      if (entry < candidate) std::swap(entry, candidate);
    }
  }
};

// Takes the highest score of each of the best zones, then the highest remaining scores.
Replicas select_replicas(const Zones& zones, PartitionIndex partition) {
  const std::uint64_t salt = SeededRandom(partition).draw_u64();
  HighestScores zone_winners;
  HighestScores all_servers;
  for (const auto& [zone, servers] : zones) {
    ScoredServer winner{};
    for (const ServerId server : servers) {
      const ScoredServer candidate{SeededRandom(server ^ salt).draw_u64(), server};
      winner = std::max(winner, candidate);
      all_servers.insert(candidate);
    }
    zone_winners.insert(winner);
  }
  std::size_t selected_count = std::min(zones.size(), kReplicaCount);
  for (const ScoredServer& candidate : all_servers.entries) {
    if (selected_count < kReplicaCount &&
        std::ranges::count(zone_winners.entries, candidate) == 0) {
      zone_winners.insert(candidate);
      ++selected_count;
    }
  }
  Replicas replicas{};
  std::ranges::transform(zone_winners.entries, replicas.begin(), &ScoredServer::second);
  return replicas;
}

std::optional<ServerId> find_difference(const Replicas& included, const Replicas& excluded) {
  for (const ServerId server : included) {
    if (std::ranges::count(excluded, server) == 0) return server;
  }
  return std::nullopt;
}

}  // namespace

std::vector<ServerId> ReplicaSet::list_sources(ServerId self) const {
  std::vector<ServerId> sources(servers.begin(), servers.end());
  if (departing) sources.push_back(*departing);
  std::erase(sources, self);
  return sources;
}

Placement::Placement(ClusterMap map)
    : map_(std::move(map)), fingerprint_(hash_bytes(encode(map_))) {
  Zones zones;
  Zones previous_zones;
  for (std::size_t index = 0; index < map_.servers.size(); ++index) {
    const ServerEntry& server = map_.servers[index];
    const ServerId id = compute_server_id(server.name);
    server_indexes_[id] = index;
    if (server.is_member()) zones[server.zone].push_back(id);
    if (server.is_member() != server.is_in_handoff()) previous_zones[server.zone].push_back(id);
  }
  const bool has_handoff = map_.find_handoff_server() != nullptr;
  partitions_.resize(map_.partition_count);
  for (PartitionIndex partition = 0; partition < map_.partition_count; ++partition) {
    ReplicaSet& replicas = partitions_[partition];
    replicas.servers = select_replicas(zones, partition);
    if (!has_handoff) continue;
    const Replicas previous = select_replicas(previous_zones, partition);
    replicas.gaining = find_difference(replicas.servers, previous);
    replicas.departing = find_difference(previous, replicas.servers);
  }
}

const ServerEntry* Placement::find_server(ServerId server) const {
  const auto entry = server_indexes_.find(server);
  return entry == server_indexes_.end() ? nullptr : &map_.servers[entry->second];
}

PartitionIndex Placement::get_partition(std::string_view truck) const {
  return static_cast<PartitionIndex>(hash_bytes(to_bytes(truck)) % map_.partition_count);
}

}  // namespace haul::cluster
