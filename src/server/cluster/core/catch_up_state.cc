#include "server/cluster/core/catch_up_state.h"

#include <iterator>
#include <set>

namespace haul::cluster {
namespace {

bool has_history(const SourceStatus* source, PartitionIndex index) {
  return source != nullptr && !source->is_uninitialized &&
         !std::ranges::binary_search(source->unfilled_partitions, index);
}

bool has_verified_history(const SourceStatus* source, PartitionIndex index) {
  return has_history(source, index) && !source->may_lack_history;
}

}  // namespace

std::vector<ServerId> CatchUpState::adopt_placement(std::shared_ptr<const Placement> placement) {
  const std::shared_ptr<const Placement> previous = std::exchange(placement_, std::move(placement));
  const ClusterMap& map = placement_->get_map();
  HAUL_CHECK(!previous || previous->get_map().version < map.version);
  partitions_.resize(map.partition_count);
  map_holders_ = MapHolders(placement_);
  if (!confirmed_epoch_ && map_holders_.is_confirmed()) confirmed_epoch_ = map.epoch;
  // Another process may have been known to a majority of members that the map no longer names.
  const std::uint64_t handoff_count =
      map.find_handoff_server() != nullptr ? map.interrupted_handoffs.size() + 1 : 0;
  if (predecessor_ && predecessor_->map_epoch + handoff_count < map.epoch) predecessor_.reset();
  new_epochs_.clear();
  own_partitions_.clear();
  peers_.clear();
  stale_count_ = 0;
  is_gaining_ = false;
  const std::vector<PartitionIndex> previously_unfilled = std::exchange(unfilled_partitions_, {});
  std::set<ServerId> restarted_peers;
  for (PartitionIndex index = 0; index < partitions_.size(); ++index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    Partition& partition = partitions_[index];
    const bool was_current = std::exchange(partition.is_current, false);
    partition.has_merged_earlier_sets = false;
    if (replicas.is_source(self_) &&
        (std::ranges::binary_search(previously_unfilled, index) ||
         (previous && !previous->get_partitions()[index].is_source(self_)))) {
      unfilled_partitions_.push_back(index);
    }
    if (!replicas.is_source(self_)) partitions_awaiting_unexported_.erase(index);
    partition.was_current &= replicas.contains(self_);
    if (!replicas.contains(self_)) continue;
    own_partitions_.push_back(index);
    const bool is_gaining = replicas.is_gaining(self_);
    is_gaining_ |= is_gaining;
    const std::uint64_t change_epoch = is_gaining ? replicas.earlier_sets.front().end_epoch : 0;
    partition.is_current = was_current && partition.current_epoch >= change_epoch;
    if (partition.is_current) partition.current_epoch = map.epoch;
    partition.was_current &= predecessor_ && predecessor_->map_epoch >= change_epoch;
    stale_count_ += partition.is_current ? 0 : 1;
    for (const ServerId source : replicas.list_sources()) {
      if (source == self_) continue;
      peers_[source].partitions.push_back(index);
      const ReplicaSet* before = previous ? &previous->get_partitions()[index] : nullptr;
      if (before != nullptr &&
          (!before->contains(self_) || (!partition.is_current && !before->is_source(source)))) {
        restarted_peers.insert(source);
      }
    }
  }
  update_partitions();
  return {restarted_peers.begin(), restarted_peers.end()};
}

void CatchUpState::permit_uninitialized_replicas() {
  are_uninitialized_replicas_permitted_ = true;
  update_partitions();
}

void CatchUpState::note_map_holder(ServerId server, bool is_recovered_voter) {
  const bool had_fence = has_fence();
  map_holders_.add_holder(server, is_recovered_voter);
  had_majority_ |= map_holders_.has_majority();
  if (!had_fence && has_fence()) discard_unfenced_merges();
  if (confirmed_epoch_ || !map_holders_.is_confirmed()) return;
  confirmed_epoch_ = placement_->get_map().epoch;
  update_partitions();
}

void CatchUpState::discard_unfenced_merges() {
  // Until now, a merged source could return to an earlier map and commit there.
  for (auto& [id, peer] : peers_) {
    if (std::ranges::any_of(peer.partitions, std::bind_front(&CatchUpState::is_stale_gain, this))) {
      peer.merge.reset();
    }
  }
}

void CatchUpState::set_resumable_state(const ResumableState& state) {
  predecessor_ = {state.incarnation, placement_->get_map().epoch};
  for (PartitionIndex index = 0; index < partitions_.size(); ++index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    partitions_[index].was_current = replicas.contains(self_) &&
                                     !std::ranges::binary_search(state.stale_partitions, index) &&
                                     !std::ranges::binary_search(unfilled_partitions_, index);
    partitions_[index].was_recovered =
        replicas.is_source(self_) &&
        !std::ranges::binary_search(state.unrecovered_partitions, index);
  }
}

// Any process in between has shown itself to a majority before it acknowledged anything.
bool CatchUpState::note_predecessor(ServerId peer, Incarnation predecessor) {
  if (!predecessor_ || predecessor_->incarnation != predecessor ||
      !predecessor_->witnesses.insert(peer).second ||
      !std::ranges::all_of(placement_->get_memberships(), [&](const Membership& membership) {
        return count_common_servers(membership.servers, predecessor_->witnesses) >=
               get_witness_count(membership.servers.size() + membership.lost_count);
      })) {
    return false;
  }
  confirmed_epoch_ = predecessor_->map_epoch;
  for (Partition& partition : partitions_) {
    if (partition.is_current) continue;
    if (partition.was_recovered) partition.current_epoch = predecessor_->map_epoch;
    if (!partition.was_current) continue;
    partition = {.is_current = true, .current_epoch = placement_->get_map().epoch};
    --stale_count_;
  }
  predecessor_.reset();
  update_partitions();
  return true;
}

void CatchUpState::describe_resumable_state(ResumableState& state) const {
  for (PartitionIndex index = 0; index < partitions_.size(); ++index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    if (is_current(index) || !replicas.is_source(self_)) continue;
    if (replicas.contains(self_)) state.stale_partitions.push_back(index);
    if (!is_recovered(index)) state.unrecovered_partitions.push_back(index);
  }
}

void CatchUpState::note_witness(ServerId peer) {
  witnessed_epochs_.try_emplace(peer, placement_->get_map().epoch);
}

void CatchUpState::note_merge(ServerId peer, SourceStatus source) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  entry->second.merge = std::move(source);
  // A peer may have read the archive meanwhile, which this server perhaps cannot reach.
  has_unverified_history_ =
      has_unverified_history_ && std::ranges::any_of(own_partitions_, [&](PartitionIndex index) {
        return is_current(index) && has_only_unverified_sources(index);
      });
  lacks_archive_check_ =
      lacks_archive_check_ && std::ranges::any_of(own_partitions_, [&](PartitionIndex index) {
        return is_current(index) && lacks_checked_sources(index);
      });
  if (stale_count_ > 0) {
    for (const PartitionIndex index : entry->second.partitions) update_partition(index);
  }
  update_unfilled_partitions();
}

