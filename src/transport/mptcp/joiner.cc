#include "transport/mptcp/joiner.h"

#include <algorithm>

#include "transport/mptcp/connection.h"

namespace haul::mptcp {
namespace {

// A silent subflow may have lost its NAT mapping, which only a new SYN restores.
constexpr Duration kReplacementDelay = 100ms;
// A listener that has lacked the third ACK for this long is not expected to get it.
constexpr Duration kMaxUnconfirmedSilence = 750ms;
// A middlebox can alter the token of one join, and a plaintext stream cannot reconnect.
constexpr int kMaxPlaintextRefusalCount = 4;

// Whether the first subflow ended before a DATA_ACK, so that the peer may lack the connection.
bool has_lost_first_subflow(const Connection& connection) {
  return !connection.get_fallback().is_confirmed() &&
         std::ranges::all_of(connection.get_subflows(), &Subflow::has_ended);
}

// Whether a join that was refused with reason 1 shows that the peer has no such connection. RFC
// 8684 section 3.2 allows that reason for any refusal, and a token is unknown until the third ACK.
bool is_unknown_to_peer(TimePoint now, const Connection& connection) {
  if (connection.has_working_subflow()) return false;
  const Fallback& fallback = connection.get_fallback();
  return fallback.has_joined() ||
         std::ranges::all_of(connection.get_subflows(), [&](const auto& subflow) {
           return subflow->state != SubflowState::kOpen ||
                  (!fallback.is_confirmed() &&
                   now - subflow->liveness.get_silence_start_time() >= kMaxUnconfirmedSilence);
         });
}

}  // namespace

TimePoint Joiner::run_handshakes(TimePoint now) {
  attempts_.resize(paths_.get_paths().size());
  if (connection_.has_working_subflow()) refusal_count_ = 0;
  TimePoint deadline = kNever;
  for (const Path& path : paths_.get_paths()) {
    std::unique_ptr<HandshakeAttempt>& attempt = attempts_[path.index];
    const TimePoint start_time = get_start_time(path);
    if (start_time == kNever) {
      attempt.reset();
    } else if (!attempt && start_time <= now) {
      attempt = std::make_unique<HandshakeAttempt>(context_, connection_, HandshakeKind::kJoin,
                                                   allocate_address_id());
    }
    deadline =
        std::min(deadline, attempt ? attempt->send_due_syns(now, path, paths_.get_probe_interval())
                                   : start_time);
  }
  return deadline;
}

TimePoint Joiner::get_start_time(const Path& path) const {
  // RFC 8684 section 3.1 allows no join before a DATA_ACK, but none arrives on a dead first path.
  if (!path.is_usable() ||
      (!connection_.get_fallback().is_confirmed() && connection_.has_working_subflow())) {
    return kNever;
  }
  TimePoint start_time = TimePoint::min();
  for (const auto& subflow : connection_.get_subflows()) {
    if (!path.carries(*subflow)) continue;
    // One that answers without options is about to be reset, which delays the next join.
    if (!subflow->liveness.is_silent() || subflow->options_missing_time != kNever) return kNever;
    // A new subflow would wait in the same queue.
    start_time = std::max(subflow->liveness.get_silence_start_time() + kReplacementDelay +
                              2 * connection_.get_retry_interval(),
                          subflow->get_sender().get_late_answer_deadline());
  }
  return std::max(start_time, paths_.get_retry_time(path));
}

// Each subflow gets its own address ID, so that REMOVE_ADDR names it and not its replacement.
std::uint8_t Joiner::allocate_address_id() {
  const auto has_last_id = [&](const auto& subflow) {
    return subflow->identity.local_address_id == last_address_id_;
  };
  for (int count = 0; count < UINT8_MAX; ++count) {
    last_address_id_ = last_address_id_ % UINT8_MAX + 1;
    if (std::ranges::none_of(connection_.get_subflows(), has_last_id)) break;
  }
  return last_address_id_;
}

void Joiner::handle_reply(TimePoint now, const Route& route, const wire::Segment& segment) {
  for (std::size_t index = 0; index < attempts_.size(); ++index) {
    std::unique_ptr<HandshakeAttempt>& attempt = attempts_[index];
    const auto answer = attempt ? attempt->handle_reply(now, route, segment) : std::nullopt;
    if (!answer) continue;
    attempt.reset();
    Path& path = paths_.get_paths()[index];
    return answer->is_refusal ? handle_refusal(now, path, segment.options)
                              : handle_syn_ack(now, path, *answer, segment);
  }
}

void Joiner::handle_refusal(TimePoint now, Path& path, const wire::Options& options) {
  ++context_.counters[Counter::kJoinsResetByPeer];
  const auto reason = options.mp_tcp_reset.value_or(wire::MpTcpReset{}).reason;
  paths_.record_failure(
      now, path,
      reason == wire::ResetReason::kProhibited ? CloseCause::kRefused : CloseCause::kFailed);
  if (has_lost_first_subflow(connection_)) {
    record_refusal(StreamFailure::kReset);
  } else if (reason == wire::ResetReason::kMptcpError && is_unknown_to_peer(now, connection_)) {
    record_refusal(StreamFailure::kUnknownToPeer);
  }
}

void Joiner::record_refusal(StreamFailure failure) {
  const Fallback& fallback = connection_.get_fallback();
  // A first subflow that was never answered corroborates the refusal.
  const bool is_unanswered = !fallback.is_confirmed() && !has_lost_first_subflow(connection_);
  if (fallback.is_authenticated() || is_unanswered ||
      ++refusal_count_ >= kMaxPlaintextRefusalCount) {
    connection_.fail(failure);
  }
}

void Joiner::handle_syn_ack(TimePoint now, Path& path, const HandshakeAnswer& answer,
                            const wire::Segment& segment) {
  const auto& option = segment.options.mp_join_syn_ack;
  const JoinParty local{connection_.get_local_key().value, answer.nonce};
  const JoinParty remote{connection_.get_remote_key().value, option ? option->nonce : 0};
  if (!option || option->truncated_hmac != compute_syn_ack_hmac(remote, local)) {
    ++context_.counters[option ? Counter::kJoinRefusedBadHmac : Counter::kJoinRefusedMissingOption];
    wire::Segment reset = tcp::make_reset_reply(segment);
    reset.options.mp_tcp_reset = {.reason = wire::ResetReason::kMptcpError};
    context_.enqueue_control_segment(answer.identity.route, reset);
    path.record_handshake_rtt(answer.parameters.handshake_rtt);
    paths_.record_failure(now, path, option ? CloseCause::kFailed : CloseCause::kStripsOptions);
    if (has_lost_first_subflow(connection_)) record_refusal(StreamFailure::kReset);
    return;
  }
  refusal_count_ = 0;
  SubflowIdentity identity = answer.identity;
  identity.remote_address_id = option->address_id;
  identity.is_backup = path.use == InterfaceUse::kBackup;
  identity.is_peer_backup = option->is_backup;
  Subflow& subflow = connection_.add_subflow(now, answer.parameters, identity);
  subflow.state = SubflowState::kJoining;
  subflow.join = std::make_unique<JoinRetransmission>(
      JoinRetransmission{.option = compute_join_ack(local, remote), .next_send_time = now});
}

void Joiner::cancel_handshake(const Path& path) {
  if (path.index < attempts_.size()) attempts_[path.index].reset();
}

int Joiner::get_syn_count(const Path& path) const {
  return path.index < attempts_.size() && attempts_[path.index]
             ? attempts_[path.index]->get_send_count()
             : 0;
}

}  // namespace haul::mptcp
