// Finds damage in the files of a running index, which would otherwise show only at the next start.
#pragma once

#include "server/storage/index_table.h"

namespace haul::storage {

struct IndexScrubResult {
  std::uint64_t byte_count = 0;
  std::uint64_t damaged_file_count = 0;
  TableList damaged_tables;
};

// Blocks. Reads both copies of every frame, and rewrites a damaged format file.
IndexScrubResult scrub_index_files(FileSystem& file_system, std::uint64_t store_id,
                                   const TableList& tables);

}  // namespace haul::storage
