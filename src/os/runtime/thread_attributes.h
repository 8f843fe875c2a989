// The name and the scheduling of the calling thread.
#pragma once

#include <string>

namespace haul::runtime {

// For top and perf. Linux keeps 15 characters.
void set_thread_name(const std::string& name);

// For an event loop that a commit waits for. Threads that it starts afterwards inherit the request.
// From Linux 6.12, a waking thread preempts one that has a longer time slice, such as a thread that
// hashes a batch. Its share of the processor stays the same. Older kernels ignore the request.
void request_short_time_slice();

}  // namespace haul::runtime
