// Compares records with the catalog segments soon after they or their truck's root have changed. An
// old disk or a late message may bring a state that the replicas have long since dropped.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/recent_table.h"
#include "server/exporter/work/index_pass.h"

namespace haul::exporter {

// What it misses, for its limit or a restart, is left to the next CheckpointPass.
class CatalogReconciler final : public Task {
 public:
  explicit CatalogReconciler(const CatalogParts& parts) : parts_(parts) {}

  // The store's observer.
  void handle_change(const storage::UploadRecord& record);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  // By truck. Without a key, all of its records.
  using Changes = std::map<std::string, std::set<upload::VersionKey>>;

  void reconcile_truck(const std::string& truck, const std::set<upload::VersionKey>& keys,
                       const Callback<>& callback);
  void add_change(const upload::VersionKey& key, bool is_whole_truck);

  const CatalogParts parts_;
  Changes changes_;
  std::size_t key_count_ = 0;
  RecentTable<std::uint64_t> root_numbers_;  // By hash_key(): that of the record's last comparison.
  TimePoint run_time_;                       // kNever during a run.
};

}  // namespace haul::exporter
