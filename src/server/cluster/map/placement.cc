#include "server/cluster/map/placement.h"

#include <set>

#include "base/random.h"
#include "base/sha256.h"
#include "server/cluster/map/map_history.h"

namespace haul::cluster {
namespace {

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
ServerList select_replicas(const Zones& zones, PartitionIndex partition) {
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
  ServerList replicas;
  for (const ScoredServer& winner : zone_winners.entries) {
    if (winner != ScoredServer{}) replicas.push_back(winner.second);
  }
  return replicas;
}

// The membership before the handoff of `server`, given the one after it.
Zones undo_handoff(Zones zones, const ServerEntry& server) {
  const ServerId id = compute_server_id(server.name);
  std::vector<ServerId>& servers = zones[server.zone];
  if (std::erase(servers, id) == 0) servers.push_back(id);
  if (servers.empty()) zones.erase(server.zone);
  return zones;
}

// The running handoff, then those that it interrupted.
struct Handoffs {
  std::vector<Zones> previous_zones;
  std::set<ServerId> lost_servers;
};

Handoffs list_handoffs(const ClusterMap& map, Zones zones) {
  const ServerEntry* running = map.find_handoff_server();
  if (running == nullptr) return {};
  Handoffs handoffs;
  const auto add_handoff = [&](const ServerEntry& server) {
    zones = undo_handoff(std::move(zones), server);
    handoffs.previous_zones.push_back(zones);
    if (server.state == ServerState::kLost)
      handoffs.lost_servers.insert(compute_server_id(server.name));
  };
  add_handoff(*running);
  std::ranges::for_each(map.interrupted_handoffs, add_handoff);
  return handoffs;
}

void list_earlier_sets(const Handoffs& handoffs, std::uint64_t epoch, PartitionIndex partition,
                       ReplicaSet& replicas) {
  ServerList later = replicas.servers;
  for (const Zones& zones : handoffs.previous_zones) {
    const ServerList earlier = select_replicas(zones, partition);
    if (!std::ranges::is_permutation(earlier, later))
      replicas.earlier_sets.push_back({earlier, epoch});
    for (const ServerId server : earlier) {
      if (!replicas.is_source(server) && !handoffs.lost_servers.contains(server)) {
        replicas.departing.push_back(server);
      }
    }
    later = earlier;
    --epoch;
  }
}

// The removal of a server makes no other one lose its vote.
Membership make_membership(const Zones& all_zones, const std::set<ServerId>& lost_servers) {
  Membership membership;
  Zones zones = all_zones;
  for (auto& [zone, servers] : zones) {
    membership.lost_count +=
        std::erase_if(servers, [&](ServerId server) { return lost_servers.contains(server); });
    std::ranges::sort(servers);
    std::ranges::copy(servers, std::back_inserter(membership.servers));
  }
  const std::size_t voter_count = std::min(membership.servers.size(), kMaxVoterCount);
  for (std::size_t rank = 0; membership.voters.size() < voter_count; ++rank) {
    for (const auto& [zone, servers] : zones) {
      if (rank < servers.size() && membership.voters.size() < voter_count) {
        membership.voters.push_back(servers[rank]);
      }
    }
  }
  std::ranges::sort(membership.voters);
  return membership;
}

}  // namespace

bool ReplicaSet::is_gaining(ServerId server) const {
  return contains(server) && std::ranges::any_of(earlier_sets, [&](const EarlierSet& earlier) {
           return !earlier.contains(server);
         });
}

std::vector<ServerId> ReplicaSet::list_sources() const {
  std::vector<ServerId> sources(servers.begin(), servers.end());
  sources.insert(sources.end(), departing.begin(), departing.end());
  return sources;
}

Placement::Placement(ClusterMap map)
    : map_(std::move(map)), fingerprint_(compute_map_fingerprint(map_)) {
  Zones zones;
  for (std::size_t index = 0; index < map_.servers.size(); ++index) {
    const ServerEntry& server = map_.servers[index];
    const ServerId id = compute_server_id(server.name);
    server_indexes_[id] = index;
    if (server.is_member()) zones[server.zone].push_back(id);
  }
  const Handoffs handoffs = list_handoffs(map_, zones);
  memberships_.push_back(make_membership(zones, {}));
  std::uint64_t epoch = map_.epoch;
  for (const Zones& previous : handoffs.previous_zones) {
    if (std::ranges::count(map_.branch_epochs, --epoch) > 0 ||
        &previous == &handoffs.previous_zones.back()) {
      memberships_.push_back(make_membership(previous, handoffs.lost_servers));
    }
  }
  // A merge of diverged maps may have a running handoff only on the other branch.
  const bool has_earlier_voters = memberships_.size() > 1 && !memberships_[1].voters.empty() &&
                                  std::ranges::count(map_.branch_epochs, map_.epoch) == 0;
  voters_ = memberships_[has_earlier_voters ? 1 : 0].voters;
  if (memberships_.front().voters != voters_) next_voters_ = memberships_.front().voters;
  for (const std::vector<ServerId>& voters : std::set{voters_, memberships_.front().voters}) {
    if (voters.size() >= kMinEarlyCommitVoterCount) confirming_sets_.push_back(voters);
  }
  partitions_.resize(map_.partition_count);
  for (PartitionIndex partition = 0; partition < map_.partition_count; ++partition) {
    ReplicaSet& replicas = partitions_[partition];
    replicas.servers = select_replicas(zones, partition);
    list_earlier_sets(handoffs, map_.epoch, partition, replicas);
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
