#include "truck/stream/accepted_connection.h"

#include "truck/stream/striped_stream.h"
#include "upload/client/connection.h"

namespace haul::library {

AcceptedConnection::AcceptedConnection(TimePoint now, upload::ConnectionId id,
                                       mptcp::StreamPtr stream, tls::Context& tls_context,
                                       mptcp::StreamObserver& observer)
    : id_(id),
      stream_(std::move(stream)),
      tls_(tls_context, *stream_, tls::Role::kTruck, observer),
      progress_time_(now) {
  stream_->set_observer(&observer);
}

bool AcceptedConnection::read_messages(TimePoint now, MessageHandler handler) {
  tls_.process();
  std::array<std::uint8_t, tls::kMaxRecordSize> buffer;
  const std::size_t size = read_result_ ? tls_.read(buffer) : 0;
  if (size == 0) {
    // The start of a record needs a Progress message too.
    stream_->set_read_threshold(0);
    return false;
  }
  read_result_ = reader_.read_messages(
      {buffer.data(), size}, [&](const upload::ClientMessage& message, Bytes payload) {
        if (std::holds_alternative<upload::Hello>(message) && reported_offset_ == 0)
          queue_message(upload::Welcome{});
        const auto* report = std::get_if<upload::StreamReport>(&message);
        if (report != nullptr && report->receipt &&
            report->receipt->processed_bytes > receipted_bytes_) {
          receipted_bytes_ = report->receipt->processed_bytes;
          receipt_wait_time_ = now;
        }
        handler(message, payload);
      });
  return true;
}

void AcceptedConnection::send_range(TimePoint now, const upload::Data& data, Bytes payload) {
  if (std::exchange(sent_bytes_, sent_bytes_ + data.size) == receipted_bytes_)
    receipt_wait_time_ = now;
  queue_message(data);
  tls_.write({output_, payload});
  output_.clear();
}

TimePoint AcceptedConnection::flush_messages(TimePoint now) {
  const std::uint64_t received_offset = stream_->get_status().received_offset;
  const TimePoint due_time = received_offset == reported_offset_
                                 ? kNever
                                 : progress_time_ + StripedStream::kReportInterval;
  if (output_.empty() && now < due_time) return due_time;
  reported_offset_ = received_offset;
  progress_time_ = now;
  queue_message(
      upload::Progress{.received_offset = received_offset,
                       .has_incomplete_record = tls_.get_incomplete_record_offset().has_value()});
  tls_.write(std::exchange(output_, {}));
  return kNever;
}

void AcceptedConnection::close() {
  if (!tls_.has_tls_peer()) return stream_->abort();
  const tls::Failure* failure = tls_.get_failure();
  if (failure != nullptr && failure->kind == tls::FailureKind::kRecord) {
    queue_message(upload::RecordFailure{failure->record_offset});
  }
  tls_.write(std::exchange(output_, {}));
  // Without close_notify, which would tell the pool that the listener has ended every connection.
  stream_->close_write();
}

Expected<> AcceptedConnection::check_open() const {
  // Above the transport's send buffer, so only reports that nobody reads can reach it.
  constexpr std::uint64_t kMaxUnackedSize = 64 * kMebibyte;
  HAUL_TRY(read_result_);
  if (const tls::Failure* failure = tls_.get_failure()) {
    return make_error(ErrorCause::kPermissionDenied, "TLS failed: {}", failure->message);
  }
  const mptcp::StreamStatus status = stream_->get_status();
  if (stream_->get_state() == mptcp::StreamState::kFailed || tls_.has_peer_finished() ||
      status.written_offset - status.acked_offset > kMaxUnackedSize) {
    return make_error(ErrorCause::kUnavailable, "the connection ended: {}",
                      to_string(stream_->get_failure()));
  }
  return {};
}

upload::ConnectionState AcceptedConnection::update_state(TimePoint now, bool is_striped) {
  const mptcp::StreamStatus status = stream_->get_status();
  stream_->set_backlog_limit(is_striped ? std::optional(upload::compute_striped_backlog(status))
                                        : std::nullopt);
  upload::ConnectionState state{.id = id_,
                                .min_rtt = 1s,
                                .acked_offset = status.acked_offset,
                                .may_have_proxy = !status.is_multipath};
  for (const mptcp::PathStatus& path : status.paths)
    state.min_rtt = std::min(state.min_rtt, path.min_rtt);
  state.is_stalled = receipted_bytes_ < sent_bytes_ &&
                     now - receipt_wait_time_ >= upload::Connection::kStallTimeout + state.min_rtt;
  return state;
}

}  // namespace haul::library
