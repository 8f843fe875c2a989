// One of a client's connections, with its part in carrying the uploads.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "upload/client/client_session.h"
#include "upload/client/sender.h"

namespace haul::upload {

enum class ConnectionRole : std::uint8_t {
  kActive,      // Carries the uploads; there is at most one.
  kStandby,     // Has no open upload.
  kChallenger,  // Has opened the uploads; takes over if it is answered while the active is not.
  kDuplicate,   // Sends the same uploads as the active one, for a RateProbe.
  kSuccessor,   // Has opened the uploads; takes over when it is answered.
};

struct Connection {
  Connection(TimePoint now, mptcp::Endpoint& endpoint, tls::Context& tls_context,
             const mptcp::ConnectOptions& options, mptcp::StreamObserver& observer,
             UploadQueue& queue)
      : session(now, endpoint, tls_context, options, observer),
        sender(queue, session),
        start_time(now),
        policy(options.interface_policy) {}

  [[nodiscard]] bool is_connecting() const {
    return session.get_stream().get_state() == mptcp::StreamState::kConnecting;
  }
  [[nodiscard]] bool is_multipath() const { return session.get_status().is_multipath; }
  [[nodiscard]] bool is_reply_expected() const {
    return !session.is_authenticated() || sender.has_open_handles();
  }
  [[nodiscard]] Health get_health(TimePoint now) const {
    if (!is_reply_expected()) return Health::kWorking;
    // No subflow or standby on a long path may be ready yet, so its handshake must start at once.
    if (is_new(now) && is_silent(now)) return Health::kStalled;
    return session.get_stall_detector().get_health(now);
  }
  [[nodiscard]] bool is_delivery_overdue(TimePoint now) const {
    return sender.has_open_handles() && sender.get_delivery_tracker().is_delivery_overdue(
                                            now, session.get_stall_detector().get_rtt());
  }
  // Younger than the three round trips that a path with an RTT of 1 s needs to carry data.
  [[nodiscard]] bool is_new(TimePoint now) const { return now < start_time + 3s; }
  // Replies still arrive through an MTU black hole, which the transport repairs.
  [[nodiscard]] bool is_silent(TimePoint now) const {
    const TimePoint last_message_time = session.get_last_message_time().value_or(TimePoint::min());
    return !is_connecting() && !session.get_status().paths.empty() && !has_active_path() &&
           last_message_time < now - 3 * kMultipathProgressInterval / 2;
  }
  [[nodiscard]] bool has_active_path() const {
    return std::ranges::count(session.get_status().paths, mptcp::PathState::kActive,
                              &mptcp::PathStatus::state) > 0;
  }
  [[nodiscard]] mptcp::PathState get_path_state(InterfaceId id) const {
    const auto& paths = session.get_status().paths;
    const auto path = std::ranges::find(paths, id, &mptcp::PathStatus::interface_id);
    return path == paths.end() ? mptcp::PathState::kUnused : path->state;
  }

  ClientSession session;
  Sender sender;
  ConnectionRole role = ConnectionRole::kStandby;
  TimePoint start_time;
  mptcp::InterfacePolicy policy;  // As last given to the stream.
  // Set while a standby's handshake is restricted to these interfaces.
  std::optional<std::vector<InterfaceId>> handshake_interfaces;
  bool has_answered = false;  // Its authentication has been acted on.
  bool has_reported = false;  // It has carried a TruckReport.
  bool is_closed = false;     // To be destroyed, which aborts the stream.

  // See RateProbe.
  TimePoint next_probe_time;
  std::uint32_t lost_probe_count = 0;
  double measured_rate = 0;
};

using Connections = std::vector<std::unique_ptr<Connection>>;

}  // namespace haul::upload
