// The keys and the content of chunk objects.
//
//   key      .haul/chunks/CLUSTER_ID/VERSION/ORDINAL/START-END.START_HASH.END_HASH
//   content  the length of the header in 4 bytes, the ChunkHeader, and the bytes from START to END
//
// VERSION is a hash, so no key has a name. The other two are the SHA-256 of the version's first
// START and END bytes. They chain the chunks of a storage::ChunkSet, whichever servers have written
// them.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/exporter/core/keys.h"

namespace haul::exporter {

inline constexpr std::string_view kChunkDirectory = ".haul/chunks/";
inline constexpr std::size_t kMaxChunkHeaderSize = 8 * kKibibyte;

struct ChunkHeader {
  upload::VersionKey key;  // For the scrub, after the loss of the index.
  Sha256State start_state;
  // For a rebuild. Release 0.3.0 wrote neither. See catalog::Chunk.
  std::optional<Sha256State> end_state;
  std::optional<storage::UploadState> completed_state;
  HAUL_FIELDS(key, start_state, end_state, completed_state)
};

// What a key says about its chunk.
struct ChunkName {
  std::string key;
  storage::Attempt attempt;
  upload::Seal start;
  upload::Seal end;
};

std::string make_chunk_root(const KeyLayout& layout);
std::string make_chunk_directory(const KeyLayout& layout, const upload::VersionKey& key);
std::string make_chunk_key(const KeyLayout& layout, const catalog::Chunk& chunk);
// `directory` is the result of make_chunk_directory().
std::optional<ChunkName> parse_chunk_key(std::string_view directory, const std::string& key);

Buffer encode_chunk_header(const ChunkHeader& header);
// `content` starts with the header.
std::optional<ChunkHeader> decode_chunk_header(Bytes content);
// Returns the version's bytes in `content`, or fails with kDamaged unless they are those of `name`.
Expected<SharedBytes> verify_chunk(const ChunkName& name, const SharedBytes& content);

// Consecutive chunks from the one with `offset` to the end of `set`. Empty if one is missing.
std::vector<ChunkName> find_chunk_chain(std::vector<ChunkName> names, const storage::ChunkSet& set,
                                        std::uint64_t offset);
// Of the chunks of one attempt, the last of the longest chain from offset 0. Null if none starts
// there.
const ChunkName* find_chain_end(std::span<const ChunkName> names);
// What a rebuild can restore from the header of that chunk.
storage::UploadState make_chain_state(const ChunkName& end, const ChunkHeader& header);

}  // namespace haul::exporter
