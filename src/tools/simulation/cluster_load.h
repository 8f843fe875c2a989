// Uneven random traffic for a simulated cluster: uploads, gets, lists, removes and erasures by age.
#pragma once

#include <vector>

#include "tools/simulation/simulated_cluster.h"
#include "tools/simulation/spool_writers.h"

namespace haul::simulation {

// Truck N pauses N + 1 times as long between uploads as truck 0. A truck sends several uploads
// under one name, with repeats of earlier content, so that versions and removals interact.
class ClusterLoad {
 public:
  // Starts the traffic, and starts no operation after `end`.
  ClusterLoad(SimulatedCluster& cluster, TimePoint end);

 private:
  void schedule_upload(std::size_t truck_index);
  void start_upload(std::size_t truck_index);
  void schedule_second_writer(std::size_t truck_index, const SeededFile& file);
  std::size_t draw_recent_index(std::size_t count);
  std::optional<catalog::VersionFilter> draw_filter();
  void run_query();
  void run_erasure();

  SimulatedCluster& cluster_;
  bool has_second_writers_;
  TimePoint end_;
  SeededRandom random_;
  SeededRandom erasure_random_;
  double removal_probability_;
  std::vector<std::vector<const SeededFile*>> current_versions_;  // By truck, of its current name.
  std::vector<const SeededFile*> started_files_;
  std::deque<SpoolWriters> spool_writers_;
};

}  // namespace haul::simulation
