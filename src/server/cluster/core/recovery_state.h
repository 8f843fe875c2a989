// What this server knows about the completeness of its index, and what it may therefore answer.
// models/rebuild.m has the rules.
//
//   unverified  The disk may be a backup. If the same holds for the other replicas, no server
//               answers until the archive was read, unless the voters have kept running.
//   unchecked   It is the disk that the last process left, but the cluster may have continued on
//               other hosts. Unless two other replicas are checked, its *archive check* is pending:
//               it takes only the uploads that need no history, those of agents with state.
//   checked     The replicas have the state of every manifest.
//
// A check is also pending while a partition awaits its former replicas' records.
#pragma once

#include <set>

#include "base/recent_table.h"
#include "base/time.h"
#include "server/cluster/core/messages.h"

namespace haul::cluster {

class CatchUpState;

class RecoveryState {
 public:
  explicit RecoveryState(bool may_be_restored) : may_lack_history_(may_be_restored) {}

  [[nodiscard]] bool may_lack_history() const { return may_lack_history_; }
  [[nodiscard]] bool needs_archive_check() const { return needs_archive_check_; }
  [[nodiscard]] bool is_checked() const { return !may_lack_history_ && !needs_archive_check_; }
  // While true, "not found", the latest version and a granted ordinal could be wrong.
  [[nodiscard]] bool is_check_pending() const { return is_check_pending_; }
  // The pending check lacks only old manifests of earlier releases, which no upload waits for.
  [[nodiscard]] bool awaits_only_old_manifests() const { return awaits_only_old_manifests_; }
  // A check usually ends within this period, so queries and readiness wait for it.
  [[nodiscard]] bool is_in_check_period(TimePoint now) const;
  // The exporter reads every manifest, or has found a conflict.
  [[nodiscard]] bool is_rebuild_requested() const { return is_rebuild_requested_; }
  // One that stops answering stays here until it sends again, unless its rebuild is local.
  [[nodiscard]] const std::set<ServerId>& get_rebuilding_peers() const { return rebuilding_peers_; }
  // The recovered voters that knew the previous process of this server.
  [[nodiscard]] const std::set<ServerId>& get_running_voters() const { return running_voters_; }
  // The attempt of `key` that a truck has opened since the start, if it was then unchecked.
  [[nodiscard]] upload::Ordinal find_unchecked_ordinal(const VersionKey& key) const;

  // Set while the source of maps names another cluster.
  [[nodiscard]] const std::optional<Error>& get_cluster_mismatch() const {
    return cluster_mismatch_;
  }

  void set_cluster_mismatch(std::optional<Error> error) { cluster_mismatch_ = std::move(error); }
  void mark_verified() { may_lack_history_ = false; }
  void mark_checked() { needs_archive_check_ = false; }
  void mark_recent_manifests_read() { has_read_recent_manifests_ = true; }
  // Call it after each change of `partitions` and after mark_checked().
  void update_pending_check(const CatchUpState& partitions, bool has_archive, TimePoint now);
  void set_rebuild_requested(bool is_requested) { is_rebuild_requested_ = is_requested; }
  void set_peer_rebuilding(ServerId peer, bool is_rebuilding);
  void note_running_voter(ServerId peer) { running_voters_.insert(peer); }
  void record_opening(const VersionKey& key, upload::Ordinal ordinal);

 private:
  bool may_lack_history_;
  bool needs_archive_check_ = true;
  bool is_check_pending_ = false;
  bool has_read_recent_manifests_ = false;
  bool awaits_only_old_manifests_ = false;
  bool is_rebuild_requested_ = false;
  std::optional<Error> cluster_mismatch_;
  TimePoint check_period_end_ = kNever;
  std::set<ServerId> rebuilding_peers_;
  std::set<ServerId> running_voters_;
  RecentTable<upload::Ordinal> unchecked_ordinals_;  // By storage::VersionKeyHash.
};

}  // namespace haul::cluster
