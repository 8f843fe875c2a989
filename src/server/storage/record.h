// What a server stores about one upload.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "upload/protocol/ingest.h"

namespace haul::storage {

inline constexpr std::size_t kMaxTruckLength = 255;
inline constexpr std::size_t kMaxNameLength = 4096;

// A verified copy of the first `size` bytes outside the ingest disks.
struct ExportRecord {
  std::uint64_t size = 0;
  std::string key;  // Relative to the export target.

  HAUL_FIELDS(size, key)
  auto operator<=>(const ExportRecord&) const = default;
};

// The part that replicas exchange. merge_states() is commutative, associative and idempotent.
struct UploadState {
  std::uint64_t generation = 0;
  std::uint64_t ended_generation = 0;  // Tombstone for the generations up to this one.
  // The fields below describe `generation`, and are empty once it has ended.
  std::uint64_t known_size = 0;  // The longest prefix that some disk has synced. Survives damage.
  std::uint64_t completion_sequence = 0;  // 0 while incomplete. Orders the versions of a name.
  std::uint64_t notified_sequence = 0;    // The last completion that the webhook acknowledged.
  std::optional<ExportRecord> export_record;

  [[nodiscard]] bool is_live() const { return generation > ended_generation; }
  [[nodiscard]] bool is_complete() const { return completion_sequence > 0; }

  HAUL_FIELDS(generation, ended_generation, known_size, completion_sequence, notified_sequence,
              export_record)
  bool operator==(const UploadState&) const = default;
};

// The higher generation wins; within one generation each field takes its maximum.
UploadState merge_states(const UploadState& left, const UploadState& right);

// One server's durable view of an upload.
struct UploadRecord {
  UploadIdentity identity;
  UploadState state;
  std::uint64_t stored_size = 0;   // Length of the synced prefix on this disk; 0 after eviction.
  bool is_verified = false;        // This disk holds the whole upload, and it matched the SHA-256.
  bool is_damaged = false;         // A read of this disk's copy failed its checksum.
  bool has_hash_mismatch = false;  // A replica's copy was dropped for it; until the next append.
  std::int64_t update_unix_seconds = 0;  // When stored_size last rose. Never used for ordering.

  // The longest prefix that can be read, from this disk or from the export target.
  [[nodiscard]] std::uint64_t get_committed_offset() const;
  [[nodiscard]] bool is_fully_exported() const {
    return state.export_record && state.export_record->size == identity.size;
  }
  // Only the export target has its bytes, as far as this disk is concerned.
  [[nodiscard]] bool is_evicted() const {
    return stored_size == 0 && state.export_record && state.export_record->size > 0;
  }

  HAUL_FIELDS(identity, state, stored_size, is_verified, is_damaged, has_hash_mismatch,
              update_unix_seconds)
  bool operator==(const UploadRecord&) const = default;
};

// For messages: the name and the truck, quoted and escaped.
std::string describe_upload(const std::string& truck, const std::string& name);
inline std::string describe_upload(const UploadIdentity& identity) {
  return describe_upload(identity.truck, identity.name);
}

}  // namespace haul::storage
