#include "server/cluster/quorum/sync_operation.h"

#include "base/backoff.h"
#include "server/cluster/quorum/local_copies.h"

namespace haul::cluster {
namespace {

// Between the questions to a server whose answer did not suffice.
constexpr ExponentialBackoff kPollBackoff{.first_delay = 100ms, .max_delay = 600ms};

// The replicas that must acknowledge a state.
enum class CommitScope : std::uint8_t {
  kQuorum,
  kPreferablyCurrent,
  kCurrentQuorum,
  kEveryReplica
};

class SyncOperation final : public Operation {
 public:
  // Without a goal, it only commits `desired_state`.
  SyncOperation(Context& context, VersionKey key, std::optional<SyncGoal> goal,
                UploadState desired_state, SyncCallback callback,
                CommitScope scope = CommitScope::kQuorum)
      : Operation(context),
        key_(std::move(key)),
        goal_(goal),
        desired_state_(std::move(desired_state)),
        scope_(scope),
        callback_(std::move(callback)),
        progress_time_(context.now) {}

  void send_requests() override {
    const ReplicaSet& replicas = context_.placement->get_replicas(key_.truck);
    if (is_deletion_write() && !replicas.contains(context_.self)) return fail_deletion_write();
    replica_count_ = replicas.servers.size();
    sources_.clear();
    for (const ServerId server : replicas.list_sources()) sources_.push_back({server});
    if (!goal_) sources_.resize(replica_count_);
    quorum_ = ReadQuorum(replica_count_, sources_.size(), std::exchange(holder_sizes_, {}));
    for (Source& source : sources_) send_request(source, {key_, desired_state_});
    start_timer(kPollBackoff.first_delay);
  }

  void resend_request(ServerId peer) override {
    const auto source = std::ranges::find(sources_, peer, &Source::server);
    if (source != sources_.end() && source->is_awaited) send_request(*source, source->request);
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    auto* reply = std::get_if<SyncReply>(&body);
    const auto source = std::ranges::find(sources_, sender, &Source::server);
    if (reply == nullptr) return;
    if (reply->copy && restart_for_shorter_copy(sender, reply->copy->stored_size)) return;
    if (source == sources_.end()) return;
    const auto index = static_cast<std::size_t>(source - sources_.begin());
    source->is_awaited = false;
    source->failure = std::move(reply->failure);
    if (!reply->copy) return;
    if (goal_ == SyncGoal::kBytesWithoutRepair && reply->copy->is_size_dropped) {
      reply->copy->required_size = reply->copy->stored_size;
    }
    if (goal_ == SyncGoal::kBytesWithoutRepair && has_committed_completion(reply->copy->state)) {
      reply->copy->stored_size = std::max(reply->copy->intact_size, reply->copy->damaged_copy_size);
    }
    const std::optional<CopyStatus>& previous = quorum_.get_copy(index);
    const bool has_grown = previous && reply->copy->stored_size > previous->stored_size &&
                           previous->stored_size < source->request.repair_size;
    quorum_.add_reply(index, reply->eligibility, std::move(*reply->copy));
    if (std::optional<CommittedVersion> version = find_result()) {
      finish();
      return callback_(std::move(*version));
    }
    if (has_grown) {
      progress_time_ = context_.now;
      source->request = {};
    }
    write_back(/*should_poll=*/false);
  }

  void handle_timeout() override {
    const std::size_t failure_count = count_failed_replicas();
    const bool is_refused = poll_count_ >= 2 && failure_count >= get_quorum_size(replica_count_);
    if (!is_refused && context_.now - progress_time_ < context_.config.operation_timeout) {
      start_timer(kPollBackoff.get_delay(++poll_count_));
      ask_former_holders();
      return write_back(/*should_poll=*/true);
    }
    finish();
    Error error = context_.make_unavailable_error(describe_replicas());
    const auto damage_count = std::ranges::count_if(sources_, [](const Source& source) {
      return source.failure && source.failure->cause == ErrorCause::kDamaged;
    });
    if (damage_count >= 2) error.cause = ErrorCause::kDamaged;
    callback_(make_unexpected(SyncFailure{
        std::move(error), failure_count > 0 ? quorum_.find_unreplicated_version() : std::nullopt,
        list_departing_copies()}));
  }

