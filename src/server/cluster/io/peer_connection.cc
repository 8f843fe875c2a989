#include "server/cluster/io/peer_connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "os/runtime/socket.h"

namespace haul::cluster_runtime {
namespace {

constexpr std::size_t kMaxQueuedBytes = 128 * kMebibyte;
constexpr std::size_t kBatchSize = 128 * kKibibyte;
// One connection's share of a turn of the event loop.
constexpr std::size_t kMaxTransferSize = 2 * kMebibyte;
constexpr Duration kHandshakeTimeout = 3s;
// The sender closes first, so no message is lost to an idle timeout.
constexpr Duration kSenderIdleTimeout = 60s;
constexpr Duration kReceiverIdleTimeout = 120s;
// A new connection recovers from a partition sooner than TCP's retransmission backoff.
constexpr unsigned kUnacknowledgedTimeoutMilliseconds = 3000;

void append_record(Buffer& output, const std::function<void()>& append_content) {
  const std::size_t start = output.size();
  output.resize(start + 4);
  append_content();
  store_big_endian(&output[start], static_cast<std::uint32_t>(output.size() - start - 4));
}

std::string describe_tls_failure(const SSL& tls, int error_number) {
  if (const long result = SSL_get_verify_result(&tls); result != X509_V_OK) {
    return X509_verify_cert_error_string(result);
  }
  if (const char* reason = ERR_reason_error_string(ERR_peek_error())) return reason;
  return std::generic_category().message(error_number);
}

}  // namespace

PeerConnection::PeerConnection(runtime::EventLoop& loop, ssl_ctx_st& tls_context,
                               cluster::ServerId recipient, const SocketAddress& address,
                               const SocketAddress& own_address)
    : loop_(loop), address_(address), peer_(recipient), activity_time_(loop.get_time()) {
  auto socket = runtime::open_socket(runtime::get_address_family(address.ip), SOCK_STREAM);
  if (!socket) {
    failure_ = socket.error().message;
    return;
  }
  socket_ = std::move(*socket);
  runtime::set_socket_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT,
                             kUnacknowledgedTimeoutMilliseconds);
  const runtime::NativeAddress native = runtime::to_native_address(address);
  if (::connect(socket_.get(), &native.generic, native.get_size()) != 0 && errno != EINPROGRESS) {
    close_connection(std::generic_category().message(errno));
    return;
  }
  append_record(output_, [&] { Encoder(output_).write(own_address); });
  start_tls(tls_context);
}

PeerConnection::PeerConnection(runtime::EventLoop& loop, ssl_ctx_st& tls_context,
                               FileDescriptor socket, const SocketAddress& address,
                               const Handlers& handlers)
    : loop_(loop),
      address_(address),
      handlers_(&handlers),
      socket_(std::move(socket)),
      activity_time_(loop.get_time()) {
  start_tls(tls_context);
}

void PeerConnection::start_tls(ssl_ctx_st& tls_context) {
  runtime::set_socket_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  tls_.reset(SSL_new(&tls_context), SSL_free);
  HAUL_CHECK(tls_);
  SSL_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  HAUL_CHECK(SSL_set_fd(tls_.get(), socket_.get()) == 1);
  // One system call then moves several records.
  if (handlers_ != nullptr) {
    SSL_set_accept_state(tls_.get());
    SSL_set_read_ahead(tls_.get(), 1);
    SSL_set_default_read_buffer_len(tls_.get(), kBatchSize);
  } else {
    SSL_set_connect_state(tls_.get());
    BIO* buffer = BIO_new(BIO_f_buffer());
    HAUL_CHECK(buffer != nullptr && BIO_set_write_buffer_size(buffer, kBatchSize) == 1);
    SSL_set0_wbio(tls_.get(), BIO_push(buffer, BIO_new_socket(socket_.get(), BIO_NOCLOSE)));
  }
  watch_ = loop_.watch_descriptor(socket_.get(), watched_events_,
                                  [this](std::uint32_t) { transfer_data(); });
}

void PeerConnection::queue_message(cluster::PeerFrame message) {
  if (is_closed() || queued_bytes_ >= kMaxQueuedBytes) return;
  queued_bytes_ += estimate_size(message);
  queue_.push_back(std::move(message));
  if (identity_) watch_events(EPOLLIN | EPOLLOUT);
}

void PeerConnection::transfer_data() {
  ERR_clear_error();
  if (is_closed() || (!identity_ && !advance_handshake())) return;
  if (handlers_ != nullptr) {
    read_frames();
  } else {
    write_frames();
  }
}

bool PeerConnection::advance_handshake() {
  if (const int result = SSL_do_handshake(tls_.get()); result != 1) {
    handle_tls_result(result);
    return false;
  }
  Expected<tls::Identity> identity = tls::get_peer_identity(*tls_);
  if (!identity) {
    close_connection(identity.error().message);
    return false;
  }
  const cluster::ServerId peer = cluster::compute_server_id(identity->name);
  if (handlers_ == nullptr && peer != peer_) {
    close_connection(fmt::format("the certificate names another server, {:?}", identity->name));
    return false;
  }
  peer_ = peer;
  identity_ = std::move(*identity);
  return true;
}

