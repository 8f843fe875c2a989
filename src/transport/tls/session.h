// TLS 1.3 with certificates on both sides, over one stream.
#pragma once

#include <initializer_list>
#include <memory>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/error.h"
#include "transport/mptcp/stream.h"
#include "transport/tls/context.h"
#include "transport/tls/record.h"

namespace haul::tls {

enum class FailureKind : std::uint8_t {
  kCertificate,  // Either side refused the other's certificate. Retrying does not help.
  kHandshake,    // The handshake was malformed or rewritten. Another path may work.
  kRecord,       // A received record was rewritten. The session can still write.
  kAlert,        // The peer sent a fatal alert, or broke the protocol, after the handshake.
  kTruncated,    // The stream ended without close_notify.
  kProtocol,     // The peer has another ContextOptions::protocol.
};

struct Failure {
  FailureKind kind = FailureKind::kHandshake;
  std::string message;
  // For kRecord: the record's stream offset, and the bytes received from there on: the record as
  // its header delimits it, or what has arrived if the header is invalid. At most kMaxRecordSize.
  std::uint64_t record_offset = 0;
  Buffer record_bytes;
};

// Performs no I/O and has no timer: the owner limits the time of the handshake, and watches the
// stream's own state. The owner is the stream's observer, and on each event calls process(), then
// read() until it returns 0 or the owner wants no more. Nothing else may read or write the stream,
// whose receive buffer must hold kMaxRecordSize bytes. An idle session holds about 400 bytes.
class Session {
 public:
  // A client, which requires the role kServer of its peer. Writes its ClientHello at once, and
  // resumes the context's last session with `server`. `stream` must outlive the session.
  Session(Context& context, ByteStream& stream, const SocketAddress& server);
  // A server, which requires `peer_role`. When the context's executor completes a step,
  // `observer` is called as for a stream event.
  Session(Context& context, mptcp::Stream& stream, Role peer_role, mptcp::StreamObserver& observer);
  // The same for a context without an executor.
  Session(Context& context, ByteStream& stream, Role peer_role);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Advances the handshake. Afterwards it suppresses the events within an incomplete record.
  void process();
  // Stays true after a failure. A client learns only from a later read() that the server refused
  // its certificate.
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool is_resumed() const { return is_resumed_; }
  // Precondition: is_established().
  [[nodiscard]] const Identity& get_peer() const { return peer_; }
  // Null unless the session failed. Everything before the failure was returned by read().
  [[nodiscard]] const Failure* get_failure() const { return failure_.get(); }
  // Unless this holds, the owner must reset the stream: a plaintext sender takes a FIN for success.
  [[nodiscard]] bool has_tls_peer() const {
    return is_established_ || (failure_ && (failure_->kind == FailureKind::kCertificate ||
                                            failure_->kind == FailureKind::kProtocol));
  }

  // Returns the number of authenticated bytes stored; the rest of `output` may be overwritten too.
  // Records are decrypted directly into `output` while they fit, with one spare byte. It stops
  // before a record that does not fit, unless that is the first, which then costs a copy. So a
  // short result does not mean that nothing is left; 0 does.
  std::size_t read(MutableBytes output);
  // A buffer size with which one read() takes all that has arrived, without a copy; 0 if no
  // complete record has.
  [[nodiscard]] std::size_t get_readable_size_bound() const;
  // Of the record that starts `offset` bytes into the unread input. Returns nullopt if its header
  // has not arrived, and 0 if that is invalid. The size is not authenticated.
  [[nodiscard]] std::optional<std::size_t> find_record_size(std::size_t offset = 0) const;
  // The peer sent close_notify, and everything before it was read.
  [[nodiscard]] bool has_peer_finished() const { return has_peer_finished_; }

  // 0 until is_established(). The stream's write capacity afterwards.
  [[nodiscard]] std::size_t get_write_capacity() const;
  // Takes all of the concatenation of `parts`, also beyond the capacity, and starts a new record.
  // During the handshake it is held, and a client's then leaves together with its Finished.
  void write(std::initializer_list<Bytes> parts);
  void write(Bytes data) { write({data}); }
  // Sends close_notify and closes the stream's write direction.
  void close_write();

  // A rewritten length field makes the receiver wait for bytes that were never sent. This ends that
  // wait with a kRecord failure: it writes kMaxRecordSize bytes that an intact session discards.
  // Call it when acknowledged data gets no reply.
  void write_padding();
  // The stream offset of a record that has arrived only in part, if any.
  [[nodiscard]] std::optional<std::uint64_t> get_incomplete_record_offset() const;
  // The handshake has received the start of the peer's flight, and awaits the rest.
  [[nodiscard]] bool has_incomplete_flight() const { return has_incomplete_flight_; }

 private:
  enum class ContentType : std::uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };
  struct HandshakeState;

  // session_handshake.cc
  void create_handshake(const std::optional<SocketAddress>& server, Role peer_role);
  void start_handshake_step();
  void finish_handshake_step();
  void authorize_peer(Role expected_role);
  void store_ticket(std::size_t record_size);

  // session.cc
  void update_read_threshold();
  std::size_t read_buffered_plaintext(MutableBytes output);
  std::size_t open_record(std::size_t record_size, std::uint8_t* output);
  void handle_alert(Bytes alert);
  void handle_post_handshake_messages(Bytes messages, std::size_t record_size);
  void write_record(ContentType type, std::span<const Bytes> parts, std::size_t padding_size = 0);
  void write_alert(std::uint8_t description);
  void update_write_key_if_due();
  [[nodiscard]] Buffer copy_stream_bytes(std::size_t size) const;
  void consume_stream(std::size_t size);
  void fail(Failure failure);
  void fail_record(std::size_t size, std::string_view cause);

  Context& context_;
  ByteStream& stream_;
  std::shared_ptr<HandshakeState> handshake_;  // Released after the handshake and its ticket.
  std::unique_ptr<Failure> failure_;
  Identity peer_;
  RecordCipher read_cipher_;
  RecordCipher write_cipher_;
  Buffer early_writes_;
  Buffer unread_plaintext_;  // Of a record that did not fit the caller's buffer.
  std::uint64_t read_offset_ = 0;
  std::uint32_t unread_offset_ = 0;
  bool is_established_ = false;
  bool is_resumed_ = false;
  bool has_incomplete_flight_ = false;
  bool has_peer_finished_ = false;
  bool is_write_closed_ = false;
  bool is_key_update_requested_ = false;
};

}  // namespace haul::tls
