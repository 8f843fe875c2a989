// SHA-256 of several independent streams at once. One stream is limited by the latency of the
// compression function, so vector lanes cost less per byte; see journal/hashing.md.
#pragma once

#include <span>

#include "base/sha256.h"

namespace haul::storage {

struct HashUpdate {
  Sha256State* state = nullptr;
  Bytes data;
};

// Has the effect of `state->update(data)` for each element. Precondition: the states are distinct.
void update_hashes(std::span<const HashUpdate> updates);

}  // namespace haul::storage
