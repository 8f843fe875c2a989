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

// Subdirectories keep the listings of a directory target short.
std::string make_manifest_key(const KeyLayout& layout,
                              const storage::ManifestReference& reference) {
  const std::uint64_t number = reference.number;
  const std::string directory = reference.stream == catalog::kTimeKeyedStream
                                    ? fmt::format("{}{:06}/{:03}", layout.get_manifest_prefix(),
                                                  number / 100'000'000, number / 100'000 % 1000)
                                    : fmt::format("{}{:016x}/{:011}", layout.get_stream_prefix(),
                                                  reference.stream, number / 1000);
  return fmt::format("{}/{:014}-{}", directory, number, to_hex(reference.sha256));
}

catalog::ManifestCursor get_manifest_position(std::string_view key) {
  catalog::ManifestCursor position;
  if (!key.starts_with(kManifestDirectory)) return position;
  const char* end = key.data() + key.size();
  const std::size_t index = key.find(kStreamDirectory, kManifestDirectory.size());
  if (index != std::string_view::npos) {
    std::from_chars(key.data() + index + kStreamDirectory.size(), end, position.stream, 16);
  }
  std::from_chars(key.data() + key.rfind('/') + 1, end, position.number);
  return position;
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
  const catalog::ManifestCursor position = get_manifest_position(key);
  std::vector<catalog::Version> versions;
  for (ManifestEntry& entry : decoded->entries) {
    if (auto& reference = entry.state.manifest; reference && reference->number == 0) {
      reference = {reference->revision, position.number, sha256, position.stream};
    }
    versions.push_back({std::move(entry.key), storage::merge_states(entry.state, {})});
  }
  return versions;
}

}  // namespace haul::exporter
