// Serves a server's small C++ objects from mimalloc, and leaves buffers and malloc() to glibc.
// See journal/replicated-blocks.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/error.h"

namespace haul::runtime {

// Call it before any other thread allocates. The heap keeps the memory that it has used.
Expected<> start_small_object_heap();

// For operator new. Null if no memory is left.
void* allocate_object(std::size_t size);
// `object` is null or from allocate_object().
void free_object(void* object);
// Faster. `size` is the one that was passed to allocate_object().
void free_object(void* object, std::size_t size);

}  // namespace haul::runtime
