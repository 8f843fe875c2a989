// Keeps every link connected to one server, and moves all of them to another when that fails.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "upload/client/server_connections.h"
#include "upload/client/server_delay_limit.h"
#include "upload/client/server_list.h"

namespace haul::upload {

// Knows nothing of what its connections carry. Performs no I/O and reads no clock. On each stream
// event, and at get_next_deadline(), call receive_messages(), supervise_connections(), whatever
// writes, and flush_messages().
class ConnectionPool {
 public:
  // The longest time between two turns while a pool of several connections is busy.
  static constexpr Duration kTickInterval = 50ms;

  // The references must outlive the pool.
  ConnectionPool(mptcp::Endpoint& endpoint, RandomSource& random, mptcp::StreamObserver& observer,
                 PoolConfig config);

  void set_servers(const std::vector<SocketAddress>& addresses);
  // The servers that the pool prefers, until one names others.
  void set_learned_servers(std::vector<SocketAddress> addresses) {
    servers_.set_preferred_servers({.addresses = std::move(addresses)});
  }
  [[nodiscard]] std::vector<SocketAddress> get_learned_servers() const {
    return servers_.list_preferred_servers();
  }
  [[nodiscard]] const mptcp::InterfacePolicy& get_interface_policy() const {
    return context_.config.interface_policy;
  }
  void set_interface_policy(mptcp::InterfacePolicy policy);
  // The time between SYNs on a link that does not work.
  void set_probe_interval(Duration interval) { context_.probe_interval = interval; }
  // A pending upload is more urgent than another, whose written bytes may delay it.
  void set_overtaking_upload(TimePoint now, bool has_upload, bool is_opened);
  // Unless `needs_every_link`, a short link that cannot join gets its connection only once the
  // others fail.
  void set_link_demand(bool needs_every_link) { context_.needs_every_link = needs_every_link; }

  std::vector<ReceivedMessage> receive_messages(TimePoint now);
  // Opens and closes connections. Unless `is_busy`, one that works is enough.
  void supervise_connections(TimePoint now, bool is_busy);
  void flush_messages(TimePoint now);
  void close_connections();
  // The server answers, but has not done its work for `delay`. The pool may then try another.
  void report_server_delay(TimePoint now, Duration delay);
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }

  // The authenticated connections to the current server, until the next supervise_connections().
  [[nodiscard]] const std::vector<Connection*>& get_connections() const { return connections_; }
  [[nodiscard]] Connection* find_connection(ConnectionId id) const;
  // Changes when the server's state of this pool is lost for certain, as with another server.
  [[nodiscard]] PoolId get_pool_id() const;
  [[nodiscard]] SocketAddress get_server() const;
  [[nodiscard]] std::size_t get_server_count() const { return servers_.get_server_count(); }
  [[nodiscard]] bool is_welcomed() const;
  // A connection is welcomed, and has neither failed nor stalled.
  [[nodiscard]] bool is_working(TimePoint now) const;
  [[nodiscard]] TimePoint get_last_message_time() const { return last_message_time_; }
  // Once after each attempt that left every server with a permanent error.
  std::optional<Error> take_refusal() { return std::exchange(refusal_, std::nullopt); }

  [[nodiscard]] const PoolCounters& get_counters() const { return context_.counters; }
  [[nodiscard]] PoolStatus get_status(TimePoint now, const RangeScheduler& scheduler) const;
  // Why no connection works; empty if one does.
  [[nodiscard]] std::string describe_stall(TimePoint now) const;

 private:
  enum class MoveCause : std::uint8_t { kNone, kNotPreferred, kRedirected, kDelay };

  template <typename Visitor>
  void visit_connections(const Visitor& visitor) const;
  void abandon_overloaded_servers(TimePoint now);
  void remove_failed_servers(TimePoint now);
  void start_move(TimePoint now, MoveCause cause);
  void select_current_server(TimePoint now);
  void try_next_server(TimePoint now, bool is_busy);
  void schedule_supervision(TimePoint now);

  ConnectionContext context_;
  ServerList servers_;
  // The current server, and then those that are tried because it fails.
  std::vector<std::unique_ptr<ServerConnections>> attempts_;
  std::vector<Connection*> connections_;
  ServerDelayLimit delay_limit_;
  MoveCause move_cause_ = MoveCause::kNone;
  TimePoint move_time_ = TimePoint::min();  // The start of the last move.
  TimePoint last_message_time_ = TimePoint::min();
  std::uint32_t unanswered_attempt_count_ = 0;
  TimePoint next_attempt_time_;  // While it backs off, no server is tried before.
  TimePoint deadline_ = kNever;
  std::optional<Error> refusal_;
  bool is_busy_ = false;
};

}  // namespace haul::upload
