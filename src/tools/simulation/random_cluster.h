// One seeded run of a cluster under load and faults.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace haul::simulation {

struct ClusterRunResult {
  std::string log;  // The cluster, its faults and the size of the history.
  std::size_t observation_count = 0;
  std::vector<std::string> violations;
};

// Runs ClusterLoad and ClusterFaults for 20 s of virtual time, then audit_cluster(). Some runs then
// lose every disk, and repeat the load and the audit on the index that the archive restores, or
// on backups that precede a growth of the cluster.
ClusterRunResult run_random_cluster(std::uint64_t seed);
// The same, always with `commit_through_archive`.
ClusterRunResult run_random_chunks(std::uint64_t seed);
// The same with one agent, whose faults and rotations are several times as frequent.
ClusterRunResult run_random_agent(std::uint64_t seed);
// The same over years, with PolicyLoad. At the end every version must expire.
ClusterRunResult run_random_retention(std::uint64_t seed);

}  // namespace haul::simulation
