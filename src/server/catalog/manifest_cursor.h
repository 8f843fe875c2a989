// Positions in the archive's manifest streams. See models/manifest_streams.m.
#pragma once

#include <cstdint>
#include <map>

#include "base/tagged_codec.h"

namespace haul::catalog {

// The manifests of releases before 0.3, whose numbers are times in milliseconds. Any other stream
// has a random id, and one process as its only writer.
inline constexpr std::uint64_t kTimeKeyedStream = 0;

// Each entry of the stream's manifests up to `number` was committed after its manifest was written.
// A disk with this cursor need not read them, since a backup of it is later than those commits.
struct ManifestCursor {
  std::uint64_t stream = 0;
  std::uint64_t number = 0;

  HAUL_FIELDS(stream, number)
  bool operator==(const ManifestCursor&) const = default;
};

using ManifestCursors = std::map<std::uint64_t, std::uint64_t>;  // The number of each stream.

}  // namespace haul::catalog