 private:
  struct Source {
    ServerId server = 0;
    SyncRequest request;  // The latest one.
    bool is_awaited = false;
    std::optional<Failure> failure;
  };

  [[nodiscard]] bool is_deletion_write() const {
    const storage::RemovalIntent& intent = desired_state_.removal_intent;
    return context_.running_ballots.contains(intent.prepared.ballot) ||
           context_.running_ballots.contains(intent.accepted.ballot);
  }

  // The executor was replaced, and the replicas take over. See deletion_forwarding.h.
  void fail_deletion_write() {
    finish();
    context_.post_event([callback = std::move(callback_),
                         error = context_.make_unavailable_error(
                             fmt::format("it is no longer a replica of truck {:?}", key_.truck))] {
      callback(make_unexpected(SyncFailure{error}));
    });
  }

  void send_request(Source& source, SyncRequest request) {
    source.request = request;
    source.is_awaited = true;
    context_.send_message(source.server, get_id(), std::move(request));
  }

  void ask_former_holders() {
    for (const auto& [server, size] : quorum_.list_former_holders()) {
      if (context_.placement->find_server(server) != nullptr &&
          std::ranges::count(sources_, server, &Source::server) == 0) {
        context_.send_message(server, get_id(), SyncRequest{key_});
      }
    }
  }

  // A former holder deletes its copy once the replicas have it, so their earlier replies are void.
  bool restart_for_shorter_copy(ServerId sender, std::uint64_t stored_size) {
    HolderSizes sizes = quorum_.list_former_holders();
    const auto holder = sizes.find(sender);
    if (!goal_ || holder == sizes.end() || holder->second <= stored_size) return false;
    holder->second = stored_size;
    auto successor =
        std::make_unique<SyncOperation>(context_, key_, goal_, UploadState{}, std::move(callback_));
    successor->holder_sizes_ = std::move(sizes);
    finish();
    context_.start_operation(std::move(successor));
    return true;
  }

  [[nodiscard]] std::optional<std::vector<storage::FormerHolder>> list_departing_copies() const {
    std::vector<storage::FormerHolder> copies;
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      const std::optional<CopyStatus>& copy = quorum_.get_copy(index);
      if (!copy || (index < replica_count_ && !quorum_.is_current(index))) return std::nullopt;
      if (index >= replica_count_) copies.push_back({sources_[index].server, copy->stored_size});
    }
    return copies;
  }

  [[nodiscard]] bool expects_first_reply() const {
    for (std::size_t rank = 0; rank < replica_count_; ++rank) {
      if (!quorum_.get_copy(rank) && !sources_[rank].failure &&
          !context_.is_silent(sources_[rank].server))
        return true;
    }
    return false;
  }

  [[nodiscard]] std::optional<CommittedVersion> find_result() const {
    if (goal_) return quorum_.find_committed_version(goal_ != SyncGoal::kState);
    if (scope_ == CommitScope::kCurrentQuorum || scope_ == CommitScope::kPreferablyCurrent) {
      std::optional<UploadState> state = quorum_.merge_acknowledgements(
          desired_state_, scope_ == CommitScope::kCurrentQuorum || expects_first_reply());
      return state ? std::optional(CommittedVersion{std::move(*state)}) : std::nullopt;
    }
    const bool is_stored = scope_ == CommitScope::kEveryReplica
                               ? quorum_.is_fenced(desired_state_.fenced_attempt)
                               : quorum_.is_committed(desired_state_);
    return is_stored ? std::optional(CommittedVersion{}) : std::nullopt;
  }

