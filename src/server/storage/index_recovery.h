// Reads an index from its files at start-up.
#pragma once

#include "base/random.h"
#include "server/storage/format_file.h"
#include "server/storage/index_table.h"
#include "server/storage/store_config.h"

namespace haul::storage {

// The payload of a journal frame: one atomic change.
struct JournalRecord {
  std::uint64_t sequence = 0;  // Consecutive, from 1. A later file may repeat a record.
  std::vector<IndexEntry> entries;

  HAUL_FIELDS(sequence, entries)
};

struct RecoveredIndex {
  DirectoryFormat format;
  TableContext table_context;
  TableList tables;
  MemoryTable memory_table;  // The journal records after the tables.
  std::uint64_t last_sequence = 0;
  Buffer last_payload;  // Empty if the tables hold every record.
  std::vector<std::uint64_t> journal_numbers;
  std::uint64_t journal_bytes = 0;
  std::uint64_t newest_journal_end =
      0;  // No record of the last journal extends beyond this offset.
  std::uint64_t next_table_number = 1;
  // Set if the newest journal is missing, truncated or damaged at its end, so that reported records
  // may be lost.
  std::optional<Error> loss;
};

// Both block, and remove the files that others have replaced.
Expected<RecoveredIndex> read_index(FileSystem& file_system, const StoreConfig& config,
                                    const DirectoryFormat& format);
// Formats a directory that has no index and no data.
Expected<RecoveredIndex> recover_index(FileSystem& file_system, const StoreConfig& config,
                                       RandomSource& random);

}  // namespace haul::storage
