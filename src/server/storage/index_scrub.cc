#include "server/storage/index_scrub.h"

namespace haul::storage {

IndexScrubResult scrub_tables(const TableList& tables) {
  IndexScrubResult result;
  for (const auto& table : tables) {
    const Expected<std::uint64_t> size = table->verify_frames();
    result.byte_count += size.value_or(0);
    if (!size) result.damaged_tables.push_back(table);
  }
  return result;
}

std::vector<std::string> find_missing_files(FileSystem& file_system,
                                            std::vector<std::string> names) {
  std::erase_if(names, [&](const std::string& name) {
    const auto file = file_system.open_file(name);
    return file || file.error().cause != ErrorCause::kNotFound;
  });
  return names;
}

}  // namespace haul::storage
