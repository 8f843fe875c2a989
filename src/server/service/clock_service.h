// Measures the peers' system clocks for the ClusterClock.
#pragma once

#include "os/runtime/event_loop.h"
#include "server/fleet/cluster_clock.h"
#include "server/service/peer_query.h"

namespace haul::server {

// Use it on the thread of `loop`. The arguments must outlive it.
class ClockService {
 public:
  ClockService(runtime::EventLoop& loop, Peers peers, ClusterClock& clock);

  // Call it after each change of the map.
  void update_peers(const std::vector<std::string>& names);

 private:
  void poll_peers(TimePoint now);
  void query_peer(const std::string& peer);
  void log_clock_offset();

  Peers peers_;
  ClusterClock& clock_;
  std::map<std::string, TimePoint> next_query_times_;  // kNever during a query.
  bool has_logged_offset_ = false;
  runtime::EventLoop::Registration timer_;
};

}  // namespace haul::server
