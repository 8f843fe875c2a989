#include "os/runtime/thread_attributes.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "base/time.h"

namespace haul::runtime {

void set_thread_name(const std::string& name) { prctl(PR_SET_NAME, name.c_str()); }

void request_short_time_slice() {
  static constexpr Duration kTimeSlice = 500us;
  // The first version of struct sched_attr, which glibc does not declare.
  struct Attributes {
    std::uint32_t size = sizeof(Attributes);
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t runtime_nanoseconds = kTimeSlice / 1ns;
    std::array<std::uint64_t, 2> deadline_parameters{};
  } attributes;
  if (::sched_getscheduler(0) == SCHED_OTHER) ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace haul::runtime