  void write_back(bool should_poll) {
    if (!goal_ && !should_poll) return;
    const UploadState state = goal_ ? quorum_.get_merged_state() : desired_state_;
    const std::uint64_t size = goal_ == SyncGoal::kBytes ? quorum_.get_target_size() : 0;
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      Source& source = sources_[index];
      const std::optional<CopyStatus>& copy = quorum_.get_copy(index);
      const bool lacks_bytes = copy && copy->stored_size < size;
      const bool is_new =
          (lacks_bytes && size > source.request.repair_size) ||
          (copy && !includes_state(copy->state, state) && state != source.request.state);
      if (!source.is_awaited && (should_poll || (is_new && index < replica_count_))) {
        send_request(source, {key_, state, lacks_bytes ? size : 0});
      }
    }
  }

  [[nodiscard]] std::size_t count_failed_replicas() const {
    return static_cast<std::size_t>(
        std::ranges::count_if(std::span(sources_).first(replica_count_),
                              [](const Source& source) { return source.failure.has_value(); }));
  }

  [[nodiscard]] std::string describe_replica(std::size_t rank) const {
    const std::optional<CopyStatus>& copy = quorum_.get_copy(rank);
    if (const std::optional<Failure>& failure = sources_[rank].failure) {
      return "reports: " + failure->message;
    }
    if (!copy) return "does not answer";
    if (!quorum_.is_current(rank)) return "is catching up";
    return copy->stored_size < quorum_.get_target_size() ? "is repairing its copy" : "answers";
  }

  [[nodiscard]] std::string describe_replicas() const {
    std::string text =
        scope_ == CommitScope::kEveryReplica
            ? fmt::format("not every replica of truck {:?} stops the upload", key_.truck)
            : fmt::format("no two replicas of truck {:?} agree", key_.truck);
    for (std::size_t rank = 0; rank < replica_count_; ++rank) {
      text += fmt::format("; {} {}", context_.get_server_name(sources_[rank].server),
                          describe_replica(rank));
    }
    return text;
  }

  const VersionKey key_;
  const std::optional<SyncGoal> goal_;
  const UploadState desired_state_;
  const CommitScope scope_;
  SyncCallback callback_;
  std::size_t replica_count_ = 0;
  std::vector<Source> sources_;
  ReadQuorum quorum_{0, 0};
  HolderSizes holder_sizes_;  // Until the first requests: they are valid only under that map.
  TimePoint progress_time_;
  std::uint32_t poll_count_ = 0;
};

SyncCallback discard_version(Callback<> callback) {
  return [callback = std::move(callback)](const Expected<CommittedVersion, SyncFailure>& result) {
    callback(result ? Expected<>() : make_unexpected(result.error().error));
  };
}

}  // namespace

void read_version(Context& context, VersionKey key, SyncGoal goal, SyncCallback callback) {
  context.start_operation(std::make_unique<SyncOperation>(context, std::move(key), goal,
                                                          UploadState{}, std::move(callback)));
}

void commit_state(Context& context, VersionKey key, UploadState state, Callback<> callback) {
  context.start_operation(std::make_unique<SyncOperation>(context, std::move(key), std::nullopt,
                                                          std::move(state),
                                                          discard_version(std::move(callback))));
}

void exchange_state(Context& context, VersionKey key, UploadState state, bool needs_current,
                    Callback<UploadState> callback) {
  auto extract_state = [callback =
                            std::move(callback)](Expected<CommittedVersion, SyncFailure> result) {
    if (!result) return callback(make_unexpected(result.error().error));
    callback(std::move(result->state));
  };
  context.start_operation(std::make_unique<SyncOperation>(
      context, std::move(key), std::nullopt, std::move(state), std::move(extract_state),
      needs_current ? CommitScope::kCurrentQuorum : CommitScope::kPreferablyCurrent));
}

void fence_attempt(Context& context, VersionKey key, const storage::Attempt& attempt,
                   Callback<> callback) {
  context.start_operation(std::make_unique<SyncOperation>(
      context, std::move(key), std::nullopt,
      UploadState{.latest_attempt = attempt, .fenced_attempt = attempt},
      discard_version(std::move(callback)), CommitScope::kEveryReplica));
}

}  // namespace haul::cluster
