// One TLS connection between servers, for one channel. Data flows only from the side that opened
// it.
//
// Each frame has a 32-bit length. The first holds the opener's own peer address, so that a server
// with an older map can answer; each later one holds a PeerFrame.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "os/runtime/event_loop.h"
#include "server/cluster/core/messages.h"
#include "server/cluster/io/socket_stream.h"
#include "transport/tls/session.h"

namespace haul::cluster_runtime {

class PeerConnection {
 public:
  struct Handlers {
    std::function<void(cluster::ServerId sender, const SocketAddress& address)> handle_address;
    std::function<void(cluster::ServerId sender, cluster::PeerFrame frame)> handle_frame;
    // The sender has another protocol version. The connection closes afterwards.
    std::function<void(cluster::ServerId sender, const Error& error)> handle_refusal;
    // Linux answers each read of a one-way connection with an ACK. With this, it sends one for
    // every second full segment, or after 40 ms.
    bool delays_acks = false;
  };

  // Opens a connection, which fails unless the certificate names `recipient`. It adds the size of
  // its TLS records to `sent_byte_count`, which must outlive it.
  PeerConnection(runtime::EventLoop& loop, tls::Context& tls_context, cluster::ServerId recipient,
                 const SocketAddress& address, const SocketAddress& own_address,
                 std::atomic<std::uint64_t>& sent_byte_count);
  // Takes an accepted socket. `handlers` must outlive the connection.
  PeerConnection(runtime::EventLoop& loop, tls::Context& tls_context, FileDescriptor socket,
                 const SocketAddress& address, const Handlers& handlers);

  // Returns false, and drops the frame, if the connection is closed or too much is queued.
  bool queue_frame(cluster::PeerFrame frame);
  // Writes until the socket would block, and continues by itself from there.
  void send_frames();
  // Closes the connection if its handshake or its traffic has stopped, or its peer is revoked.
  void check_health(const tls::Context& tls_context);

  [[nodiscard]] bool is_closed() const { return !socket_; }
  // The receiver checks this side's certificate after the handshake has ended here, so a connection
  // counts only once it has stayed open for a while.
  [[nodiscard]] bool is_established() const {
    return is_authenticated_ && !is_closed() && loop_.get_time() - start_time_ >= 1s;
  }
  // The last turn left input in the socket.
  [[nodiscard]] bool has_backlog() const { return backlog_time_ == loop_.get_time(); }
  // Why it closed; empty after an idle timeout or a regular close.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_; }

 private:
  struct Socket {
    template <typename Peer>
    Socket(tls::Context& tls_context, FileDescriptor descriptor, const Peer& peer)
        : stream(std::move(descriptor)), session(tls_context, stream, peer) {}

    SocketStream stream;
    tls::Session session;
    runtime::EventLoop::Registration watch;
    bool is_watching_output = true;
  };

  void watch_socket();
  void handle_events(std::uint32_t events);
  void delay_acks();
  void authenticate_peer();
  void read_frames();
  // Takes bytes of the current length or frame from the front of `input`.
  void consume_plaintext(Bytes& input);
  void report_transfer();
  void handle_frame(const SharedBytes& frame);
  void close_if_ended();
  void close_connection(std::string failure);

  runtime::EventLoop& loop_;
  const TimePoint start_time_ = loop_.get_time();
  TimePoint next_report_time_;
  const SocketAddress address_;
  const Handlers* handlers_ = nullptr;                     // Null on the sending side.
  std::atomic<std::uint64_t>* sent_byte_count_ = nullptr;  // Null on the receiving side.
  cluster::ServerId peer_ = 0;
  std::unique_ptr<Socket> socket_;
  bool is_authenticated_ = false;
  TimePoint activity_time_ = start_time_;
  TimePoint backlog_time_;
  std::string failure_;

  std::deque<cluster::PeerFrame> queue_;
  std::size_t queued_bytes_ = 0;

  std::array<std::uint8_t, 4> header_{};
  std::shared_ptr<std::uint8_t[]> frame_;  // NOLINT(*-avoid-c-arrays): null while in the header.
  MutableBytes unread_{header_};
  bool has_address_ = false;
};

}  // namespace haul::cluster_runtime
