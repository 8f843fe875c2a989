// Maps each truck to a partition, and each partition to three replicas by rendezvous hashing.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "server/cluster/map.h"

namespace haul::cluster {

using PartitionIndex = std::uint32_t;

struct ReplicaSet {
  std::array<ServerId, kReplicaCount> servers{};  // In order of preference.
  // Set if the running handoff moves this partition; one of `servers`.
  std::optional<ServerId> gaining;
  // The former replicas that may hold what `gaining` lacks. There are several if one of them was
  // still gaining when it left. Excludes those that were declared lost.
  std::vector<ServerId> departing;
  // False if the replica that leaves in the running handoff had not received the partition fully.
  bool has_complete_departing = false;

  [[nodiscard]] std::optional<std::size_t> find_rank(ServerId server) const {
    const auto* position = std::ranges::find(servers, server);
    if (position == servers.end()) return std::nullopt;
    return static_cast<std::size_t>(position - servers.begin());
  }
  [[nodiscard]] bool contains(ServerId server) const { return find_rank(server).has_value(); }
  [[nodiscard]] bool is_departing(ServerId server) const {
    return std::ranges::count(departing, server) > 0;
  }
  // The servers other than `self` that may hold the partition's data, the departing ones last.
  [[nodiscard]] std::vector<ServerId> list_sources(ServerId self) const;
};

// Immutable. Adding or removing one server changes at most one replica of each partition.
class Placement {
 public:
  // Precondition: validate_map(map) succeeds.
  explicit Placement(ClusterMap map);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // Differs between different maps of one version.
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] const ServerEntry* find_server(ServerId server) const;
  [[nodiscard]] PartitionIndex get_partition(std::string_view truck) const;
  [[nodiscard]] const std::vector<ReplicaSet>& get_partitions() const { return partitions_; }
  [[nodiscard]] const ReplicaSet& get_replicas(std::string_view truck) const {
    return partitions_[get_partition(truck)];
  }

 private:
  ClusterMap map_;
  std::uint64_t fingerprint_;
  std::map<ServerId, std::size_t> server_indexes_;
  std::vector<ReplicaSet> partitions_;
};

}  // namespace haul::cluster