void CatchUpState::note_full_restore(const std::vector<PartitionIndex>& partitions) {
  std::erase_if(unfilled_partitions_, [&](PartitionIndex index) {
    return std::ranges::binary_search(partitions, index);
  });
  update_unfilled_partitions();
}

void CatchUpState::note_records_handed_over() {
  partitions_awaiting_unexported_.clear();
  if (!has_archive_)
    std::erase_if(unfilled_partitions_, std::bind_front(&CatchUpState::is_current, this));
  update_unfilled_partitions();
}

std::vector<PartitionIndex> CatchUpState::get_unfilled_partitions() const {
  std::vector<PartitionIndex> partitions;
  std::ranges::set_union(unfilled_partitions_, partitions_awaiting_unexported_,
                         std::back_inserter(partitions));
  return partitions;
}

void CatchUpState::update_unfilled_partitions() {
  std::erase_if(unfilled_partitions_, [&](PartitionIndex index) {
    if (!has_archive_) return is_current(index) && !needs_former_replicas(index);
    return is_current(index) && !has_only_unverified_sources(index) &&
           count_verified_sources(index, /*is_checked=*/false) == 0;
  });
  awaits_records_ = std::ranges::any_of(unfilled_partitions_, [&](PartitionIndex index) {
    return !has_archive_ && is_current(index) && needs_former_replicas(index);
  });
  sourceless_partitions_.clear();
  for (const PartitionIndex index : unfilled_partitions_) {
    if (is_current(index) && has_only_unverified_sources(index) &&
        std::ranges::all_of(
            placement_->get_partitions()[index].list_sources(),
            [&](ServerId source) { return source == self_ || find_merge(source) != nullptr; })) {
      sourceless_partitions_.push_back(index);
    }
  }
}

