// One TLS connection between servers. Messages flow only from the side that opened it.
//
// Each frame has a 32-bit length. The first holds the opener's own peer address, so that a server
// with an older map can answer; each later one holds a PeerFrame.
#pragma once

#include <deque>
#include <memory>

#include "os/runtime/event_loop.h"
#include "server/cluster/messages.h"
#include "transport/tls/credentials.h"

namespace haul::cluster_runtime {

class PeerConnection {
 public:
  struct Handlers {
    std::function<void(cluster::ServerId sender, const SocketAddress& address)> handle_address;
    std::function<void(cluster::ServerId sender, cluster::PeerFrame message)> handle_message;
  };

  // Opens a connection, which fails unless the certificate names `recipient`.
  PeerConnection(runtime::EventLoop& loop, ssl_ctx_st& tls_context, cluster::ServerId recipient,
                 const SocketAddress& address, const SocketAddress& own_address);
  // Takes an accepted socket. `handlers` must outlive the connection.
  PeerConnection(runtime::EventLoop& loop, ssl_ctx_st& tls_context, FileDescriptor socket,
                 const SocketAddress& address, const Handlers& handlers);

  // Drops the message if too much is queued.
  void queue_message(cluster::PeerFrame message);
  // Advances the handshake, then writes or reads until the socket would block.
  void transfer_data();
  // Closes the connection if its handshake or its traffic has stopped, or its peer is revoked.
  void check_health(const tls::Credentials& credentials);

  [[nodiscard]] bool is_closed() const { return !socket_.is_valid(); }
  // The receiver checks this side's certificate after the handshake has ended here, so a connection
  // counts only once it has stayed open for a while.
  [[nodiscard]] bool is_established() const {
    return identity_ && !is_closed() && loop_.get_time() - start_time_ >= 1s;
  }
  // Why it closed; empty after an idle timeout or a regular close.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_; }

 private:
  void start_tls(ssl_ctx_st& tls_context);
  bool advance_handshake();
  void write_frames();
  void fill_output();
  void read_frames();
  void handle_frame(const SharedBytes& frame);
  // Waits for the socket or closes the connection, as OpenSSL's `result` requires.
  void handle_tls_result(int result);
  void watch_events(std::uint32_t events);
  void close_connection(std::string failure);

  runtime::EventLoop& loop_;
  const TimePoint start_time_ = loop_.get_time();
  const SocketAddress address_;
  const Handlers* handlers_ = nullptr;  // Null on the sending side.
  cluster::ServerId peer_ = 0;
  FileDescriptor socket_;
  std::shared_ptr<ssl_st> tls_;
  runtime::EventLoop::Registration watch_;
  std::uint32_t watched_events_ = EPOLLIN | EPOLLOUT;
  std::optional<tls::Identity> identity_;  // Set by the handshake.
  TimePoint activity_time_;
  std::string failure_;

  std::deque<cluster::PeerFrame> queue_;
  std::size_t queued_bytes_ = 0;
  Buffer output_;
  std::size_t written_size_ = 0;

  std::array<std::uint8_t, 4> header_{};
  std::shared_ptr<std::uint8_t[]> frame_;  // NOLINT(*-avoid-c-arrays): null while in the header.
  MutableBytes unread_{header_};
  bool has_address_ = false;
};

}  // namespace haul::cluster_runtime
