// Directs the objects of `haul` to os/runtime/small_object_heap.h. The array and nothrow forms call
// these.
#include <new>

#include "os/runtime/small_object_heap.h"

void* operator new(std::size_t size) {
  void* object = haul::runtime::allocate_object(size);
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

void operator delete(void* object) noexcept { haul::runtime::free_object(object); }
void operator delete(void* object, std::size_t size) noexcept {
  haul::runtime::free_object(object, size);
}
