#include "server/cluster/currency.h"

namespace haul::cluster {
namespace {

constexpr std::size_t kDepartingIndex = kReplicaCount;

std::size_t get_source_index(const ReplicaSet& replicas, ServerId server) {
  return replicas.find_rank(server).value_or(kDepartingIndex);
}

}  // namespace

std::vector<ServerId> Currency::adopt_placement(std::shared_ptr<const Placement> placement) {
  const std::shared_ptr<const Placement> previous = std::exchange(placement_, std::move(placement));
  const std::uint64_t epoch = placement_->get_map().epoch;
  const bool is_new_epoch = previous && previous->get_map().epoch != epoch;
  partitions_.resize(placement_->get_map().partition_count);
  own_partitions_.clear();
  peers_.clear();
  is_gaining_ = false;
  std::vector<ServerId> restarted_peers;
  for (PartitionIndex index = 0; index < partitions_.size(); ++index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    Partition& partition = partitions_[index];
    partition.current_sources.reset();
    if (!replicas.contains(self_)) {
      if (!replicas.has_complete_departing || !replicas.is_departing(self_)) partition = {};
      continue;
    }
    own_partitions_.push_back(index);
    is_gaining_ |= replicas.gaining == self_;
    const bool is_new = is_new_epoch && (replicas.gaining == self_ ||
                                         !previous->get_partitions()[index].contains(self_));
    if (is_new) {
      partition = {.needs_recovery = replicas.gaining != self_ || !confirmed_epoch_ ||
                                     *confirmed_epoch_ >= epoch};
    }
    // Only the handoff that gave the partition can make it current without a recovery.
    partition.needs_recovery |= replicas.gaining != self_;
    for (const ServerId source : replicas.list_sources(self_)) {
      peers_[source].partitions.push_back(index);
      if (is_new) restarted_peers.push_back(source);
    }
  }
  return restarted_peers;
}

void Currency::confirm_epoch(std::uint64_t epoch) {
  if (!confirmed_epoch_) confirmed_epoch_ = epoch;
}

void Currency::note_merge(ServerId peer, const std::vector<PartitionIndex>& current_partitions) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  entry->second.is_merged = true;
  for (const PartitionIndex index : entry->second.partitions) {
    Partition& partition = partitions_[index];
    if (partition.is_current) continue;
    if (std::ranges::binary_search(current_partitions, index)) {
      partition.current_sources.set(get_source_index(placement_->get_partitions()[index], peer));
    }
    partition.is_current = has_merged_enough(index);
  }
}

bool Currency::has_merged_other_replicas(const ReplicaSet& replicas) const {
  return std::ranges::all_of(replicas.servers,
                             [&](ServerId server) { return server == self_ || is_merged(server); });
}

bool Currency::has_merged_enough(PartitionIndex partition) const {
  const ReplicaSet& replicas = placement_->get_partitions()[partition];
  const Partition& state = partitions_[partition];
  const bool has_other_replicas = has_merged_other_replicas(replicas);
  if (state.needs_recovery && !has_other_replicas) return false;
  if (!replicas.gaining) return true;
  // Every server that may have acknowledged a commit has been merged, or was declared lost.
  if (has_other_replicas &&
      std::ranges::all_of(replicas.departing, [&](ServerId server) { return is_merged(server); }))
    return true;
  if (replicas.gaining == self_) return state.current_sources.count() >= 2;
  // A current new replica has taken the place of the departing one.
  return state.current_sources[get_source_index(replicas, *replicas.gaining)];
}

bool Currency::may_commit(PartitionIndex partition) const {
  if (is_current(partition)) return true;
  const ReplicaSet& replicas = placement_->get_partitions()[partition];
  // A disk that was wiped may have forgotten that it refused this map; one other replica has not.
  if (!confirmed_epoch_ && !has_merged_other_replicas(replicas)) return false;
  // A merged replica durably refuses the previous map. Two of them end its commits and reads.
  return replicas.gaining != self_ ||
         std::ranges::count_if(replicas.list_sources(self_),
                               [&](ServerId source) { return is_merged(source); }) >= 2;
}

bool Currency::needs_merge(ServerId peer) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return false;
  return std::ranges::any_of(entry->second.partitions, [&](PartitionIndex index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    const Partition& partition = partitions_[index];
    return !partition.is_current &&
           (!entry->second.is_merged ||
            (replicas.gaining && !partition.current_sources[get_source_index(replicas, peer)]));
  });
}

std::vector<ServerId> Currency::list_peers() const {
  std::vector<ServerId> peers;
  peers.reserve(peers_.size());
  for (const auto& entry : peers_) peers.push_back(entry.first);
  return peers;
}

std::vector<PartitionIndex> Currency::list_current_moving_partitions(ServerId peer) const {
  std::vector<PartitionIndex> indexes;
  if (placement_->get_map().find_handoff_server() == nullptr) return indexes;
  for (PartitionIndex index = 0; index < partitions_.size(); ++index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    if (is_current(index) && replicas.gaining && replicas.contains(peer)) indexes.push_back(index);
  }
  return indexes;
}

std::size_t Currency::count_stale_partitions() const {
  return static_cast<std::size_t>(std::ranges::count_if(
      own_partitions_, [&](PartitionIndex index) { return !is_current(index); }));
}

bool Currency::has_stale_gained_partition() const {
  return std::ranges::any_of(own_partitions_, [&](PartitionIndex index) {
    return !is_current(index) && placement_->get_partitions()[index].gaining == self_;
  });
}

}  // namespace haul::cluster
