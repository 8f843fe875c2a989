// Makes sure that a rebuild would restore one version.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/exporter/manifest/manifest_writer.h"
#include "server/exporter/segment/segment_cache.h"

namespace haul::exporter {

// For one pass over the index, in which it reads each manifest once.
class ManifestChecker {
 public:
  // Otherwise a damaged manifest fails with kDamaged: it would stop a rebuild, and the former
  // archive may still have the original.
  ManifestChecker(Context& context, ManifestWriter& manifests, SegmentCache& segments,
                  bool replaces_damaged_manifests)
      : context_(context),
        manifests_(manifests),
        segments_(segments),
        replaces_damaged_manifests_(replaces_damaged_manifests) {}

  // Reads the manifest that the state of `version` names. If it is missing, damaged or outdated, or
  // if none is named, and no catalog segment replaces it, writes the committed state to a new one.
  // Returns the number of bytes read. Requires a layout and an external target.
  void check_manifest(catalog::Version version, Callback<std::uint64_t> callback);
  // True if an earlier check has read a manifest that restores `version`.
  [[nodiscard]] bool is_checked(const catalog::Version& version) const;
  void start_pass() { entry_hashes_ = {}; }

 private:
  class Check;

  Context& context_;
  ManifestWriter& manifests_;
  SegmentCache& segments_;
  const bool replaces_damaged_manifests_;
  absl::flat_hash_set<std::uint64_t> entry_hashes_;
};

}  // namespace haul::exporter
