// Maps each truck to a partition, and each partition to three replicas by rendezvous hashing.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "server/cluster/map/map.h"

namespace haul::cluster {

using PartitionIndex = std::uint32_t;

using ServerList = absl::InlinedVector<ServerId, kReplicaCount>;

// The replicas that a partition had before one of the handoffs that have not finished.
struct EarlierSet {
  ServerList servers;
  std::uint64_t end_epoch = 0;  // The first one with other replicas.

  [[nodiscard]] bool contains(ServerId server) const {
    return std::ranges::count(servers, server) > 0;
  }
};

struct ReplicaSet {
  ServerList servers;  // In order of preference. Three, or one on a single server.
  // Each may have committed what `servers` lack. The latest first; empty unless it is moving.
  std::vector<EarlierSet> earlier_sets;
  // The servers that are only in earlier sets, without those that were declared lost.
  std::vector<ServerId> departing;

  [[nodiscard]] std::optional<std::size_t> find_rank(ServerId server) const {
    const auto* position = std::ranges::find(servers, server);
    if (position == servers.end()) return std::nullopt;
    return static_cast<std::size_t>(position - servers.begin());
  }
  [[nodiscard]] bool contains(ServerId server) const { return find_rank(server).has_value(); }
  [[nodiscard]] bool is_moving() const { return !earlier_sets.empty(); }
  // A replica that is missing from some earlier set.
  [[nodiscard]] bool is_gaining(ServerId server) const;
  [[nodiscard]] bool is_departing(ServerId server) const {
    return std::ranges::count(departing, server) > 0;
  }
  [[nodiscard]] bool is_source(ServerId server) const {
    return contains(server) || is_departing(server);
  }
  // The servers that may hold the partition's data: the replicas by rank, then the departing ones.
  [[nodiscard]] std::vector<ServerId> list_sources() const;
};

inline constexpr std::size_t kMaxVoterCount = 9;
// Fewer have no majority without two replicas of a partition.
inline constexpr std::size_t kMinEarlyCommitVoterCount = 5;

inline std::size_t get_majority_size(std::size_t server_count) { return server_count / 2 + 1; }
// That many servers include a member of every majority.
inline std::size_t get_witness_count(std::size_t server_count) {
  return server_count - get_majority_size(server_count) + 1;
}

struct Membership {
  std::vector<ServerId> servers;
  std::size_t lost_count = 0;  // Further members, which were declared lost afterwards.
  // Sorted; up to kMaxVoterCount of `servers`, taken from each zone in turn.
  std::vector<ServerId> voters;
};

// Immutable. Adding or removing one server changes at most one replica of each partition.
class Placement {
 public:
  // Precondition: validate_map(map) succeeds, or the map is from make_single_server_map().
  explicit Placement(ClusterMap map);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] const ServerEntry* find_server(ServerId server) const;
  [[nodiscard]] PartitionIndex get_partition(std::string_view truck) const;
  [[nodiscard]] const std::vector<ReplicaSet>& get_partitions() const { return partitions_; }
  [[nodiscard]] const ReplicaSet& get_replicas(std::string_view truck) const {
    return partitions_[get_partition(truck)];
  }
  // The present one, and then the one at which the unfinished handoffs began, on each branch.
  [[nodiscard]] const std::vector<Membership>& get_memberships() const { return memberships_; }
  // The servers that decide on revocations, documents, clocks and epochs; sorted. They change when
  // a handoff ends or a server is declared lost, so an outage changes none.
  [[nodiscard]] const std::vector<ServerId>& get_voters() const { return voters_; }
  [[nodiscard]] bool is_voter(ServerId server) const {
    return std::ranges::binary_search(voters_, server);
  }
  // Those after the running handoff; empty if it changes none. Each write needs a majority of them
  // too, and the handoff waits until one has the earlier writes. See models/voters.m.
  [[nodiscard]] const std::vector<ServerId>& get_next_voters() const { return next_voters_; }
  [[nodiscard]] bool is_next_voter(ServerId server) const {
    return std::ranges::binary_search(next_voters_, server);
  }
  // A gaining replica may commit new attempts before it has merged. See models/early_commit.m.
  [[nodiscard]] bool permits_early_commits() const {
    return map_.branch_epochs.empty() && voters_.size() >= kMinEarlyCommitVoterCount;
  }
  // The voters under which a later map could commit early: the present ones, and those after the
  // running handoff. If it is empty, two replicas prove by themselves that none has.
  [[nodiscard]] const std::vector<std::vector<ServerId>>& get_confirming_sets() const {
    return confirming_sets_;
  }

 private:
  ClusterMap map_;
  std::uint64_t fingerprint_;
  std::map<ServerId, std::size_t> server_indexes_;
  std::vector<ReplicaSet> partitions_;
  std::vector<Membership> memberships_;
  std::vector<ServerId> voters_;
  std::vector<ServerId> next_voters_;
  std::vector<std::vector<ServerId>> confirming_sets_;
};

}  // namespace haul::cluster
