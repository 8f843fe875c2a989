// Divides a packet thread's part of `limits.memory` between its connections, its admitted trucks
// and its buffers. See journal/receive-memory.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace haul::server {

struct StartupSettings;

struct MemoryPlan {
  std::size_t receive_bytes = 0;
  std::size_t reassembly_bytes = 0;
  std::size_t admitted_pool_count = 0;
  // The connections that should end, so that a new truck finds room: first the further ones of
  // trucks that send nothing, and then handshakes that wait.
  std::size_t excess_session_count = 0;
  std::size_t excess_handshake_count = 0;
};

// For all threads.
std::uint64_t compute_max_connection_count(std::uint64_t memory_limit);
std::uint64_t compute_open_credit_budget(std::uint64_t memory_limit);

// For a thread that has these connections and subflows.
MemoryPlan plan_memory(const StartupSettings& startup, std::size_t connection_count,
                       std::size_t subflow_count);

}  // namespace haul::server
