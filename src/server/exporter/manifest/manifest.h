// What the index can be rebuilt from: snapshots of committed states. A manifest is never replaced,
// and merging all of them, in any order, gives the latest state of every exported version.
#pragma once

#include "server/exporter/core/keys.h"

namespace haul::exporter {

inline constexpr std::size_t kMaxManifestSize = 2 * kMebibyte;

// Adds a version to the encoded `manifest`, which starts empty.
void append_manifest_entry(Buffer& manifest, const catalog::Version& version);
// A manifest holds its entries twice, since a damaged one stops a rebuild.
Buffer duplicate_entries(Bytes entries);

// The keys of one stream sort by number, and end with the manifest's SHA-256.
std::string make_manifest_key(const KeyLayout& layout, const storage::ManifestReference& reference);
// Its number is 0 if `key` does not come from make_manifest_key().
catalog::ManifestCursor get_manifest_position(std::string_view key);

// The manifest that `key` names, from either half of `damaged`. Empty if both were altered.
std::optional<Buffer> repair_manifest(const std::string& key, Bytes damaged);
// Also reads format 1, which has one version per manifest. Fails with kDamaged.
Expected<std::vector<catalog::Version>> parse_manifest(const std::string& key, Bytes manifest);

}  // namespace haul::exporter
