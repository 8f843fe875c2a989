// Keeps the program's code in memory, so that a slow disk cannot stall the threads that do no I/O.
#pragma once

#include "base/error.h"

namespace haul::cluster_runtime {

// Locks each page of the executable and its libraries once it has been used. Fails if their size
// exceeds RLIMIT_MEMLOCK; those that fit stay locked. See journal/slow-replica.md.
Expected<> lock_code_pages();

}  // namespace haul::cluster_runtime
