#include "tools/simulation/random_cluster.h"

#include <fmt/core.h>

#include "tools/simulation/cluster_audit.h"
#include "tools/simulation/cluster_faults.h"
#include "tools/simulation/cluster_load.h"
#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = 20s;

ClusterShape draw_shape(std::uint64_t seed) {
  SeededRandom random(SeededRandom(seed).draw_u64());
  return {.seed = seed,
          .member_count = draw_choice(random, {3U, 3U, 4U, 4U, 5U}),
          .spare_count = 2,
          .truck_count = 3 + random.draw_below(6),
          .has_second_writers = random.draw_bool(0.5),
          .truck_rate_mbit = draw_log_uniform(random, 0.5, 3.0),
          .truck_rtt = draw_log_uniform(random, 5ms, 100ms),
          .replacement_timeout = draw_log_uniform(random, 4s, 60s),
          .commit_check_probability = 0.03};
}

}  // namespace

ClusterRunResult run_random_cluster(std::uint64_t seed) {
  const ClusterShape shape = draw_shape(seed);
  SimulatedCluster cluster(shape);
  const ClusterLoad load(cluster, shape, TimePoint(kFaultPhaseDuration));
  ClusterFaults faults(cluster, shape, TimePoint(kFaultPhaseDuration));
  cluster.run_for(kFaultPhaseDuration);
  faults.heal_everything();
  const std::size_t observation_count = audit_cluster(cluster);

  const history::History& history = cluster.get_world().get_history();
  return {fmt::format("{} servers, {} trucks\n{}{}{} uploads, {} removes, {} gets, {} lists: {} "
                      "observations\n",
                      shape.member_count, shape.truck_count, faults.get_log(),
                      cluster.describe_state(), history.uploads.size(), history.removes.size(),
                      history.gets.size(), history.lists.size(), observation_count),
          observation_count, cluster.get_world().get_violations()};
}

}  // namespace haul::simulation
