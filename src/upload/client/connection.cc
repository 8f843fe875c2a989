#include "upload/client/connection.h"

#include <algorithm>
#include <array>

namespace haul::upload {
namespace {

using Kind = ConnectionFailure::Kind;
using mptcp::PathState;

constexpr Duration kStripedBacklogTime = 20ms;
// Two round trips of a long subflow, which the transport needs to end all subflows together.
constexpr Duration kSingleBacklogTime = 1500ms;
constexpr double kMinStripedBacklog = 3 * kKibibyte;
constexpr double kReplacementSize = 8 * kKibibyte;  // The handshakes and the first copies.
constexpr Duration kMaxRtt = 1s;                    // Of a path that counts as working.

}  // namespace

void set_server_aliases(mptcp::Endpoint& endpoint, const PreferredServers& servers) {
  for (std::size_t index = std::min(servers.addresses.size(), servers.aliases.size());
       index-- > 0;) {
    endpoint.set_server_aliases(servers.addresses[index], servers.aliases[index].addresses);
  }
}

Connection::Connection(TimePoint now, ConnectionId id, mptcp::Endpoint& endpoint,
                       tls::Context& tls_context, const mptcp::ConnectOptions& options,
                       PoolId pool_id, mptcp::StreamObserver& observer,
                       mptcp::StreamPtr suspended_stream)
    : id_(id),
      server_(options.server),
      policy_(options.interface_policy),
      stream_(suspended_stream ? std::move(suspended_stream) : endpoint.connect(now, options)),
      tls_(tls_context, *stream_, server_),
      tls_context_(tls_context),
      start_time_(now),
      working_time_(now) {
  stream_->set_observer(&observer);
  stream_->resume_handshake();
  queue_message(Hello{});
  queue_message(JoinPool{pool_id, id});
  flush_messages(now);
}

void Connection::receive_messages(TimePoint now, std::vector<ReceivedMessage>& messages) {
  if (!is_welcomed() || is_stalled(now)) working_time_ = now;
  if (!is_welcomed()) tls_.process();
  refresh_status(now);
  std::array<std::uint8_t, tls::kMaxRecordSize> buffer;
  while (!failure_ && tls_.is_established()) {
    Bytes input(buffer.data(), tls_.read(buffer));
    if (input.empty()) break;
    if (now >= certificate_check_time_) check_certificate(now);
    const Expected<> result =
        reader_.read_messages(input, [&](ServerMessage message, Bytes payload) {
          if (failure_) return;
          handle_message(now, std::move(message), messages);
          if (!payload.empty()) messages.back().payload.assign(payload.begin(), payload.end());
        });
    if (!result) fail(Kind::kServer, result.error());
    message_time_ = now;
    answer_time_ = progress_.is_repeated || has_unconfirmed_bytes() ? now : kNever;
  }
  check_tls_failure();
  check_stream_failure();
}

// The clock may have been corrected since the handshake. The failure is temporary, since the server
// may have a renewed certificate by now.
void Connection::check_certificate(TimePoint now) {
  certificate_check_time_ = now + 1s;
  if (const Expected<> result = tls_context_.check_peer(tls_.get_peer()); !result)
    fail(Kind::kServer, {ErrorCause::kUnavailable, result.error().message});
}

void Connection::refresh_status(TimePoint now) {
  status_ = stream_->get_status();
  Duration rtt = Duration::max();
  for (const mptcp::PathStatus& path : status_.paths) {
    if (path.state == PathState::kActive) rtt = std::min(rtt, path.smoothed_rtt);
  }
  if (rtt != Duration::max()) rtt_ = std::min(rtt, kMaxRtt);
  path_time_ = rtt == Duration::max() ? std::min(path_time_, now) : kNever;

  // Each completed round trip of the handshakes counts as an answer.
  const int step_count = static_cast<int>(stream_->get_state() != mptcp::StreamState::kConnecting) +
                         static_cast<int>(tls_.is_established());
  if (std::exchange(handshake_step_count_, step_count) != step_count) {
    advance_time_ = answer_time_ = now;
  }
}

void Connection::handle_message(TimePoint now, ServerMessage message,
                                std::vector<ReceivedMessage>& messages) {
  if (const auto* welcome = std::get_if<Welcome>(&message)) {
    welcome_time_ = now;
    // A server whose clock lies outside the validity of its own certificate has a wrong clock.
    const tls::Identity& server = tls_.get_peer();
    if (welcome->unix_seconds >= server.not_before && welcome->unix_seconds <= server.not_after) {
      welcome_unix_seconds_ = welcome->unix_seconds;
    }
  } else if (const auto* record = std::get_if<RecordFailure>(&message)) {
    fail(Kind::kRewrite, {ErrorCause::kUnavailable,
                          fmt::format("a path altered the TLS record sent at stream offset {}",
                                      record->stream_offset)});
  } else if (const auto* admission = std::get_if<Admission>(&message)) {
    min_priority_ = admission->min_priority;
  } else if (const auto* close = std::get_if<SessionClose>(&message)) {
    fail(Kind::kServer, close->to_error());
  } else {
    if (const auto* progress = std::get_if<Progress>(&message)) handle_progress(now, *progress);
    messages.push_back({id_, std::move(message)});
  }
}

void Connection::handle_progress(TimePoint now, const Progress& progress) {
  if (has_unconfirmed_bytes() && progress.received_offset > progress_.received_offset &&
      progress.received_offset < stream_->get_written_offset()) {
    const double size = static_cast<double>(progress.received_offset - progress_.received_offset) /
                        kReplacementSize;
    // Beyond the time that any confirmation takes, and without that of an outage.
    const Duration time = std::clamp<Duration>(now - advance_time_ - rtt_, 0s, 2 * kStallTimeout);
    const double weight = std::min(size, 1.0);
    replacement_cost_ =
        std::min<Duration>(from_seconds((1 - weight) * to_seconds(replacement_cost_) +
                                        weight * to_seconds(time) / size),
                           10 * kStallTimeout);
  }
  if (progress.received_offset >= stream_->get_written_offset()) {
    advance_time_ = kNever;
  } else if (progress.received_offset > progress_.received_offset || progress.is_blocked) {
    advance_time_ = now;
  }
  progress_ = progress;
  stream_->allow_deferred_acks(progress.is_busy);
  // Only whole records are written, so the server awaits more than was sent: the length of its
  // record was altered. The padding completes that record, which then fails.
  if (progress.has_incomplete_record && !has_unconfirmed_bytes()) {
    tls_.write_padding();
    record_write(now);
  }
}

void Connection::check_tls_failure() {
  if (tls_.has_peer_finished()) {
    fail(Kind::kServer, {ErrorCause::kUnavailable, "the server closed the connection"});
  }
  const tls::Failure* failure = tls_.get_failure();
  if (failure == nullptr) return;
  if (failure->kind == tls::FailureKind::kCertificate ||
      failure->kind == tls::FailureKind::kProtocol) {
    // Before the server has authenticated, the peer may be a captive portal.
    fail(is_authenticated() ? Kind::kServer : Kind::kTransport,
         {ErrorCause::kPermissionDenied, failure->message});
  } else if (failure->kind == tls::FailureKind::kTruncated || !is_authenticated()) {
    check_stream_failure();
    fail(Kind::kTransport, {ErrorCause::kUnavailable, failure->message});
  } else {
    fail(Kind::kRewrite, {ErrorCause::kUnavailable, failure->message});
  }
}

void Connection::check_stream_failure() {
  if (stream_->get_state() != mptcp::StreamState::kFailed) return;
  const mptcp::StreamFailure cause = stream_->get_failure();
  fail(cause == mptcp::StreamFailure::kChecksumFailure ? Kind::kRewrite : Kind::kTransport,
       {ErrorCause::kUnavailable, fmt::format("the connection failed: {}", to_string(cause))});
}

void Connection::fail(Kind kind, const Error& error) {
  if (failure_) return;
  failure_ = {kind,
              {error.cause, fmt::format("server {}: {}", server_.to_string(), error.message)}};
}

void Connection::flush_messages(TimePoint now) {
  if (output_.empty()) return;
  end_bulk();
  tls_.write(std::exchange(output_, {}));
  record_write(now);
}

void Connection::send_range(TimePoint now, const Data& data, Bytes payload) {
  if (!data.is_bulk || !output_.empty()) end_bulk();
  is_bulk_ = data.is_bulk;
  queue_message(data);
  tls_.write({output_, payload});
  output_.clear();
  record_write(now);
}

void Connection::end_bulk() {
  if (!std::exchange(is_bulk_, false)) return;
  Buffer frame;
  append_frame(frame, ClientMessage(EndBulk{}));
  tls_.write(frame);
}

void Connection::record_write(TimePoint now) {
  advance_time_ = std::min(advance_time_, now);
  answer_time_ = std::min(answer_time_, now);
}

std::uint32_t compute_striped_backlog(const mptcp::StreamStatus& status) {
  double bandwidth = 0;
  for (const mptcp::PathStatus& path : status.paths) {
    if (path.state == PathState::kActive) bandwidth += path.bandwidth_estimate;
  }
  return static_cast<std::uint32_t>(std::clamp<double>(bandwidth * to_seconds(kStripedBacklogTime),
                                                       kMinStripedBacklog, UINT32_MAX));
}

void Connection::limit_backlog(bool is_short) {
  stream_->set_backlog_limit(is_short ? compute_striped_backlog(status_) : compute_full_backlog());
}

std::uint64_t Connection::compute_full_backlog() const {
  const std::uint64_t short_size = compute_striped_backlog(status_);
  // The bandwidth is a guess until as many bytes have arrived.
  return std::clamp<std::uint64_t>(
      std::min(short_size * (kSingleBacklogTime / kStripedBacklogTime), progress_.received_offset),
      short_size, UINT32_MAX);
}

void Connection::update_progress(TimePoint now, const RangeScheduler& scheduler) {
  advance_time_ = std::max(advance_time_, scheduler.get_delivery_time(id_));
  answer_time_ = std::max(answer_time_, scheduler.get_delivery_time(id_));
  if (is_blocked()) blocked_time_ = now;
  unreceipted_bytes_ = scheduler.count_unreceipted_bytes(id_);
  range_time_ = std::max({scheduler.get_wait_start_time(id_, progress_.received_offset),
                          welcome_time_, blocked_time_});
  const bool is_obstructed = scheduler.is_obstructed(id_, kStallTimeout);
  obstruction_time_ = is_obstructed && !is_blocked() ? std::min(obstruction_time_, now) : kNever;
}

void Connection::set_interface_policy(mptcp::InterfacePolicy policy) {
  if (policy == policy_) return;
  policy_ = policy;
  stream_->set_interface_policy(std::move(policy));
}

void Connection::set_probe_interval(Duration interval) {
  if (std::exchange(probe_interval_, interval) != interval) stream_->set_probe_interval(interval);
}

const mptcp::PathStatus* Connection::find_path(InterfaceId id) const {
  const auto path = std::ranges::find(status_.paths, id, &mptcp::PathStatus::interface_id);
  return path == status_.paths.end() ? nullptr : &*path;
}

PathState Connection::get_path_state(InterfaceId id) const {
  const mptcp::PathStatus* path = find_path(id);
  return path == nullptr ? PathState::kUnused : path->state;
}

ConnectionState Connection::get_state(TimePoint now) const {
  ConnectionState state{.id = id_,
                        .min_rtt = rtt_,
                        .acked_offset = status_.acked_offset,
                        .may_have_proxy = !status_.is_multipath,
                        .is_stalled = is_stalled(now),
                        .has_no_path = path_time_ != kNever,
                        .is_draining = is_draining_,
                        .is_backup = true,
                        .is_server_busy = progress_.is_busy};
  for (const mptcp::PathStatus& path : status_.paths) {
    if (path.state == PathState::kActive) state.min_rtt = std::min(state.min_rtt, path.min_rtt);
    // A short silence of its only path does not make it a backup.
    if (path.state == PathState::kActive ||
        (path.state == PathState::kSilent && path_time_ != kNever)) {
      state.is_backup &=
          get_interface_use(policy_, path.interface_id) != mptcp::InterfaceUse::kActive;
    }
  }
  return state;
}

std::optional<std::int64_t> Connection::get_server_unix_seconds(TimePoint now) const {
  if (welcome_unix_seconds_ == 0) return std::nullopt;
  return welcome_unix_seconds_ + (now - welcome_time_) / 1s;
}

bool Connection::is_handshake_queued() const {
  return !is_welcomed() && status_.acked_offset == status_.written_offset && has_path() &&
         !tls_.has_incomplete_flight() && !tls_.get_incomplete_record_offset();
}

TimePoint Connection::get_stall_time() const {
  const TimePoint wait_time =
      std::min({advance_time_, answer_time_, path_time_, range_time_, obstruction_time_});
  return wait_time == kNever ? kNever : wait_time + kStallTimeout + rtt_;
}

bool Connection::is_silent(TimePoint now) const {
  return std::min(answer_time_, std::max(path_time_, message_time_)) <=
         now - kStallTimeout - rtt_ - replacement_cost_;
}

}  // namespace haul::upload
