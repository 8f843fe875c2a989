// Measures the busiest of the threads that uploads pass through.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/time.h"

namespace haul::cluster_runtime {

// A thread is busy while it runs or waits for a processor, so a server that gets little CPU time
// appears saturated too. Use it on the node's thread, which is one of those measured.
class CpuMeter {
 public:
  // Since the previous call. Zero if the kernel keeps no scheduler statistics.
  Duration take_busy_time(TimePoint now);

 private:
  void find_threads();

  std::map<std::filesystem::path, std::optional<Duration>> busy_times_;  // By schedstat file.
  TimePoint next_search_time_;
};

}  // namespace haul::cluster_runtime
