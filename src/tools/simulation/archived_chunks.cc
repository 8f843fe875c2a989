#include "tools/simulation/archived_chunks.h"

#include <algorithm>

#include "server/exporter/chunks/chunk_format.h"

namespace haul::simulation {

std::optional<ArchivedChunk> decode_chunk(const FileLibrary& files, const ArchivedObject& object) {
  const std::string& key = object.key;
  const std::string directory = key.substr(0, key.rfind('/', key.rfind('/') - 1) + 1);
  const std::optional<exporter::ChunkName> name = exporter::parse_chunk_key(directory, key);
  const std::optional<exporter::ChunkHeader> header = exporter::decode_chunk_header(object.content);
  if (!name || !header || name->end.size - name->start.size > object.content.size() ||
      !files.has_bytes(header->key, name->start.size,
                       Bytes(object.content).last(name->end.size - name->start.size))) {
    return std::nullopt;
  }
  return ArchivedChunk{&object, header->key, name->attempt.ordinal, name->start.size,
                       name->end.size};
}

std::vector<ArchivedChunk> find_chunks(const FileLibrary& files, const SimulatedArchive& archive,
                                       const upload::VersionKey& key) {
  const std::string directory =
      exporter::make_chunk_directory({}, key).substr(exporter::make_chunk_root({}).size());
  std::vector<ArchivedChunk> chunks;
  for (const ArchivedObject* object : archive.get_chunks()) {
    if (object->key.find(directory) == std::string::npos) continue;
    if (const std::optional<ArchivedChunk> chunk = decode_chunk(files, *object))
      chunks.push_back(*chunk);
  }
  std::ranges::stable_sort(chunks, {}, &ArchivedChunk::start_offset);
  return chunks;
}

std::uint64_t get_chunked_size(const std::vector<ArchivedChunk>& chunks, TimePoint since) {
  std::uint64_t size = 0;
  for (const ArchivedChunk& chunk : chunks) {
    const ArchivedObject& object = *chunk.object;
    if (chunk.start_offset <= size &&
        (object.is_present() || (object.is_damaged && object.ended_at >= since))) {
      size = std::max(size, chunk.end_offset);
    }
  }
  return size;
}

}  // namespace haul::simulation
