// A pool's connections to one server: one multipath connection, and a plain TCP connection on each
// link that it does not carry. See docs/upload-protocol.md and journal/striping.md.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "upload/client/connection.h"
#include "upload/client/path_totals.h"
#include "upload/client/pool_config.h"

namespace haul::upload {

// What the connections of one pool share.
struct ConnectionContext {
  mptcp::Endpoint& endpoint;
  RandomSource& random;
  mptcp::StreamObserver& observer;
  PoolConfig config;
  PoolCounters counters;
  PathTotals closed_path_totals;
  std::string last_error;
  Duration probe_interval = 1s;
  std::size_t server_count = 0;        // That the pool tries at once if none answers.
  bool is_idle = false;                // And PoolConfig::backs_off_while_idle is set.
  bool is_overloaded = false;          // The current server is.
  bool needs_every_link = true;        // While it is busy.
  bool has_overtaking_upload = false;  // A pending upload is more urgent than another.
  // Since when the server has not opened that upload, or kNever.
  TimePoint overtaking_open_time = kNever;
  bool has_authenticated_server = false;  // At any time.

  // The pool then tries one link and one further server at a time, with growing delays.
  [[nodiscard]] bool is_backing_off() const { return is_idle || is_overloaded; }
};

class ServerConnections {
 public:
  // How long a handshake may wait in a server's queue before another is started beside it.
  static constexpr Duration kQueuedHandshakeTimeout = 5s;

  struct Member {
    std::unique_ptr<Connection> connection;
    std::optional<InterfaceId> link_id;  // Unset for the multipath connection.
    // Since when an overtaking upload has been behind too many written bytes, or kNever.
    TimePoint backlog_time = kNever;
  };

  // `context` must outlive this object. Destruction aborts the connections.
  ServerConnections(TimePoint now, ConnectionContext& context, const SocketAddress& server);
  ~ServerConnections();

  // Opens and closes connections. Unless `is_busy`, one that works is enough.
  // `is_current` is false for a server that the pool only tries.
  void supervise_connections(TimePoint now, bool is_busy, bool is_current);
  // When supervise_connections() is next due while nothing is sent and nothing arrives.
  [[nodiscard]] TimePoint get_idle_deadline() const;

  [[nodiscard]] const SocketAddress& get_server() const { return server_; }
  [[nodiscard]] PoolId get_pool_id() const { return pool_id_; }
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  // The server has ended the session, or no link reaches it.
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  // A connection has worked for a while.
  [[nodiscard]] bool has_worked() const { return has_worked_; }
  // The server has authenticated, and is not silent.
  [[nodiscard]] bool is_answering(TimePoint now) const;
  [[nodiscard]] bool is_welcomed() const;
  // The server's segments say so. A further connection to it would only add to its load.
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return now < get_overload_end_time(); }
  // On that link, or on any, a queue delays the answers, so their absence is no sign of a failure.
  [[nodiscard]] bool expects_late_answers(TimePoint now,
                                          std::optional<InterfaceId> link_id = {}) const;
  // A connection is welcomed, and has neither failed nor stalled.
  [[nodiscard]] bool is_working(TimePoint now) const;
  // The first handshake is advancing, or has waited in the server's queue for less than `timeout`.
  [[nodiscard]] bool is_starting(TimePoint now, Duration timeout) const;
  [[nodiscard]] bool has_spare_streams() const { return spare_expiry_time_ != kNever; }
  // Sets every field but the byte totals. Returns the connection that carries the link, or null.
  const Connection* describe_link(TimePoint now, LinkStatus& status) const;

