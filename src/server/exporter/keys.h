// The keys of exported objects. Each is a safe relative path whatever bytes the identity holds, and
// two uploads never share one.
#pragma once

#include "server/storage/record.h"

namespace haul::exporter {

inline constexpr const char* kManifestDirectory = ".haul/manifests";

// Replaces each byte that is neither an ASCII letter, a digit nor in `kept_characters` with %XX.
std::string escape_bytes(std::string_view text, std::string_view kept_characters);

// TRUCK/DIRECTORIES/STEM@SHA256.EXTENSION
std::string make_object_key(const storage::UploadIdentity& identity);
// Ends with the hash of `checksum_list`; see prefix_checksums.h. It sorts after the key that
// release 0.1.0 gives the same prefix, so merge_states() prefers it.
std::string make_partial_key(const storage::UploadIdentity& identity, std::uint64_t generation,
                             std::uint64_t committed_offset, Bytes checksum_list);
std::string make_checksum_list_key(Bytes checksum_list);
// Empty for a complete upload, and for a prefix that release 0.1.0 exported.
std::optional<std::string> find_checksum_list_key(std::string_view object_key);

// What the index can be rebuilt from: a snapshot of an upload's state. Snapshots are never
// replaced, and merging all of them in any order gives the latest state.
struct Manifest {
  std::uint32_t format_version = 1;
  storage::UploadIdentity identity;
  storage::UploadState state;

  HAUL_FIELDS(format_version, identity, state)
};

// The key contains the SHA-256 of `encoded_manifest`, which serves as its checksum.
std::string make_manifest_key(Bytes encoded_manifest);
Expected<Manifest> parse_manifest(const std::string& key, Bytes encoded_manifest);

}  // namespace haul::exporter
