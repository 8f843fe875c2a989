#include "server/cluster/quorum/reserve_operation.h"

#include "server/cluster/quorum/epoch_votes.h"
#include "server/cluster/quorum/map_confirmation.h"
#include "server/cluster/quorum/quorum.h"
#include "upload/protocol/report_stamp.h"

namespace haul::cluster {
namespace {

using upload::Ordinal;

constexpr Duration kGrantPollInterval = 150ms;
// Two reservations that deny each other wait a random part of this, times their denial count.
constexpr Duration kContentionDelay = 5ms;
// Half of the epochs are valid under any clock, and the others become so one by one until 2055.
constexpr std::uint64_t kUnrestrictedEpochCount = Ordinal::kMaxEpoch / 2;
constexpr std::int64_t kEpochOriginUnixSeconds = 1'767'225'600;  // 2026-01-01.
constexpr std::chrono::seconds kEpochInterval = 15min;

Expected<Ordinal> create_epoch_ordinal(const Context& context, const std::string& truck,
                                       std::uint64_t epoch) {
  Expected<Ordinal> ordinal = Ordinal::create(epoch, 0);
  if (ordinal) HAUL_TRY(check_epoch_limit(context, truck, epoch));
  return ordinal;
}

Expected<Ordinal> select_first_proposal(const Context& context,
                                        const ingest::ReserveRequest& request) {
  if (request.name.empty())
    return create_epoch_ordinal(context, request.truck, request.recorded_epoch + 1);
  const Ordinal known{request.known_session_number};
  if (request.name != upload::kSessionName || known < kFirstReservedOrdinal)
    return kFirstReservedOrdinal;
  if (known.get_epoch() == 0) return known.get_next_step();
  return make_error(ErrorCause::kLimitExceeded, "known_session_number={} exceeds 32 bits",
                    known.value);
}

// Proposes a value, which each replica grants only if it is above all that it knows. The first
// proposal is a guess: a denial writes nothing, and tells what to exceed.
//
// An epoch also needs a majority of the voters. They know those since the upgrade or the last
// rebuild, so one current replica, or two stale ones, suffice for an agent with state.
class ReserveOperation final : public Operation {
 public:
  ReserveOperation(Context& context, GrantRequest request, Callback<Ordinal> callback)
      : Operation(context),
        request_(std::move(request)),
        callback_(std::move(callback)),
        expiry_time_(context.now + context.config.operation_timeout) {}

  void send_requests() override {
    replicas_.clear();
    for (const ServerId server : context_.placement->get_replicas(request_.key.truck).servers) {
      replicas_.push_back({server});
      context_.send_message(server, get_id(), request_);
    }
    if (needs_votes()) {
      votes_.send_requests(get_id(), {request_.key.truck, request_.ordinal.get_epoch()});
    }
    start_timer(kGrantPollInterval);
  }

  void resend_request(ServerId peer) override {
    votes_.resend_request(peer);
    const auto replica = std::ranges::find(replicas_, peer, &Replica::server);
    if (replica != replicas_.end() && replica->is_awaited) {
      context_.send_message(peer, get_id(), request_);
    }
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    const auto replica = std::ranges::find(replicas_, sender, &Replica::server);
    if (auto* vote = std::get_if<VoteReply>(&body);
        vote != nullptr && vote->epoch == request_.ordinal.get_epoch()) {
      highest_ordinal_ =
          std::max(highest_ordinal_, Ordinal::create(vote->highest_epoch, 0).value_or(Ordinal{}));
      votes_.handle_reply(sender, std::move(*vote));
    } else if (auto* reply = std::get_if<GrantReply>(&body); reply != nullptr &&
                                                             replica != replicas_.end() &&
                                                             reply->ordinal == request_.ordinal) {
      replica->is_awaited = false;
      highest_ordinal_ = std::max(highest_ordinal_, reply->highest_ordinal);
      if (!replica->reply.is_granted) replica->reply = std::move(*reply);
    } else {
      return;
    }
    if (const std::optional<Error> error = context_.find_suspension()) {
      return end_reservation(make_unexpected(*error));
    }
    if (has_votes() && has_granting_pair(/*needs_current=*/true)) {
      return is_map_proven() || !expects_reply() ? report_grant()
                                                 : advance_timer(kThirdReplicaTimeout);
    }
    const auto full_count = std::ranges::count_if(replicas_, [](const Replica& entry) {
      return entry.reply.failure && entry.reply.failure->cause == ErrorCause::kNoSpace;
    });
    if (static_cast<std::size_t>(full_count) >= get_quorum_size(replicas_.size())) {
      return end_reservation(make_unexpected(describe_failure()));
    }
    if (is_denied() && count_current_replicas() >= get_quorum_size(replicas_.size())) {
      advance_timer(from_seconds(to_seconds(kContentionDelay * denial_count_) *
                                 context_.random.draw_fraction()));
    }
  }

