// The pause of a lane after failures that are not the fault of one file, and the probe that ends
// it.
#pragma once

#include <optional>

#include "upload/client/client.h"

namespace haul::agent {

struct Suspension {
  Error error;
  Duration delay;               // The lane sends nothing for this long, or until a link returns.
  bool is_unreachable = false;  // No allowed link reaches a server.
  bool is_repeated = false;     // The previous one was of the same kind, and no commit followed it.
};

class LaneSuspension {
 public:
  // The arguments must outlive this object. `observer` receives the probe's events.
  LaneSuspension(upload::ClientDriver& driver, const std::vector<SocketAddress>& servers,
                 const mptcp::InterfacePolicy& policy, mptcp::StreamObserver& observer)
      : driver_(driver), servers_(servers), policy_(policy), observer_(observer) {}

  // Precondition: !is_active().
  Suspension begin(TimePoint now, const Error& error, bool is_unreachable);
  void end();
  // Resets the backoff. Returns true for the first commit after a suspension.
  bool record_commit() { return std::exchange(count_, 0) > 0; }

  // True once a server has answered the probe, or the delay has passed and a link is allowed.
  [[nodiscard]] bool can_end(TimePoint now) const;
  // Coverage returns without any change of the interface, so only a SYN can notice it.
  void probe_servers(TimePoint now);
  void stop_probe() { probe_.reset(); }
  void handle_policy_change();

  [[nodiscard]] bool is_active() const { return error_.has_value(); }
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  [[nodiscard]] bool is_unreachable() const { return is_unreachable_; }

 private:
  upload::ClientDriver& driver_;
  const std::vector<SocketAddress>& servers_;
  const mptcp::InterfacePolicy& policy_;
  mptcp::StreamObserver& observer_;
  unsigned count_ = 0;  // Since the last commit.
  std::optional<Error> error_;
  bool is_unreachable_ = false;
  TimePoint end_time_;
  mptcp::StreamPtr probe_;
  TimePoint next_probe_time_;
  std::size_t probe_count_ = 0;
};

}  // namespace haul::agent
