#include "server/exporter/chunks/chunk_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/codec.h"
#include "base/tagged_codec.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kHeaderLengthSize = 4;

upload::Seal to_prefix(const Sha256State& state) {
  return {state.byte_count, state.compute_digest()};
}

}  // namespace

std::string make_chunk_root(const KeyLayout& layout) {
  return fmt::format("{}{}/", kChunkDirectory, to_hex(layout.cluster_id));
}

std::string make_chunk_directory(const KeyLayout& layout, const upload::VersionKey& key) {
  return fmt::format("{}{:.32}/", make_chunk_root(layout),
                     to_hex(compute_sha256(encode_tagged(key))));
}

std::string make_chunk_key(const KeyLayout& layout, const catalog::Chunk& chunk) {
  return fmt::format("{}{}/{}-{}.{}.{}", make_chunk_directory(layout, chunk.key),
                     chunk.attempt.ordinal.value, chunk.start_state.byte_count,
                     chunk.end_state.byte_count, to_hex(chunk.start_state.compute_digest()),
                     to_hex(chunk.end_state.compute_digest()));
}

std::optional<ChunkName> parse_chunk_key(std::string_view directory, const std::string& key) {
  if (!key.starts_with(directory)) return std::nullopt;
  const std::vector<std::string> parts =
      absl::StrSplit(key.substr(directory.size()), absl::ByAnyChar("/-."));
  ChunkName name{key};
  if (parts.size() != 5 || !absl::SimpleAtoi(parts[0], &name.attempt.ordinal.value) ||
      !absl::SimpleAtoi(parts[1], &name.start.size) ||
      !absl::SimpleAtoi(parts[2], &name.end.size)) {
    return std::nullopt;
  }
  const Expected<Sha256Digest> start_sha256 = parse_sha256(parts[3]);
  const Expected<Sha256Digest> end_sha256 = parse_sha256(parts[4]);
  if (!start_sha256 || !end_sha256 || name.start.size > name.end.size ||
      name.end.size - name.start.size > catalog::kMaxChunkSize) {
    return std::nullopt;
  }
  name.start.sha256 = *start_sha256;
  name.end.sha256 = *end_sha256;
  return name;
}

Buffer encode_chunk_header(const ChunkHeader& header) {
  const Buffer fields = encode_tagged(header);
  Buffer content = encode(static_cast<std::uint32_t>(fields.size()));
  content.insert(content.end(), fields.begin(), fields.end());
  return content;
}

std::optional<ChunkHeader> decode_chunk_header(Bytes content) {
  const std::optional<std::uint32_t> length =
      decode<std::uint32_t>(content.first(std::min(content.size(), kHeaderLengthSize)));
  if (!length || *length > content.size() - kHeaderLengthSize) return std::nullopt;
  return decode_tagged<ChunkHeader>(content.subspan(kHeaderLengthSize, *length));
}

Expected<SharedBytes> verify_chunk(const ChunkName& name, const SharedBytes& content) {
  std::optional<ChunkHeader> header = decode_chunk_header(content.view);
  const std::uint64_t size = name.end.size - name.start.size;
  if (header && size <= content.size() && to_prefix(header->start_state) == name.start) {
    SharedBytes data = content.slice(content.size() - size, size);
    header->start_state.update(data.view);
    if (to_prefix(header->start_state) == name.end) return data;
  }
  return make_error(ErrorCause::kDamaged, "chunk {} does not have the SHA-256 of its key",
                    name.key);
}

std::vector<ChunkName> find_chunk_chain(std::vector<ChunkName> names, const storage::ChunkSet& set,
                                        std::uint64_t offset) {
  if (!set.hash_state) return {};
  std::ranges::sort(names, std::greater(), &ChunkName::end);
  // For each prefix from which chunks lead to the end, the first of them.
  std::map<upload::Seal, const ChunkName*> successors{{to_prefix(*set.hash_state), nullptr}};
  for (const ChunkName& name : names) {
    if (name.attempt != set.attempt || !successors.contains(name.end)) continue;
    successors.try_emplace(name.start, &name);
    if (name.start.size > offset) continue;
    std::vector<ChunkName> chain;
    for (const ChunkName* link = &name; link != nullptr; link = successors.at(link->end))
      chain.push_back(*link);
    return chain;
  }
  return {};
}

const ChunkName* find_chain_end(std::span<const ChunkName> names) {
  std::multimap<upload::Seal, const ChunkName*> names_by_start;
  for (const ChunkName& name : names) names_by_start.emplace(name.start, &name);
  std::set<upload::Seal> prefixes{to_prefix({})};
  const ChunkName* end = nullptr;
  for (const auto& [start, name] : names_by_start) {
    if (!prefixes.contains(start)) continue;
    prefixes.insert(name->end);
    if (end == nullptr || name->end.size >= end->end.size) end = name;
  }
  return end;
}

storage::UploadState make_chain_state(const ChunkName& end, const ChunkHeader& header) {
  storage::UploadState state{.latest_attempt = end.attempt, .chunk_sets = {{end.attempt}}};
  if (!header.end_state || to_prefix(*header.end_state) != end.end) return state;
  state.chunk_sets.front().hash_state = header.end_state;
  const std::optional<storage::UploadState>& completed = header.completed_state;
  const bool is_complete =
      completed && completed->seal == end.end && completed->latest_attempt == end.attempt;
  return is_complete ? storage::merge_states(state, *completed) : state;
}

}  // namespace haul::exporter
