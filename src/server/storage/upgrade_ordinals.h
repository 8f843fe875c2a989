// What a replica grants after an upgrade, until it has read the old manifests of earlier releases.
// Those cannot have reached these values. See journal/manifest-streams.md.
#pragma once

#include <cstdint>

#include "server/storage/upload_state.h"

namespace haul::storage {

// Release 0.2.1 granted a name up to 2^31 plus the seconds since 2026.
inline constexpr upload::Ordinal kUpgradeNameOrdinal{std::uint64_t{3} << 30};
inline constexpr std::uint64_t kUpgradeEpoch = std::uint64_t{1} << 19;

// Every attempt of an earlier release has preceded it, also one with a higher ordinal.
inline bool is_upgrade_name_ordinal(upload::Ordinal ordinal) {
  return ordinal > kUpgradeNameOrdinal && ordinal.get_epoch() == 0;
}

}  // namespace haul::storage
