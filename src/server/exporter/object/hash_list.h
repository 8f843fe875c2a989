// A large complete object has a hash list: another object with the state of its SHA-256 after each
// block. A range can then be verified without reading the blocks before it. The list is optional,
// since releases up to 0.2.0 wrote none. find_hash_list_key() returns its key.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Hashes an object from its start.
class HashListBuilder {
 public:
  // Also updates `part_hash`, if given, which costs less than a separate pass.
  void append_bytes(Bytes bytes, Sha256State* part_hash = nullptr);
  [[nodiscard]] const Sha256State& get_hash() const { return hash_; }
  [[nodiscard]] Buffer encode_list() const;

 private:
  Sha256State hash_;
  Buffer encoded_states_;
};

// `states` ascend. Empty unless they include those at the ends of all blocks but the last.
std::optional<Buffer> encode_hash_list(const std::vector<Sha256State>& states,
                                       const upload::Seal& content);

// Returns the states at the ends of all blocks but the last. Empty if `list` is damaged, or belongs
// to other bytes than `content`.
std::optional<std::vector<Sha256State>> decode_hash_list(Bytes list, const upload::Seal& content);

// Precondition: object_size > 0.
std::size_t get_hash_list_size(std::uint64_t object_size);

}  // namespace haul::exporter
