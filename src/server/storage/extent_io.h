// Blocking operations on the extents of segment files.
#pragma once

#include "server/storage/schema.h"

namespace haul::storage {

// Does not block. Call it on the store's thread: the malloc arena of every worker would keep some.
std::shared_ptr<AlignedBuffer> allocate_read_buffer(const std::vector<Extent>& extents);
// Returns the concatenated content. A failed checksum or a missing segment is kDamaged.
Expected<SharedBytes> read_extents(FileSystem& file_system, const std::vector<Extent>& extents,
                                   const std::shared_ptr<AlignedBuffer>& buffer);

// Writes `content`, which starts with the bytes of `extents`, to a new segment, syncs it and reads
// it back. Returns the new extents. A failure leaves no file; it is kContentMismatch if a
// checksum of `extents` differs. `buffer` is from allocate_read_buffer().
Expected<std::vector<Extent>> copy_extents(FileSystem& file_system, std::uint64_t segment_number,
                                           std::vector<Extent> extents, Bytes content,
                                           const std::shared_ptr<AlignedBuffer>& buffer);

// Returns the blocks of one or more extents of one segment to the file system. A missing segment is
// not an error.
Expected<> punch_extents(FileSystem& file_system, std::vector<Extent> extents);
// Makes the holes of a sealed segment durable. A missing segment is not an error.
Expected<> sync_segment(FileSystem& file_system, std::uint64_t segment_number);
// Durably frees the segment from `position` to its end.
Expected<> punch_tail(FileSystem& file_system, std::uint64_t segment_number,
                      std::uint64_t position);

}  // namespace haul::storage
