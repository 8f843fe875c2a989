// Tracks, for each partition, what this server's answers count for. models/handoff.m has the rules.
//
// A server is *recovered* once it knows everything that it ever acknowledged, which it cannot
// assume after a start: its disk may be empty or old. A replica is *current* once it is recovered
// and, if it is gaining, knows every commit that the partition's earlier sets can ever make. This
// keeps the invariant behind every read: at most one current replica is unaware of any one commit.
//
// A process *resumes* the state of its predecessor, as after a pause, if its host proves that the
// disk is unchanged and the other members that no process has run in between. See models/restart.m.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/cluster/core/messages.h"
#include "server/cluster/map/map_holders.h"

namespace haul::cluster {

// What a process leaves to its successor, under the stored map.
struct ResumableState {
  Incarnation incarnation = 0;
  // Both are sorted.
  std::vector<PartitionIndex> stale_partitions;        // Of those that it is a replica of.
  std::vector<PartitionIndex> unrecovered_partitions;  // Of those that it is a source of.
  bool is_recovered_voter = false;

  HAUL_FIELDS(incarnation, stale_partitions, unrecovered_partitions, is_recovered_voter)
  bool operator==(const ResumableState&) const = default;
};

class CatchUpState {
 public:
  explicit CatchUpState(ServerId self) : self_(self) {}

  // Forgets the merges under the previous map. Returns the peers whose changes must be merged from
  // the beginning, because earlier merges left out a partition that this server is gaining.
  std::vector<ServerId> adopt_placement(std::shared_ptr<const Placement> placement);
  // This disk has history, and the source of maps has shown its map after this server started.
  void confirm_map() { is_map_confirmed_ = true; }
  // With `is_founding`, the disk is uninitialized, but has followed the maps from the first one on.
  void set_history_sources(bool is_disk_initialized, bool is_founding, bool has_archive) {
    is_disk_initialized_ = is_disk_initialized;
    is_founding_ = is_founding;
    has_archive_ = has_archive;
  }
  // Until this call, replicas that all have uninitialized disks neither become current nor commit.
  void permit_uninitialized_replicas();
  [[nodiscard]] bool are_uninitialized_replicas_permitted() const {
    return are_uninitialized_replicas_permitted_;
  }
  // `server` has stored the present map.
  void note_map_holder(ServerId server, bool is_recovered_voter);
  // No earlier process of this server has committed early under a later map than it knows, and
  // enough members have seen this one that its predecessor cannot be resumed.
  [[nodiscard]] bool is_start_confirmed() const { return confirmed_epoch_.has_value(); }
  [[nodiscard]] bool has_fence() const { return map_holders_.has_fence(); }
  [[nodiscard]] bool has_majority() const { return map_holders_.has_majority(); }
  // `peer` was caught up under the present map at some time after this server started.
  void note_witness(ServerId peer);
  // All of `peer`'s changes are merged and durable, from a pass that began under the present map
  // and the present value of has_fence().
  void note_merge(ServerId peer, SourceStatus source);

  // Follows the adoption of the stored map.
  void set_resumable_state(const ResumableState& state);
  // `peer` accepted `predecessor` just before this process. Returns true if that resumes it.
  bool note_predecessor(ServerId peer, Incarnation predecessor);
  void describe_resumable_state(ResumableState& state) const;
  // The attempts from `grant.epoch` on began after the voters had stored the present map.
  void note_new_epoch(const TruckEpoch& grant) {
    new_epochs_.try_emplace(grant.truck, grant.epoch);
  }

  [[nodiscard]] bool is_current(PartitionIndex partition) const {
    return partitions_[partition].is_current;
  }
  // True if this server's acknowledgements count, which needs less than being current: only proof
  // that no other map can commit in this partition without it.
  [[nodiscard]] bool may_commit(PartitionIndex partition) const;
  // True if, although it has not merged, those of new attempts count. See models/early_commit.m.
  [[nodiscard]] bool may_commit_early(PartitionIndex partition) const;
  // No tombstone under an earlier map can cover the attempt.
  [[nodiscard]] bool is_new_attempt(const std::string& truck, upload::Ordinal ordinal) const;
  [[nodiscard]] bool needs_merge(ServerId peer) const;
  // The other sources of this server's partitions, ascending.
  [[nodiscard]] std::vector<ServerId> list_peers() const;
  // Fills in the moving partitions that `peer` is a replica of.
  void describe_partitions(ServerId peer, SourceStatus& source) const;
  // Sorted; those that this server is a replica of.
  [[nodiscard]] const std::vector<PartitionIndex>& get_own_partitions() const {
    return own_partitions_;
  }
  [[nodiscard]] std::size_t get_stale_partition_count() const { return stale_count_; }
  [[nodiscard]] bool is_caught_up() const { return placement_ && stale_count_ == 0; }
  [[nodiscard]] bool is_gaining() const { return is_gaining_; }
  [[nodiscard]] bool has_stale_gained_partition() const;
  [[nodiscard]] bool has_stale_retained_partition() const;
  // Some partition became current although every source of it had an uninitialized disk.
  [[nodiscard]] bool has_partition_without_history() const { return lacks_history_; }
  // The same, for disks that were uninitialized or may have been backups, and have remained so.
  [[nodiscard]] bool has_partition_with_unverified_history() const {
    return has_unverified_history_;
  }
  // Some partition became current with fewer than two checked sources. One may have missed a commit
  // that the others have lost.
  [[nodiscard]] bool has_partition_without_archive_check() const { return lacks_archive_check_; }

