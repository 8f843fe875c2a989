#include "transport/mptcp/subflow_status.h"

namespace haul::mptcp {

void add_subflow_status(const Subflow& subflow, PathStatus& status) {
  const tcp::Sender& sender = subflow.get_sender();
  status.interface_id = subflow.identity.route.interface_id;
  status.local_address = subflow.flow.get_parameters().offer.local;
  status.remote_address = subflow.flow.get_parameters().offer.remote;
  status.smoothed_rtt = sender.get_rtt().get_smoothed();
  status.min_rtt = sender.get_rtt().get_minimum();
  status.congestion_window = sender.get_controller().get_window();
  status.bytes_in_flight = sender.get_bytes_in_flight();
  status.late_answer_deadline = sender.get_late_answer_deadline();
  status.is_receive_window_full = sender.get_window_space() < sender.get_mss();
  // A subflow that closes at once must not replace its predecessor's measurement with a guess.
  if (status.bandwidth_estimate == 0 || sender.get_delivered_bytes() > status.congestion_window) {
    status.bandwidth_estimate = sender.get_controller().get_bandwidth_estimate();
  }
  status.sent_bytes += subflow.totals.sent_bytes;
  status.delivered_bytes += sender.get_delivered_bytes();
  status.retransmitted_bytes += subflow.totals.retransmitted_bytes;
  status.reinjected_bytes += subflow.totals.reinjected_bytes;
  status.received_bytes += subflow.totals.received_bytes;
  status.last_receive_time =
      std::max(status.last_receive_time, std::optional(subflow.liveness.get_last_receive_time()));
}

}  // namespace haul::mptcp
