#pragma once

#include <cstdint>

namespace haul::cluster {

// The result of estimate_cluster_time().
struct ClusterTime {
  std::int64_t unix_seconds = 0;
  std::int64_t offset_seconds =
      0;                      // From this server's clock; 0 while that is close to the median.
  bool has_majority = false;  // The clocks of a majority of the voters agree with it.
};

}  // namespace haul::cluster
