// The file that identifies a data directory, and names what the directory must contain.
#pragma once

#include "base/codec.h"
#include "server/storage/frame.h"

namespace haul::storage {

struct DirectoryFormat {
  std::uint32_t version = kFormatVersion;  // From the frame's header.
  std::uint64_t store_id = 0;              // Also the salt of every other frame.
  // The journal records up to this one are in format 1, and migrated tables replace them.
  std::uint64_t migrated_sequence = 0;
  // The newest journal that may hold a reported record, and its least size; 0 before the first.
  std::uint64_t journal_number = 0;
  std::uint64_t journal_size = 0;
  bool had_format2 = false;  // Release 0.2 has used the directory.

  HAUL_FIELDS(store_id, migrated_sequence, journal_number, journal_size, had_format2)
};

// Every function blocks.
Expected<DirectoryFormat> read_format_file(FileSystem& file_system);
// Creates or replaces the file atomically.
Expected<> write_format_file(FileSystem& file_system, const DirectoryFormat& format);
// Overwrites one copy after the other, which needs no free space. Returns whether both were intact.
Expected<bool> update_format_file(FileSystem& file_system, const DirectoryFormat& format);

}  // namespace haul::storage
