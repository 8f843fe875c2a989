// Decides when a subflow has failed: it is silent, lacks options, or must yield to a join.
#pragma once

#include "transport/mptcp/protocol_state.h"

namespace haul::mptcp {

// Lives for one call.
class SubflowMonitor {
 public:
  SubflowMonitor(TimePoint now, Connection& connection, ProtocolState& state)
      : now_(now), connection_(connection), state_(state) {}

  void expire_timers(Subflow& subflow);
  // See Connection::reserve_subflow_slot().
  bool reserve_subflow_slot(std::size_t max_count);

 private:
  void handle_missing_options(Subflow& subflow);
  void mark_silent(Subflow& subflow);

  TimePoint now_;
  Connection& connection_;
  ProtocolState& state_;
};

}  // namespace haul::mptcp
