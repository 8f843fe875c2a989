#include "os/runtime/heap.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "os/runtime/small_object_heap.h"

namespace haul::runtime {
namespace {

// Each arena keeps some megabytes that its threads have freed.
constexpr std::uint64_t kMemoryPerArena = 64 * kMebibyte;
constexpr std::uint64_t kMinLargeLimit = kGibibyte;
// The size and alignment of the mappings in which an arena grows.
constexpr std::size_t kHeapSize = 64 * kMebibyte;

std::atomic<bool> uses_huge_pages;

}  // namespace

void configure_client_heap() {
  ::mallopt(M_TRIM_THRESHOLD, 8 * kMebibyte);
  ::mallopt(M_MMAP_THRESHOLD, 3 * kMebibyte);
}

void configure_server_heap(std::uint64_t memory_limit) {
  ::mallopt(M_ARENA_MAX, static_cast<int>(memory_limit / kMemoryPerArena));
  if (memory_limit < kMinLargeLimit) {
    // By default the threshold rises, and growing tables then leave their old blocks in the heap.
    ::mallopt(M_MMAP_THRESHOLD, 128 * kKibibyte);
    return;
  }
  // Each mapping is then writable from the start, as huge pages require, and is never trimmed.
  ::mallopt(M_TOP_PAD, kHeapSize);
  ::mallopt(M_MMAP_THRESHOLD, kHeapSize / 8);
  uses_huge_pages = true;
  if (const Expected<> result = start_small_object_heap(); !result) {
    spdlog::info("small files will take more CPU time: {}", result.error().message);
  }
}

void advise_huge_pages(bool is_busy) {
  if (!uses_huge_pages.load(std::memory_order_relaxed)) return;
  thread_local bool has_advised = false;
  if (std::exchange(has_advised, true) && !is_busy) return;
  // Too large for most free blocks, so it comes from the end of the heap.
  const auto block = std::make_unique_for_overwrite<std::uint8_t[]>(kMebibyte / 4);
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(block.get()) % kHeapSize;
  ::madvise(block.get() - offset, is_busy ? kHeapSize : kHeapSize / 2, MADV_HUGEPAGE);
}

}  // namespace haul::runtime
