#include "os/runtime/boot_clock.h"

#include <ctime>

#include "base/bytes.h"
#include "base/file.h"

namespace haul::runtime {
namespace {

Duration read_posix_clock(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

std::string read_boot_id() {
  return read_file("/proc/sys/kernel/random/boot_id", kKibibyte).value_or("");
}

Duration read_uptime() { return read_posix_clock(CLOCK_BOOTTIME); }

Duration read_raw_clock() { return read_posix_clock(CLOCK_MONOTONIC_RAW); }

}  // namespace haul::runtime
