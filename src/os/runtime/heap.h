// Configures glibc's malloc. See journal/packet-thread-cost.md.
#pragma once

#include <cstdint>

namespace haul::runtime {

// Keeps the blocks of a file's read-ahead for reuse, which would otherwise be faulted in again.
void configure_client_heap();

// Call it before starting any thread. A large `memory_limit` trades some memory for CPU time.
void configure_server_heap(std::uint64_t memory_limit);

// If that trade applies, asks for huge pages where the calling thread's heap now grows. Event loops
// call it at intervals. Without `is_busy` only the start of the heap gets them, since the state of
// many idle connections does not repay the time that it takes to clear them.
void advise_huge_pages(bool is_busy);

}  // namespace haul::runtime
