#include "server/cluster/io/code_pages.h"

#include <link.h>
#include <sys/mman.h>

#include <bit>
#include <span>
#include <system_error>

namespace haul::cluster_runtime {
namespace {

// Stores the errno of a failure in `error_number`, an int.
int lock_segments(dl_phdr_info* object, std::size_t /*info_size*/, void* error_number) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const auto* address = std::bit_cast<const void*>(object->dlpi_addr + segment.p_vaddr);
    if (::mlock2(address, segment.p_filesz, MLOCK_ONFAULT) != 0) {
      *static_cast<int*>(error_number) = errno;
    }
  }
  return 0;
}

}  // namespace

Expected<> lock_code_pages() {
  int error_number = 0;
  ::dl_iterate_phdr(lock_segments, &error_number);
  if (error_number == 0) return {};
  return make_error(ErrorCause::kUnavailable, "mlock2 failed: {}",
                    std::generic_category().message(error_number));
}

}  // namespace haul::cluster_runtime
