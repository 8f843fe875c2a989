// The key and the state of an upload in format 1 (base/codec.h), in indexes and in manifests.
#pragma once

#include "server/storage/upload_state.h"

namespace haul::storage::format1 {

struct UploadIdentity {
  std::string truck;
  std::string name;
  std::uint64_t size = 0;
  Sha256Digest sha256{};

  HAUL_FIELDS(truck, name, size, sha256)
};

struct ExportRecord {
  std::uint64_t size = 0;
  std::string key;

  HAUL_FIELDS(size, key)
};

struct UploadState {
  std::uint64_t generation = 0;
  std::uint64_t ended_generation = 0;  // The tombstone.
  std::uint64_t known_size = 0;
  std::uint64_t completion_sequence = 0;  // 0 while incomplete.
  std::uint64_t notified_sequence = 0;
  std::optional<ExportRecord> export_record;

  HAUL_FIELDS(generation, ended_generation, known_size, completion_sequence, notified_sequence,
              export_record)
};

// Both are pure functions, so replicas and manifests agree without communication.
upload::VersionKey migrate_key(const UploadIdentity& identity);
storage::UploadState migrate_state(const UploadIdentity& identity, const UploadState& state);

}  // namespace haul::storage::format1