  void handle_timeout() override {
    if (context_.placement && has_votes() && has_replica_grants() && !context_.find_suspension())
      return report_grant();
    if (context_.now >= expiry_time_) return end_reservation(make_unexpected(describe_failure()));
    const auto grant_count = std::ranges::count_if(
        replicas_, [](const Replica& replica) { return replica.reply.is_granted; });
    // Grants that do not count together cannot be repeated.
    if (is_denied() || (grant_count >= 2 && !has_replica_grants()) ||
        (votes_.has_grant_majority() && !has_votes())) {
      return raise_proposal();
    }
    votes_.poll_voters();
    for (Replica& replica : replicas_) {
      if (replica.reply.is_granted || std::exchange(replica.is_awaited, true)) continue;
      context_.send_message(replica.server, get_id(), request_);
    }
    start_timer(kGrantPollInterval);
  }

 private:
  struct Replica {
    ServerId server = 0;
    bool is_awaited = true;
    GrantReply reply;
  };

  [[nodiscard]] bool is_denied() const { return highest_ordinal_ >= request_.ordinal; }

  [[nodiscard]] bool needs_votes() const {
    return request_.key.name.empty() && !context_.config.is_single;
  }
  [[nodiscard]] bool has_votes() const { return !needs_votes() || votes_.is_granted(); }

  [[nodiscard]] std::size_t count_current_replicas() const {
    return std::ranges::count_if(
        replicas_, [](const Replica& entry) { return entry.reply.eligibility.is_current; });
  }

  [[nodiscard]] bool expects_reply() const {
    return std::ranges::any_of(replicas_, [&](const Replica& entry) {
      return entry.is_awaited && !context_.is_silent(entry.server);
    });
  }

  [[nodiscard]] bool has_granting_pair(bool needs_current) const {
    bool has_quorum = false;
    visit_quorums(replicas_.size(), [&](std::size_t first, std::size_t second) {
      const GrantReply& left = replicas_[first].reply;
      const GrantReply& right = replicas_[second].reply;
      has_quorum |=
          left.is_granted && right.is_granted &&
          (!needs_current || (left.eligibility.is_current && right.eligibility.is_current)) &&
          can_commit_together(first, left.eligibility, second, right.eligibility);
    });
    return has_quorum;
  }

  [[nodiscard]] bool has_replica_grants() const {
    if (has_granting_pair(/*needs_current=*/true)) return true;
    return needs_votes() && !request_.needs_history && !is_denied() &&
           (has_granting_pair(/*needs_current=*/false) ||
            std::ranges::any_of(replicas_, [](const Replica& entry) {
              return entry.reply.is_granted && entry.reply.eligibility.is_current;
            }));
  }

  // No session number commits early.
  [[nodiscard]] bool is_map_proven() const {
    return needs_votes() || !request_.needs_history || !needs_map_confirmation(context_) ||
           count_current_replicas() == kReplicaCount;
  }

