// An immutable sorted file of index entries. Only its block directory and Bloom filter stay in
// memory. Every function that reads or writes blocks, so it belongs in a job.
#pragma once

#include <functional>
#include <memory>

#include "server/storage/frame.h"
#include "server/storage/index_entry.h"

namespace haul::storage {

struct TableSummary {
  struct Block {
    std::string last_key;
    std::uint64_t highest_sequence = 0;
    std::uint64_t offset = 0;
    std::uint32_t frame_size = 0;

    HAUL_FIELDS(last_key, highest_sequence, offset, frame_size)
  };

  // The table holds the effect of these journal records.
  std::uint64_t first_sequence = 0;
  std::uint64_t last_sequence = 0;
  std::uint64_t entry_count = 0;
  std::vector<Block> blocks;
  Buffer bloom_filter;
  std::uint32_t format_version = kFormatVersion;  // From the frame's header.

  HAUL_FIELDS(first_sequence, last_sequence, entry_count, blocks, bloom_filter)
};

// Thread-safe.
class IndexTable {
 public:
  IndexTable(std::shared_ptr<File> file, std::string name, std::uint64_t salt, TableSummary summary)
      : file_(std::move(file)), name_(std::move(name)), salt_(salt), summary_(std::move(summary)) {}

  static Expected<std::shared_ptr<const IndexTable>> open(FileSystem& file_system,
                                                          const std::string& name,
                                                          std::uint64_t salt);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const TableSummary& get_summary() const { return summary_; }
  // Of the blocks, which is nearly the file's size.
  [[nodiscard]] std::uint64_t get_byte_count() const;
  // Does not block. False means that the key is absent.
  [[nodiscard]] bool may_contain(const std::string& key) const;
  // The first block that can hold `key` or a later key; the block count if there is none.
  [[nodiscard]] std::size_t find_block(const std::string& key) const;
  // Omits the entries outside `range`.
  [[nodiscard]] Expected<std::vector<IndexEntry>> read_block(std::size_t block_index,
                                                             const KeyRange& range) const;
  // Returns the file's size if both copies of every frame are intact.
  [[nodiscard]] Expected<std::uint64_t> verify_frames() const;

 private:
  std::shared_ptr<File> file_;
  std::string name_;
  std::uint64_t salt_;
  TableSummary summary_;
};

using TableList = std::vector<std::shared_ptr<const IndexTable>>;  // Oldest first.

// Calls `visitor`, in key order and until it returns false, with the newest version of each key in
// `range`, erased ones included. `newest_entries` is sorted, within `range`, and newer than
// `tables`.
Expected<> merge_entries(std::vector<IndexEntry> newest_entries, const TableList& tables,
                         const KeyRange& range, const std::function<bool(IndexEntry&)>& visitor);

// Durably writes the merge of `memory_table` and `tables`, which hold the journal records from
// `first_sequence` to `last_sequence`. An erased key is dropped unless one of `older_tables`, which
// hold all earlier records, may contain it.
Expected<std::shared_ptr<const IndexTable>> write_table(
    FileSystem& file_system, const std::string& name, std::uint64_t salt,
    const MemoryTable& memory_table, const TableList& tables, const TableList& older_tables,
    std::uint64_t first_sequence, std::uint64_t last_sequence);

}  // namespace haul::storage
