// Random steps and slews of the servers' wall clocks, and reboots that set them.
#pragma once

#include <functional>

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

class ClockFaults {
 public:
  // Cuts a server's power, and starts it again later.
  using RebootFunction = std::function<void(std::size_t server_index)>;

  // Injects faults until `end`, if the cluster's shape has them.
  ClockFaults(SimulatedCluster& cluster, FaultTimeline& timeline, TimePoint end,
              RebootFunction reboot_server);

 private:
  void schedule_fault();
  void inject_fault();

  SimulatedCluster& cluster_;
  FaultTimeline& timeline_;
  TimePoint end_;
  RebootFunction reboot_server_;
  SeededRandom random_;
};

}  // namespace haul::simulation
