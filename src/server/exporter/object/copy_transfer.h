// Sends this server's copy of a version to the target, in one request or in parts.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Returns exactly `size` bytes at `offset` of the copy. Leaves Payload::sha256 to the caller.
void read_payload(storage::CopyStore& store, upload::VersionKey key, std::uint64_t offset,
                  std::uint64_t size, Callback<Payload> callback);

// Writes the first `content.size` bytes of the copy, within the memory budget. A verified receipt
// means that the object has the hash `content.sha256`.
void transfer_copy(Context& context, const upload::VersionKey& key, const upload::Seal& content,
                   const ObjectHeader& header, Callback<WriteResult> callback);

}  // namespace haul::exporter
