#include "transport/mptcp/scheduler.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

// A listener sends too little to notice a dead subflow, so it follows the opener's choice.
constexpr Duration kListenerFreshness = 200ms;
// The floor of the backlog covers the time for which the application may not run. It is smaller on
// a slow link, where the backlog delays urgent data.
constexpr double kBacklogFloorSeconds = 0.25;
constexpr double kMinBacklogFloor = 48 * kKibibyte;
constexpr double kMaxBacklogFloor = 128 * kKibibyte;
constexpr Duration kMinBacklogHorizon = 5ms;
constexpr Duration kMaxSharedAckRttExcess = 100ms;

double get_bandwidth(const Subflow& subflow) {
  return subflow.get_sender().get_controller().get_bandwidth_estimate();
}

// From transmission to arrival; the queue is assumed to be in the sending direction.
double get_forward_delay(const Subflow& subflow) {
  const tcp::Sender& sender = subflow.get_sender();
  const Duration min_rtt = sender.get_rtt().get_minimum();
  // The smoothed RTT of an idle subflow includes a queue that has drained since.
  const Duration rtt = sender.get_scoreboard().empty() ? min_rtt : subflow.get_smoothed_rtt();
  return to_seconds(rtt - min_rtt / 2);
}

// Data on a subflow that must send an ACK anyway saves a packet.
void prefer_requested_ack(SubflowSelection& usable) {
  const auto get_min_rtt = [](const Subflow* subflow) {
    return subflow->get_sender().get_rtt().get_minimum();
  };
  auto* const position = std::ranges::find_if(usable, [&](const Subflow* subflow) {
    return subflow->has_ack_request &&
           get_min_rtt(subflow) <= get_min_rtt(usable.front()) + kMaxSharedAckRttExcess;
  });
  if (position != usable.end()) std::rotate(usable.begin(), position, position + 1);
}

}  // namespace

SubflowSelection select_usable_subflows(const Subflows& subflows, bool is_opener) {
  SubflowSelection usable;
  for (const bool is_backup : {false, true}) {
    const auto is_eligible = [&](const Subflow& subflow) {
      return subflow.is_working() && subflow.is_backup() == is_backup;
    };
    TimePoint oldest_receive_time = TimePoint::min();
    for (const auto& subflow : subflows) {
      if (is_opener || !is_eligible(*subflow)) continue;
      oldest_receive_time = std::max(
          oldest_receive_time, subflow->liveness.get_last_receive_time() - kListenerFreshness);
    }
    for (const auto& subflow : subflows) {
      if (is_eligible(*subflow) &&
          subflow->liveness.get_last_receive_time() >= oldest_receive_time) {
        usable.insert(std::ranges::upper_bound(usable, subflow->get_smoothed_rtt(), {},
                                               &Subflow::get_smoothed_rtt),
                      subflow.get());
      }
    }
    if (!usable.empty()) break;
  }
  if (!std::ranges::all_of(usable, &Subflow::is_yielded))
    usable.erase(std::ranges::remove_if(usable, &Subflow::is_yielded).begin(), usable.end());
  prefer_requested_ack(usable);
  return usable;
}

bool should_send_new_data(const Subflow& subflow, const SubflowSelection& usable,
                          const Backlog& backlog) {
  // The bytes that faster subflows deliver before a segment sent now on `subflow` arrives, and
  // those that they send until it is acknowledged.
  double overtaking_bytes = 0;
  double window_bytes = 0;
  // The DATA_ACK returns on the fastest subflow.
  const double return_delay = to_seconds(usable.front()->get_sender().get_rtt().get_minimum()) / 2;
  for (const Subflow* faster : usable) {
    if (faster == &subflow) break;
    // It must first retransmit bytes that other subflows have delivered, which can take seconds.
    if (!backlog.has_unacked_data && faster->get_sender().get_scoreboard().has_sendable()) continue;
    const double lead = get_forward_delay(subflow) - get_forward_delay(*faster);
    overtaking_bytes += get_bandwidth(*faster) * std::max(0.0, lead);
    window_bytes += get_bandwidth(*faster) * (get_forward_delay(subflow) + return_delay);
  }
  if (window_bytes == 0) return true;
  if (!backlog.has_more && static_cast<double>(backlog.unsent_bytes) < overtaking_bytes)
    return false;
  return window_bytes + static_cast<double>(subflow.get_sender().get_bytes_in_flight()) <
         static_cast<double>(backlog.window_size);
}

std::size_t get_backlog_target(const SubflowSelection& usable) {
  if (usable.empty()) return static_cast<std::size_t>(kMaxBacklogFloor);
  double bandwidth = 0;
  for (const Subflow* subflow : usable) bandwidth += get_bandwidth(*subflow);
  const Duration horizon = std::max(usable.back()->get_smoothed_rtt(), kMinBacklogHorizon);
  const double floor =
      std::clamp(bandwidth * kBacklogFloorSeconds, kMinBacklogFloor, kMaxBacklogFloor);
  return static_cast<std::size_t>(std::max(floor, 2 * bandwidth * to_seconds(horizon)));
}

}  // namespace haul::mptcp
