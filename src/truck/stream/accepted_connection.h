// The listener's side of one connection of an opener's pool.
#pragma once

#include <absl/functional/function_ref.h>

#include "transport/tls/session.h"
#include "upload/protocol/payload_reader.h"
#include "upload/ranges/range_scheduler.h"

namespace haul::library {

// Answers the pool's own messages, by which it judges the connection.
class AcceptedConnection {
 public:
  using MessageHandler = absl::FunctionRef<void(const upload::ClientMessage&, Bytes payload)>;

  AcceptedConnection(TimePoint now, upload::ConnectionId id, mptcp::StreamPtr stream,
                     tls::Context& tls_context, mptcp::StreamObserver& observer);

  // Reads one TLS record or a few small ones. Returns false if none has arrived.
  bool read_messages(TimePoint now, MessageHandler handler);
  void queue_message(const upload::ServerMessage& message) { append_frame(output_, message); }
  void send_range(TimePoint now, const upload::Data& data, Bytes payload);
  // Adds a Progress message when one is due. Returns the time of the next.
  TimePoint flush_messages(TimePoint now);
  // The endpoint still delivers the queued messages after the connection is destroyed.
  void close();

  [[nodiscard]] upload::ConnectionId get_id() const { return id_; }
  [[nodiscard]] mptcp::Stream& get_stream() const { return *stream_; }
  [[nodiscard]] const std::string& get_truck() const { return tls_.get_peer().name; }
  [[nodiscard]] bool has_room() const { return tls_.get_write_capacity() > 0; }
  // Fails once nothing more will be read.
  [[nodiscard]] Expected<> check_open() const;
  // Also limits the transport's backlog.
  upload::ConnectionState update_state(TimePoint now, bool is_striped);

 private:
  upload::ConnectionId id_;
  mptcp::StreamPtr stream_;
  tls::Session tls_;
  upload::PayloadReader<upload::ClientMessage> reader_;
  Expected<> read_result_;
  Buffer output_;
  std::uint64_t reported_offset_ = 0;
  TimePoint progress_time_;  // Of the last Progress message.
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t receipted_bytes_ = 0;
  TimePoint receipt_wait_time_;  // Since when a receipt is outstanding.
};

}  // namespace haul::library
