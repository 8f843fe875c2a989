// Cache hints, for memory that the next packets or connections will touch.
#pragma once

#include <cstddef>

namespace haul {

// The memory need not be valid.
inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace haul
