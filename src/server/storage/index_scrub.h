// Finds damage in the files of a running index, which would otherwise show only at the next start.
#pragma once

#include "server/storage/index_table.h"

namespace haul::storage {

struct IndexScrubResult {
  std::uint64_t byte_count = 0;
  TableList damaged_tables;
};

// Blocks. Reads both copies of every frame.
IndexScrubResult scrub_tables(const TableList& tables);

// Blocks.
std::vector<std::string> find_missing_files(FileSystem& file_system,
                                            std::vector<std::string> names);

}  // namespace haul::storage
