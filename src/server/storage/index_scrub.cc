#include "server/storage/index_scrub.h"

#include "server/storage/file_names.h"
#include "server/storage/index_recovery.h"

namespace haul::storage {
namespace {

bool is_format_file_intact(FileSystem& file_system) {
  const auto file = file_system.open_file(std::string(kFormatFileName));
  return file && is_frame_intact(**file, kFormatFileSalt, {0, kDiskBlockSize});
}

}  // namespace

IndexScrubResult scrub_index_files(FileSystem& file_system, std::uint64_t store_id,
                                   const TableList& tables) {
  IndexScrubResult result;
  if (!is_format_file_intact(file_system)) {
    ++result.damaged_file_count;
    write_format_file(file_system, store_id);  // After a failure, the next scrub tries again.
  }
  for (const auto& table : tables) {
    const Expected<std::uint64_t> size = table->verify_frames();
    result.byte_count += size.value_or(0);
    if (!size) result.damaged_tables.push_back(table);
  }
  result.damaged_file_count += result.damaged_tables.size();
  return result;
}

}  // namespace haul::storage
