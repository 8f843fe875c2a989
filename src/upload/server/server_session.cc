#include "upload/server/server_session.h"

#include <algorithm>

#include "upload/compression/zstd_codec.h"

namespace haul::upload {
namespace {

// Below the threshold at which malloc maps and unmaps each block.
constexpr std::size_t kMaxReadSize = 120 * kKibibyte;
// Bounds the storage requests that a session causes without the flow control on bytes: messages
// other than large Data, in one progress interval.
constexpr std::uint32_t kMaxSmallMessageCount = 2048;
// A completion refunds the messages of a tiny file, so those move at the pace of storage.
constexpr std::uint32_t kSmallMessagesPerUpload = 4;
constexpr std::size_t kTypicalOutputSize = 128;
constexpr std::uint32_t kMinLargeDataSize = 1024;
// Progress is withheld above this amount of unacknowledged replies.
constexpr std::uint64_t kMaxUnackedProgressBytes = 16 * kKibibyte;
// The same for a connection that delivers nothing, beside others that carry the same news.
constexpr std::uint64_t kMaxUnackedStalledBytes = 512;
// Unacknowledged replies count against max_unread_reply_bytes above the first amount. Up to the
// second, which holds all orders of a truck, they count only after the delay.
constexpr std::uint64_t kUnchargedReplyBytes = kKibibyte;
constexpr std::uint64_t kMaxReplyBurstBytes = 160 * kKibibyte;
constexpr Duration kReplyChargeDelay = 5s;
// On average; two reports may follow each other at once.
constexpr Duration kMinReportInterval = 1s;
constexpr Duration kRouteInterval = 1s;
constexpr Duration kRecentCommitAge = 4s;
constexpr Duration kIncompleteFlightTimeout = 500ms;  // Plus two round trips.
constexpr Duration kRedirectionInterval = 5s;         // A truck tries for this long to follow one.
// The time between receipts. A sender needs the shorter one to choose among its connections, and
// to see through a proxy.
constexpr Duration kMultipathProgressInterval = 250ms;
constexpr Duration kStripedProgressInterval = 50ms;
constexpr Duration kBusyStripedProgressInterval = 100ms;
static_assert(kBulkReceiptInterval == kMultipathProgressInterval, "see Progress::is_repeated");
// A truck that defers ACKs requests one within 280 ms, and the receipts follow those.
constexpr Duration kMinAttachedProgressInterval = 200ms;
constexpr Duration kMaxAttachedProgressInterval = 320ms;
// The commit of bulk ranges waits for the next receipt, unless the last one is older than this.
constexpr Duration kMaxDeferredCommitGap = 750ms;
// Half of the smallest receive window, so that deferred reads do not limit the sender.
constexpr std::size_t kMaxDeferredSize = 16 * kKibibyte;

Duration get_first_path_rtt(const mptcp::Stream& stream) {
  const std::vector<mptcp::PathStatus> paths = stream.get_status().paths;
  return paths.empty() ? 0s : paths.front().smoothed_rtt;
}

std::uint64_t count_unacked_bytes(const mptcp::StreamStatus& status) {
  return status.written_offset - std::min(status.acked_offset, status.written_offset);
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

void ServerSession::handle_stream_event(TimePoint now, mptcp::Stream& stream) {
  if (stream.get_ack_request_time() == now) attach_progress_to_ack(now);
  needs_progress_timer_ |= is_authenticated_ && stream.get_readable_size() > 0;
  if (!defer_read(stream)) mark_ready();
}

// The receipt then shares the packet of that ACK.
void ServerSession::attach_progress_to_ack(TimePoint now) {
  if (progress_interval_ < kMultipathProgressInterval) return;
  const Duration age = now - (progress_deadline_ - *progress_interval_);
  if (follows_ack_requests_ && age < kMinAttachedProgressInterval) return;
  expire_progress_timer();
  follows_ack_requests_ = true;
}

bool ServerSession::defer_read(const mptcp::Stream& stream) {
  const std::size_t readable_size = stream.get_readable_size();
  if (!is_bulk_ || !progress_interval_ || readable_size == 0 || readable_size >= kMaxDeferredSize ||
      stream.get_state() != mptcp::StreamState::kEstablished || stream.has_peer_finished()) {
    return false;
  }
  while (const std::optional<std::size_t> size = tls_.find_record_size(deferred_size_)) {
    if (*size <= kMaxEndBulkRecordSize) return false;
    deferred_size_ += *size;
  }
  return true;
}

void ServerSession::process(TimePoint now) {
  is_ready_ = false;
  if (has_ended_) return;
  is_authenticated_ ? tls_.process() : advance_handshake(now);
  deferred_size_ = 0;
  const std::uint64_t prior_unreleased_bytes = unreleased_bytes_;
  bool has_input = is_authenticated_;
  while (has_input && !has_ended_ && !is_blocked()) has_input = read_records(now);
  // Otherwise the receipt of the deferred ranges would wait for another interval.
  if (is_bulk_ && is_progress_due_ && unreleased_bytes_ > prior_unreleased_bytes &&
      !std::exchange(awaits_receipt_, true)) {
    is_progress_due_ = false;
  }
  if (!has_hello_) check_incomplete_handshake(now);
  if (has_input) block_time_ = std::min(block_time_, now);
  if (delayed_report_) deliver_report(now);
  if (documents_ && !has_ended_) documents_->send_documents(output_);
  if (!has_ended_ && (is_progress_due_ || has_urgent_output())) send_progress(now);
  if (has_ended_) return;
  if (has_urgent_output()) flush_messages();
  if (has_hello_) update_reply_charge(now);

  if (const tls::Failure* failure = tls_.get_failure()) return handle_tls_failure(*failure);
  // What a lost connection delivered is stored first, as far as the limits let it be read.
  const mptcp::StreamState state = stream_->get_state();
  const bool is_lost = state == mptcp::StreamState::kFailed || state == mptcp::StreamState::kClosed;
  if (tls_.has_peer_finished() || (is_lost && !has_input)) end();
}

void ServerSession::advance_handshake(TimePoint now) {
  if (stream_->get_readable_size() > 0 &&
      !shard_.handshake_slots.acquire_slot(id_, get_first_path_rtt(*stream_)))
    return;
  tls_.process();
  if (tls_.is_established()) return finish_handshake();
  if (stream_->get_offsets().read_offset > 0) shard_.handshake_slots.start_timeout(now, id_);
}

// After a path has altered a length field, the rest never arrives. The truck would take the silence
// for this server's queue of handshakes, and wait.
void ServerSession::check_incomplete_handshake(TimePoint now) {
  if (!tls_.has_incomplete_flight() && !tls_.get_incomplete_record_offset()) {
    incomplete_time_ = kNever;
    return;
  }
  incomplete_time_ = std::min(incomplete_time_, now);
  needs_progress_timer_ = true;
  const Duration timeout = kIncompleteFlightTimeout + 2 * get_first_path_rtt(*stream_);
  if (now - incomplete_time_ < timeout) return;
  stream_->abort();
  end_with_error(
      {ErrorCause::kTimeout,
       fmt::format("a TLS handshake message stayed incomplete for {:.1f} s", to_seconds(timeout))});
}

void ServerSession::finish_handshake() {
  shard_.handshake_slots.release_slot(id_);
  is_authenticated_ = true;
  is_multipath_ = stream_->get_offsets().is_multipath;
  --shard_.counters.handshake_count;
  ++shard_.counters.authenticated_session_count;
  const auto& handle_change = shard_.hooks.handle_session_change;
  if (handle_change) handle_change(tls_.get_peer(), true);
  check_revocation();
}

void ServerSession::check_revocation() {
  if (!is_authenticated_) return;
  if (const Expected<> result = check_peer(); !result) end_with_error(result.error());
}

Expected<> ServerSession::check_peer() const {
  const tls::Identity& peer = tls_.get_peer();
  if (shard_.hooks.is_truck_revoked && shard_.hooks.is_truck_revoked(peer.name)) {
    return make_error(ErrorCause::kPermissionDenied, "truck \"{}\" is revoked", peer.name);
  }
  return shard_.config.tls_context->check_peer(peer).map_error([](const Error& error) {
    return Error{ErrorCause::kPermissionDenied, error.message};
  });
}

bool ServerSession::is_blocked() const {
  return unreleased_bytes_ >= shard_.config.max_session_unreleased_bytes ||
         (pipeline_share_ && unreleased_bytes_ >= *pipeline_share_) ||
         small_message_count_ >= kMaxSmallMessageCount || shard_.is_memory_exhausted();
}

bool ServerSession::read_records(TimePoint now) {
  SharedBytes plaintext = std::exchange(unparsed_plaintext_, {});
  if (plaintext.view.empty()) {
    std::size_t capacity = std::min(tls_.get_readable_size_bound(), kMaxReadSize);
    if (pipeline_share_) capacity = std::min(capacity, tls::kMaxRecordSize);
    if (capacity == 0) return false;
    const auto buffer = std::make_shared_for_overwrite<std::uint8_t[]>(capacity);
    plaintext = {buffer, {buffer.get(), tls_.read({buffer.get(), capacity})}};
    if (plaintext.view.empty()) return false;
  }
  needs_progress_timer_ = true;
  block_time_ = kNever;

  Inputs& inputs = shard_.inputs;
  const Expected<> result = parse_plaintext(now, plaintext, inputs);
  for (SessionInput& input : inputs) shard_.input_sink(std::move(input));
  inputs.clear();
  if (shard_.hooks.flush_inputs) shard_.hooks.flush_inputs(now);
  if (!result) end_with_error(result.error());
  return true;
}

Expected<> ServerSession::parse_plaintext(TimePoint now, const SharedBytes& plaintext,
                                          Inputs& inputs) {
  Bytes input = plaintext.view;
  while (!input.empty()) {
    if (pending_data_.size > 0 && pending_data_.codec != Codec::kNone) {
      if (is_blocked()) {
        unparsed_plaintext_ = {plaintext.owner, input};
        break;
      }
      HAUL_TRY(read_encoded_payload(input, inputs));
      continue;
    }
    if (pending_data_.size > 0) {
      const Bytes payload = input.first(std::min<std::size_t>(input.size(), pending_data_.size));
      input = input.subspan(payload.size());
      append_payload({plaintext.owner, payload}, inputs);
      continue;
    }
    auto message = frame_reader_.read_message(input);
    HAUL_TRY(message);
    if (*message) HAUL_TRY(handle_message(now, std::move(**message), inputs));
  }
  return {};
}

Expected<> ServerSession::read_encoded_payload(Bytes& input, Inputs& inputs) {
  Bytes frame =
      input.first(std::min(input.size(), pending_data_.encoded_size - partial_frame_.size()));
  input = input.subspan(frame.size());
  if (frame.size() < pending_data_.encoded_size) {
    partial_frame_.insert(partial_frame_.end(), frame.begin(), frame.end());
    if (partial_frame_.size() < pending_data_.encoded_size) return {};
    frame = partial_frame_;
  }
  Expected<SharedBytes> payload = decompress_range(frame, pending_data_.size);
  HAUL_TRY(payload);
  partial_frame_ = Buffer();
  append_payload(*std::move(payload), inputs);
  return {};
}

void ServerSession::append_payload(SharedBytes payload, Inputs& inputs) {
  const std::uint64_t offset = pending_data_.offset;
  pending_data_.offset += payload.size();
  pending_data_.size -= payload.size();
  if (payload.size() < kMinLargeDataSize) ++small_message_count_;
  unreleased_bytes_ += payload.size();
  shard_.counters.unreleased_bytes += payload.size();
  const std::uint32_t encoded_size =
      pending_data_.codec == Codec::kNone ? 0 : pending_data_.encoded_size;
  inputs.push_back({id_, Payload{pending_data_.handle, offset, std::move(payload), encoded_size}});
}

Expected<> ServerSession::handle_message(TimePoint now, ClientMessage message, Inputs& inputs) {
  if (std::holds_alternative<Hello>(message) == has_hello_ ||
      (has_hello_ && std::holds_alternative<JoinPool>(message) == has_pool_)) {
    return make_error(
        ErrorCause::kProtocolViolation,
        "unexpected upload message type={}: Hello and JoinPool must come first, and only once",
        message.index());
  }
  if (!std::holds_alternative<Data>(message)) ++small_message_count_;
  const auto handle_body = [&]<typename Body>(Body& body) -> Expected<> {
    if constexpr (std::same_as<Body, Data>) {
      return handle_data(body);
    } else if constexpr (std::same_as<Body, Hello>) {
      return handle_hello(now, body);
    } else if constexpr (std::same_as<Body, JoinPool>) {
      has_pool_ = true;
      inputs.push_back({id_, SessionStart{tls_.get_peer().name, body.pool_id, body.connection_id, 0,
                                          accepts_admission_}});
    } else if constexpr (std::same_as<Body, TruckReport>) {
      if (body.stamp) body.stamp->clamp_time();
      if (documents_) documents_->compare_stamp(body.stamp, output_);
      return handle_truck_report(now, body);
    } else if constexpr (std::same_as<Body, Subscribe>) {
      shard_.subscriptions.emplace(tls_.get_peer().name, id_);
      get_documents().handle_subscription(body);
    } else if constexpr (std::same_as<Body, DocumentPart>) {
      if (body.stamp) body.stamp->clamp_time();
      return get_documents().handle_part(body, shard_.config.max_document_bytes, output_);
    } else if constexpr (std::same_as<Body, EndBulk>) {
      is_bulk_ = false;
    } else if constexpr (std::same_as<Body, Heartbeat>) {
      if (shard_.hooks.handle_heartbeat) shard_.hooks.handle_heartbeat(tls_.get_peer().name);
      if (documents_) documents_->compare_stamp(std::nullopt, output_);
      if (body.backlog_size) inputs.push_back({id_, body});
      is_progress_due_ = true;
      return check_peer();
    } else if constexpr (!std::same_as<Body, UnknownAlternative> &&
                         !std::same_as<Body, StreamReport>) {
      inputs.push_back({id_, std::move(body)});
    }
    return {};
  };
  return std::visit(handle_body, message);
}

Expected<> ServerSession::handle_hello(TimePoint now, const Hello& hello) {
  if (hello.version < kMinProtocolVersion) {
    return make_error(
        ErrorCause::kUnsupportedVersion,
        "upload protocol version={} is too old; the server needs at least {}. Upgrade "
        "haul on this truck, which keeps its files until then",
        hello.version, kMinProtocolVersion);
  }
  has_hello_ = true;
  accepts_admission_ = hello.version >= kAdmissionProtocolVersion;
  const tls::WallTime wall_time = tls_context_->get_options().wall_clock();
  queue_message(Welcome{.version = std::min(hello.version, kProtocolVersion),
                        .unix_seconds = wall_time.is_lower_bound ? 0 : wall_time.seconds});
  send_route(now);
  return {};
}

Expected<> ServerSession::handle_data(const Data& data) {
  const bool has_valid_codec =
      data.codec == Codec::kNone || (data.codec == Codec::kZstd && data.encoded_size > 0 &&
                                     data.encoded_size <= kMaxEncodedRangeSize);
  if (data.size == 0 || data.size > kMaxRangeSize || data.offset > UINT64_MAX - data.size ||
      !has_valid_codec) {
    return make_error(
        ErrorCause::kProtocolViolation,
        "invalid Data: offset={} size={} (limit {}) codec={} encoded_size={} (limit {})",
        data.offset, data.size, kMaxRangeSize, static_cast<int>(data.codec), data.encoded_size,
        kMaxEncodedRangeSize);
  }
  shard_.counters.payload_bytes += data.get_payload_size();
  pending_data_ = data;
  is_bulk_ = data.is_bulk;
  return {};
}

Expected<> ServerSession::handle_truck_report(TimePoint now, const TruckReport& report) {
  HAUL_TRY(validate_truck_report(report));
  if (!shard_.hooks.handle_truck_report) return {};
  delayed_report_ = std::make_unique<TruckReport>(report);
  deliver_report(now);
  return {};
}

// Above the rate limit the latest report waits, since it may be the last for an hour.
void ServerSession::deliver_report(TimePoint now) {
  if (now < next_report_time_) {
    needs_progress_timer_ = true;
    return;
  }
  next_report_time_ = std::max(next_report_time_, now - kMinReportInterval) + kMinReportInterval;
  shard_.hooks.handle_truck_report(tls_.get_peer().name, *std::exchange(delayed_report_, nullptr));
}

DocumentExchange& ServerSession::get_documents() {
  if (!documents_) {
    documents_ = std::make_unique<DocumentExchange>(shard_.hooks, tls_.get_peer().name,
                                                    shard_.document_bytes);
  }
  return *documents_;
}

void ServerSession::mark_documents_changed() {
  documents_->mark_changed();
  mark_ready();
}

void ServerSession::handle_output(TimePoint now, const SessionOutput& output) {
  if (output.commit_frame_size > 0 &&
      now - std::exchange(commit_time_, now) <= kMaxDeferredCommitGap && is_bulk_) {
    deferred_output_size_ += output.commit_frame_size;
  }
  output_.insert(output_.end(), output.frames.begin(), output.frames.end());
  receipts_.add_processed_bytes(output.processed_bytes);
  for (const Window& window : output.windows) receipts_.set_window(window);
  for (const Handle handle : output.ended_handles) receipts_.remove_window(handle);
  unreleased_bytes_ -= output.released_bytes;
  small_message_count_ -=
      std::min(small_message_count_, output.completion_count * kSmallMessagesPerUpload);
  has_handles_ = output.has_handles;
  has_backlog_ = output.has_backlog;
  was_busy_ |= is_busy();
  storage_wait_time_ = output.storage_wait_time;
  if (std::exchange(pipeline_share_, output.pipeline_share) != output.pipeline_share) {
    stream_->set_receive_limit(pipeline_share_ ? std::optional(*pipeline_share_ / 2)
                                               : std::nullopt);
  }
  // The first receipt of a striped pool does not wait for a timer of the longer interval.
  is_progress_due_ |=
      output.is_receipt_urgent || receipts_.is_due(shard_.is_busy()) ||
      (awaits_receipt_ && output.processed_bytes > 0) ||
      (output.is_striped && !is_bulk_ && progress_interval_ >= kMultipathProgressInterval);
  is_striped_ = output.is_striped;
  needs_progress_timer_ |= has_handles_ || output.processed_bytes > 0;
  // Most outputs only add to the next receipt.
  if (is_progress_due_ || has_urgent_output() || !progress_interval_ || block_time_ != kNever) {
    mark_ready();
  }
  if (!output.error) return;
  output.error->cause == ErrorCause::kCancelled ? end() : end_with_error(*output.error);
}

Duration ServerSession::select_progress_interval() const {
  if (is_multipath_ && !is_striped_) return kMultipathProgressInterval;
  if (is_bulk_) return kBulkReceiptInterval;
  return shard_.is_busy() ? kBusyStripedProgressInterval : kStripedProgressInterval;
}

std::optional<Duration> ServerSession::take_progress_timer(TimePoint now) {
  if (progress_interval_ || !std::exchange(needs_progress_timer_, false)) return std::nullopt;
  progress_interval_ = select_progress_interval();
  if (follows_ack_requests_ && progress_interval_ == kMultipathProgressInterval)
    progress_interval_ = kMaxAttachedProgressInterval;
  progress_deadline_ = now + *progress_interval_;
  ++shard_.active_session_count;
  return progress_interval_;
}

void ServerSession::handle_progress_timer(TimePoint deadline) {
  if (deadline != progress_deadline_) return;
  expire_progress_timer();
  follows_ack_requests_ = false;
}

void ServerSession::expire_progress_timer() {
  --shard_.active_session_count;
  progress_interval_.reset();
  progress_deadline_ = kNever;
  small_message_count_ = 0;
  is_progress_due_ = true;
  mark_ready();
}

void ServerSession::send_progress(TimePoint now) {
  is_progress_due_ = awaits_receipt_ = false;
  deferred_output_size_ = 0;
  const mptcp::StreamStatus status = stream_->get_offsets();
  is_multipath_ = status.is_multipath;
  const std::uint64_t unacked_bytes = count_unacked_bytes(status);
  if (unacked_bytes > kMaxUnackedReplyBytes) return end_for_unread_replies(kMaxUnackedReplyBytes);
  const bool has_unread_records =
      tls_.get_readable_size_bound() > 0 || !unparsed_plaintext_.view.empty();
  const bool is_repeated = has_handles_ || has_unread_records;
  const bool is_stalled =
      is_striped_ && status.received_offset == reported_offset_ &&
      std::exchange(acked_offset_, status.acked_offset) == status.acked_offset &&
      unacked_bytes > kMaxUnackedStalledBytes;
  const bool is_withheld =
      is_stalled || (output_.empty() && unacked_bytes > kMaxUnackedProgressBytes);
  needs_progress_timer_ |= is_repeated || is_withheld;
  if (is_withheld || !has_hello_) return;

  send_route(now);
  if (std::optional<Receipt> receipt = receipts_.take_receipt()) queue_message(*std::move(receipt));
  if (output_.empty() && status.received_offset == reported_offset_ &&
      is_repeated == (repeat_time_ != kNever) && now < repeat_time_) {
    return;
  }
  reported_offset_ = status.received_offset;
  // Without news, the message is repeated at the longer interval.
  const Duration skipped_time = kMultipathProgressInterval - select_progress_interval();
  repeat_time_ = is_repeated ? now + skipped_time : kNever;
  const TimePoint wait_time =
      std::min({now, storage_wait_time_, has_unread_records ? block_time_ : kNever});
  queue_message(Progress{
      .received_offset = status.received_offset,
      .is_repeated = is_repeated,
      .is_blocked = has_unread_records,
      .has_incomplete_record = !has_unread_records && tls_.get_incomplete_record_offset(),
      .server_delay_ms = static_cast<std::uint32_t>(get_avoidable_delay(now - wait_time) / 1ms),
      .is_busy = shard_.is_busy()});
}

bool ServerSession::take_memory_wait() {
  return is_authenticated_ && shard_.is_memory_exhausted() &&
         !std::exchange(is_waiting_for_memory_, true);
}

void ServerSession::end_memory_wait() { is_waiting_for_memory_ = false; }

void ServerSession::handle_tls_failure(const tls::Failure& failure) {
  if (failure.kind == tls::FailureKind::kTruncated) return end();
  const bool is_refusal = failure.kind == tls::FailureKind::kCertificate;
  report_error({is_refusal ? ErrorCause::kPermissionDenied : ErrorCause::kProtocolViolation,
                failure.message});
  if (failure.kind == tls::FailureKind::kRecord && tls_.is_established()) {
    ++shard_.counters.record_failure_count;
    queue_message(RecordFailure{failure.record_offset});
    flush_messages();
  }
  if (tls_.has_tls_peer()) stream_->close_write();  // Delivers the evidence or the alert.
  end();
}

// The truck leaves a server that reports a long delay, which only adds handshakes to an overload.
Duration ServerSession::get_avoidable_delay(Duration delay) const {
  const bool should_stay =
      delay >= kRouteInterval && shard_.hooks.find_route &&
      shard_.hooks.find_route(tls_.get_peer().name, ingest::SessionActivity::kDelayed).should_stay;
  return should_stay ? Duration() : delay;
}

bool ServerSession::is_idle_route_due(TimePoint now) const {
  return has_hello_ && !has_ended_ && !is_busy() && now >= next_route_time_;
}

std::optional<TimePoint> ServerSession::take_route_timer(TimePoint now) {
  if (!has_backlog_ || !shard_.hooks.find_route || std::exchange(has_route_timer_, true))
    return std::nullopt;
  return now + kRouteInterval;
}

void ServerSession::handle_route_timer(TimePoint now) {
  has_route_timer_ = false;
  send_route(now);
  mark_ready();
}

bool ServerSession::send_route(TimePoint now, bool is_redirection_only) {
  if (!shard_.hooks.find_route || now < next_route_time_) return false;
  using enum ingest::SessionActivity;
  ingest::SessionActivity activity = std::exchange(was_busy_, is_busy()) ? kBusy : kIdle;
  if (has_backlog_) activity = commit_time_ > now - kRecentCommitAge ? kBacklogged : kWaiting;
  ingest::Route route = shard_.hooks.find_route(tls_.get_peer().name, activity);
  if (is_redirection_only && !route.should_redirect) return false;
  // A late turn must not lower the rate of these calls.
  if (next_route_time_ <= now - kRouteInterval) next_route_time_ = now;
  next_route_time_ += (route.should_redirect ? kRedirectionInterval : kRouteInterval);
  route.addresses.resize(std::min(route.addresses.size(), kMaxPreferredServerCount));
  PreferredServers servers{route.map_version, std::move(route.addresses), route.should_redirect};
  route.aliases.resize(std::min(route.aliases.size(), kMaxPreferredServerCount));
  for (auto& aliases : route.aliases) servers.aliases.push_back({std::move(aliases)});
  const auto digest = load_big_endian<std::uint64_t>(compute_sha256(encode(servers)).data());
  if (std::exchange(route_digest_, digest) != digest || servers.should_redirect) {
    queue_message(servers);
  }
  return route.should_redirect;
}

void ServerSession::queue_message(const ServerMessage& message) {
  output_.reserve(kTypicalOutputSize);
  append_frame(output_, message);
}

void ServerSession::flush_messages() {
  deferred_output_size_ = 0;
  if (!output_.empty()) tls_.write(std::exchange(output_, {}));
}

void ServerSession::update_reply_charge(TimePoint now) {
  const std::uint64_t byte_count = count_unacked_bytes(stream_->get_offsets());
  const bool has_excess = byte_count > kUnchargedReplyBytes;
  needs_progress_timer_ |= has_excess;  // An acknowledgement causes no stream event.
  reply_charge_time_ = has_excess ? std::min(reply_charge_time_, now + kReplyChargeDelay) : kNever;
  set_reply_charge(now >= reply_charge_time_ || byte_count > kMaxReplyBurstBytes ? byte_count : 0);
}

void ServerSession::set_reply_charge(std::uint64_t byte_count) {
  if (byte_count == charged_reply_bytes_) return;
  shard_.reply_holders.erase({charged_reply_bytes_, id_});
  shard_.charged_reply_bytes += byte_count - std::exchange(charged_reply_bytes_, byte_count);
  if (byte_count > 0) shard_.reply_holders.emplace(byte_count, id_);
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
  SessionCounters& counters = shard_.counters;
  const bool is_refusal = error.cause == ErrorCause::kPermissionDenied ||
                          error.cause == ErrorCause::kUnsupportedVersion ||
                          error.cause == ErrorCause::kOverloaded;
  if (is_refusal || !error.is_temporary()) {
    ++(is_refusal ? counters.refused_session_count : counters.protocol_error_count);
  }
  if (error.cause != ErrorCause::kUnavailable) report_error(error);
  if (is_authenticated_) {
    queue_message(SessionClose::from_error(error));
    flush_messages();
    tls_.close_write();
  }
  end();
}

void ServerSession::end_for_unread_replies(std::uint64_t limit) {
  ++shard_.counters.protocol_error_count;
  report_error({ErrorCause::kOverloaded,
                fmt::format("the truck left {} bytes of replies unread, and all trucks of this "
                            "thread {}; the limit is {}",
                            count_unacked_bytes(stream_->get_offsets()), shard_.charged_reply_bytes,
                            limit)});
  end();
}

void ServerSession::end() {
  if (std::exchange(has_ended_, true)) return;
  if (progress_interval_) expire_progress_timer();
  mark_ready();
  set_reply_charge(0);
  const tls::Failure* failure = tls_.get_failure();
  const bool is_rewritten = failure != nullptr && failure->kind == tls::FailureKind::kRecord;
  if (has_pool_) shard_.input_sink({id_, SessionEnd{is_rewritten}});
  if (documents_) shard_.subscriptions.erase({tls_.get_peer().name, id_});
  if (delayed_report_) deliver_report(next_report_time_);
  --shard_.counters.session_count;
  if (!is_authenticated_) {
    shard_.handshake_slots.release_slot(id_);
    --shard_.counters.handshake_count;
    ++shard_.counters.failed_handshake_count;
  } else if (shard_.hooks.handle_session_change) {
    shard_.hooks.handle_session_change(tls_.get_peer(), false);
  }
}

}  // namespace haul::upload