  // Sorted; those that a map change has given to this disk, until it has their history. Its
  // manifest cursors do not cover them. See EARLIER_MAPS in models/rebuild.m.
  // It includes those that await records.
  [[nodiscard]] std::vector<PartitionIndex> get_unfilled_partitions() const;
  [[nodiscard]] bool has_current_unfilled_partition() const;
  // Precedes the adoption of the stored map.
  void set_unfilled_partitions(std::vector<PartitionIndex> partitions) {
    unfilled_partitions_ = std::move(partitions);
  }
  // Sorted; the unfilled ones that are current, and whose sources have all shown no verified
  // history.
  [[nodiscard]] const std::vector<PartitionIndex>& get_sourceless_partitions() const {
    return sourceless_partitions_;
  }
  // The sources of some partition may lack commits that only the replicas of an earlier map have,
  // as after a restore of backups that precede a handoff.
  [[nodiscard]] bool has_partition_awaiting_records() const {
    return awaits_records_ || !partitions_awaiting_unexported_.empty();
  }
  // Every server of the map has handed its records over to their replicas.
  void note_records_handed_over();
  // Every manifest has been read for the sorted `partitions`.
  void note_full_restore(const std::vector<PartitionIndex>& partitions);

 private:
  struct Partition {
    bool is_current = false;
    bool has_merged_earlier_sets = false;  // Under the present map, perhaps before the fence.
    // The latest epoch under which it was current; 0 if never. If set, the server is recovered.
    std::uint64_t current_epoch = 0;
    // Of the predecessor; the first is cleared by each map that would have made that one stale.
    bool was_current = false;
    bool was_recovered = false;
  };

  struct Predecessor {
    Incarnation incarnation = 0;
    std::uint64_t map_epoch = 0;
    std::set<ServerId> witnesses;
  };

  struct Peer {
    std::optional<SourceStatus> merge;
    std::vector<PartitionIndex> partitions;  // This server's own, where the peer is a source.
  };

  void discard_unfenced_merges();
  void update_partitions();
  void update_partition(PartitionIndex index);
  void update_unfilled_partitions();
  [[nodiscard]] bool has_only_uninitialized_sources(const ReplicaSet& replicas) const;
  [[nodiscard]] bool has_only_unverified_sources(PartitionIndex index) const;
  [[nodiscard]] bool needs_former_replicas(PartitionIndex index) const;
  [[nodiscard]] bool lacks_checked_sources(PartitionIndex index) const;
  [[nodiscard]] std::size_t count_verified_sources(PartitionIndex index, bool is_checked) const;
  [[nodiscard]] bool is_stale_gain(PartitionIndex index) const;
  [[nodiscard]] const SourceStatus* find_merge(ServerId peer) const;
  [[nodiscard]] bool has_merged_all(const ReplicaSet& replicas, const ServerList& servers) const;
  [[nodiscard]] bool has_merged_current_gainer(PartitionIndex index) const;
  [[nodiscard]] bool has_started_before_joining(const ReplicaSet& replicas) const;
  [[nodiscard]] bool is_recovered(PartitionIndex index) const;
  [[nodiscard]] bool has_merged_commits(PartitionIndex index, const EarlierSet& earlier) const;
  [[nodiscard]] bool are_paired(ServerId first, ServerId second) const;

  ServerId self_;
  std::shared_ptr<const Placement> placement_;
  bool is_disk_initialized_ = false;
  bool is_founding_ = false;
  bool has_archive_ = false;
  bool is_map_confirmed_ = false;
  bool are_uninitialized_replicas_permitted_ = false;
  MapHolders map_holders_;
  bool had_majority_ = false;                           // For any map since this server started.
  std::map<ServerId, std::uint64_t> witnessed_epochs_;  // The lowest of each peer.
  std::optional<std::uint64_t> confirmed_epoch_;        // The lowest; see is_start_confirmed().
  std::optional<Predecessor> predecessor_;              // While it may be resumed.
  std::map<std::string, std::uint64_t> new_epochs_;     // By truck.
  std::vector<Partition> partitions_;
  std::vector<PartitionIndex> own_partitions_;
  std::vector<PartitionIndex> unfilled_partitions_;
  std::vector<PartitionIndex> sourceless_partitions_;
  // With an archive, whose manifests fill a partition with only the exported versions.
  std::set<PartitionIndex> partitions_awaiting_unexported_;
  std::map<ServerId, Peer> peers_;
  std::size_t stale_count_ = 0;
  bool is_gaining_ = false;
  bool lacks_history_ = false;
  bool has_unverified_history_ = false;
  bool lacks_archive_check_ = false;
  bool awaits_records_ = false;
};

}  // namespace haul::cluster
