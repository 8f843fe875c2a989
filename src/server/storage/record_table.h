// The records in the index, with the sets and totals that change with them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "server/storage/schema.h"

namespace haul::storage {

class RecordTable {
 public:
  explicit RecordTable(Index& index) : index_(index) {}
  // Blocks; call it once, first.
  Expected<> load();

  void find_record(upload::VersionKey key, Callback<StoredRecord> callback);
  void scan_records(const ScanQuery& query, Callback<ScanPage> callback);

  // `old_value` must be the version's last written value. A record without a state or a copy is
  // erased.
  void write_record(const StoredRecord& old_value, const StoredRecord& new_value);
  // Updates the totals, and marks what has become garbage. Call it for each change.
  void count_change(const StoredRecord& old_value, const StoredRecord& new_value);
  // Call it before Index::process(), so that the totals are atomic with the records.
  void write_totals();
  void request_totals_write() { has_changed_totals_ = true; }
  std::uint64_t allocate_copy_id();
  // It is written with each change of a record, so no durable anchor exceeds the durable uptime.
  void add_uptime(Duration advance) { totals_.uptime_ns += advance.count(); }
  [[nodiscard]] Duration get_uptime() const { return Duration(totals_.uptime_ns); }
  // True if the index may have entries of KeyKind::kPurge that it lacked at the last call.
  bool take_purge_request() { return std::exchange(is_purge_requested_, false); }

  [[nodiscard]] std::optional<AgedRoot> find_root(const std::string& truck, bool may_follow) const;
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] std::uint64_t get_cataloged_count() const { return cataloged_count_; }
  [[nodiscard]] const StoreTotals& get_totals() const { return totals_; }
  [[nodiscard]] TruckUsage get_truck_usage(const std::string& truck) const;
  [[nodiscard]] const auto& get_truck_usages() const { return truck_usages_; }
  [[nodiscard]] std::size_t get_truck_count() const { return truck_usages_.size(); }

 private:
  void store_root(const UploadRecord& record);
  void find_members(RecordSet set, const IndexPage& index_page, ScanPage page,
                    Callback<ScanPage> callback);

  Index& index_;
  StoreTotals totals_;
  bool has_changed_totals_ = false;
  bool is_purge_requested_ = true;
  absl::flat_hash_map<std::string, TruckUsage> truck_usages_;
  absl::btree_set<std::string> changed_trucks_;
  absl::btree_map<std::string, StoredRoot> roots_;
  std::uint64_t cataloged_count_ = 0;
};

}  // namespace haul::storage
