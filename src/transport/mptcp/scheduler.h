// Decides which subflows carry new data.
#pragma once

#include <cstdint>

#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

struct Backlog {
  std::uint64_t unsent_bytes = 0;
  bool has_more = false;  // The application is waiting to write more.
  bool has_unacked_data = false;
  std::uint64_t window_size = 0;  // From the DATA_ACK: the receive window or the send buffer.
};

// The working subflows that may carry data, by increasing RTT. Backup subflows are selected only if
// no other works.
SubflowSelection select_usable_subflows(const Subflows& subflows, bool is_opener);

// False if the faster members of `usable` would finish sooner without `subflow`, or if a segment on
// it would block the receive window.
bool should_send_new_data(const Subflow& subflow, const SubflowSelection& usable,
                          const Backlog& backlog);

// The unsent bytes to request from the application: enough to see the end of the stream in time.
std::size_t get_backlog_target(const SubflowSelection& usable);

}  // namespace haul::mptcp
