// One connection to a server: its stream, TLS and framing, and whether it still carries bytes.
#pragma once

#include <optional>
#include <vector>

#include "transport/mptcp/endpoint.h"
#include "transport/tls/session.h"
#include "upload/protocol/payload_reader.h"
#include "upload/ranges/range_scheduler.h"

namespace haul::upload {

struct ConnectionFailure {
  enum class Kind : std::uint8_t {
    kTransport,  // The server or the path ended it.
    kRewrite,    // A path altered its bytes.
    kServer,     // The authenticated server ended it, so no other path would do better.
  };

  Kind kind = Kind::kTransport;
  Error error;  // Permanent if either side refused the other.
};

// Something that the connection does not handle itself.
struct ReceivedMessage {
  ConnectionId connection_id = 0;
  ServerMessage body;
  Buffer payload;  // Of Data.
};

// Tells `endpoint` the further addresses of each server.
void set_server_aliases(mptcp::Endpoint& endpoint, const PreferredServers& servers);

// The unsent bytes that a connection may hold while others could send them instead.
std::uint32_t compute_striped_backlog(const mptcp::StreamStatus& status);

//   connecting -> TLS handshake -> authenticated (the server is) -> welcomed (the truck is too)
class Connection {
 public:
  // With one round trip, the time without an authenticated answer after which it is stalled.
  static constexpr Duration kStallTimeout = 600ms;

  Connection(TimePoint now, ConnectionId id, mptcp::Endpoint& endpoint, tls::Context& tls_context,
             const mptcp::ConnectOptions& options, PoolId pool_id, mptcp::StreamObserver& observer,
             mptcp::StreamPtr suspended_stream = nullptr);

  // Reads everything that has arrived, and renews get_status().
  void receive_messages(TimePoint now, std::vector<ReceivedMessage>& messages);

  // Queued until flush_messages() or send_range(), which may precede the end of the handshake.
  void queue_message(const ClientMessage& message) { append_frame(output_, message); }
  void flush_messages(TimePoint now);
  void send_range(TimePoint now, const Data& data, Bytes payload);
  // TCP cannot take bytes back, so it gets few in advance unless they are the last ones and no
  // other connection could send them.
  void limit_backlog(bool is_short);
  [[nodiscard]] std::uint64_t compute_full_backlog() const;
  // A connection that must first send many bytes that the server no longer needs becomes stalled.
  // One whose ranges arrive does not, although its own replies may be lost.
  void update_progress(TimePoint now, const RangeScheduler& scheduler);
  [[nodiscard]] bool has_room() const { return !failure_ && tls_.get_write_capacity() > 0; }

  void set_interface_policy(mptcp::InterfacePolicy policy);
  void set_probe_interval(Duration interval);
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  // Keeps the first failure.
  void fail(ConnectionFailure::Kind kind, const Error& error);

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] mptcp::Stream& get_stream() const { return *stream_; }
  [[nodiscard]] const mptcp::StreamStatus& get_status() const { return status_; }
  // Null if the connection has never had that interface.
  [[nodiscard]] const mptcp::PathStatus* find_path(InterfaceId id) const;
  [[nodiscard]] mptcp::PathState get_path_state(InterfaceId id) const;
  [[nodiscard]] const mptcp::InterfacePolicy& get_interface_policy() const { return policy_; }
  [[nodiscard]] const std::optional<ConnectionFailure>& get_failure() const { return failure_; }
  [[nodiscard]] ConnectionState get_state(TimePoint now) const;
  [[nodiscard]] TimePoint get_welcome_time() const { return welcome_time_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] std::optional<std::int64_t> get_server_unix_seconds(TimePoint now) const;

  [[nodiscard]] bool is_connecting() const { return handshake_step_count_ == 0; }
  [[nodiscard]] bool is_authenticated() const { return tls_.is_established(); }
  [[nodiscard]] bool is_welcomed() const { return welcome_time_ != kNever; }
  [[nodiscard]] bool is_obstructed() const { return obstruction_time_ != kNever; }
  [[nodiscard]] bool has_path() const { return path_time_ == kNever; }
  [[nodiscard]] bool is_blocked() const { return progress_.is_blocked; }
  [[nodiscard]] TimePoint get_blocked_time() const { return blocked_time_; }
  [[nodiscard]] std::uint64_t get_unreceipted_bytes() const { return unreceipted_bytes_; }
  // Of the last Admission message.
  [[nodiscard]] std::optional<std::uint32_t> get_min_priority() const { return min_priority_; }
  [[nodiscard]] bool has_unconfirmed_bytes() const { return advance_time_ != kNever; }
  // The peer has acknowledged the handshake without finishing it, as an overloaded server does.
  [[nodiscard]] bool is_handshake_queued() const;

  // From then on the connection is stalled, unless the server answers before; may be kNever.
  [[nodiscard]] TimePoint get_stall_time() const;
  [[nodiscard]] bool is_stalled(TimePoint now) const { return now >= get_stall_time(); }
  // A stall that justifies a new connection. On a slow link the handshakes take long, and would
  // themselves stall the connection that they compete with.
  [[nodiscard]] bool needs_replacement(TimePoint now) const {
    return is_stalled(now - replacement_cost_);
  }
  // Such a stall in which not even the server's messages arrive.
  [[nodiscard]] bool is_silent(TimePoint now) const;
  // How long it has been welcomed and not stalled.
  [[nodiscard]] Duration get_working_duration(TimePoint now) const { return now - working_time_; }
  [[nodiscard]] TimePoint get_last_message_time() const { return message_time_; }

 private:
  void refresh_status(TimePoint now);
  void handle_message(TimePoint now, ServerMessage message, std::vector<ReceivedMessage>& messages);
  void handle_progress(TimePoint now, const Progress& progress);
  void end_bulk();
  void record_write(TimePoint now);
  void check_certificate(TimePoint now);
  void check_tls_failure();
  void check_stream_failure();

  ConnectionId id_;
  SocketAddress server_;
  mptcp::InterfacePolicy policy_;
  mptcp::StreamPtr stream_;
  tls::Session tls_;
  const tls::Context& tls_context_;
  TimePoint certificate_check_time_;  // Of the next one.
  PayloadReader<ServerMessage> reader_;
  Buffer output_;
  mptcp::StreamStatus status_;
  Progress progress_;  // The last.
  std::optional<ConnectionFailure> failure_;
  std::optional<std::uint32_t> min_priority_;
  Duration rtt_{};  // The lowest among the working paths.
  Duration probe_interval_{};
  Duration replacement_cost_{};  // A moving average of the time that kReplacementSize bytes take.
  TimePoint start_time_;
  TimePoint working_time_;
  TimePoint blocked_time_;  // The last time at which the server did not read ranges.
  TimePoint message_time_ = TimePoint::min();
  TimePoint welcome_time_ = kNever;
  // Since when it has waited for each of these, or kNever.
  TimePoint advance_time_ = kNever;      // A confirmation of more bytes.
  TimePoint answer_time_ = kNever;       // Any message.
  TimePoint path_time_ = kNever;         // A working path.
  TimePoint range_time_ = kNever;        // The delivery of a whole range.
  TimePoint obstruction_time_ = kNever;  // The end of its obsolete bytes.
  std::uint64_t unreceipted_bytes_ = 0;  // Of ranges.
  std::int64_t welcome_unix_seconds_ = 0;
  int handshake_step_count_ = 0;
  bool is_draining_ = false;
  bool is_bulk_ = false;  // Of the last record.
};

}  // namespace haul::upload
