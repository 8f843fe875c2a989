#include "os/runtime/small_object_heap.h"

#include <dlfcn.h>
#include <sys/mman.h>

#include <cstdlib>
#include <memory>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace haul::runtime {
namespace {

constexpr const char* kLibraryName = "libmimalloc.so.2";
constexpr std::size_t kMaxObjectSize = 4 * kKibibyte;
// Address space only. Each thread takes a segment of it.
constexpr std::size_t kRegionSize = 64 * kGibibyte;
constexpr std::size_t kSegmentAlignment = 64 * kMebibyte;

struct Heap {
  std::uintptr_t start = 0;
  std::size_t size = 0;  // 0 until the heap has started.
  void* (*allocate)(std::size_t) = nullptr;
  void (*free)(void*) = nullptr;

  [[nodiscard]] bool contains(const void* object) const {
    return reinterpret_cast<std::uintptr_t>(object) - start < size;
  }
};

constinit Heap heap;

template <typename Function>
bool load_function(void* library, const char* name, Function*& function) {
  function = reinterpret_cast<Function*>(::dlsym(library, name));
  return function != nullptr;
}

}  // namespace

// A linked library would also replace malloc(), in every command.
Expected<> start_small_object_heap() {
  Heap started{.size = kRegionSize};
  bool (*add_region)(void* start, std::size_t size, bool is_committed, bool has_huge_pages,
                     bool is_zero, int numa_node) = nullptr;
  void* library = ::dlopen(kLibraryName, RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr || !load_function(library, "mi_malloc", started.allocate) ||
      !load_function(library, "mi_free", started.free) ||
      !load_function(library, "mi_manage_os_memory", add_region)) {
    return make_error(ErrorCause::kNotFound, "cannot load {}", kLibraryName);
  }
  std::size_t mapped_size = kRegionSize + kSegmentAlignment;
  void* region = ::mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (region == MAP_FAILED) {
    return make_system_error(ErrorCause::kFailed, "cannot map {} bytes", mapped_size);
  }
  std::align(kSegmentAlignment, kRegionSize, region, mapped_size);
  ::madvise(region, kRegionSize, MADV_HUGEPAGE);
  if (!add_region(region, kRegionSize, true, false, true, -1)) {
    return make_error(ErrorCause::kFailed, "{} refuses a region of {} bytes", kLibraryName,
                      kRegionSize);
  }
  started.start = reinterpret_cast<std::uintptr_t>(region);
  heap = started;
  return {};
}

void* allocate_object(std::size_t size) {
  if (heap.size > 0 && size <= kMaxObjectSize) {
    void* object = heap.allocate(size);
    if (heap.contains(object)) return object;
    heap.free(object);  // The region is full.
  }
  return std::malloc(size);  // NOLINT(*-no-malloc)
}

void free_object(void* object) {
  heap.contains(object) ? heap.free(object) : std::free(object);  // NOLINT(*-no-malloc)
}

}  // namespace haul::runtime
