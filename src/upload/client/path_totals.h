// The traffic of each interface, summed over a client's past and present connections.
#pragma once

#include <map>
#include <vector>

#include "transport/mptcp/stream.h"

namespace haul::upload {

// Copies all but the state and the byte counts.
void copy_measurements(const mptcp::PathStatus& path, mptcp::PathStatus& total);

class PathTotals {
 public:
  // Adds the byte counts. An interface that is new here is PathState::kUnused.
  void add_counts(const std::vector<mptcp::PathStatus>& paths);
  // In the order of their interfaces.
  [[nodiscard]] std::vector<mptcp::PathStatus> list_paths() const;

 private:
  std::map<InterfaceId, mptcp::PathStatus> totals_;
};

}  // namespace haul::upload
