// Where a disk of an earlier release, which has no cursors, starts in the time-keyed manifests.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string>

#include "server/exporter/core/context.h"

namespace haul::exporter {

struct UpgradeCursor {
  // The time of the disk's last manifest; 0 if it has none, or of another cluster.
  std::uint64_t last_number = 0;
  // Unless clocks were wrong, the disk has the states of the manifests up to this time.
  std::uint64_t number = 0;
  // This disk has read the manifests from the first one up to this time.
  std::uint64_t read_number = 0;
};

// True if an earlier release has written or read a manifest with this disk.
bool has_upgrade_cursor(const storage::MetadataStore& store);
UpgradeCursor get_upgrade_cursor(const Context& context);
void store_read_number(Context& context, std::uint64_t number);

// Call it at the start. False for a member that may have been restored from such a backup, whose
// records may come from disks of different ages.
bool check_upgrade_cursor(Context& context);

// The store's change sequence at its first start after the upgrade. Call it at the start.
std::uint64_t load_upgrade_sequence(Context& context);

// The manifests that this disk's records named before the upgrade. They precede the disk, whatever
// their times.
class ReferencedManifests {
 public:
  void add_reference(const storage::ManifestReference& reference);
  void remove_reference(const storage::ManifestReference& reference);
  [[nodiscard]] bool contains(const std::string& manifest_key) const;

 private:
  absl::flat_hash_set<std::uint64_t> hashes_;
};

}  // namespace haul::exporter
