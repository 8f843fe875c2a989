// Starts loading memory that is about to be read, so that several cache misses overlap.
#pragma once

#include <cstddef>

namespace haul {

inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const std::byte*>(address) + offset);
    asm volatile("");  // g++ otherwise removes a loop, or a function, that only prefetches.
  }
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_memory(&object, sizeof(object));
}

}  // namespace haul
