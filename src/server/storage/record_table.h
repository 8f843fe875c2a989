// The upload records in the index, with the sets, totals and metadata that change with them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/storage/index.h"
#include "server/storage/schema.h"

namespace haul::storage {

class RecordTable {
 public:
  RecordTable(JobQueue& jobs, Index& index) : jobs_(jobs), index_(index) {}
  // Blocks; call it once, first.
  Expected<> load();

  // An unknown upload has generation 0.
  void find_record(const UploadIdentity& identity, Callback<StoredRecord> callback);
  void scan_records(const ScanQuery& query, Callback<ScanPage> callback);

  // `old_value` must be the upload's last written value. A replaced copy becomes garbage, and a
  // record with generation 0 is erased. The caller commits the index.
  void write_record(const StoredRecord& old_value, const StoredRecord& new_value);
  // Both are durable with the next write_record().
  std::uint64_t allocate_copy_id() { return ++totals_.last_copy_id; }
  std::uint64_t allocate_completion_sequence() { return ++totals_.highest_completion_sequence; }

  [[nodiscard]] Buffer get_metadata(const std::string& key) const;
  void put_metadata(std::string key, Buffer value, std::function<void()> on_durable);

  [[nodiscard]] const StoreTotals& get_totals() const { return totals_; }
  [[nodiscard]] std::uint64_t get_truck_bytes(const std::string& truck) const;

 private:
  void find_members(RecordSet set, const IndexPage& index_page, ScanPage page,
                    Callback<ScanPage> callback);
  // `sign` is 1 or, wrapping around, -1.
  void count_record(const UploadRecord& record, std::uint64_t sign);

  JobQueue& jobs_;
  Index& index_;
  StoreTotals totals_;
  absl::flat_hash_map<std::string, std::uint64_t> truck_bytes_;
  absl::flat_hash_map<std::string, Buffer> metadata_;
};

}  // namespace haul::storage
