// Reads an index from its files at start-up.
#pragma once

#include "base/random.h"
#include "server/storage/append_file.h"
#include "server/storage/index_table.h"

namespace haul::storage {

inline constexpr std::uint64_t kFormatFileSalt = 0;

// The payload of a journal frame: one atomic change.
struct JournalRecord {
  std::uint64_t sequence = 0;  // Consecutive, from 1. A later file may repeat a record.
  std::vector<IndexEntry> entries;

  HAUL_FIELDS(sequence, entries)
};

struct RecoveredIndex {
  std::uint64_t store_id = 0;  // Also the salt of every frame.
  TableList tables;
  MemoryTable memory_table;  // The journal records after the tables.
  std::uint64_t last_sequence = 0;
  std::vector<std::uint64_t> journal_numbers;
  std::uint64_t journal_bytes = 0;
  std::uint64_t next_file_number = 1;
  // The last record, written again as the start of a new journal. A full disk can still be read,
  // so a failure here is left for the index to retry.
  Buffer last_payload;
  std::shared_ptr<AppendFile> journal;
  Expected<> rewrite_result;
};

// Blocks.
Expected<> write_format_file(FileSystem& file_system, std::uint64_t store_id);
// Blocks. Formats a directory that has no index and no data.
Expected<RecoveredIndex> recover_index(FileSystem& file_system, RandomSource& random);

}  // namespace haul::storage
