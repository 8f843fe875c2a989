// An immutable sorted file of index entries. Only the list of its partitions stays in memory. Every
// function that reads or writes blocks, so it belongs in a job.
#pragma once

#include <functional>
#include <memory>

#include "server/storage/frame.h"
#include "server/storage/memory_table.h"
#include "server/storage/partition_cache.h"

namespace haul::storage {

struct TableSummary {
  // The table holds the effect of these journal records.
  std::uint64_t first_sequence = 0;
  std::uint64_t last_sequence = 0;
  std::uint64_t entry_count = 0;
  std::vector<TableFrame> partitions;

  HAUL_FIELDS(first_sequence, last_sequence, entry_count, partitions)
};

// What the tables of one index share.
struct TableContext {
  FileSystem* file_system = nullptr;
  std::uint64_t salt = 0;
  std::shared_ptr<PartitionCache> cache;
};

// Thread-safe.
class IndexTable {
 public:
  // `slots` may be fewer than the partitions.
  IndexTable(TableContext context, std::shared_ptr<File> file, std::string name,
             TableSummary summary, std::vector<PartitionCache::Slot> slots);

  static Expected<std::shared_ptr<const IndexTable>> open(const TableContext& context,
                                                          const std::string& name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const TableSummary& get_summary() const { return summary_; }
  [[nodiscard]] bool has_format1() const { return static_cast<bool>(format1_partition_); }
  // Without the summary, so nearly the file's size.
  [[nodiscard]] std::uint64_t get_byte_count() const;
  // False means that the key is absent. Without `may_block`, it uses only a cached filter.
  [[nodiscard]] bool may_contain(const std::string& key, bool may_block) const;
  [[nodiscard]] Expected<std::shared_ptr<const TablePartition>> read_partition(
      std::size_t index) const;
  // Omits the entries outside `range`.
  [[nodiscard]] Expected<std::vector<IndexEntry>> read_block(const TableFrame& block,
                                                             const KeyRange& range) const;
  // Returns the file's size if both copies of every frame are intact.
  [[nodiscard]] Expected<std::uint64_t> verify_frames() const;

 private:
  TableContext context_;
  std::shared_ptr<File> file_;
  std::string name_;
  TableSummary summary_;
  mutable std::vector<PartitionCache::Slot> slots_;
  // A table of format 1 has one partition, inside its summary.
  std::shared_ptr<const TablePartition> format1_partition_;
};

using TableList = std::vector<std::shared_ptr<const IndexTable>>;  // Oldest first.
using EntryPredicate = std::function<bool(const IndexEntry&)>;

// Calls `visitor`, in key order and until it returns false, with the newest version of each key in
// `range`, erased ones included. `newest_entries` is sorted, within `range`, and newer than
// `tables`.
Expected<> merge_entries(std::vector<IndexEntry> newest_entries, const TableList& tables,
                         const KeyRange& range, const std::function<bool(IndexEntry&)>& visitor);

// Durably writes the merge of `memory_table` and `tables`, which hold the journal records from
// `first_sequence` to `last_sequence`. An erased key is dropped unless one of `older_tables`, which
// hold all earlier records, may contain it. So is each entry that `is_dropped` selects.
Expected<std::shared_ptr<const IndexTable>> write_table(
    const TableContext& context, const std::string& name, const MemoryTable& memory_table,
    const TableList& tables, const TableList& older_tables, std::uint64_t first_sequence,
    std::uint64_t last_sequence, const EntryPredicate& is_dropped = nullptr);

}  // namespace haul::storage
