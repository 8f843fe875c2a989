// One connection to a server: its stream, TLS, framing and the messages that concern no upload.
#pragma once

#include <optional>
#include <vector>

#include "transport/mptcp/endpoint.h"
#include "transport/tls/session.h"
#include "upload/client/stall_detector.h"
#include "upload/protocol/protocol.h"

namespace haul::upload {

struct SessionFailure {
  Error error;  // kPermanent if retrying with this server does not help.
  // Not empty if bytes were altered on the way: one of these interfaces carried them.
  std::vector<InterfaceId> rewriting_interfaces;
  bool is_record_failure = false;
};

class ClientSession {
 public:
  ClientSession(TimePoint now, mptcp::Endpoint& endpoint, tls::Context& tls_context,
                const mptcp::ConnectOptions& options, mptcp::StreamObserver& observer);

  // Reads everything that has arrived and returns the replies that concern uploads.
  std::vector<UploadReply> receive_replies(TimePoint now);
  std::optional<PreferredServers> take_preferred_servers();

  // Queued until flush_messages() or send_data(), which may precede the end of the handshake.
  void queue_message(const ClientMessage& message) { append_frame(output_, message); }
  void flush_messages(TimePoint now);
  // The payload size for the next send_data(); 0 while the transport has enough.
  [[nodiscard]] std::size_t get_payload_capacity() const;
  void send_data(TimePoint now, Handle handle, std::uint64_t offset, Bytes payload);

  // Renews get_status() and the stall detector's view of the transport.
  void refresh_status(TimePoint now);
  [[nodiscard]] const mptcp::StreamStatus& get_status() const { return status_; }
  // Payload bytes per second over the working paths.
  [[nodiscard]] double get_bandwidth_estimate() const { return bandwidth_estimate_; }
  // After a stall: the interfaces that carried bytes that were acknowledged but never arrived, or
  // the header of a record whose end never arrived. Empty if the server simply fell silent.
  [[nodiscard]] std::vector<InterfaceId> find_stall_suspects() const;

  // Keeps the first failure.
  void fail(SessionFailure failure);
  [[nodiscard]] const std::optional<SessionFailure>& get_failure() const { return failure_; }
  // The server has accepted the truck.
  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  [[nodiscard]] std::optional<std::int64_t> get_server_unix_seconds(TimePoint now) const {
    if (welcome_unix_seconds_ == 0) return std::nullopt;
    return welcome_unix_seconds_ + (now - welcome_time_) / 1s;
  }
  [[nodiscard]] std::optional<TimePoint> get_last_message_time() const {
    return last_message_time_;
  }
  [[nodiscard]] const SocketAddress& get_server() const { return server_; }
  [[nodiscard]] mptcp::Stream& get_stream() const { return *stream_; }
  [[nodiscard]] StallDetector& get_stall_detector() { return stall_detector_; }
  [[nodiscard]] const StallDetector& get_stall_detector() const { return stall_detector_; }

 private:
  void advance_handshake(TimePoint now);
  void handle_message(TimePoint now, ServerMessage message, std::vector<UploadReply>& replies);
  void handle_progress(TimePoint now, const Progress& progress);
  void handle_record_failure(const RecordFailure& evidence);
  void check_tls_failure();
  void check_stream_failure();
  // The interfaces that sent payload: the suspects when there is no better evidence.
  [[nodiscard]] std::vector<InterfaceId> find_used_interfaces() const;

  SocketAddress server_;
  mptcp::StreamPtr stream_;
  tls::Session tls_;
  FrameReader<ServerMessage> frame_reader_;
  Buffer output_;
  StallDetector stall_detector_;
  mptcp::StreamStatus status_;
  double bandwidth_estimate_ = 0;
  std::uint64_t payload_bytes_ = 0;
  std::optional<PreferredServers> preferred_servers_;
  std::optional<SessionFailure> failure_;
  std::optional<TimePoint> last_message_time_;
  TimePoint welcome_time_;
  std::int64_t welcome_unix_seconds_ = 0;
  int handshake_step_count_ = 0;
  bool is_authenticated_ = false;
};

}  // namespace haul::upload
