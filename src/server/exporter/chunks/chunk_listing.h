// Lists the chunks of one version.
#pragma once

#include "server/exporter/chunks/chunk_format.h"
#include "server/exporter/core/context.h"

namespace haul::exporter {

// Of all attempts. Precondition: the archive is readable.
void list_chunks(Context& context, const upload::VersionKey& key,
                 Callback<std::vector<ChunkName>> callback);

// See find_chunk_chain(). Fails with kDamaged if a chunk is missing.
void list_chunk_chain(Context& context, const upload::VersionKey& key, const storage::ChunkSet& set,
                      std::uint64_t offset, Callback<std::vector<ChunkName>> callback);

}  // namespace haul::exporter
