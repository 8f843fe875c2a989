// Where a disk of an earlier release, which has no cursors, starts in the time-keyed manifests.
#pragma once

#include <cstdint>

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

}  // namespace haul::exporter
