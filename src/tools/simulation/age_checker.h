// Checks that erasure by age deletes no save that is truly younger than its limit (P8).
#pragma once

#include <map>
#include <vector>

#include "tools/simulation/simulated_server.h"

namespace haul::simulation {

// It takes the true time at which a Seal or a byte first reached any server, and trusts no server's
// clock, date or age.
class AgeChecker {
 public:
  explicit AgeChecker(World& world) : world_(world) {}

  // The attempt has delivered the bytes up to `report.offset`, or its Seal.
  void record_arrival(const CommitReport& report);
  void record_commit(const CommitReport& report);
  // Call it when an operator requests any removal.
  void record_removal(const catalog::RemoveQuery& query);
  // A store's observer.
  void record_state(const storage::UploadRecord& record);

  // The tombstones that only an erasure by age can have written, and that cover a commit.
  [[nodiscard]] std::size_t count_checked_erasures() const;

 private:
  struct Removal {
    catalog::VersionFilter filter;
    std::optional<catalog::AgeLimit> age_limit;
  };
  struct Tombstone {
    upload::Ordinal ordinal;
    TimePoint time;              // When a store first had it.
    TimePoint latest_save_time;  // That any removal requested until then may delete.
  };
  struct Version {
    std::map<std::uint64_t, TimePoint> offset_times;  // Both ascend.
    std::map<upload::Ordinal, TimePoint> seal_times;
    std::map<upload::Ordinal, CommitReport> commits;  // The highest of each attempt.
    std::vector<Tombstone> tombstones;

    // No earlier than this, the version was last saved by an attempt up to `ordinal`.
    [[nodiscard]] std::optional<TimePoint> find_save_time(upload::Ordinal ordinal) const;
  };

  void check_version(const upload::VersionKey& key, const Version& version);

  World& world_;
  std::vector<Removal> removals_;
  std::map<upload::VersionKey, Version> versions_;
};

}  // namespace haul::simulation