 private:
  struct Link {
    InterfaceId id = 0;
    IpAddress address;
    TimePoint join_change_time;
    bool is_joined = false;             // The multipath connection has a working subflow on it.
    TimePoint attempt_time;             // Of its last plain connection.
    std::uint32_t attempt_count = 0;    // Since one has worked.
    TimePoint covered_time;             // When it last had a connection that was not stalled.
    TimePoint isolation_end_time;       // It has altered bytes, so it may not join until then.
    std::optional<Error> error;         // Of its last connection, until another has worked.
    bool has_failed_handshake = false;  // That connection was never welcomed.
    bool strips_options = false;        // A multipath connection fell back on it.
    Duration min_rtt{};                 // 0 if unknown.
    bool is_long = false;  // A replacement would be too late, so it always has a plain connection.
    // A plain handshake beside the multipath race, in case the link needs its own connection.
    mptcp::StreamPtr spare_stream;

    [[nodiscard]] bool may_race(TimePoint now) const {
      return !strips_options && now >= isolation_end_time;
    }
  };

  // Only a connection on another link can help.
  [[nodiscard]] bool is_stalled(TimePoint time) const;
  // The other connections suffice, and one on `link` would still be in time if they failed.
  [[nodiscard]] bool can_defer_link(TimePoint now, const Link& link) const;
  [[nodiscard]] TimePoint get_overload_end_time() const;
  void update_links(TimePoint now);
  // 0 if unknown.
  [[nodiscard]] Duration find_min_rtt(const Link& link) const;
  void update_member(TimePoint now, Member& member);
  void handle_failure(TimePoint now, const Member& member);
  void delay_multipath(TimePoint now);
  [[nodiscard]] bool has_racing_link(TimePoint now) const;
  void check_reachability();
  // Another connection makes this one unnecessary.
  [[nodiscard]] bool is_superseded(TimePoint now, const Member& member) const;
  // Its backlog delays an urgent upload, and another connection works on one of its links.
  [[nodiscard]] bool is_overtaken(TimePoint now, const Member& member) const;
  void close_superseded_connections(TimePoint now);
  void open_multipath_connection(TimePoint now, bool is_busy);
  [[nodiscard]] bool has_working_plain_connection(TimePoint now, const Link& link) const;
  // The connection carries the link, or is expected to soon.
  [[nodiscard]] bool covers_link(TimePoint now, const Member& member, const Link& link) const;
  // Every connection is silent, and the link's handshakes leave no time to wait for a stall.
  [[nodiscard]] bool needs_immediate_replacement(const Link& link) const;
  // Until then, a stalled connection is not replaced on the link.
  [[nodiscard]] TimePoint get_handshake_deadline(TimePoint now, const Member& member,
                                                 const Link& link) const;
  // The plain connection of a long link carries only what its subflow fails to deliver.
  [[nodiscard]] bool is_redundant(TimePoint now, const Member& member) const;
  void open_plain_connection(TimePoint now, Link& link);

  void open_connection(TimePoint now, std::optional<InterfaceId> link_id);
  [[nodiscard]] mptcp::ConnectOptions make_options(TimePoint now,
                                                   std::optional<InterfaceId> link_id) const;
  void close_connection(std::size_t index);
  [[nodiscard]] mptcp::InterfacePolicy make_policy(TimePoint now,
                                                   std::optional<InterfaceId> link_id,
                                                   bool is_connecting) const;
  [[nodiscard]] Connection* find_multipath_connection() const;
  Link* find_link(std::optional<InterfaceId> id);
  [[nodiscard]] const Link* find_link(std::optional<InterfaceId> id) const;

  ConnectionContext& context_;
  SocketAddress server_;
  PoolId pool_id_;
  std::vector<Member> members_;  // Oldest first.
  std::vector<Link> links_;      // The enabled interfaces of the server's address family.
  std::vector<ConnectionId> abandoned_ids_;  // The server has not been told of them.
  TimePoint start_time_;
  TimePoint welcome_time_ = TimePoint::min();  // The last.
  TimePoint multipath_time_;                   // No multipath connection is opened before.
  TimePoint spare_expiry_time_ = kNever;
  std::uint32_t multipath_failure_count_ = 0;
  std::optional<Error> failure_;
  bool has_worked_ = false;
  bool is_current_ = false;
};

}  // namespace haul::upload
