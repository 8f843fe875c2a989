#include "server/exporter/object/hash_list.h"

#include "server/storage/parallel_sha256.h"

namespace haul::exporter {
namespace {

// Part of the format of the archive: Sha256State::words for each block but the last, and a
// checksum.
constexpr std::uint64_t kHashBlockSize = 4 * kMebibyte;
static_assert(kHashBlockSize <= storage::kMaxReadSize);

Sha256Digest compute_list_checksum(Bytes encoded_states, const Sha256Digest& object_sha256) {
  Sha256State checksum;
  checksum.update(encoded_states);
  checksum.update(object_sha256);
  return checksum.compute_digest();
}

std::size_t count_states(std::uint64_t object_size) { return (object_size - 1) / kHashBlockSize; }

}  // namespace

void HashListBuilder::append_bytes(Bytes bytes, Sha256State* part_hash) {
  while (!bytes.empty()) {
    const std::size_t block_offset = hash_.byte_count % kHashBlockSize;
    if (block_offset == 0 && hash_.byte_count > 0) Encoder(encoded_states_).write(hash_.words);
    const std::size_t length = std::min(bytes.size(), kHashBlockSize - block_offset);
    const std::array<storage::HashUpdate, 2> updates{
        {{&hash_, bytes.first(length)}, {part_hash, bytes.first(length)}}};
    storage::update_hashes(std::span(updates).first(part_hash != nullptr ? 2 : 1));
    bytes = bytes.subspan(length);
  }
}

Buffer HashListBuilder::encode_list() const {
  Buffer list = encoded_states_;
  Encoder(list).write(compute_list_checksum(encoded_states_, hash_.compute_digest()));
  return list;
}

std::optional<Buffer> encode_hash_list(const std::vector<Sha256State>& states,
                                       const upload::Seal& content) {
  Buffer list;
  for (const Sha256State& state : states) {
    if (state.byte_count % kHashBlockSize == 0) Encoder(list).write(state.words);
  }
  const Sha256Digest checksum = compute_list_checksum(list, content.sha256);
  Encoder(list).write(checksum);
  if (list.size() != get_hash_list_size(content.size)) return std::nullopt;
  return list;
}

std::optional<std::vector<Sha256State>> decode_hash_list(Bytes list, const upload::Seal& content) {
  std::vector<Sha256State> states(count_states(content.size));
  Decoder decoder(list);
  for (std::size_t index = 0; index < states.size(); ++index) {
    if (!decoder.read(states[index].words)) return std::nullopt;
    states[index].byte_count = (index + 1) * kHashBlockSize;
  }
  const Bytes checksum = decoder.get_remaining();
  if (decode<Sha256Digest>(checksum) !=
      compute_list_checksum(list.first(list.size() - checksum.size()), content.sha256)) {
    return std::nullopt;
  }
  return states;
}

std::size_t get_hash_list_size(std::uint64_t object_size) {
  return count_states(object_size) * sizeof(Sha256State::words) + sizeof(Sha256Digest);
}

}  // namespace haul::exporter
