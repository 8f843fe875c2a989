#include "upload/server/server_session.h"

#include <algorithm>

namespace haul::upload {
namespace {

// Below the threshold at which malloc maps and unmaps each block.
constexpr std::size_t kMaxReadSize = 120 * kKibibyte;
// Bounds the storage requests that a session causes without the flow control on bytes: messages
// other than large Data, in one progress interval.
constexpr std::uint32_t kMaxSmallMessageCount = 2048;
// A completion refunds its Open and one small Data, so tiny files move at the pace of storage.
constexpr std::uint32_t kSmallMessagesPerUpload = 2;
constexpr std::uint32_t kMinLargeDataSize = 1024;
// Progress is withheld above the first amount of unacknowledged replies, and the session ends above
// the second.
constexpr std::uint64_t kMaxUnackedProgressBytes = 16 * kKibibyte;
constexpr std::uint64_t kMaxUnackedReplyBytes = 2 * kMebibyte;
// On average; two reports may follow each other at once.
constexpr Duration kMinReportInterval = 1s;

// Copies the payloads if they would keep a much larger buffer alive, so that the limits on
// unreleased bytes bound memory to within a third.
void detach_sparse_payloads(std::vector<storage::IngestRequest>& requests,
                            std::size_t buffer_size) {
  std::size_t payload_size = 0;
  for (const storage::IngestRequest& request : requests) {
    const auto* append = std::get_if<storage::AppendRequest>(&request.body);
    if (append != nullptr) payload_size += append->data.size();
  }
  if (4 * payload_size >= 3 * buffer_size) return;
  for (storage::IngestRequest& request : requests) {
    auto* append = std::get_if<storage::AppendRequest>(&request.body);
    if (append == nullptr) continue;
    append->data = SharedBytes::take({append->data.view.begin(), append->data.view.end()});
  }
}

}  // namespace

ServerSession::ServerSession(Shard& shard, SessionId id, mptcp::StreamPtr stream)
    : shard_(shard),
      id_(id),
      tls_context_(shard.config.tls_context),
      stream_(std::move(stream)),
      tls_(*tls_context_, *stream_, tls::Role::kTruck, *this) {
  stream_->set_observer(this);
  ++shard_.counters.session_count;
  ++shard_.counters.handshake_count;
  mark_ready();
}

void ServerSession::mark_ready() {
  if (!std::exchange(is_ready_, true)) shard_.ready_sessions.push_back(id_);
}

void ServerSession::handle_stream_event(TimePoint, mptcp::Stream& stream) {
  needs_progress_timer_ |= is_authenticated_ && stream.get_readable_size() > 0;
  mark_ready();
}

void ServerSession::process(TimePoint now) {
  is_ready_ = false;
  if (has_ended_) return;
  confirmations_.expire_entries(now);
  tls_.process();
  if (tls_.is_established() && !is_authenticated_) finish_handshake();
  bool has_input = is_authenticated_;
  while (has_input && !has_ended_ && !is_blocked()) has_input = read_records(now);
  if (has_ended_) return;
  flush_messages();

  if (const tls::Failure* failure = tls_.get_failure()) return handle_tls_failure(*failure);
  // What a lost connection delivered is stored first, as far as the limits let it be read.
  const mptcp::StreamState state = stream_->get_state();
  const bool is_lost = state == mptcp::StreamState::kFailed || state == mptcp::StreamState::kClosed;
  if (tls_.has_peer_finished() || (is_lost && !has_input)) end();
}

void ServerSession::finish_handshake() {
  is_authenticated_ = true;
  is_multipath_ = stream_->get_status().is_multipath;
  --shard_.counters.handshake_count;
  ++shard_.counters.authenticated_session_count;
  const auto& handle_change = shard_.hooks.handle_session_change;
  if (handle_change) handle_change(tls_.get_peer().name, true);
  check_revocation();
}

void ServerSession::check_revocation() {
  if (!is_authenticated_ || has_ended_) return;
  const tls::Identity& peer = tls_.get_peer();
  Expected<> result = shard_.config.tls_context->check_peer(peer);
  if (shard_.hooks.is_truck_revoked && shard_.hooks.is_truck_revoked(peer.name)) {
    result = make_error(ErrorCause::kFailed, "truck \"{}\" is revoked", peer.name);
  }
  if (result) return;
  ++shard_.counters.refused_session_count;
  end_with_error({ErrorCause::kFailed, result.error().message});
}

bool ServerSession::is_blocked() const {
  return unreleased_bytes_ >= shard_.config.max_session_unreleased_bytes ||
         small_message_count_ >= kMaxSmallMessageCount || shard_.is_memory_exhausted();
}

bool ServerSession::read_records(TimePoint now) {
  const std::size_t capacity = std::min(tls_.get_readable_size_bound(), kMaxReadSize);
  if (capacity == 0) return false;
  const auto buffer = std::make_shared_for_overwrite<std::uint8_t[]>(capacity);
  const std::size_t size = tls_.read({buffer.get(), capacity});
  if (size == 0) return false;
  needs_progress_timer_ = true;

  Requests requests;
  const Expected<> result = parse_plaintext(now, {buffer, {buffer.get(), size}}, requests);
  detach_sparse_payloads(requests, capacity);
  for (storage::IngestRequest& request : requests) shard_.request_sink(std::move(request));
  if (!result) {
    ++shard_.counters.protocol_error_count;
    end_with_error(result.error());
  }
  return true;
}

Expected<> ServerSession::parse_plaintext(TimePoint now, const SharedBytes& plaintext,
                                          Requests& requests) {
  Bytes input = plaintext.view;
  while (!input.empty()) {
    if (pending_data_.size > 0) {
      const Bytes payload = input.first(std::min<std::size_t>(input.size(), pending_data_.size));
      input = input.subspan(payload.size());
      append_payload({plaintext.owner, payload}, requests);
      continue;
    }
    auto message = frame_reader_.read_message(input);
    HAUL_TRY(message);
    if (*message) HAUL_TRY(handle_message(now, std::move(**message), requests));
  }
  return {};
}

void ServerSession::append_payload(SharedBytes payload, Requests& requests) {
  const std::uint64_t offset = pending_data_.offset;
  pending_data_.offset += payload.size();
  pending_data_.size -= payload.size();
  const auto upload = uploads_.find(pending_data_.handle);
  if (upload == uploads_.end()) return;
  if (payload.size() < kMinLargeDataSize) ++small_message_count_;
  unreleased_bytes_ += payload.size();
  shard_.writers.charge_bytes(upload->second.writer_id, payload.size());
  requests.push_back(
      {upload->second.writer_id, storage::AppendRequest{offset, std::move(payload)}});
}

Expected<> ServerSession::handle_message(TimePoint now, ClientMessage message, Requests& requests) {
  if (std::holds_alternative<Hello>(message) == has_hello_) {
    return make_error(ErrorCause::kFailed,
                      "unexpected upload message type={}: Hello must come first, and only once",
                      message.index());
  }
  if (const auto* data = std::get_if<Data>(&message)) return handle_data(*data);
  ++small_message_count_;
  if (const auto* hello = std::get_if<Hello>(&message)) return handle_hello(*hello);
  if (auto* open = std::get_if<Open>(&message)) return handle_open(std::move(*open), requests);
  if (const auto* report = std::get_if<TruckReport>(&message)) {
    return handle_truck_report(now, *report);
  }
  handle_close(std::get<Close>(message), requests);
  return {};
}

Expected<> ServerSession::handle_hello(const Hello& hello) {
  if (hello.version != kProtocolVersion) {
    return make_error(ErrorCause::kFailed,
                      "unsupported upload protocol version={}; the server supports version {}",
                      hello.version, kProtocolVersion);
  }
  has_hello_ = true;
  const tls::WallTime wall_time = tls_context_->get_options().wall_clock();
  queue_message(Welcome{.unix_seconds = wall_time.is_lower_bound ? 0 : wall_time.seconds});
  send_preferred_servers();
  return {};
}

Expected<> ServerSession::handle_open(Open open, Requests& requests) {
  if (open.handle <= last_handle_ || uploads_.size() >= kMaxOpenUploadCount) {
    return make_error(ErrorCause::kFailed,
                      "invalid Open: handle={} last_handle={} open_upload_count={} (limit {})",
                      open.handle, last_handle_, uploads_.size(), kMaxOpenUploadCount);
  }
  last_handle_ = open.handle;
  send_preferred_servers();
  Expected<> admission = validate_upload_name(open.name);
  if (admission && shard_.counters.open_upload_count >= shard_.config.max_open_upload_count) {
    admission =
        make_error(ErrorCause::kUnavailable, "the server is at its limit of {} open uploads",
                   shard_.config.max_open_upload_count);
  }
  if (!admission) {
    ++shard_.counters.failed_upload_count;
    queue_message(Failed{open.handle, Refusal::from_error(admission.error())});
    return {};
  }
  ++shard_.counters.opened_upload_count;
  const storage::WriterId writer_id = shard_.writers.add_writer({id_, open.handle});
  uploads_.emplace(open.handle, OpenUpload{writer_id, open.size});
  storage::OpenRequest request{
      .identity = {tls_.get_peer().name, std::move(open.name), open.size, open.sha256},
      .known_generation = open.known_generation,
      .known_committed_offset = open.known_committed_offset,
      .may_be_abandoned = true};
  request.confirmation = confirmations_.take_confirmation(request.identity);
  requests.push_back({writer_id, std::move(request)});
  return {};
}

Expected<> ServerSession::handle_data(const Data& data) {
  const auto upload = uploads_.find(data.handle);
  if (upload != uploads_.end() &&
      (data.offset > upload->second.size || data.size > upload->second.size - data.offset)) {
    return make_error(ErrorCause::kFailed, "Data offset={} size={} exceeds the upload's size={}",
                      data.offset, data.size, upload->second.size);
  }
  pending_data_ = data;
  return {};
}

void ServerSession::handle_close(const Close& close, Requests& requests) {
  confirmations_.remove_handle(close.handle);
  const auto upload = uploads_.find(close.handle);
  if (upload == uploads_.end()) return;  // Its Completed or Failed is on the way.
  requests.push_back({upload->second.writer_id, storage::CloseRequest{}});
  shard_.writers.end_writer(upload->second.writer_id);
  uploads_.erase(upload);
}

Expected<> ServerSession::handle_truck_report(TimePoint now, const TruckReport& report) {
  HAUL_TRY(validate_truck_report(report));
  if (now < next_report_time_ || !shard_.hooks.handle_truck_report) return {};
  next_report_time_ = std::max(next_report_time_, now - kMinReportInterval) + kMinReportInterval;
  shard_.hooks.handle_truck_report(tls_.get_peer().name, report);
  return {};
}

void ServerSession::handle_reply(const storage::IngestReply& reply) {
  mark_ready();
  if (const auto* released = std::get_if<storage::ReleasedReply>(&reply.body)) {
    unreleased_bytes_ -= released->byte_count;
    return;
  }
  const Handle handle = shard_.writers.find_owner(reply.writer_id)->handle;
  if (!uploads_.contains(handle)) return;
  if (const auto* opened = std::get_if<storage::OpenedReply>(&reply.body)) {
    return queue_message(
        Opened{handle, opened->generation, opened->committed_offset, opened->resume_offset});
  }
  if (const auto* committed = std::get_if<storage::CommittedReply>(&reply.body)) {
    return queue_message(Committed{handle, committed->generation, committed->committed_offset});
  }
  if (const auto* completed = std::get_if<storage::CompletedReply>(&reply.body)) {
    ++shard_.counters.completed_upload_count;
    small_message_count_ -= std::min(small_message_count_, kSmallMessagesPerUpload);
    queue_message(Completed{handle, completed->generation});
  } else {
    const auto& failed = std::get<storage::FailedReply>(reply.body);
    if (failed.confirmation) {
      confirmations_.add_confirmation(handle, *failed.confirmation);
    } else {
      ++shard_.counters.failed_upload_count;
    }
    queue_message(Failed{handle, Refusal::from_error(failed.error), failed.should_reopen});
  }
  uploads_.erase(handle);
  shard_.writers.end_writer(reply.writer_id);
}

std::optional<Duration> ServerSession::take_progress_timer() {
  if (has_progress_timer_ || !needs_progress_timer_) return std::nullopt;
  has_progress_timer_ = true;
  needs_progress_timer_ = false;
  return is_multipath_ ? kMultipathProgressInterval : kFallbackProgressInterval;
}

void ServerSession::handle_progress_timer() {
  has_progress_timer_ = false;
  small_message_count_ = 0;
  mark_ready();
  if (has_ended_) return;
  const mptcp::StreamStatus status = stream_->get_status();
  is_multipath_ = status.is_multipath;
  const std::uint64_t unacked_bytes =
      status.written_offset - std::min(status.acked_offset, status.written_offset);
  if (unacked_bytes > kMaxUnackedReplyBytes) {
    ++shard_.counters.protocol_error_count;
    report_error({ErrorCause::kUnavailable,
                  fmt::format("the truck left {} bytes of replies unread; the limit is {}",
                              unacked_bytes, kMaxUnackedReplyBytes)});
    return end();
  }
  const bool has_unread_records = tls_.get_readable_size_bound() > 0;
  needs_progress_timer_ = !uploads_.empty() || has_unread_records;
  if (!needs_progress_timer_ && status.received_offset == reported_offset_) return;
  if (unacked_bytes > kMaxUnackedProgressBytes) {
    needs_progress_timer_ = true;
    return;
  }
  reported_offset_ = status.received_offset;
  queue_message(Progress{
      .received_offset = status.received_offset,
      .is_blocked = has_unread_records,
      .has_incomplete_record = !has_unread_records && tls_.get_incomplete_record_offset()});
}

bool ServerSession::take_memory_wait() {
  return is_authenticated_ && shard_.is_memory_exhausted() &&
         !std::exchange(is_waiting_for_memory_, true);
}

void ServerSession::end_memory_wait() { is_waiting_for_memory_ = false; }

void ServerSession::handle_tls_failure(const tls::Failure& failure) {
  if (failure.kind == tls::FailureKind::kTruncated) return end();
  report_error({ErrorCause::kFailed, failure.message});
  if (failure.kind == tls::FailureKind::kRecord && tls_.is_established()) {
    ++shard_.counters.record_failure_count;
    queue_message(RecordFailure{failure.record_offset,
                                static_cast<std::uint32_t>(failure.record_bytes.size()),
                                compute_block_digests(failure.record_bytes)});
    flush_messages();
  }
  stream_->close_write();  // So that the evidence or the alert is delivered.
  end();
}

void ServerSession::send_preferred_servers() {
  if (!shard_.hooks.find_preferred_servers) return;
  PreferredServers servers = shard_.hooks.find_preferred_servers(tls_.get_peer().name);
  servers.addresses.resize(std::min(servers.addresses.size(), kMaxPreferredServerCount));
  const auto digest = load_big_endian<std::uint64_t>(compute_sha256(encode(servers)).data());
  if (std::exchange(preferred_servers_digest_, digest) != digest) queue_message(servers);
}

void ServerSession::queue_message(const ServerMessage& message) { append_frame(output_, message); }

void ServerSession::flush_messages() {
  if (!output_.empty()) tls_.write(std::exchange(output_, {}));
}

void ServerSession::report_error(const Error& error) {
  if (!shard_.hooks.handle_session_error) return;
  const std::vector<mptcp::PathStatus> paths = stream_->get_status().paths;
  shard_.hooks.handle_session_error(paths.empty() ? SocketAddress{} : paths.front().remote_address,
                                    is_authenticated_ ? tls_.get_peer().name : std::string(),
                                    error);
}

void ServerSession::end_with_error(const Error& error) {
  if (has_ended_) return;
  if (!error.is_temporary() || !is_authenticated_) report_error(error);
  if (is_authenticated_) {
    queue_message(Goodbye{Refusal::from_error(error)});
    flush_messages();
    tls_.close_write();
  }
  end();
}

void ServerSession::end() {
  if (std::exchange(has_ended_, true)) return;
  mark_ready();
  for (const auto& [handle, upload] : std::exchange(uploads_, {})) {
    shard_.request_sink({upload.writer_id, storage::CloseRequest{}});
    shard_.writers.end_writer(upload.writer_id);
  }
  --shard_.counters.session_count;
  if (!is_authenticated_) {
    --shard_.counters.handshake_count;
    ++shard_.counters.failed_handshake_count;
  } else if (shard_.hooks.handle_session_change) {
    shard_.hooks.handle_session_change(tls_.get_peer().name, false);
  }
}

}  // namespace haul::upload
