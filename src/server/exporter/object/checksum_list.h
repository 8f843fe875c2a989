// No Seal covers a prefix, so its object has a checksum list: another object with the SHA-256 of
// each block. The prefix's key names the list by its hash, so the index authenticates every range.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Reads the first `size` bytes of this server's copy. The list ends with a hash of `key` and
// `attempt`, so that no other attempt shares the list or the key of the prefix.
void compute_checksum_list(Context& context, const upload::VersionKey& key,
                           const storage::Attempt& attempt, std::uint64_t size,
                           Callback<Buffer> callback);

// Returns the list of the prefix `object`. Fails with kNotFound or kDamaged if it is missing or
// altered. Precondition: find_checksum_list_key() finds a key.
void read_checksum_list(Context& context, const storage::ExportRecord& object,
                        const Callback<SharedBytes>& callback);

// Returns between 1 and kMaxReadSize bytes at `offset`, which is below `object.size`. Fails with
// kNotFound or kDamaged if the object or its list is missing, has another size, or they differ.
// Without a list in its key, only the size is compared.
void read_checked_range(Context& context, storage::ExportRecord object, std::uint64_t offset,
                        Callback<ObjectRange> callback);

// Deletes the list of the prefix `object_key`, unless that is missing, or the list is of format 1:
// prefixes with equal bytes shared those. Precondition: find_checksum_list_key() finds a key.
void delete_checksum_list(Context& context, const std::string& object_key,
                          const Callback<>& callback);

}  // namespace haul::exporter
