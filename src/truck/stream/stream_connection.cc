#include "truck/stream/stream_connection.h"

#include <algorithm>

namespace haul::library {
namespace {

// Paths are probed more often before the deadline, so that one that returns late is still found.
constexpr Duration kRapidProbePeriod = 5s;
constexpr Duration kRapidProbeInterval = 200ms;
constexpr Duration kNormalProbeInterval = 1s;
constexpr std::size_t kChunkHeaderSize = sizeof(std::uint32_t);

void write_chunk(tls::Session& session, Bytes data) {
  HAUL_CHECK(data.size() <= UINT32_MAX);
  std::array<std::uint8_t, kChunkHeaderSize> header{};
  store_big_endian<std::uint32_t>(header.data(), data.size());
  session.write({header, data});
}

}  // namespace

StreamConnection::StreamConnection(TimePoint now, mptcp::StreamPtr stream,
                                   tls::Context* tls_context,
                                   const std::optional<SocketAddress>& server,
                                   Duration progress_timeout)
    : stream_(std::move(stream)),
      server_(server),
      progress_timeout_(progress_timeout),
      wait_start_time_(now) {
  if (tls_context == nullptr) return;
  if (server) {
    session_.emplace(*tls_context, *stream_, *server);
  } else {
    session_.emplace(*tls_context, *stream_, tls::Role::kTruck,
                     static_cast<mptcp::StreamObserver&>(*this));
  }
}

StreamConnection::~StreamConnection() {
  if (is_established() && !is_finished()) stream_->abort();
}

void StreamConnection::process(TimePoint now) {
  if (error_) return;
  if (session_) session_->process();
  const mptcp::StreamStatus status = stream_->get_status();
  // Without TLS, only after all data is acknowledged, because Linux refuses joins afterwards.
  if (is_close_requested_ && !is_write_closed_ &&
      (session_ ? has_read_last_chunk_ : status.acked_offset >= status.written_offset)) {
    session_ ? session_->close_write() : stream_->close_write();
    is_write_closed_ = true;
  }
  track_progress(now, status);
  if (is_finished()) return;
  if (const auto result = check_failure(); !result) {
    error_ = result.error();
    // Delivers the alert of a failed handshake.
    if (session_ && !session_->is_established()) session_->close_write();
  } else if (wait_start_time_ && now >= *wait_start_time_ + progress_timeout_) {
    error_ = Error{
        ErrorCause::kTimeout,
        fmt::format("{} for {} s; acknowledged_offset={}",
                    is_established() ? "the stream made no progress" : "no path reached the peer",
                    to_seconds(progress_timeout_), status.acked_offset)};
  }
}

void StreamConnection::track_progress(TimePoint now, const mptcp::StreamStatus& status) {
  const std::uint64_t progress_bytes = status.acked_offset + status.received_offset;
  const bool is_waiting = !is_established() || status.acked_offset < status.written_offset ||
                          (is_close_requested_ && !has_unread_data_);
  if (!is_waiting) {
    wait_start_time_.reset();
  } else if (!wait_start_time_ || (is_established() && progress_bytes != progress_bytes_)) {
    wait_start_time_ = now;
  }
  progress_bytes_ = progress_bytes;

  const bool is_near_deadline =
      wait_start_time_ && now >= *wait_start_time_ + progress_timeout_ - kRapidProbePeriod;
  if (std::exchange(is_probing_rapidly_, is_near_deadline) != is_near_deadline && server_) {
    stream_->set_probe_interval(is_near_deadline ? kRapidProbeInterval : kNormalProbeInterval);
  }
}

Expected<> StreamConnection::check_failure() const {
  const tls::Failure* failure = session_ ? session_->get_failure() : nullptr;
  const bool has_stream_failed = stream_->get_state() == mptcp::StreamState::kFailed;
  if (failure != nullptr && !(has_stream_failed && failure->kind == tls::FailureKind::kTruncated)) {
    return make_error(ErrorCause::kFailed, "TLS failed: {}", failure->message);
  }
  if (session_ && session_->has_peer_finished() && !has_read_last_chunk_) {
    return make_error(ErrorCause::kProtocolViolation, "the peer closed TLS before its last chunk");
  }
  if (!has_stream_failed || has_unread_data_) return {};
  return make_error(ErrorCause::kUnavailable, "the connection{} failed: {}",
                    server_ ? " to " + server_->to_string() : "",
                    mptcp::to_string(stream_->get_failure()));
}

TimePoint StreamConnection::get_next_deadline() const {
  if (error_ || !wait_start_time_) return kNever;
  return *wait_start_time_ + progress_timeout_ - (is_probing_rapidly_ ? 0s : kRapidProbePeriod);
}

bool StreamConnection::is_established() const {
  if (session_) return session_->is_established();
  return stream_->get_state() != mptcp::StreamState::kConnecting &&
         stream_->get_failure() != mptcp::StreamFailure::kRefused;
}

void StreamConnection::read(Buffer& output, std::size_t max_size) {
  const std::size_t end_size = output.size() + max_size;
  has_unread_data_ = true;
  while (has_unread_data_ && output.size() < end_size) {
    has_unread_data_ = session_ ? read_chunk(output, max_size) : read_plaintext(output);
  }
}

bool StreamConnection::read_plaintext(Buffer& output) {
  const Bytes data = stream_->peek(0);
  if (data.empty()) return false;
  output.insert(output.end(), data.begin(), data.end());
  stream_->consume(data.size());
  return true;
}

bool StreamConnection::read_chunk_header() {
  const std::size_t start_size = chunk_header_.size();
  chunk_header_.resize(kChunkHeaderSize);
  const std::size_t size = session_->read(MutableBytes(chunk_header_).subspan(start_size));
  chunk_header_.resize(start_size + size);
  if (chunk_header_.size() < kChunkHeaderSize) return size > 0;
  if (!has_read_last_chunk_)
    unread_chunk_size_ = load_big_endian<std::uint32_t>(chunk_header_.data());
  has_read_last_chunk_ = unread_chunk_size_ == 0;
  chunk_header_.clear();
  return true;
}

bool StreamConnection::read_chunk(Buffer& output, std::size_t max_size) {
  if (unread_chunk_size_ == 0) return read_chunk_header();
  const std::size_t start_size = output.size();
  output.resize(start_size +
                std::clamp<std::size_t>(session_->get_readable_size_bound(), 1,
                                        std::min<std::size_t>(unread_chunk_size_, max_size)));
  const std::size_t size = session_->read(MutableBytes(output).subspan(start_size));
  output.resize(start_size + size);
  unread_chunk_size_ -= size;
  return size > 0;
}

bool StreamConnection::has_peer_finished() const {
  return session_ ? has_read_last_chunk_
                  : stream_->has_peer_finished() && stream_->get_readable_size() == 0;
}

std::size_t StreamConnection::get_write_capacity() const {
  return session_ ? session_->get_write_capacity() : stream_->get_write_capacity();
}

void StreamConnection::write(Bytes data) {
  if (!session_) return stream_->write(data);
  if (!data.empty()) write_chunk(*session_, data);
}

void StreamConnection::close_write() {
  if (!std::exchange(is_close_requested_, true) && session_) write_chunk(*session_, {});
}

bool StreamConnection::is_finished() const {
  return is_write_closed_ && (session_ ? session_->has_peer_finished() : has_peer_finished());
}

}  // namespace haul::library
