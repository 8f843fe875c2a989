#include "server/cluster/io/peer_connection.h"

#include <netinet/tcp.h>

#include "os/runtime/socket.h"

namespace haul::cluster_runtime {
namespace {

constexpr std::size_t kMaxQueuedBytes = 128 * kMebibyte;
// One connection's share of a turn of the event loop.
constexpr int kMaxTransferCount = 4;
constexpr Duration kHandshakeTimeout = 3s;
// Only replies reach this size; frames with appended chunks are smaller.
constexpr std::size_t kMinReportedFrameSize = 256 * kKibibyte;
constexpr Duration kTransferReportInterval = 200ms;
// The sender closes first, so no frame is lost to an idle timeout.
constexpr Duration kSenderIdleTimeout = 5min;
constexpr Duration kReceiverIdleTimeout = 6min;
// A new connection recovers from a partition sooner than TCP's retransmission backoff.
constexpr unsigned kUnacknowledgedTimeoutMilliseconds = 3000;

void write_frame(tls::Session& session, Bytes content) {
  std::array<std::uint8_t, 4> header;
  store_big_endian(header.data(), static_cast<std::uint32_t>(content.size()));
  session.write({header, content});
}

}  // namespace

PeerConnection::PeerConnection(runtime::EventLoop& loop, tls::Context& tls_context,
                               cluster::ServerId recipient, const SocketAddress& address,
                               const SocketAddress& own_address,
                               std::atomic<std::uint64_t>& sent_byte_count)
    : loop_(loop), address_(address), sent_byte_count_(&sent_byte_count), peer_(recipient) {
  auto socket = runtime::open_socket(runtime::get_address_family(address.ip), SOCK_STREAM);
  if (!socket) {
    failure_ = socket.error().message;
    return;
  }
  runtime::set_socket_option(*socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
                             kUnacknowledgedTimeoutMilliseconds);
  const runtime::NativeAddress native = runtime::to_native_address(address);
  if (::connect(socket->get(), &native.generic, native.get_size()) != 0 && errno != EINPROGRESS) {
    failure_ = std::generic_category().message(errno);
    return;
  }
  socket_ = std::make_unique<Socket>(tls_context, std::move(*socket), address);
  write_frame(socket_->session, encode(own_address));
  watch_socket();
}

PeerConnection::PeerConnection(runtime::EventLoop& loop, tls::Context& tls_context,
                               FileDescriptor socket, const SocketAddress& address,
                               const Handlers& handlers)
    : loop_(loop),
      address_(address),
      handlers_(&handlers),
      socket_(std::make_unique<Socket>(tls_context, std::move(socket), tls::Role::kServer)) {
  watch_socket();
}

void PeerConnection::watch_socket() {
  const int descriptor = socket_->stream.get_descriptor();
  const int is_enabled = 1;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  socket_->watch = loop_.watch_descriptor(descriptor, EPOLLIN | EPOLLOUT,
                                          [this](std::uint32_t events) { handle_events(events); });
}

bool PeerConnection::queue_frame(cluster::PeerFrame frame) {
  if (is_closed() || queued_bytes_ >= kMaxQueuedBytes) return false;
  queued_bytes_ += estimate_size(frame);
  queue_.push_back(std::move(frame));
  return true;
}

void PeerConnection::handle_events(std::uint32_t events) {
  bool has_input = events != EPOLLOUT;
  if (has_input && handlers_ != nullptr && handlers_->delays_acks) delay_acks();
  for (int count = 0; has_input && count < kMaxTransferCount && !is_closed(); ++count) {
    has_input = socket_->stream.receive_bytes();
    if (!is_authenticated_) authenticate_peer();
    if (is_authenticated_) read_frames();
  }
  if (has_input) backlog_time_ = loop_.get_time();
  send_frames();
}

// The kernel resets the option whenever its timer sends an ACK.
void PeerConnection::delay_acks() {
  if (is_closed() || !is_authenticated_) return;
  const int is_enabled = 0;
  ::setsockopt(socket_->stream.get_descriptor(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled,
               sizeof(is_enabled));
}

void PeerConnection::authenticate_peer() {
  tls::Session& session = socket_->session;
  session.process();
  if (!session.is_established() || session.get_failure() != nullptr) return;
  const cluster::ServerId peer = cluster::compute_server_id(session.get_peer().name);
  if (handlers_ == nullptr && peer != peer_) {
    return close_connection(
        fmt::format("the certificate names another server, {:?}", session.get_peer().name));
  }
  peer_ = peer;
  is_authenticated_ = true;
}

void PeerConnection::send_frames() {
  if (is_closed()) return;
  thread_local Buffer encoded;
  SocketStream& stream = socket_->stream;
  const auto has_frames = [&] { return is_authenticated_ && !queue_.empty(); };
  for (int count = 0; count < kMaxTransferCount; ++count) {
    for (; has_frames() && stream.get_write_capacity() > 0; queue_.pop_front()) {
      encoded.clear();
      append_peer_frame(encoded, queue_.front());
      write_frame(socket_->session, encoded);
      queued_bytes_ -= estimate_size(queue_.front());
      activity_time_ = loop_.get_time();
    }
    stream.send_bytes(/*has_more=*/has_frames());
    if (stream.has_unsent_bytes() || !has_frames()) break;
  }
  if (sent_byte_count_ != nullptr) *sent_byte_count_ += stream.take_sent_byte_count();
  const bool has_output = stream.has_unsent_bytes() || has_frames();
  if (std::exchange(socket_->is_watching_output, has_output) != has_output) {
    loop_.set_watched_events(stream.get_descriptor(), has_output ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
  close_if_ended();
}

// The opener reads too, for the session's ticket and alerts.
void PeerConnection::read_frames() {
  // AES-GCM writes to cold memory more slowly than it decrypts to the cache and copies from there.
  std::array<std::uint8_t, tls::kMaxRecordSize> plaintext;
  for (Bytes input; !is_closed(); consume_plaintext(input)) {
    if (input.empty()) input = Bytes(plaintext).first(socket_->session.read(plaintext));
    if (input.empty()) return;
    if (handlers_ == nullptr) return close_connection("the receiving side sent data");
    activity_time_ = loop_.get_time();
    report_transfer();
  }
}

// See PeerLink::receive_frame().
void PeerConnection::report_transfer() {
  if (!frame_ || load_big_endian<std::uint32_t>(header_.data()) < kMinReportedFrameSize ||
      activity_time_ < next_report_time_) {
    return;
  }
  next_report_time_ = activity_time_ + kTransferReportInterval;
  handlers_->handle_frame(peer_, {});
}

void PeerConnection::consume_plaintext(Bytes& input) {
  const std::size_t size = std::min(input.size(), unread_.size());
  std::copy_n(input.data(), size, unread_.data());
  input = input.subspan(size);
  unread_ = unread_.subspan(size);
  if (!unread_.empty()) return;
  const std::size_t frame_size = load_big_endian<std::uint32_t>(header_.data());
  if (frame_) {
    const Bytes view(frame_.get(), frame_size);
    unread_ = header_;
    handle_frame({std::exchange(frame_, nullptr), view});
  } else if (frame_size == 0 || frame_size > cluster::kMaxEncodedFrameSize) {
    close_connection(fmt::format("frame_size={} is not from 1 to {}", frame_size,
                                 cluster::kMaxEncodedFrameSize));
  } else {
    frame_ = std::make_shared_for_overwrite<std::uint8_t[]>(frame_size);
    unread_ = {frame_.get(), frame_size};
  }
}

void PeerConnection::handle_frame(const SharedBytes& frame) {
  if (std::exchange(has_address_, true)) {
    Expected<cluster::PeerFrame> decoded = cluster::decode_peer_frame(frame);
    if (!decoded && decoded.error().cause == ErrorCause::kUnsupportedVersion) {
      handlers_->handle_refusal(peer_, decoded.error());
    }
    if (!decoded) return close_connection(decoded.error().message);
    handlers_->handle_frame(peer_, std::move(*decoded));
  } else if (std::optional<SocketAddress> address = decode<SocketAddress>(frame)) {
    if (address->ip.is_unspecified()) address->ip = address_.ip;
    handlers_->handle_address(peer_, *address);
  } else {
    close_connection("the first frame is not an address");
  }
}

// Frames are numbered, so their end needs no close_notify.
void PeerConnection::close_if_ended() {
  const tls::Failure* failure = socket_->session.get_failure();
  if (failure != nullptr && failure->kind != tls::FailureKind::kTruncated) {
    close_connection(failure->message);
  } else if (!socket_->stream.get_failure().empty()) {
    close_connection(socket_->stream.get_failure());
  } else if (socket_->stream.has_peer_finished() || socket_->session.has_peer_finished()) {
    close_connection(handlers_ != nullptr ? "" : "closed by the peer");
  }
}

void PeerConnection::check_health(const tls::Context& tls_context) {
  if (is_closed()) return;
  const Duration idle_time = loop_.get_time() - activity_time_;
  if (!is_authenticated_) {
    if (idle_time >= kHandshakeTimeout) close_connection("the handshake timed out");
  } else if (const Expected<> trust = tls_context.check_peer(socket_->session.get_peer()); !trust) {
    close_connection(trust.error().message);
  } else if (idle_time >= (handlers_ != nullptr ? kReceiverIdleTimeout : kSenderIdleTimeout)) {
    close_connection("");
  }
}

void PeerConnection::close_connection(std::string failure) {
  failure_ = std::move(failure);
  activity_time_ = loop_.get_time();
  socket_.reset();
  queue_.clear();
}

}  // namespace haul::cluster_runtime
