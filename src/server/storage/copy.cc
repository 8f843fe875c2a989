#include "server/storage/copy.h"

namespace haul::storage {

PrefixDigest to_prefix_digest(const Sha256Digest& sha256) {
  return load_big_endian<PrefixDigest>(sha256.data());
}

std::uint64_t Copy::get_stored_size() const {
  const auto* damaged = std::get_if<DamagedCopy>(&state);
  return damaged != nullptr ? damaged->content.size : get_intact_size();
}

std::uint64_t Copy::get_intact_size() const {
  if (const auto* prefix = std::get_if<PrefixCopy>(&state)) return prefix->hash_state.byte_count;
  if (const auto* verified = std::get_if<VerifiedCopy>(&state)) return verified->size;
  return is_absent() ? 0 : get_hash_state().value_or(Sha256State()).byte_count;
}

std::optional<Sha256State> Copy::get_hash_state() const {
  if (const auto* prefix = std::get_if<PrefixCopy>(&state)) return prefix->hash_state;
  if (const auto* mismatched = std::get_if<MismatchedCopy>(&state)) return mismatched->hash_state;
  if (const auto* damaged = std::get_if<DamagedCopy>(&state)) return damaged->intact_state;
  return is_absent() ? std::optional(Sha256State()) : std::nullopt;
}

void Copy::apply_seal(const upload::Seal& seal) {
  if (!is_absent() && !std::holds_alternative<PrefixCopy>(state)) return;
  if (get_intact_size() < seal.size) return;
  const Sha256State hash_state = get_hash_state().value_or(Sha256State());
  if (hash_state.byte_count == seal.size && hash_state.compute_digest() == seal.sha256) {
    state = VerifiedCopy{seal.size};
  } else {
    state = MismatchedCopy{hash_state};
  }
}

void Copy::revoke_seal(const upload::Seal& seal) {
  if (get_stored_size() == 0) {
    state = NoCopy{};
  } else if (is_verified()) {
    state = DamagedCopy{.content = seal};
  } else if (const auto* mismatched = std::get_if<MismatchedCopy>(&state)) {
    state = PrefixCopy{mismatched->hash_state};
  }
}

bool is_valid_transition(const Copy& from, const Copy& to) {
  if (to.is_absent() || from == to) return true;
  const bool can_grow = from.is_absent() || std::holds_alternative<PrefixCopy>(from.state);
  if (can_grow && !to.is_damaged()) return to.get_stored_size() >= from.get_stored_size();
  if (from.is_verified() && !to.is_damaged() && !to.is_mismatched()) return false;
  return !from.is_absent() && to.get_stored_size() == from.get_stored_size();
}

}  // namespace haul::storage
