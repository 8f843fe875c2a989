// A client's connections: opens them, decides which one carries the uploads, and closes them.
#pragma once

#include <optional>
#include <string>

#include "upload/client/client.h"
#include "upload/client/commit_timeout.h"
#include "upload/client/connection.h"
#include "upload/client/path_totals.h"
#include "upload/client/rate_probe.h"
#include "upload/client/rewrite_tracker.h"
#include "upload/client/server_list.h"

namespace haul::upload {

class ConnectionSet {
 public:
  // The arguments must outlive the set, which follows changes of `config.interface_policy`.
  ConnectionSet(ClientDriver& driver, const ClientConfig& config, UploadQueue& queue,
                mptcp::StreamObserver& observer);

  // Reads every connection, passes the active one's replies to the queue, and removes the failed.
  void receive_replies(TimePoint now);
  // Opens, promotes and closes connections. `is_busy`: there are uploads to send. Does nothing
  // before get_next_deadline() unless something happened or request_supervision() was called.
  void supervise_connections(TimePoint now, bool is_busy);
  void request_supervision() { next_supervision_time_ = TimePoint{}; }
  void send_uploads(TimePoint now, bool is_paused);
  void close_all_connections();
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] Connection* get_active_connection() const { return active_; }
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }
  // Fills in the fields that concern connections.
  void summarize(TimePoint now, ClientStatus& status) const;
  // Why nothing is being committed.
  [[nodiscard]] std::string describe_stall(TimePoint now) const;

 private:
  void receive_from(TimePoint now, Connection& connection);
  void update_answered_role(TimePoint now, Connection& connection);
  void handle_answer(TimePoint now, Connection& connection);
  void handle_failure(TimePoint now, Connection& connection);
  void promote_connection(TimePoint now, Connection& connection);
  void delay_challenge_after_takeover(TimePoint now);
  void remove_closed_connections();
  [[nodiscard]] bool may_compare(const Connection& other) const;
  void start_probe(TimePoint now, Connection& duplicate);
  void stop_probe();
  [[nodiscard]] bool is_recovery_unproven(TimePoint now) const;
  [[nodiscard]] bool is_active_redundant(TimePoint now) const;
  // Also kStalled if the server answers but has not committed for a while, and there are others.
  [[nodiscard]] Health get_active_health(TimePoint now) const;
  // Of the active connection, without the faults that another path to its server would share.
  [[nodiscard]] Health get_path_health(TimePoint now) const;
  [[nodiscard]] bool may_challenge(TimePoint now) const;
  [[nodiscard]] bool is_commit_overdue(TimePoint now) const;

  void apply_interface_policy(TimePoint now);
  void replace_missing_connection(TimePoint now);
  void challenge_active_connection(TimePoint now, Health health);
  void race_new_connection(TimePoint now);
  void withdraw_challengers(TimePoint now);
  void move_to_preferred_server(TimePoint now);
  void maintain_standbys(TimePoint now, bool is_busy);
  void continue_spare_handshakes(TimePoint now);
  void close_superseded_handshakes();
  void open_failover_standby(TimePoint now);
  [[nodiscard]] std::vector<InterfaceId> list_enabled_interfaces(const SocketAddress& server) const;
  void retry_multipath(TimePoint now, const std::vector<InterfaceId>& interfaces);
  void select_best_connection(TimePoint now, bool is_busy);
  void schedule_supervision(TimePoint now, bool is_busy);

  Connection& open_connection(TimePoint now, const SocketAddress& server, ConnectionRole role,
                              std::optional<std::vector<InterfaceId>> interfaces = std::nullopt,
                              mptcp::Stream* handshake_source = nullptr);
  [[nodiscard]] mptcp::InterfacePolicy make_policy(
      const std::optional<std::vector<InterfaceId>>& interfaces) const;
  [[nodiscard]] std::size_t count_connections(ConnectionRole role) const;

  ClientDriver& driver_;
  const ClientConfig& config_;
  UploadQueue& queue_;
  mptcp::StreamObserver& observer_;
  ServerList servers_;
  RewriteTracker rewrite_tracker_;
  mptcp::InterfacePolicy policy_;  // The configured one with the rewriting interfaces demoted.
  Connections connections_;
  Connection* active_ = nullptr;
  std::optional<RateProbe> probe_;
  ClientCounters counters_;
  PathTotals closed_path_totals_;
  std::string last_error_;  // Of a connection, since the last authenticated one.
  TimePoint last_message_time_;
  TimePoint next_supervision_time_;
  TimePoint last_probe_start_time_;
  TimePoint redundancy_end_time_;
  TimePoint recovery_end_time_;
  TimePoint promotion_time_;
  TimePoint next_challenge_time_;
  TimePoint next_race_time_;
  TimePoint next_standby_time_;
  TimePoint next_failover_standby_time_;
  TimePoint next_move_time_;
  TimePoint next_multipath_time_ = kNever;
  // Consecutive challengers that replaced a connection on which nothing was committed.
  std::uint32_t unproductive_takeover_count_ = 0;
  std::uint32_t multipath_attempt_count_ = 0;
  CommitTimeout commit_timeout_;
};

}  // namespace haul::upload
