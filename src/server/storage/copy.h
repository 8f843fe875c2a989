// This disk's copy of one version: a synced prefix of its bytes.
//
//   From                  Event                                               To
//   NoCopy, PrefixCopy    appended bytes are synced                           PrefixCopy
//   NoCopy, PrefixCopy    the bytes reach the Seal's size and match its hash  VerifiedCopy
//   NoCopy, PrefixCopy    they reach or exceed that size and do not match     MismatchedCopy
//   Prefix, VerifiedCopy  an extent fails its checksum, or every read         DamagedCopy
//   DamagedCopy           extents are replaced, or can be read again          DamagedCopy
//   DamagedCopy           the last extent is intact                           as from PrefixCopy
//   any but NoCopy        intact extents do not have the stored hash          MismatchedCopy
//   VerifiedCopy          a merge replaces the Seal                           DamagedCopy
//   MismatchedCopy        a merge replaces the Seal                           as from PrefixCopy
//   any                   drop_copy(), erase_record(), or a removal           NoCopy
//
// Only the last row frees bytes, so damage to one extent never costs the others.
#pragma once

#include <optional>
#include <variant>

#include "upload/protocol/version.h"

namespace haul::storage {

// The first 64 bits of the SHA-256 of a prefix, which tell whether two copies of an unsealed
// version hold the same bytes. 0 means unknown.
using PrefixDigest = std::uint64_t;
PrefixDigest to_prefix_digest(const Sha256Digest& sha256);

// What speaks for the bytes of a version without a Seal, which restored agent state can give two
// contents. A repair only raises it, and a truck's append resets it. See models/provenance.m.
enum class Provenance : std::uint8_t {
  kConfirmed = 0,    // A truck sent them, or no source can have had another committed content.
  kUnconfirmed = 1,  // They replace bytes that may have been lost, and a source was not compared.
  kDisputed = 2,     // The same, and a source had another content.
};

// Consecutive bytes of a copy.
struct CopyRange {
  SharedBytes data;
  PrefixDigest end_digest = 0;                     // Of the prefix that ends with `data`.
  Provenance provenance = Provenance::kConfirmed;  // Only for CopyWriter::append_range().
};

struct NoCopy {
  HAUL_FIELDS()
  bool operator==(const NoCopy&) const = default;
};

struct PrefixCopy {
  Sha256State hash_state;  // Of all stored bytes, of which there is at least one.

  HAUL_FIELDS(hash_state)
  bool operator==(const PrefixCopy&) const = default;
};

struct VerifiedCopy {
  std::uint64_t size = 0;

  HAUL_FIELDS(size)
  bool operator==(const VerifiedCopy&) const = default;
};

// Readable bytes that are not those of the Seal. It takes no append until it is dropped.
struct MismatchedCopy {
  Sha256State hash_state;

  HAUL_FIELDS(hash_state)
  bool operator==(const MismatchedCopy&) const = default;
};

// The extent after the intact bytes is unusable, or not yet checked. Later ones may be readable.
struct DamagedCopy {
  upload::Seal content;  // The size and hash of all bytes that were stored.
  Sha256State intact_state;

  HAUL_FIELDS(content, intact_state)
  bool operator==(const DamagedCopy&) const = default;
};

struct Copy {
  std::variant<NoCopy, PrefixCopy, VerifiedCopy, MismatchedCopy, DamagedCopy> state;

  [[nodiscard]] bool is_absent() const { return std::holds_alternative<NoCopy>(state); }
  [[nodiscard]] bool is_verified() const { return std::holds_alternative<VerifiedCopy>(state); }
  [[nodiscard]] bool is_mismatched() const { return std::holds_alternative<MismatchedCopy>(state); }
  [[nodiscard]] bool is_damaged() const { return std::holds_alternative<DamagedCopy>(state); }

  // Every byte that this disk has synced and not freed, readable or not.
  [[nodiscard]] std::uint64_t get_stored_size() const;
  // The prefix without known damage. Appends continue here.
  [[nodiscard]] std::uint64_t get_intact_size() const;
  // After get_intact_size() bytes. Empty for a VerifiedCopy, which its Seal describes.
  [[nodiscard]] std::optional<Sha256State> get_hash_state() const;

  // Compares an intact copy that has reached the size of `seal` with it.
  void apply_seal(const upload::Seal& seal);
  // Undoes apply_seal(), because a merge has replaced `seal`. A verified copy is hashed again.
  void revoke_seal(const upload::Seal& seal);

  HAUL_FIELDS(state)
  bool operator==(const Copy&) const = default;
};

// True if the table above leads from `from` to `to`, or they are equal.
bool is_valid_transition(const Copy& from, const Copy& to);

}  // namespace haul::storage
