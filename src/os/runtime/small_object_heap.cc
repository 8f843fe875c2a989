#include "os/runtime/small_object_heap.h"

#include <dlfcn.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/prefetch.h"

namespace haul::runtime {
namespace {

constexpr const char* kLibraryName = "libmimalloc.so.2";
constexpr std::size_t kMaxObjectSize = 4 * kKibibyte;
constexpr std::size_t kMaxFreeListSize = 128 * kKibibyte;  // Of each thread and size class.
constexpr std::size_t kMaxPrefetchSize = 256;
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

// Multiples of 16 up to 128, and then four sizes for each power of two, as in mimalloc.
constexpr std::size_t get_size_class(std::size_t size) {
  const std::size_t last_offset = std::max<std::size_t>(size, 1) - 1;
  const std::size_t shift = std::bit_width(last_offset | 64) - 3;
  return 4 * (shift - 4) + (last_offset >> shift);
}

constexpr auto kClassSizes = [] {
  std::array<std::size_t, get_size_class(kMaxObjectSize) + 1> sizes{};
  for (std::size_t size = 1; size <= kMaxObjectSize; ++size) sizes[get_size_class(size)] = size;
  return sizes;
}();

// The objects of one size class that this thread has freed, the latest first. mimalloc reuses the
// free blocks of all of its pages in rotation, so most of them have left the processor's caches.
struct FreeList {
  void* head = nullptr;
  std::size_t free_capacity = 0;  // In bytes. 0 before the thread's start and after its end.
};

constinit thread_local std::array<FreeList, kClassSizes.size()> free_lists;

void* get_next_object(void* object) { return *static_cast<void**>(object); }

class FreeListOwner {
 public:
  FreeListOwner() {
    for (FreeList& list : free_lists) list.free_capacity = kMaxFreeListSize;
  }
  FreeListOwner(const FreeListOwner&) = delete;
  FreeListOwner& operator=(const FreeListOwner&) = delete;
  ~FreeListOwner() {
    for (FreeList& list : free_lists) {
      while (list.head != nullptr) heap.free(std::exchange(list.head, get_next_object(list.head)));
      list.free_capacity = 0;
    }
  }
};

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
    const std::size_t size_class = get_size_class(size);
    const std::size_t class_size = kClassSizes[size_class];
    if (FreeList& list = free_lists[size_class]; list.head != nullptr) {
      void* object = std::exchange(list.head, get_next_object(list.head));
      list.free_capacity += class_size;
      if (list.head != nullptr) prefetch_memory(list.head, std::min(class_size, kMaxPrefetchSize));
      return object;
    }
    thread_local const FreeListOwner kOwner;
    void* object = heap.allocate(class_size);
    if (heap.contains(object)) {
      // mimalloc leaves the address of its next free block here. Another value does no harm.
      __builtin_prefetch(get_next_object(object));
      return object;
    }
    heap.free(object);  // The region is full.
  }
  return std::malloc(size);  // NOLINT(*-no-malloc)
}

void free_object(void* object) {
  heap.contains(object) ? heap.free(object) : std::free(object);  // NOLINT(*-no-malloc)
}

void free_object(void* object, std::size_t size) {
  if (!heap.contains(object)) return free_object(object);
  const std::size_t size_class = get_size_class(size);
  FreeList& list = free_lists[size_class];
  if (list.free_capacity < kClassSizes[size_class]) return heap.free(object);
  list.free_capacity -= kClassSizes[size_class];
  *static_cast<void**>(object) = std::exchange(list.head, object);
}

}  // namespace haul::runtime
