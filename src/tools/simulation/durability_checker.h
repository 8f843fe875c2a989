// Compares each commit (P4, P7) and each deletion (P8) with what the disks and the archive hold.
#pragma once

#include <map>
#include <set>

#include "tools/simulation/simulated_server.h"
#include "tools/simulation/synced_state.h"

namespace haul::simulation {

class SimulatedCluster;

// Everything that trucks were told about one version.
struct ReportedVersion {
  std::uint64_t offset = 0;
  std::map<upload::Ordinal, std::uint64_t> attempt_offsets;
  std::optional<upload::Seal> seal;
  std::set<upload::Ordinal> completed_ordinals;
  TimePoint completion_opened_at;  // The latest Open that led to a completion.
};

// It reads synced blocks and objects, and trusts no server's record of them.
class DurabilityChecker {
 public:
  // Checks every repeated completion, and the share `check_probability` of the other commits.
  DurabilityChecker(SimulatedCluster& cluster, double check_probability);

  // `observer` learns of each completion and each freed copy. It must only schedule work.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

  void record_reservation(const Reservation& reservation);
  void record_open(const upload::VersionKey& key, upload::Ordinal ordinal);
  void check_commit(const CommitReport& report);
  void check_dropped_copy(std::size_t server_index, const storage::UploadRecord& record,
                          storage::DropReason reason);
  void check_deleted_object(const ArchivedObject& object);
  bool has_disk_copies(const upload::VersionKey& key, std::uint64_t size) {
    return find_deficit(key, size, false, std::nullopt, {}).empty();
  }
  void record_copy(std::size_t server_index, const storage::UploadRecord& record);
  void record_disk_fault(std::size_t server_index);
  // The replicas that answer may lack the commits of `key`, so its upload may open lower.
  void record_early_commit(const upload::VersionKey& key);
  void end_disk_faults();

  [[nodiscard]] const std::map<upload::VersionKey, ReportedVersion>& get_reported_versions() const {
    return reported_versions_;
  }
  // Whether an operator has begun a removal that can select the version, and that had not ended
  // when the attempt with `ordinal` first reached a server.
  [[nodiscard]] bool may_be_removed(const upload::VersionKey& key,
                                    upload::Ordinal ordinal = {}) const;
  // Whether the promises' assumption has failed, because a fault hit what may be the only copy: an
  // evicted version's object after its last upload, or the disk of a single server.
  [[nodiscard]] bool may_be_lost(const upload::VersionKey& key) const;
  // Its attempts, reports and freed copies, for the diagnosis of a failure.
  [[nodiscard]] std::string describe_events(const upload::VersionKey& key) const;

 private:
  // A copy that was freed while an object had its bytes.
  struct Eviction {
    std::size_t server_index = 0;
    std::uint64_t size = 0;
    upload::Ordinal removed_ordinal;  // An operator had removed the attempts up to this one.
  };

  void log_event(const upload::VersionKey& key, const std::string& event);
  [[nodiscard]] bool has_removal_since(const upload::VersionKey& key, TimePoint time) const;
  // A `send` that began before a removal ended, and whose Open arrived afterwards.
  [[nodiscard]] bool may_be_removed_before_open(const upload::VersionKey& key,
                                                upload::Ordinal ordinal) const;
  // The highest that was reported to an attempt which no removal can cover.
  [[nodiscard]] std::uint64_t get_protected_offset(const upload::VersionKey& key);
  // The Seal that a truck was told, or else the one in `record`.
  std::optional<upload::Seal> find_seal(const storage::UploadRecord& record);
  // Whether a quorum of servers has freed the version in favour of an object, or had a disk fault.
  [[nodiscard]] bool may_depend_on_object(const upload::VersionKey& key,
                                          const ReportedVersion& version) const;
  void check_deleted_chunk(const ArchivedObject& object);
  // A server that has stored bytes of the version has had a disk fault.
  [[nodiscard]] bool has_damaged_holder(const upload::VersionKey& key) const;
  // The same, and the archive has lost a chunk whose bytes no other server stores.
  [[nodiscard]] bool has_lost_chunk_and_disk(const upload::VersionKey& key) const;
  // The chunks have had the prefix since `since`, and `required_count` disks record its size.
  bool is_committed_by_chunks(const upload::VersionKey& key, std::uint64_t offset, TimePoint since,
                              int required_count);
  SyncedPrefix read_prefix(std::size_t server_index, const upload::VersionKey& key);
  // Empty if enough disks other than `excluded_index` have synced the prefix, or an object has had
  // it since `since`, if that is given. Otherwise it describes what the disks have.
  std::string find_deficit(const upload::VersionKey& key, std::uint64_t offset, bool is_complete,
                           std::optional<TimePoint> since,
                           std::optional<std::size_t> excluded_index);

  SimulatedCluster& cluster_;
  World& world_;
  double check_probability_;
  SeededRandom random_;
  std::function<void()> observer_;
  std::map<upload::VersionKey, ReportedVersion> reported_versions_;
  std::map<upload::VersionKey, std::vector<Eviction>> evictions_;
  std::map<std::pair<upload::VersionKey, upload::Ordinal>, TimePoint> first_open_times_;
  std::map<std::pair<upload::VersionKey, upload::Ordinal>, TimePoint> reservation_times_;
  std::map<upload::VersionKey, std::string> event_logs_;
  // The latest stored size on each server that has ever had bytes of the version.
  std::map<upload::VersionKey, std::map<std::size_t, std::uint64_t>> copy_sizes_;
  std::set<std::size_t> damaged_server_indexes_;  // At any time of the run.
};

}  // namespace haul::simulation
