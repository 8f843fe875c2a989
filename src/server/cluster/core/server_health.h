// What a server reports of itself in each frame, and how two reports compare.
#pragma once

#include "base/tagged_codec.h"

namespace haul::cluster {

// See HealthMonitor.
struct ServerHealth {
  bool is_failing = false;     // Its store cannot commit, or its peers cannot reach it.
  std::uint32_t delay_us = 0;  // What it adds to each commit of the trucks that enter through it.
  std::uint32_t peak_delay_us = 0;  // Includes a rise that has not lasted yet.
  std::uint32_t cpu_percent = 0;    // Of its busiest thread.
  std::uint32_t busy_session_count = 0;
  std::uint32_t backlog_session_count = 0;   // Of those; see SessionActivity::kBacklogged.
  std::uint64_t entry_bytes_per_second = 0;  // That it commits as the entry server.

  // Its CPU or its network.
  [[nodiscard]] bool is_saturated() const;
  HAUL_FIELDS(is_failing, delay_us, peak_delay_us, cpu_percent, busy_session_count,
              backlog_session_count, entry_bytes_per_second)
};

// True if all sessions of `server` should move to `other` at once.
bool should_evacuate(const ServerHealth& server, const ServerHealth& other);
// The share of the server's load by which it exceeds the other's; 0 if a move would not help.
double estimate_surplus(const ServerHealth& server, const ServerHealth& other);
// The same for its backlogged sessions. It needs no saturation, since a full link from the trucks
// raises neither cpu_percent nor delay_us.
double estimate_backlog_surplus(const ServerHealth& server, const ServerHealth& other);

}  // namespace haul::cluster
