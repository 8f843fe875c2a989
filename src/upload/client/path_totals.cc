#include "upload/client/path_totals.h"

#include <utility>

namespace haul::upload {
namespace {

void add_byte_counts(mptcp::PathStatus& total, const mptcp::PathStatus& path) {
  total.sent_bytes += path.sent_bytes;
  total.delivered_bytes += path.delivered_bytes;
  total.retransmitted_bytes += path.retransmitted_bytes;
  total.reinjected_bytes += path.reinjected_bytes;
  total.received_bytes += path.received_bytes;
}

}  // namespace

void PathTotals::add_counts(const std::vector<mptcp::PathStatus>& paths) {
  for (const mptcp::PathStatus& path : paths) {
    const mptcp::PathStatus unused{.interface_id = path.interface_id,
                                   .state = mptcp::PathState::kUnused};
    add_byte_counts(totals_.try_emplace(path.interface_id, unused).first->second, path);
  }
}

void PathTotals::add_active_paths(const std::vector<mptcp::PathStatus>& paths) {
  for (const mptcp::PathStatus& path : paths) {
    mptcp::PathStatus& total = totals_[path.interface_id];
    const mptcp::PathStatus previous = std::exchange(total, path);
    add_byte_counts(total, previous);
  }
}

std::vector<mptcp::PathStatus> PathTotals::list_paths() const {
  std::vector<mptcp::PathStatus> paths;
  paths.reserve(totals_.size());
  for (const auto& [interface_id, total] : totals_) paths.push_back(total);
  return paths;
}

}  // namespace haul::upload