void CatchUpState::update_partitions() {
  for (const PartitionIndex index : own_partitions_) update_partition(index);
  update_unfilled_partitions();
}

void CatchUpState::update_partition(PartitionIndex index) {
  if (is_current(index) || !is_recovered(index)) return;
  const ReplicaSet& replicas = placement_->get_partitions()[index];
  const bool lacks_history = has_only_uninitialized_sources(replicas);
  if (lacks_history && !are_uninitialized_replicas_permitted_) return;
  if (!replicas.is_gaining(self_)) {
    // It has missed the handoff that gave it the partition, or has just started.
    if (!has_merged_all(replicas, replicas.servers)) return;
  } else if (!has_merged_current_gainer(index)) {
    if (!std::ranges::all_of(replicas.earlier_sets, [&](const EarlierSet& earlier) {
          return has_merged_commits(index, earlier);
        })) {
      return;
    }
    partitions_[index].has_merged_earlier_sets = true;
    if (!has_fence()) return;
  }
  HAUL_CHECK(stale_count_ > 0 && replicas.contains(self_));
  partitions_[index] = {.is_current = true, .current_epoch = placement_->get_map().epoch};
  --stale_count_;
  lacks_history_ |= lacks_history;
  has_unverified_history_ |= has_only_unverified_sources(index);
  lacks_archive_check_ |= lacks_checked_sources(index);
  // While the partition is unfilled, no other replica takes this disk for a source of its history.
  if (!needs_former_replicas(index)) return;
  if (has_archive_) {
    partitions_awaiting_unexported_.insert(index);
  } else if (const auto position = std::ranges::lower_bound(unfilled_partitions_, index);
             position == unfilled_partitions_.end() || *position != index) {
    unfilled_partitions_.insert(position, index);
  }
}

// Two backups of a partition's replicas have every commit of their time, and one does not.
bool CatchUpState::needs_former_replicas(PartitionIndex index) const {
  if (is_founding_ || placement_->get_map().epoch == 1 || !has_only_unverified_sources(index))
    return false;
  const auto has_source_history = [&](ServerId source) {
    if (source != self_) return has_history(find_merge(source), index);
    return is_disk_initialized_ && !std::ranges::binary_search(unfilled_partitions_, index);
  };
  return std::ranges::count_if(placement_->get_partitions()[index].list_sources(),
                               has_source_history) < 2;
}

std::size_t CatchUpState::count_verified_sources(PartitionIndex index, bool is_checked) const {
  const ReplicaSet& replicas = placement_->get_partitions()[index];
  return std::ranges::count_if(replicas.list_sources(), [&](ServerId source) {
    const SourceStatus* merge = find_merge(source);
    return has_verified_history(merge, index) && merge->needs_archive_check != is_checked;
  });
}