void PeerConnection::write_frames() {
  for (std::size_t total_size = 0; total_size < kMaxTransferSize;) {
    if (written_size_ == output_.size()) fill_output();
    if (output_.empty()) break;
    const std::size_t size = output_.size() - written_size_;
    const int result = SSL_write(tls_.get(), &output_[written_size_], static_cast<int>(size));
    if (result <= 0) {
      handle_tls_result(result);
      return;
    }
    written_size_ += static_cast<std::size_t>(result);
    total_size += static_cast<std::size_t>(result);
    activity_time_ = loop_.get_time();
  }
  const bool is_flushed = BIO_flush(SSL_get_wbio(tls_.get())) == 1;
  // The receiver sends no data, so this only notices an alert or a close.
  std::uint8_t byte = 0;
  const int result = SSL_read(tls_.get(), &byte, 1);
  if (SSL_get_error(tls_.get(), result) != SSL_ERROR_WANT_READ) {
    handle_tls_result(result);
    return;
  }
  const bool has_output = !is_flushed || !queue_.empty() || written_size_ < output_.size();
  watch_events(has_output ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void PeerConnection::fill_output() {
  written_size_ = 0;
  output_.clear();
  if (queue_.empty() && output_.capacity() > 4 * kBatchSize) output_.shrink_to_fit();
  while (!queue_.empty() && output_.size() < kBatchSize) {
    const std::size_t size = estimate_size(queue_.front());
    if (size > kBatchSize) output_.reserve(output_.size() + size + kBatchSize);
    append_record(output_, [&] { append_peer_frame(output_, queue_.front()); });
    queued_bytes_ -= size;
    queue_.pop_front();
  }
}

void PeerConnection::read_frames() {
  std::size_t total_size = 0;
  while (!is_closed() && (total_size < kMaxTransferSize || SSL_has_pending(tls_.get()) == 1)) {
    const int result = SSL_read(tls_.get(), unread_.data(), static_cast<int>(unread_.size()));
    if (result <= 0) {
      handle_tls_result(result);
      return;
    }
    activity_time_ = loop_.get_time();
    total_size += static_cast<std::size_t>(result);
    unread_ = unread_.subspan(static_cast<std::size_t>(result));
    if (!unread_.empty()) continue;
    const std::size_t frame_size = load_big_endian<std::uint32_t>(header_.data());
    if (frame_) {
      const Bytes view(frame_.get(), frame_size);
      unread_ = header_;
      handle_frame({std::exchange(frame_, nullptr), view});
    } else if (frame_size == 0 || frame_size > cluster::kMaxEncodedFrameSize) {
      close_connection(fmt::format("frame_size={} is not from 1 to {}", frame_size,
                                   cluster::kMaxEncodedFrameSize));
    } else {
      frame_.reset(new std::uint8_t[frame_size]);
      unread_ = {frame_.get(), frame_size};
    }
  }
}

void PeerConnection::handle_frame(const SharedBytes& frame) {
  if (std::exchange(has_address_, true)) {
    Expected<cluster::PeerFrame> message = cluster::decode_peer_frame(frame);
    if (message) {
      handlers_->handle_message(peer_, std::move(*message));
    } else {
      close_connection(message.error().message);
    }
  } else if (std::optional<SocketAddress> address = decode<SocketAddress>(frame)) {
    if (address->ip.is_unspecified()) address->ip = address_.ip;
    handlers_->handle_address(peer_, *address);
  } else {
    close_connection("the first frame is not an address");
  }
}

void PeerConnection::handle_tls_result(int result) {
  const int error_number = errno;
  switch (SSL_get_error(tls_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      watch_events(EPOLLIN);
      break;
    case SSL_ERROR_WANT_WRITE:
      watch_events(EPOLLOUT);
      break;
    case SSL_ERROR_NONE:
      close_connection("the receiving side sent data");
      break;
    case SSL_ERROR_ZERO_RETURN:
      close_connection(handlers_ != nullptr ? "" : "closed by the peer");
      break;
    default:
      close_connection(describe_tls_failure(*tls_, error_number));
  }
}

void PeerConnection::watch_events(std::uint32_t events) {
  if (std::exchange(watched_events_, events) != events) {
    loop_.set_watched_events(socket_.get(), events);
  }
}

void PeerConnection::check_health(const tls::Credentials& credentials) {
  if (is_closed()) return;
  const Duration idle_time = loop_.get_time() - activity_time_;
  if (!identity_) {
    if (idle_time >= kHandshakeTimeout) close_connection("the handshake timed out");
  } else if (const Expected<> trust = credentials.check_peer(*identity_, tls::read_system_clock());
             !trust) {
    close_connection(trust.error().message);
  } else if (idle_time >= (handlers_ != nullptr ? kReceiverIdleTimeout : kSenderIdleTimeout)) {
    close_connection("");
  }
}

void PeerConnection::close_connection(std::string failure) {
  failure_ = std::move(failure);
  activity_time_ = loop_.get_time();
  watch_.reset();
  tls_.reset();
  socket_.reset();
  queue_.clear();
  output_ = {};
}

}  // namespace haul::cluster_runtime