  void report_grant() {
    const ReplicaSet& replicas = context_.placement->get_replicas(request_.key.truck);
    for (const ServerId server : replicas.servers) {
      if (!needs_votes() || !replicas.is_gaining(server)) continue;
      context_.send_message(server, 0,
                            EpochNotice{{request_.key.truck, request_.ordinal.get_epoch()}});
    }
    if (is_map_proven()) return end_reservation(request_.ordinal);
    finish();
    confirm_map(context_,
                [callback = std::move(callback_), ordinal = request_.ordinal](
                    const Expected<>& result) { callback(result.map([&] { return ordinal; })); });
  }

  void raise_proposal() {
    const Ordinal highest = std::max(highest_ordinal_, request_.ordinal);
    const Expected<Ordinal> next =
        request_.key.name.empty()
            ? create_epoch_ordinal(context_, request_.key.truck, highest.get_epoch() + 1)
            : highest.get_next_step();
    if (!next) return end_reservation(next);
    ++denial_count_;
    request_.ordinal = *next;
    send_requests();
  }

  [[nodiscard]] Error describe_failure() const {
    Error error = context_.make_unavailable_error(
        has_replica_grants()
            ? fmt::format("no majority of the voters grants an epoch to truck {:?}",
                          request_.key.truck)
            : fmt::format("no two current replicas of truck {:?} grant an ordinal",
                          request_.key.truck));
    if (has_replica_grants()) {
      votes_.describe_failure(error);
      return error;
    }
    for (const Replica& replica : replicas_) {
      const GrantReply& reply = replica.reply;
      std::string state = reply.eligibility.is_current ? "answers" : "is catching up";
      if (!reply.ordinal.is_assigned()) state = "does not answer";
      if (reply.failure) state = "reports: " + reply.failure->message;
      if (reply.failure && reply.failure->to_error().is_temporary()) {
        error.cause = reply.failure->cause;
      }
      error.message += fmt::format("; {} {}", context_.get_server_name(replica.server), state);
    }
    return error;
  }

  void end_reservation(const Expected<Ordinal>& result) {
    finish();
    callback_(result);
  }

  GrantRequest request_;
  Callback<Ordinal> callback_;
  const TimePoint expiry_time_;
  std::vector<Replica> replicas_;
  EpochVotes votes_{context_};
  Ordinal highest_ordinal_;
  int denial_count_ = 0;
};

}  // namespace

Expected<> check_epoch_limit(const Context& context, const std::string& truck,
                             std::uint64_t epoch) {
  if (epoch <= kUnrestrictedEpochCount) return {};
  const std::uint64_t elapsed_seconds =
      std::max<std::int64_t>(context.store.get_unix_seconds() - kEpochOriginUnixSeconds, 0);
  const std::uint64_t max_epoch = std::min(
      kUnrestrictedEpochCount + elapsed_seconds / kEpochInterval.count(), Ordinal::kMaxEpoch);
  if (epoch <= max_epoch || epoch <= context.store.get_highest_epoch(truck)) return {};
  return make_error(ErrorCause::kOverloaded,
                    "epoch={} of truck {:?} exceeds the limit of {}, which rises every {} minutes",
                    epoch, truck, max_epoch, kEpochInterval / 1min);
}

void reserve_ordinal(Context& context, const ingest::ReserveRequest& request,
                     Callback<Ordinal> callback) {
  const Expected<Ordinal> first = select_first_proposal(context, request);
  if (!first) return callback(first);
  if (const std::optional<Error> error = context.find_suspension()) {
    return callback(make_unexpected(*error));
  }
  // No manifest has a session number.
  const bool needs_history =
      request.name.empty() ? request.recorded_epoch == 0 : request.name != upload::kSessionName;
  GrantRequest grant{storage::make_reservation_key(request.truck, request.name), *first,
                     needs_history};
  // An agent would take a higher bound for a later file of the name, and rename its own.
  if (request.recorded_epoch > 0)
    grant.max_bound = {request.known_ordinal.value | ((1U << Ordinal::kStepBits) - 1)};
  context.start_operation(
      std::make_unique<ReserveOperation>(context, std::move(grant), std::move(callback)));
}

}  // namespace haul::cluster
