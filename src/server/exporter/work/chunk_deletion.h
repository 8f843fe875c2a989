// Deletes the chunks that a tombstone covers, or that an exported object has replaced.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// The chunks of `attempt` that end at or below the result may be deleted, once `state` is
// committed.
std::uint64_t get_deletable_size(const storage::UploadState& state,
                                 const storage::Attempt& attempt);
// Some ChunkSet does not record such a deletion yet.
bool has_deletable_chunks(const storage::UploadState& state);

// `version` is committed. Records what it has deleted, and the attempts of chunks that `version`
// does not know, so that a later removal finds them.
void delete_chunks(Context& context, catalog::Version version, Callback<> callback);
// The same, after a read of the committed state.
void sweep_chunks(Context& context, const upload::VersionKey& key, Callback<> callback);

}  // namespace haul::exporter
