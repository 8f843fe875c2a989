// One transport stream with optional TLS, a progress deadline and an orderly close.
#pragma once

#include <optional>

#include "base/error.h"
#include "transport/mptcp/stream.h"
#include "transport/tls/session.h"

namespace haul::library {

// Performs no I/O and reads no clock. Call process() in every turn, then the other methods.
//
// Inside TLS, each direction is a series of chunks with a 32-bit length, and an empty chunk ends
// it. A host sends close_notify only after it has also read the peer's end, so that alert is an
// authenticated receipt for every byte. An ACK is not: it may come from a proxy.
class StreamConnection final : private mptcp::StreamObserver {
 public:
  // `tls_context` is null for plaintext. `server` is set for a client, and empty for a listener.
  StreamConnection(TimePoint now, mptcp::StreamPtr stream, tls::Context* tls_context,
                   const std::optional<SocketAddress>& server, Duration progress_timeout);
  // Resets an unfinished stream, which would otherwise acknowledge bytes that nobody reads.
  ~StreamConnection() override;

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] bool is_established() const;
  // Set once nothing more can be read or delivered.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

  // Appends what has arrived to `output`, up to about `max_size` bytes.
  void read(Buffer& output, std::size_t max_size);
  [[nodiscard]] bool has_peer_finished() const;
  [[nodiscard]] std::size_t get_write_capacity() const;
  void write(Bytes data);
  void close_write();
  // Both directions have ended, and the peer has every byte. Destroying the connection then lets
  // the endpoint finish the close.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] mptcp::StreamStatus get_status() const { return stream_->get_status(); }

 private:
  void handle_stream_event(TimePoint, mptcp::Stream&) override {}
  // Each returns false if nothing has arrived.
  bool read_chunk_header();
  bool read_chunk(Buffer& output, std::size_t max_size);
  bool read_plaintext(Buffer& output);
  void track_progress(TimePoint now, const mptcp::StreamStatus& status);
  [[nodiscard]] Expected<> check_failure() const;

  mptcp::StreamPtr stream_;
  std::optional<tls::Session> session_;
  std::optional<SocketAddress> server_;
  Duration progress_timeout_;
  std::optional<TimePoint> wait_start_time_;  // Empty while nothing is expected from the peer.
  std::uint64_t progress_bytes_ = 0;
  Buffer chunk_header_;  // Incomplete.
  std::uint32_t unread_chunk_size_ = 0;
  bool has_read_last_chunk_ = false;
  bool is_probing_rapidly_ = false;
  bool is_close_requested_ = false;
  bool is_write_closed_ = false;
  bool has_unread_data_ = false;
  std::optional<Error> error_;
};

}  // namespace haul::library
