#include "upload/client/client_session.h"

#include <algorithm>
#include <array>

namespace haul::upload {
namespace {

// The server can use a record only when all of it has arrived. Below this rate a full record takes
// over 125 ms, and more than one round trip of an initial window.
constexpr double kMinFullRecordBandwidth = 128 * kKibibyte;
// The start of a stream is written before its bandwidth has been measured.
constexpr std::uint64_t kUnmeasuredPayloadSize = 256 * kKibibyte;
constexpr std::size_t kSmallRecordSize = 4 * kKibibyte;
constexpr std::size_t kMaxRecordsPerMessage = 16;
constexpr std::int64_t kMaxUnixSeconds = 253'402'300'799;  // The end of the year 9999.

// Compares the evidence with what was sent. Empty if the history no longer has the record.
std::vector<InterfaceId> locate_rewrite(const mptcp::Stream& stream,
                                        const RecordFailure& evidence) {
  if (evidence.size > tls::kMaxRecordSize) return {};
  Buffer sent_bytes(evidence.size);
  if (!stream.copy_sent_bytes(evidence.stream_offset, sent_bytes)) return {};
  const std::vector<std::uint32_t> digests = compute_block_digests(sent_bytes);
  const auto mismatch = std::ranges::mismatch(digests, evidence.block_digests).in1;
  if (mismatch == digests.end()) return {};
  const std::size_t start = (mismatch - digests.begin()) * kEvidenceBlockSize;
  return stream.find_sending_interfaces(evidence.stream_offset + start,
                                        std::min(kEvidenceBlockSize, sent_bytes.size() - start));
}

}  // namespace

ClientSession::ClientSession(TimePoint now, mptcp::Endpoint& endpoint, tls::Context& tls_context,
                             const mptcp::ConnectOptions& options, mptcp::StreamObserver& observer)
    : server_(options.server),
      stream_(endpoint.connect(now, options)),
      tls_(tls_context, *stream_, server_),
      stall_detector_(now) {
  stream_->set_observer(&observer);
  queue_message(Hello{});
  flush_messages(now);
}

std::vector<UploadReply> ClientSession::receive_replies(TimePoint now) {
  std::vector<UploadReply> replies;
  if (!is_authenticated_) advance_handshake(now);
  std::array<std::uint8_t, tls::kMaxRecordSize> buffer;
  while (!failure_ && tls_.is_established()) {
    Bytes input(buffer.data(), tls_.read(buffer));
    if (input.empty()) break;
    last_message_time_ = now;
    stall_detector_.handle_message(now);
    while (!failure_ && !input.empty()) {
      auto message = frame_reader_.read_message(input);
      if (!message) {
        fail({message.error()});
      } else if (*message) {
        handle_message(now, std::move(**message), replies);
      }
    }
  }
  check_tls_failure();
  check_stream_failure();
  return replies;
}

// Each completed round trip of the handshakes counts as progress.
void ClientSession::advance_handshake(TimePoint now) {
  tls_.process();
  const int step_count = static_cast<int>(stream_->get_state() != mptcp::StreamState::kConnecting) +
                         static_cast<int>(tls_.is_established());
  if (std::exchange(handshake_step_count_, step_count) == step_count) return;
  refresh_status(now);
  stall_detector_.restart(now);
}

std::optional<PreferredServers> ClientSession::take_preferred_servers() {
  return std::exchange(preferred_servers_, std::nullopt);
}

void ClientSession::handle_message(TimePoint now, ServerMessage message,
                                   std::vector<UploadReply>& replies) {
  if (auto* reply = std::get_if<UploadReply>(&message)) {
    replies.push_back(std::move(*reply));
  } else if (const auto* progress = std::get_if<Progress>(&message)) {
    handle_progress(now, *progress);
  } else if (const auto* welcome = std::get_if<Welcome>(&message)) {
    welcome_time_ = now;
    welcome_unix_seconds_ = std::clamp<std::int64_t>(welcome->unix_seconds, 0, kMaxUnixSeconds);
    is_authenticated_ = true;
    refresh_status(now);
    stall_detector_.restart(now);
  } else if (auto* servers = std::get_if<PreferredServers>(&message)) {
    servers->addresses.resize(std::min(servers->addresses.size(), kMaxPreferredServerCount));
    preferred_servers_ = std::move(*servers);
  } else if (const auto* evidence = std::get_if<RecordFailure>(&message)) {
    handle_record_failure(*evidence);
  } else {
    fail({std::get<Goodbye>(message).refusal.to_error()});
  }
}

void ClientSession::handle_progress(TimePoint now, const Progress& progress) {
  refresh_status(now);
  stall_detector_.handle_progress(now, progress, status_.written_offset);
  // Only whole records are written, so the server awaits more than was sent: the length of its
  // record was altered. The padding completes that record, which then fails with evidence.
  if (progress.has_incomplete_record && progress.received_offset >= status_.written_offset) {
    tls_.write_padding();
    stall_detector_.handle_write(now);
  }
}

void ClientSession::handle_record_failure(const RecordFailure& evidence) {
  std::vector<InterfaceId> interfaces = locate_rewrite(*stream_, evidence);
  fail({{ErrorCause::kUnavailable,
         fmt::format("a path altered the TLS record sent at stream offset {}",
                     evidence.stream_offset)},
        interfaces.empty() ? find_used_interfaces() : std::move(interfaces),
        true});
}

void ClientSession::check_tls_failure() {
  if (tls_.has_peer_finished())
    fail({{ErrorCause::kUnavailable, "the server closed the connection"}});
  const tls::Failure* failure = tls_.get_failure();
  if (failure == nullptr || failure_) return;
  SessionFailure result{{ErrorCause::kUnavailable, failure->message}};
  if (failure->kind == tls::FailureKind::kCertificate) result.error.cause = ErrorCause::kFailed;
  if (failure->kind == tls::FailureKind::kRecord) {
    result.is_record_failure = true;
    result.rewriting_interfaces =
        stream_->find_receiving_interfaces(failure->record_offset, failure->record_bytes.size());
  }
  // The server reports an altered handshake with an alert.
  const bool is_altered = result.is_record_failure ||
                          failure->kind == tls::FailureKind::kHandshake ||
                          failure->kind == tls::FailureKind::kAlert;
  if (is_altered && result.rewriting_interfaces.empty()) {
    result.rewriting_interfaces = find_used_interfaces();
  }
  if (failure->kind == tls::FailureKind::kTruncated) check_stream_failure();
  fail(std::move(result));
}

void ClientSession::check_stream_failure() {
  if (failure_ || stream_->get_state() != mptcp::StreamState::kFailed) return;
  const mptcp::StreamFailure cause = stream_->get_failure();
  fail({{ErrorCause::kUnavailable,
         fmt::format("the connection failed: {}", mptcp::to_string(cause))},
        cause == mptcp::StreamFailure::kChecksumFailure ? find_used_interfaces()
                                                        : std::vector<InterfaceId>()});
}

std::vector<InterfaceId> ClientSession::find_used_interfaces() const {
  std::vector<InterfaceId> interfaces;
  for (const mptcp::PathStatus& path : stream_->get_status().paths) {
    if (path.sent_bytes > 0) interfaces.push_back(path.interface_id);
  }
  return interfaces;
}

std::vector<InterfaceId> ClientSession::find_stall_suspects() const {
  if (stall_detector_.is_ack_forged()) {
    const auto interfaces =
        stream_->find_sending_interfaces(stall_detector_.get_confirmation().offset, 1);
    return interfaces.empty() ? find_used_interfaces() : interfaces;
  }
  if (!tls_.is_established()) return {};
  const std::optional<std::uint64_t> offset = tls_.get_incomplete_record_offset();
  if (!offset) return {};
  return stream_->find_receiving_interfaces(*offset, tls::kRecordHeaderSize);
}

void ClientSession::flush_messages(TimePoint now) {
  if (output_.empty()) return;
  tls_.write(std::exchange(output_, {}));
  stall_detector_.handle_write(now);
}

std::size_t ClientSession::get_payload_capacity() const {
  const std::size_t capacity = failure_ ? 0 : tls_.get_write_capacity();
  if (capacity == 0) return 0;
  if (bandwidth_estimate_ < kMinFullRecordBandwidth || payload_bytes_ < kUnmeasuredPayloadSize) {
    return kSmallRecordSize - kDataFrameSize;
  }
  const std::size_t record_count =
      std::clamp<std::size_t>(capacity / tls::kMaxRecordSize, 1, kMaxRecordsPerMessage);
  return record_count * tls::kMaxRecordPlaintextSize - kDataFrameSize;
}

void ClientSession::send_data(TimePoint now, Handle handle, std::uint64_t offset, Bytes payload) {
  flush_messages(now);
  Buffer frame;
  frame.reserve(kDataFrameSize);
  append_frame(frame, Data{handle, offset, static_cast<std::uint32_t>(payload.size())});
  tls_.write({frame, payload});
  payload_bytes_ += payload.size();
  stall_detector_.handle_write(now);
}

void ClientSession::refresh_status(TimePoint now) {
  status_ = stream_->get_status();
  stall_detector_.handle_status(now, status_);
  bandwidth_estimate_ = 0;
  for (const mptcp::PathStatus& path : status_.paths) {
    if (path.state == mptcp::PathState::kActive) bandwidth_estimate_ += path.bandwidth_estimate;
  }
}

void ClientSession::fail(SessionFailure failure) {
  if (failure_) return;
  failure.error.message = fmt::format("server {}: {}", server_.to_string(), failure.error.message);
  failure_ = std::move(failure);
}

}  // namespace haul::upload
