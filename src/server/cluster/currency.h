// Tracks, for each partition, whether this server's disk is known to be current.
#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <vector>

#include "server/cluster/placement.h"

namespace haul::cluster {

// Keeps the invariant behind every read: of a partition's three replicas, at most one is current
// and yet unaware of a commit. A replica is not current after a start, because its disk may be
// empty or old, nor in a partition that a handoff has just given it.
class Currency {
 public:
  explicit Currency(ServerId self) : self_(self) {}

  // Forgets the merges under the previous map. Returns the peers whose changes must be merged from
  // the beginning, because they share a partition that is new to this server.
  std::vector<ServerId> adopt_placement(std::shared_ptr<const Placement> placement);
  // A map of `epoch` was the latest one at some time after this server started.
  void confirm_epoch(std::uint64_t epoch);
  // All of `peer`'s changes are merged and durable, from a scan that began under the present map
  // after `peer` learned this incarnation. `current_partitions` is sorted.
  void note_merge(ServerId peer, const std::vector<PartitionIndex>& current_partitions);

  [[nodiscard]] bool is_current(PartitionIndex partition) const {
    return partitions_[partition].is_current;
  }
  // True if this server's acknowledgements count, which needs less than being current: only proof
  // that no other map can commit in this partition without it.
  [[nodiscard]] bool may_commit(PartitionIndex partition) const;
  [[nodiscard]] bool needs_merge(ServerId peer) const;
  [[nodiscard]] std::vector<ServerId> list_peers() const;
  // The moving partitions shared with `peer` in which this server is current.
  [[nodiscard]] std::vector<PartitionIndex> list_current_moving_partitions(ServerId peer) const;
  // Sorted; those that this server is a replica of.
  [[nodiscard]] const std::vector<PartitionIndex>& get_own_partitions() const {
    return own_partitions_;
  }
  [[nodiscard]] std::size_t count_stale_partitions() const;
  [[nodiscard]] bool is_gaining() const { return is_gaining_; }
  [[nodiscard]] bool has_stale_gained_partition() const;

 private:
  struct Partition {
    bool is_current = false;
    // An earlier incarnation may have acknowledged commits that this disk no longer has.
    bool needs_recovery = true;
    // By rank, and last the departing replica: it was current when it was merged.
    std::bitset<kReplicaCount + 1> current_sources;
  };

  struct Peer {
    bool is_merged = false;
    std::vector<PartitionIndex> partitions;  // This server's own, where the peer is a source.
  };

  [[nodiscard]] bool is_merged(ServerId peer) const { return peers_.at(peer).is_merged; }
  [[nodiscard]] bool has_merged_other_replicas(const ReplicaSet& replicas) const;
  [[nodiscard]] bool has_merged_enough(PartitionIndex partition) const;

  ServerId self_;
  std::shared_ptr<const Placement> placement_;
  std::optional<std::uint64_t> confirmed_epoch_;
  std::vector<Partition> partitions_;
  std::vector<PartitionIndex> own_partitions_;
  std::map<ServerId, Peer> peers_;
  bool is_gaining_ = false;
};

}  // namespace haul::cluster
