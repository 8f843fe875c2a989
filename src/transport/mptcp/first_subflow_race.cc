#include "transport/mptcp/first_subflow_race.h"

#include <algorithm>

#include "transport/mptcp/connection.h"

namespace haul::mptcp {
namespace {

// Backup interfaces enter the race this late.
constexpr Duration kBackupRaceDelay = 1s;
// How much longer than one more RTT a plain handshake waits for a multipath one.
constexpr Duration kMultipathWaitMargin = 30ms;
// The limits of that wait: for other paths, whose SYNs left at the same time, and for a new SYN.
constexpr Duration kMaxRaceWait = 150ms;
constexpr Duration kMaxRetryWait = 1250ms;
// After the last SYN of an attempt that lost the race.
constexpr Duration kLateAttemptLifetime = 1s;

}  // namespace

bool FirstSubflowRace::is_decided() const {
  return connection_.get_state() != StreamState::kConnecting;
}

// Applications with TLS use a pool, which adds the other links and tries multipath again.
bool FirstSubflowRace::is_fallback_cheap() const {
  return connection_.get_fallback().is_authenticated();
}

TimePoint FirstSubflowRace::run_handshakes(TimePoint now) {
  handshakes_.resize(paths_.get_paths().size());
  if (candidate_ && is_suspended_) return kNever;
  if (candidate_ && candidate_->deadline <= now) establish_connection(now, std::move(candidate_));
  TimePoint deadline = candidate_ ? candidate_->deadline : kNever;
  for (const Path& path : paths_.get_paths()) {
    deadline = std::min(deadline, expire_late_attempt(now, path));
    if (path.is_usable() && !is_decided()) deadline = std::min(deadline, send_syns(now, path));
  }
  return deadline;
}

TimePoint FirstSubflowRace::send_syns(TimePoint now, const Path& path) {
  const bool has_active_path = std::ranges::any_of(paths_.get_paths(), [](const Path& other) {
    return other.use == InterfaceUse::kActive && other.is_usable();
  });
  if (path.use == InterfaceUse::kBackup && has_active_path &&
      now < start_time_ + kBackupRaceDelay) {
    return start_time_ + kBackupRaceDelay;
  }
  PathHandshakes& handshakes = handshakes_[path.index];
  if (!handshakes.attempt && now < paths_.get_retry_time(path)) return paths_.get_retry_time(path);
  if (candidate_ && !handshakes.attempt) return kNever;
  auto& [attempt, plain_attempt] = handshakes;
  if (!attempt) attempt = std::make_unique<HandshakeAttempt>(context_, connection_, get_kind());
  const int prior_count = attempt->get_send_count();
  const TimePoint deadline = attempt->send_due_syns(now, path, paths_.get_probe_interval());
  // A plain SYN follows the other, so it is answered first only if that one was dropped.
  if (offers_multipath_ && !candidate_ && attempt->get_send_count() > prior_count &&
      attempt->get_send_count() >= (is_fallback_cheap() ? 2 : HandshakeAttempt::kInitialSynCount)) {
    if (!plain_attempt)
      plain_attempt =
          std::make_unique<HandshakeAttempt>(context_, connection_, HandshakeKind::kPlain);
    plain_attempt->send_syns(now, path);
  }
  return deadline;
}

void FirstSubflowRace::handle_reply(TimePoint now, const Route& route,
                                    const wire::Segment& segment) {
  for (std::size_t index = 0; index < handshakes_.size(); ++index) {
    for (const auto& [attempt, kind] :
         {std::pair(&handshakes_[index].attempt, get_kind()),
          std::pair(&handshakes_[index].plain_attempt, HandshakeKind::kPlain)}) {
      const auto answer = *attempt ? (*attempt)->handle_reply(now, route, segment) : std::nullopt;
      if (!answer) continue;
      attempt->reset();
      Path& path = paths_.get_paths()[index];
      if (answer->is_refusal) return handle_refusal(now, path);
      CandidatePtr candidate = make_candidate(now, path, kind, *answer, segment);
      path.record_handshake_rtt(answer->parameters.handshake_rtt);
      if (candidate->cause) paths_.record_failure(now, path, CloseCause::kStripsOptions);
      if (is_decided()) return refuse_candidate(*candidate);
      if (candidate->remote_key) return establish_connection(now, std::move(candidate));
      return handle_plain_candidate(now, kind, std::move(candidate));
    }
  }
}

void FirstSubflowRace::handle_refusal(TimePoint now, Path& path) {
  if (is_decided()) return;
  paths_.record_failure(now, path, CloseCause::kRefused);
  const bool are_all_refused = std::ranges::all_of(paths_.get_paths(), [](const Path& other) {
    return !other.is_usable() || other.last_cause == CloseCause::kRefused;
  });
  if (are_all_refused && !candidate_) connection_.fail(StreamFailure::kRefused);
}

FirstSubflowRace::CandidatePtr FirstSubflowRace::make_candidate(TimePoint now, const Path& path,
                                                                HandshakeKind kind,
                                                                const HandshakeAnswer& answer,
                                                                const wire::Segment& syn_ack) {
  CandidatePtr candidate(
      new Candidate{.reservation = {context_, connection_, answer.parameters.offer},
                    .parameters = answer.parameters,
                    .path_index = path.index,
                    .reset = tcp::make_reset_reply(syn_ack),
                    .deadline = now});
  if (kind != HandshakeKind::kCapable) return candidate;
  const auto& option = syn_ack.options.mp_capable;
  // A middlebox that mirrors the SYN's option returns it without a key.
  if (option && option->sender_key && !option->receiver_key && option->version == 1 &&
      is_usable(*option)) {
    candidate->remote_key = option->sender_key;
    candidate->allows_joins_to_source = (option->flags & wire::MpCapable::kNoJoinsToSource) == 0;
  } else {
    candidate->cause =
        option ? Counter::kFallbackUnusableOption : Counter::kFallbackSynAckWithoutOption;
  }
  return candidate;
}

void FirstSubflowRace::handle_plain_candidate(TimePoint now, HandshakeKind kind,
                                              CandidatePtr candidate) {
  const std::size_t index = candidate->path_index;
  if (offers_multipath_ && kind == HandshakeKind::kPlain) {
    // The path works now, so one more MP_CAPABLE distinguishes an outage from a middlebox.
    candidate->cause = Counter::kFallbackSynTimeout;
    if (handshakes_[index].attempt)
      handshakes_[index].attempt->send_syns(now, paths_.get_paths()[index]);
  }
  if (offers_multipath_ && std::ranges::any_of(handshakes_, [](const PathHandshakes& other) {
        return other.attempt != nullptr;
      })) {
    const Duration rtt = candidate->parameters.handshake_rtt;
    Duration max_wait = kind == HandshakeKind::kPlain ? kMaxRetryWait : kMaxRaceWait;
    if (is_fallback_cheap())
      max_wait = rtt < kLongPathRtt ? kMaxRaceWait : kMultipathWaitMargin / 2;
    candidate->deadline = now + std::min(rtt * 5 / 4 + kMultipathWaitMargin, max_wait);
  } else if (candidate_) {
    candidate_->deadline = now;
  }
  if (!candidate_) {
    candidate_ = std::move(candidate);
    connection_.raise_event();
  } else {
    refuse_candidate(*candidate);
  }
}

void FirstSubflowRace::establish_connection(TimePoint now, CandidatePtr candidate) {
  HAUL_CHECK(!is_decided());
  if (candidate_) refuse_candidate(*std::exchange(candidate_, nullptr));
  for (PathHandshakes& handshakes : handshakes_) handshakes.plain_attempt.reset();
  handshakes_[candidate->path_index].attempt.reset();
  if (candidate->cause) ++context_.counters[*candidate->cause];
  if (!candidate->allows_joins_to_source) paths_.remove_remote_address(0);
  const Path& path = paths_.get_paths()[candidate->path_index];
  const SubflowIdentity identity{.route = {.interface_id = path.interface.id},
                                 .is_backup = path.use == InterfaceUse::kBackup};
  Subflow& subflow =
      connection_.establish(now, candidate->parameters, identity, candidate->remote_key);
  subflow.flow.get_receiver().request_ack();
  if (identity.is_backup) subflow.pending_priority_count = 2;
}

void FirstSubflowRace::cancel_handshakes(const Path& path) {
  if (path.index < handshakes_.size()) handshakes_[path.index] = {};
  if (candidate_ && candidate_->path_index == path.index)
    refuse_candidate(*std::exchange(candidate_, nullptr));
}

void FirstSubflowRace::refuse_candidate(const Candidate& candidate) {
  const Path& path = paths_.get_paths()[candidate.path_index];
  context_.enqueue_control_segment({.interface_id = path.interface.id}, candidate.reset);
}

TimePoint FirstSubflowRace::expire_late_attempt(TimePoint now, const Path& path) {
  std::unique_ptr<HandshakeAttempt>& attempt = handshakes_[path.index].attempt;
  if (!attempt || !is_decided()) return kNever;
  const TimePoint deadline = attempt->get_last_send_time() + kLateAttemptLifetime;
  if (deadline > now) return deadline;
  attempt.reset();
  return kNever;
}

std::optional<Duration> FirstSubflowRace::get_handshake_rtt(const Path& path) const {
  if (!candidate_ || candidate_->path_index != path.index) return std::nullopt;
  return candidate_->parameters.handshake_rtt;
}

int FirstSubflowRace::get_syn_count(const Path& path) const {
  const bool is_running =
      !is_decided() && path.index < handshakes_.size() && handshakes_[path.index].attempt;
  return is_running ? handshakes_[path.index].attempt->get_send_count() : 0;
}

}  // namespace haul::mptcp
