// The SHA-256 in an upload's identity does not cover a prefix, so an exported prefix has a checksum
// list: an object with the SHA-256 of each block. The prefix's key names the list by its hash, so
// the index authenticates every range. See journal/export.md.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

struct PrefixChecksums {
  Sha256Digest sha256{};  // Of the whole prefix.
  Buffer checksum_list;
};

// Reads the first `record.stored_size` bytes from this server's disk.
void compute_prefix_checksums(Context& context, const storage::UploadRecord& record,
                              storage::Callback<PrefixChecksums> callback);

// Blocking. Writes the list and reads it back.
Expected<> write_checksum_list(Target& target, Bytes checksum_list);

// Blocking. Returns between 1 and `length` bytes at `offset`; `offset + length <= object.size`.
// Fails with ErrorCause::kFailed if the object is too short or differs from its checksum list.
// Without a list in its key (a complete upload, or a prefix from release 0.1.0), only the length is
// checked.
Expected<SharedBytes> read_exported_range(Target& target, const storage::ExportRecord& object,
                                          std::uint64_t offset, std::size_t length);

}  // namespace haul::exporter
