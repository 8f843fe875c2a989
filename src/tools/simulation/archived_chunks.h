// Interprets the chunk objects of the simulated archive, by their content and the trucks' files.
#pragma once

#include <optional>
#include <vector>

#include "tools/simulation/simulated_archive.h"

namespace haul::simulation {

struct ArchivedChunk {
  const ArchivedObject* object = nullptr;
  upload::VersionKey key;
  upload::Ordinal ordinal;
  std::uint64_t start_offset = 0;
  std::uint64_t end_offset = 0;
};

// Empty unless the object has bytes that a truck has sent under that key.
std::optional<ArchivedChunk> decode_chunk(const FileLibrary& files, const ArchivedObject& object);
// Present or not, by ascending start_offset.
std::vector<ArchivedChunk> find_chunks(const FileLibrary& files, const SimulatedArchive& archive,
                                       const upload::VersionKey& key);
// The prefix in the chunks that no server has deleted, and that were intact at `since`.
std::uint64_t get_chunked_size(const std::vector<ArchivedChunk>& chunks, TimePoint since);

}  // namespace haul::simulation
