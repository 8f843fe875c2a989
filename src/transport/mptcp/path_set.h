// An opener's local interfaces and the peer's addresses, with the failures of each path.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "transport/mptcp/context.h"
#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

struct Path {
  [[nodiscard]] bool is_usable() const {
    return use != InterfaceUse::kDisabled && !destinations.empty();
  }
  [[nodiscard]] bool carries(const Subflow& subflow) const {
    return !subflow.has_ended() && subflow.identity.route.interface_id == interface.id;
  }
  // A path that cannot join has no other sample.
  void record_handshake_rtt(Duration rtt) {
    history.handshake_rtt = rtt;
    if (history.min_rtt == 0s || rtt < history.min_rtt) history.min_rtt = rtt;
  }

  std::size_t index = 0;  // In the set, from which no path is removed.
  NetworkInterface interface;
  InterfaceUse use = InterfaceUse::kDisabled;
  // The peer's addresses that a handshake on this path tries at once.
  absl::InlinedVector<SocketAddress, 1> destinations;
  CloseCause last_cause = CloseCause::kLocal;
  int failure_count = 0;               // Consecutive.
  int unproductive_failure_count = 0;  // Those since a subflow last transferred data.
  TimePoint failure_time;
  PathStatus history;  // Of the closed subflows.
};

class PathSet {
 public:
  PathSet(TimePoint now, Context& context, Connection& connection, const SocketAddress& server);

  std::vector<Path>& get_paths() { return paths_; }
  [[nodiscard]] const std::vector<Path>& get_paths() const { return paths_; }
  Path* find_path(InterfaceId interface_id);
  Path& add_path(const NetworkInterface& interface);

  void add_remote_address(const wire::AddAddress& option);
  void remove_remote_address(std::uint8_t address_id);
  void update_destinations();
  // Adds the NAT64 addresses once that is due. Returns the time at which it will be.
  TimePoint enable_nat64(TimePoint now);

  void record_failure(TimePoint now, Path& path, CloseCause cause);
  // The earliest time of the path's next handshake.
  [[nodiscard]] TimePoint get_retry_time(const Path& path) const;
  // The longest time between two SYNs.
  [[nodiscard]] Duration get_probe_interval() const { return probe_interval_; }
  void set_probe_interval(Duration interval) { probe_interval_ = interval; }

 private:
  struct AnnouncedAddress {
    std::uint8_t address_id = 0;
    SocketAddress address;
  };

  Context& context_;
  Connection& connection_;
  std::vector<Path> paths_;
  SocketAddress server_;
  TimePoint nat64_time_;  // kNever once it is enabled.
  bool is_server_address_removed_ = false;
  std::vector<AnnouncedAddress> announced_addresses_;
  Duration probe_interval_ = 1s;
};

}  // namespace haul::mptcp
