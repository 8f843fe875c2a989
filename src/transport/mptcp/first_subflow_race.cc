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
// A new connection delivers data after 3.5 round trips, so on a path with at least this RTT one
// that starts only after a failure is too late for the 2 s failover limit.
constexpr Duration kMinSpareRtt = 350ms;
// After the last SYN of an attempt that lost the race, and after its answer.
constexpr Duration kLateAttemptLifetime = 1s;
constexpr Duration kSpareLifetime = 500ms;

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
  if (candidate_ && candidate_->deadline <= now) establish_connection(now, std::move(candidate_));
  TimePoint deadline = candidate_ ? candidate_->deadline : kNever;
  for (const Path& path : paths_.get_paths()) {
    deadline = std::min(deadline, expire_spare(now, path));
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
  const auto run_attempt = [&](std::unique_ptr<HandshakeAttempt>& attempt, HandshakeKind kind) {
    if (!attempt) attempt = std::make_unique<HandshakeAttempt>(context_, connection_, kind);
    return attempt->send_due_syns(now, path, paths_.get_probe_interval());
  };
  PathHandshakes& handshakes = handshakes_[path.index];
  if (!handshakes.attempt && now < paths_.get_retry_time(path)) return paths_.get_retry_time(path);
  if (candidate_ && !handshakes.attempt) return kNever;
  const TimePoint deadline = run_attempt(handshakes.attempt, get_kind());
  if (!offers_multipath_ || candidate_ ||
      get_syn_count(path) < HandshakeAttempt::kInitialSynCount - (is_fallback_cheap() ? 1 : 0)) {
    return deadline;
  }
  return std::min(deadline, run_attempt(handshakes.plain_attempt, HandshakeKind::kPlain));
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
      if (is_decided()) return keep_spare(now, std::move(candidate));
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
  if (kind == HandshakeKind::kCapable) {
    paths_.record_failure(now, paths_.get_paths()[index], CloseCause::kStripsOptions);
  } else if (offers_multipath_) {
    // The path works now, so one more MP_CAPABLE distinguishes an outage from a middlebox.
    candidate->cause = Counter::kFallbackSynTimeout;
    if (handshakes_[index].attempt) handshakes_[index].attempt->send_syns(now);
  }
  if (offers_multipath_ && std::ranges::any_of(handshakes_, [](const PathHandshakes& other) {
        return other.attempt != nullptr;
      })) {
    const Duration max_wait =
        kind == HandshakeKind::kPlain && !is_fallback_cheap() ? kMaxRetryWait : kMaxRaceWait;
    candidate->deadline =
        now +
        std::min(candidate->parameters.handshake_rtt * 5 / 4 + kMultipathWaitMargin, max_wait);
  } else if (candidate_) {
    candidate_->deadline = now;
  }
  if (!candidate_) {
    candidate_ = std::move(candidate);
  } else if (candidate_->path_index != index) {
    keep_spare(now, std::move(candidate));
  }
}

void FirstSubflowRace::establish_connection(TimePoint now, CandidatePtr candidate) {
  HAUL_CHECK(!is_decided());
  first_handshake_rtt_ = candidate->parameters.handshake_rtt;
  if (candidate_) keep_spare(now, std::move(candidate_));
  for (PathHandshakes& handshakes : handshakes_) handshakes.plain_attempt.reset();
  handshakes_[candidate->path_index] = {};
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
  if (candidate_ && candidate_->path_index == path.index) candidate_.reset();
}

void FirstSubflowRace::keep_spare(TimePoint now, CandidatePtr candidate) {
  const Path& path = paths_.get_paths()[candidate->path_index];
  const Duration rtt = candidate->parameters.handshake_rtt;
  // An overloaded server delays every path alike, so a moderate delay of all needs no spare.
  const bool is_needed = rtt >= kMinSpareRtt &&
                         (!candidate->remote_key || connection_.get_fallback().has_fallen_back() ||
                          rtt >= std::min(2 * first_handshake_rtt_, 3 * kMinSpareRtt / 2));
  candidate->deadline = is_needed ? now + kSpareLifetime : now;
  handshakes_[path.index].spare = std::move(candidate);
  expire_spare(now, path);
  if (is_needed) connection_.raise_event();
}

void FirstSubflowRace::take_spare(FirstSubflowRace& source, const InterfacePolicy& policy) {
  for (const Path& path : source.paths_.get_paths()) {
    if (!source.has_spare(path) ||
        get_interface_use(policy, path.interface.id) == InterfaceUse::kDisabled) {
      continue;
    }
    candidate_ = std::move(source.handshakes_[path.index].spare);
    // The interface may be removed before the first turn, which then discards the candidate.
    candidate_->path_index = paths_.add_path(path.interface).index;
    candidate_->deadline = start_time_;
    candidate_->reservation.set_connection(connection_);
    return;
  }
}

TimePoint FirstSubflowRace::expire_spare(TimePoint now, const Path& path) {
  auto& [attempt, plain_attempt, spare] = handshakes_[path.index];
  if (spare && spare->deadline <= now) {
    context_.enqueue_control_segment({.interface_id = path.interface.id}, spare->reset);
    spare.reset();
  }
  TimePoint deadline =
      attempt && is_decided() ? attempt->get_last_send_time() + kLateAttemptLifetime : kNever;
  if (deadline <= now) {
    attempt.reset();
    deadline = kNever;
  }
  return std::min(deadline, spare ? spare->deadline : kNever);
}

bool FirstSubflowRace::has_spare(const Path& path) const {
  return path.index < handshakes_.size() && handshakes_[path.index].spare;
}

int FirstSubflowRace::get_syn_count(const Path& path) const {
  const bool is_running =
      !is_decided() && path.index < handshakes_.size() && handshakes_[path.index].attempt;
  return is_running ? handshakes_[path.index].attempt->get_send_count() : 0;
}

}  // namespace haul::mptcp
