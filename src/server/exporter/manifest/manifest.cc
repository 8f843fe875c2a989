#include "server/exporter/manifest/manifest.h"

#include <charconv>

#include "base/tagged_codec.h"
#include "server/storage/format1_state.h"

namespace haul::exporter {
namespace {

struct ManifestEntry {
  upload::VersionKey key;
  storage::UploadState state;

  HAUL_FIELDS(key, state)
};

// In the tagged encoding, the concatenation of two manifests is the manifest of all their entries.
struct Manifest {
  std::vector<ManifestEntry> entries;

  HAUL_FIELDS(entries)
};

struct Format1Manifest {
  std::uint32_t format_version = 0;
  storage::format1::UploadIdentity identity;
  storage::format1::UploadState state;

  HAUL_FIELDS(format_version, identity, state)
};

std::optional<Manifest> decode_format1(Bytes content) {
  std::optional<Format1Manifest> manifest = decode<Format1Manifest>(content);
  if (!manifest || manifest->format_version != 1) return std::nullopt;
  // Format 1 does not record deliveries, and a rebuild must not repeat every event of the archive.
  manifest->state.notified_sequence = manifest->state.completion_sequence;
  return Manifest{{{storage::format1::migrate_key(manifest->identity),
                    storage::format1::migrate_state(manifest->identity, manifest->state)}}};
}

}  // namespace

void append_manifest_entry(Buffer& manifest, const catalog::Version& version) {
  append_tagged(manifest, Manifest{{{version.key, version.state}}});
}

Buffer duplicate_entries(Bytes entries) {
  Buffer manifest(entries.begin(), entries.end());
  manifest.insert(manifest.end(), entries.begin(), entries.end());
  return manifest;
}

std::optional<Buffer> repair_manifest(const std::string& key, Bytes damaged) {
  for (const Bytes half : {damaged.first(damaged.size() / 2), damaged.last(damaged.size() / 2)}) {
    Buffer manifest = duplicate_entries(half);
    if (key.ends_with(to_hex(compute_sha256(manifest)))) return manifest;
  }
  return std::nullopt;
}

// Sequence numbers are milliseconds, so the two directories change every 28 h and every 100 s.
std::string make_manifest_key(const KeyLayout& layout, std::uint64_t sequence,
                              const Sha256Digest& sha256) {
  return fmt::format("{}{:06}/{:03}/{:014}-{}", layout.get_manifest_prefix(),
                     sequence / 100'000'000, sequence / 100'000 % 1000, sequence, to_hex(sha256));
}

std::uint64_t get_manifest_sequence(std::string_view key) {
  key.remove_prefix(key.rfind('/') + 1);
  std::uint64_t sequence = 0;
  std::from_chars(key.data(), key.data() + key.size(), sequence);
  return sequence;
}

Expected<std::vector<catalog::Version>> parse_manifest(const std::string& key, Bytes manifest) {
  std::optional<Manifest> decoded;
  const Sha256Digest sha256 = compute_sha256(manifest);
  if (key.ends_with(to_hex(sha256))) {
    const std::size_t half_size = manifest.size() / 2;
    if (std::ranges::equal(manifest.first(half_size), manifest.subspan(half_size))) {
      manifest = manifest.first(half_size);
    }
    decoded = key.starts_with(kFormat1ManifestDirectory) ? decode_format1(manifest)
                                                         : decode_tagged<Manifest>(manifest);
  }
  if (!decoded) return make_error(ErrorCause::kDamaged, "manifest {} is damaged", key);
  std::vector<catalog::Version> versions;
  for (ManifestEntry& entry : decoded->entries) {
    if (auto& reference = entry.state.manifest; reference && reference->sequence == 0) {
      reference = {reference->revision, get_manifest_sequence(key), sha256};
    }
    versions.push_back({std::move(entry.key), storage::merge_states(entry.state, {})});
  }
  return versions;
}

}  // namespace haul::exporter
