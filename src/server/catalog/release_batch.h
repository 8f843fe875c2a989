// How a case with many holds is released.
#pragma once

#include <cstddef>

namespace haul::catalog {

// A reservation must end before its first records are idle, so it covers at most this many holds.
// After the release of exactly this many, the case may have further ones.
inline constexpr std::size_t kMaxReservedReleaseCount = 512;

}  // namespace haul::catalog
