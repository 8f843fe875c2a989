#include "upload/client/path_totals.h"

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

void copy_measurements(const mptcp::PathStatus& path, mptcp::PathStatus& total) {
  total.local_address = path.local_address;
  total.remote_address = path.remote_address;
  total.smoothed_rtt = path.smoothed_rtt;
  total.min_rtt = path.min_rtt;
  total.congestion_window = path.congestion_window;
  total.bytes_in_flight = path.bytes_in_flight;
  total.is_receive_window_full = path.is_receive_window_full;
  total.bandwidth_estimate = path.bandwidth_estimate;
  total.last_receive_time = path.last_receive_time;
}

std::vector<mptcp::PathStatus> PathTotals::list_paths() const {
  std::vector<mptcp::PathStatus> paths;
  paths.reserve(totals_.size());
  for (const auto& [interface_id, total] : totals_) paths.push_back(total);
  return paths;
}

}  // namespace haul::upload
