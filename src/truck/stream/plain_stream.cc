#include "truck/stream/plain_stream.h"

#include <utility>

namespace haul::library {

PlainStream::PlainStream(TimePoint now, mptcp::StreamPtr stream,
                         const std::optional<SocketAddress>& server, Duration progress_timeout)
    : StreamSession(now, progress_timeout), stream_(std::move(stream)), server_(server) {
  stream_->set_observer(this);
}

// A released connection would otherwise acknowledge bytes that nobody reads.
PlainStream::~PlainStream() {
  if (!is_finished()) stream_->abort();
}

bool PlainStream::is_established() const {
  return stream_->get_state() != mptcp::StreamState::kConnecting &&
         stream_->get_failure() != mptcp::StreamFailure::kRefused;
}

void PlainStream::close_write() {
  if (!std::exchange(is_write_closed_, true)) stream_->close_write();
}

bool PlainStream::is_finished() const {
  return is_write_closed_ && stream_->has_peer_finished() &&
         stream_->get_status().acked_offset == stream_->get_written_offset();
}

void PlainStream::read(Buffer& output, std::size_t max_size) {
  const std::size_t start_size = output.size();
  while (stream_->get_readable_size() > 0 && output.size() - start_size < max_size) {
    const Bytes data = stream_->peek(0);
    output.insert(output.end(), data.begin(), data.end());
    stream_->consume(data.size());
  }
}

Expected<StreamSession::TurnResult> PlainStream::run_turn(TimePoint now) {
  const mptcp::StreamStatus status = stream_->get_status();
  const bool has_unacked_data = status.acked_offset < status.written_offset;
  const bool has_unread_data = stream_->get_readable_size() > 0;
  if (stream_->get_state() == mptcp::StreamState::kFailed) {
    return make_error(ErrorCause::kUnavailable, "the connection{} failed: {}",
                      server_ ? " to " + server_->to_string() : "",
                      mptcp::to_string(stream_->get_failure()));
  }
  const bool is_waiting =
      !is_established() || has_unacked_data || (is_write_closed_ && !has_unread_data);
  // An acknowledgement causes no event.
  constexpr Duration kAckPollInterval = 100ms;
  return TurnResult{status.acked_offset, status.received_offset, is_waiting ? now : kNever,
                    has_unacked_data ? now + kAckPollInterval : kNever};
}

void PlainStream::set_probe_interval(Duration interval) {
  if (std::exchange(probe_interval_, interval) != interval) stream_->set_probe_interval(interval);
}

}  // namespace haul::library