bool CatchUpState::lacks_checked_sources(PartitionIndex index) const {
  return count_verified_sources(index, /*is_checked=*/true) < 2;
}

bool CatchUpState::has_current_unfilled_partition() const {
  return std::ranges::any_of(unfilled_partitions_,
                             std::bind_front(&CatchUpState::is_current, this));
}

bool CatchUpState::has_only_unverified_sources(PartitionIndex index) const {
  const ReplicaSet& replicas = placement_->get_partitions()[index];
  return std::ranges::all_of(replicas.list_sources(), [&](ServerId source) {
    return !has_verified_history(find_merge(source), index);
  });
}

bool CatchUpState::has_only_uninitialized_sources(const ReplicaSet& replicas) const {
  return std::ranges::all_of(replicas.list_sources(), [&](ServerId source) {
    const SourceStatus* merge = find_merge(source);
    return merge == nullptr || merge->is_uninitialized;
  });
}

const SourceStatus* CatchUpState::find_merge(ServerId peer) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return nullptr;
  const std::optional<SourceStatus>& merge = entry->second.merge;
  return merge ? &*merge : nullptr;
}

// A server that was declared lost counts as merged.
bool CatchUpState::has_merged_all(const ReplicaSet& replicas, const ServerList& servers) const {
  return std::ranges::all_of(servers, [&](ServerId server) {
    return server == self_ || !replicas.is_source(server) || find_merge(server) != nullptr;
  });
}

// Such a replica stands for all earlier sets, which can commit nothing further.
bool CatchUpState::has_merged_current_gainer(PartitionIndex index) const {
  const ReplicaSet& replicas = placement_->get_partitions()[index];
  return std::ranges::any_of(replicas.servers, [&](ServerId server) {
    const SourceStatus* merge = find_merge(server);
    return merge != nullptr && replicas.is_gaining(server) &&
           std::ranges::binary_search(merge->current_partitions, index);
  });
}

// No earlier incarnation can then have been current, since that takes two refusals of the map that
// two witnesses still used. The source of maps proves no such thing: it may have been restored.
bool CatchUpState::has_started_before_joining(const ReplicaSet& replicas) const {
  const EarlierSet* preceding = nullptr;
  for (auto earlier = replicas.earlier_sets.rbegin();
       earlier != replicas.earlier_sets.rend() && !earlier->contains(self_); ++earlier) {
    preceding = &*earlier;
  }
  if (preceding == nullptr || !confirmed_epoch_ || *confirmed_epoch_ >= preceding->end_epoch) {
    return false;
  }
  return std::ranges::count_if(preceding->servers, [&](ServerId server) {
           const auto witness = witnessed_epochs_.find(server);
           return witness != witnessed_epochs_.end() && witness->second < preceding->end_epoch &&
                  replicas.is_source(server);
         }) >= 2;
}

bool CatchUpState::is_recovered(PartitionIndex index) const {
  const ReplicaSet& replicas = placement_->get_partitions()[index];
  if (partitions_[index].current_epoch != 0 || has_started_before_joining(replicas)) return true;
  if (!is_start_confirmed() || !replicas.contains(self_) ||
      !has_merged_all(replicas, replicas.servers)) {
    return false;
  }
  return has_merged_current_gainer(index) ||
         std::ranges::all_of(replicas.earlier_sets, [&](const EarlierSet& earlier) {
           return !earlier.contains(self_) || has_merged_all(replicas, earlier.servers);
         });
}

