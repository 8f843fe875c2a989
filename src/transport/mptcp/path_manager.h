// Makes an opener's subflows follow the host's interfaces and the application's policy.
#pragma once

#include "transport/mptcp/first_subflow_race.h"
#include "transport/mptcp/joiner.h"

namespace haul::mptcp {

class PathManager {
 public:
  PathManager(TimePoint now, Context& context, Connection& connection, ConnectOptions options);

  // Starts, repeats and abandons handshakes. Returns the time at which it has more to do.
  TimePoint manage_paths(TimePoint now);
  void handle_handshake_reply(TimePoint now, const Route& route, const wire::Segment& segment);
  void handle_join_completed(const Subflow& subflow);
  void handle_subflow_closed(const Subflow& subflow, CloseCause cause);
  void resume_handshake() { race_.resume_handshake(); }
  void cancel_joins();
  void cancel_attempts();

  OverloadBackoff& get_backoff() { return backoff_; }
  PathSet& get_path_set() { return paths_; }
  void set_policy(InterfacePolicy policy);
  void invalidate_paths() { are_paths_current_ = false; }
  [[nodiscard]] std::vector<PathStatus> get_path_statuses() const;

 private:
  void update_paths();
  void update_path(InterfaceId interface_id);
  void close_path(Path& path, bool is_address_usable);
  [[nodiscard]] PathState get_path_state(const Path& path) const;

  Context& context_;
  Connection& connection_;
  InterfacePolicy policy_;
  PathSet paths_;
  FirstSubflowRace race_;
  Joiner joiner_;
  OverloadBackoff backoff_;
  TimePoint last_turn_time_;
  bool are_paths_current_ = false;
};

}  // namespace haul::mptcp
