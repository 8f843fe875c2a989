// What this server's records mean to the other servers.
#pragma once

#include <map>
#include <set>

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// The state itself proves that all bytes were committed.
bool has_committed_completion(const UploadState& state);

// Where appends continue.
inline std::uint64_t get_usable_size(const storage::Copy& copy) {
  return copy.is_mismatched() ? 0 : copy.get_intact_size();
}

// Shortens `page` to what one message carries.
void limit_page_size(storage::ScanPage& page);

class LocalCopies {
 public:
  struct MergeResult {
    storage::UploadRecord record;
    bool has_changed = false;
  };

  LocalCopies(Context& context, const CatchUpState& catch_up_state)
      : context_(context), catch_up_state_(catch_up_state) {}

  // Merges what another server knows. `age` is the one that it has measured for `state`.
  void merge_state(const VersionKey& key, UploadState state, Callback<MergeResult> callback,
                   Duration age = {});
  // Fails with kOverloaded if the pending merges and `other_count` further changes that wait for
  // the disk have used their memory. Anti-entropy later supplies what this replica refuses.
  [[nodiscard]] Expected<> check_backlog(std::size_t other_count = 0) const;
  // The store's observer.
  void handle_record(const storage::UploadRecord& record);
  // Call it after a change of the map.
  void forget_stale_partitions();
  // Call it once no source has the bytes of a known size. See CopyStatus::is_size_dropped.
  void request_size_check(const VersionKey& key);
  // Call it a few times a second.
  void start_size_checks();
  // It may have started on another disk, which has the bytes of dropped sizes.
  void handle_peer_restart(ServerId peer);

  [[nodiscard]] CopyStatus describe_copy(const storage::UploadRecord& record) const;
  // An earlier disk, or the server that this one replaces, may have acknowledged further bytes.
  [[nodiscard]] bool may_have_lost_bytes(const storage::UploadRecord& record) const;
  [[nodiscard]] std::uint64_t get_required_size(const storage::UploadRecord& record) const;
  [[nodiscard]] QuorumEligibility get_eligibility(PartitionIndex partition) const;
  [[nodiscard]] QuorumEligibility get_eligibility(const std::string& truck) const {
    return get_eligibility(context_.placement->get_partition(truck));
  }
  // For the acknowledgements of one attempt, which may commit early.
  [[nodiscard]] QuorumEligibility get_eligibility(PartitionIndex partition,
                                                  const std::string& truck,
                                                  upload::Ordinal ordinal) const;
  // The object that may stand in for this disk's bytes; null if there is none.
  [[nodiscard]] const storage::ExportRecord* find_archived_copy(const UploadState& state) const;
  // How much longer staged bytes stay on one disk, and chunks stand in for the others' copies.
  [[nodiscard]] Duration get_remaining_copy_delay(const storage::UploadRecord& record) const;
  [[nodiscard]] bool needs_repair(const storage::UploadRecord& record) const;

 private:
  [[nodiscard]] bool is_current(const VersionKey& key) const;
  void check_size(const VersionKey& key);
  void note_merged_size(const storage::UploadRecord& record, std::uint64_t known_size);

  Context& context_;
  const CatchUpState& catch_up_state_;
  // The versions whose known size rose beyond the stored one while this replica was current, with
  // that size. It never acknowledged those bytes, so two such replicas prove that they were not
  // committed, even while the server that has them is down.
  std::map<VersionKey, std::uint64_t> unacknowledged_sizes_;
  // The known sizes that no source stored. Without them, a later handoff would wait for a dead
  // replica that has already answered that it lacks the bytes.
  std::map<VersionKey, std::uint64_t> dropped_sizes_;
  std::set<VersionKey> pending_size_checks_;
  std::size_t running_check_count_ = 0;
  std::size_t pending_merge_count_ = 0;
};

}  // namespace haul::cluster