// Precondition: this server is recovered. A merged server durably refuses the earlier maps, so two
// of them end the set's commits, and one of the two took part in each.
bool CatchUpState::has_merged_commits(PartitionIndex index, const EarlierSet& earlier) const {
  const ReplicaSet& replicas = placement_->get_partitions()[index];
  const bool has_all = has_merged_all(replicas, earlier.servers);
  ServerList sources;
  for (const ServerId server : earlier.servers) {
    const SourceStatus* merge = find_merge(server);
    if (server == self_ ||
        (merge != nullptr && replicas.is_source(server) &&
         (has_all || std::ranges::binary_search(merge->recovered_partitions, index)))) {
      if (std::ranges::any_of(sources, [&](ServerId other) { return are_paired(server, other); })) {
        return true;
      }
      sources.push_back(server);
    }
  }
  return has_all && sources.size() < 2;
}

// Otherwise one may have been restored to the earlier map, and caught up from the other, between
// the two merges.
bool CatchUpState::are_paired(ServerId first, ServerId second) const {
  if (first == self_ || second == self_) return true;
  const SourceStatus& first_merge = *find_merge(first);
  const SourceStatus& second_merge = *find_merge(second);
  return find_incarnation(first_merge.incarnations, second) == second_merge.incarnation &&
         find_incarnation(second_merge.incarnations, first) == first_merge.incarnation;
}

bool CatchUpState::may_commit(PartitionIndex partition) const {
  if (is_current(partition) || partitions_[partition].has_merged_earlier_sets) return true;
  const ReplicaSet& replicas = placement_->get_partitions()[partition];
  if (!are_uninitialized_replicas_permitted_ && has_only_uninitialized_sources(replicas))
    return false;
  // An old disk may have forgotten that it refused this map. One other replica has not, nor has one
  // member of each majority. The source of maps covers a server that was wrongly declared lost.
  return replicas.contains(self_) && !replicas.is_gaining(self_) &&
         ((is_map_confirmed_ && had_majority_) ||
          (is_start_confirmed() && has_merged_all(replicas, replicas.servers)));
}

bool CatchUpState::may_commit_early(PartitionIndex partition) const {
  return is_map_confirmed_ && had_majority_ && placement_->permits_early_commits() &&
         placement_->get_partitions()[partition].is_gaining(self_);
}

bool CatchUpState::is_new_attempt(const std::string& truck, upload::Ordinal ordinal) const {
  const auto entry = new_epochs_.find(truck);
  return entry != new_epochs_.end() && ordinal.get_epoch() >= entry->second;
}

bool CatchUpState::needs_merge(ServerId peer) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end() || stale_count_ == 0) return false;
  return std::ranges::any_of(entry->second.partitions, [&](PartitionIndex index) {
    return !is_current(index) &&
           (!entry->second.merge || placement_->get_partitions()[index].is_moving());
  });
}

std::vector<ServerId> CatchUpState::list_peers() const {
  std::vector<ServerId> peers;
  peers.reserve(peers_.size());
  for (const auto& entry : peers_) peers.push_back(entry.first);
  return peers;
}

void CatchUpState::describe_partitions(ServerId peer, SourceStatus& source) const {
  if (placement_->get_map().find_handoff_server() == nullptr) return;
  for (PartitionIndex index = 0; index < partitions_.size(); ++index) {
    const ReplicaSet& replicas = placement_->get_partitions()[index];
    if (!replicas.is_moving() || !replicas.contains(peer) || !replicas.is_source(self_)) continue;
    if (is_recovered(index)) source.recovered_partitions.push_back(index);
    if (is_current(index)) source.current_partitions.push_back(index);
  }
}

bool CatchUpState::is_stale_gain(PartitionIndex index) const {
  return !is_current(index) && placement_->get_partitions()[index].is_gaining(self_);
}

bool CatchUpState::has_stale_gained_partition() const {
  return stale_count_ > 0 &&
         std::ranges::any_of(own_partitions_, std::bind_front(&CatchUpState::is_stale_gain, this));
}

bool CatchUpState::has_stale_retained_partition() const {
  return stale_count_ > 0 && std::ranges::any_of(own_partitions_, [this](PartitionIndex index) {
           return !is_current(index) && !is_stale_gain(index);
         });
}

}  // namespace haul::cluster
