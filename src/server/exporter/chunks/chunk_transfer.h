// Moves the bytes of chunks between this server and the archive.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// As catalog::ChunkArchive::write_chunk(). The bytes in flight count against `memory`.
void put_chunk(Context& context, MemoryBudget& memory, catalog::Chunk chunk,
               std::weak_ptr<const void> owner, Callback<> callback);

// As catalog::ChunkArchive::read_chunks().
void get_chunks(Context& context, upload::VersionKey key, storage::ChunkSet set,
                std::uint64_t offset, Callback<storage::CopyRange> callback);

}  // namespace haul::exporter
