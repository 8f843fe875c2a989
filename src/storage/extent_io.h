// Blocking operations on the extents of segment files.
#pragma once

#include "storage/schema.h"

namespace haul::storage {

// Returns the concatenated content. A failed checksum or a missing segment is kPermanent.
Expected<SharedBytes> read_extents(FileSystem& file_system, const std::vector<Extent>& extents);

// Returns the extents' blocks to the file system. A missing segment is not an error.
Expected<> punch_extents(FileSystem& file_system, std::vector<Extent> extents);
// Makes the holes of a sealed segment durable. A missing segment is not an error.
Expected<> sync_segment(FileSystem& file_system, std::uint64_t segment_number);

}  // namespace haul::storage
