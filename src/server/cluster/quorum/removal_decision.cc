#include "server/cluster/quorum/removal_decision.h"

#include <fmt/ranges.h>

#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"
#include "server/cluster/quorum/policy_records.h"

namespace haul::cluster {
namespace {

using storage::RemovalOrder;
using storage::RemovalVerdict;

// The low bits of a ballot are random, and tell the proposers of one round apart.
constexpr int kProposerBitCount = 40;
constexpr Duration kPollInterval = 100ms;

enum class Phase : std::uint8_t {
  kPrepare,
  kAccept,
  kCancel,  // The verdict is chosen, and the intent does not show that yet.
  kAwait,   // A higher ballot has taken over.
  kEnded,
};

// A rebuild could restore the version, or a DELETE precedes the manifest of its tombstone. That
// request may outlast a restore of all replicas, after which only the archive has the intent.
bool needs_archived_intent(const RemovalProposal& proposal) {
  const UploadState& state = proposal.state;
  return state.manifest || !state.exports.empty() || !state.chunk_sets.empty() ||
         proposal.may_delete_early;
}

class Decision : public std::enable_shared_from_this<Decision> {
 public:
  Decision(Context& context, Proposals proposals, std::function<void(Proposals)> callback)
      : context_(context), proposals_(std::move(proposals)), callback_(std::move(callback)) {
    for (RemovalProposal& proposal : proposals_) {
      phases_.push_back(proposal.order.ballot == 0 ? Phase::kPrepare : Phase::kAccept);
      if (proposal.order.ballot != 0) continue;
      const std::uint64_t round =
          proposal.state.removal_intent.prepared.ballot >> kProposerBitCount;
      proposal.order.ballot =
          (round + 1) << kProposerBitCount | context_.random.draw_u64() >> (64 - kProposerBitCount);
      context_.running_ballots.insert(proposal.order.ballot);
    }
  }

  // Each round writes the intents, and then reads them.
  void write_intents() {
    Join::run_steps(context_, proposals_.size(), std::bind_front(&Decision::write_intent, this),
                    std::bind_front(&Decision::read_policy, shared_from_this()));
  }

 private:
  void write_intent(std::size_t index, const std::function<void()>& finish_step) {
    const Phase phase = phases_[index];
    if (phase >= Phase::kAwait) return finish_step();
    RemovalProposal& proposal = proposals_[index];
    const RemovalOrder& order = proposal.order;
    storage::RemovalIntent intent;
    if (phase == Phase::kPrepare) intent.prepared = order;
    if (phase == Phase::kAccept) intent.accepted = order;
    if (phase == Phase::kCancel) intent.cancelled_ballot = order.ballot;
    const bool was_pending = proposal.state.has_pending_intent();
    proposal.state = merge_states(proposal.state, {.removal_intent = intent});
    if (!needs_archived_intent(proposal)) return commit_intent(index, {}, finish_step);
    write_durable_state(
        context_, proposal.key, proposal.state,
        [this, index, finish_step, was_pending](const Expected<UploadState>& written) {
          if (written) {
            proposals_[index].state = *written;
            return finish_step();
          }
          // Only a deletion can make room in a full archive.
          if (written.error().cause == ErrorCause::kNoSpace) {
            return commit_intent(index, {}, finish_step);
          }
          // The replicas continue an operator's order once the archive answers.
          if (!was_pending && proposals_[index].order.rules_revision == 0) {
            return commit_intent(index, written.error(), finish_step);
          }
          end_with_error(
              index, was_pending ? describe_pending_removal(proposals_[index].key, written.error())
                                 : written.error());
          finish_step();
        });
  }

  void commit_intent(std::size_t index, std::optional<Error> failure,
                     const std::function<void()>& finish_step) {
    // See ManifestWriter::archive_decision().
    RemovalProposal& proposal = proposals_[index];
    proposal.order.has_skipped_archive = true;
    if (phases_[index] == Phase::kAccept) {
      proposal.state =
          merge_states(proposal.state, {.removal_intent = {.accepted = proposal.order}});
    }
    commit_state(
        context_, proposals_[index].key, proposals_[index].state,
        [this, index, failure = std::move(failure), finish_step](const Expected<>& result) {
          if (!result) {
            end_with_error(index, failure ? *failure : result.error());
          } else if (failure) {
            end_with_error(index, describe_pending_removal(proposals_[index].key, *failure));
          }
          finish_step();
        });
  }

  void end_with_error(std::size_t index, Error error) {
    phases_[index] = Phase::kEnded;
    proposals_[index].order.verdict = RemovalVerdict::kUndecided;
    proposals_[index].failure = std::move(error);
  }

  void end_all_with_error(const Error& error) {
    for (std::size_t index = 0; index < phases_.size(); ++index) {
      if (phases_[index] != Phase::kEnded) end_with_error(index, error);
    }
    callback_(std::move(proposals_));
  }

  void read_policy() {
    std::ranges::replace(phases_, Phase::kCancel, Phase::kEnded);
    if (std::ranges::count(phases_, Phase::kPrepare) == 0) return read_intents();
    read_holds(context_, proposals_.front().key.truck,
               [self = shared_from_this()](Expected<std::vector<catalog::Hold>> holds) {
                 if (!holds) return self->end_all_with_error(holds.error());
                 self->holds_ = std::move(*holds);
                 self->read_rules();
               });
  }

  void read_rules() {
    if (std::ranges::all_of(proposals_, [](const RemovalProposal& proposal) {
          return proposal.order.rules_revision == 0;
        })) {
      return read_intents();
    }
    read_retention_rules(
        context_, [self = shared_from_this()](const Expected<catalog::RetentionRules>& rules) {
          if (!rules) return self->end_all_with_error(rules.error());
          self->rules_revision_ = rules->revision;
          self->read_intents();
        });
  }

  void read_intents() {
    std::vector<VersionKey> keys;
    for (std::size_t index = 0; index < phases_.size(); ++index) {
      if (phases_[index] != Phase::kEnded) keys.push_back(proposals_[index].key);
    }
    if (keys.empty()) return callback_(std::move(proposals_));
    read_checked_versions(context_, keys,
                          std::bind_front(&Decision::handle_intents, shared_from_this()));
  }

  void handle_intents(const Expected<std::vector<ListedVersion>>& versions) {
    if (!versions) return end_all_with_error(versions.error());
    auto version = versions->begin();
    for (std::size_t index = 0; index < phases_.size(); ++index) {
      if (phases_[index] == Phase::kEnded) continue;
      RemovalProposal& proposal = proposals_[index];
      proposal.state = merge_states(proposal.state, (version++)->committed.state);
      phases_[index] = advance_proposal(proposal, phases_[index]);
    }
    if (std::ranges::min(phases_) != Phase::kAwait) return write_intents();
    expiry_time_ = std::min(expiry_time_, context_.now + context_.config.operation_timeout);
    if (context_.now >= expiry_time_) {
      return end_all_with_error({ErrorCause::kUnavailable, "another server continues the removal"});
    }
    call_after(context_, kPollInterval,
               std::bind_front(&Decision::read_intents, shared_from_this()));
  }

  Phase advance_proposal(RemovalProposal& proposal, Phase phase) const {
    RemovalOrder& order = proposal.order;
    const UploadState& state = proposal.state;
    if (state.is_covered(order.attempt)) {
      order.verdict = RemovalVerdict::kDelete;
      proposal.failure.reset();
      return Phase::kEnded;
    }
    if (state.removal_intent.prepared.ballot != order.ballot) {
      if (state.has_pending_intent()) return Phase::kAwait;
      order.verdict = RemovalVerdict::kCancel;
      if (!proposal.failure) proposal.failure = describe_cancellation(proposal);
      return Phase::kEnded;
    }
    if (phase == Phase::kAccept) {
      return order.verdict == RemovalVerdict::kDelete ? Phase::kEnded : Phase::kCancel;
    }
    select_verdict(proposal);
    return Phase::kAccept;
  }

  void select_verdict(RemovalProposal& proposal) const {
    RemovalOrder& order = proposal.order;
    const RemovalOrder& accepted = proposal.state.removal_intent.accepted;
    if (accepted.verdict == RemovalVerdict::kDelete &&
        !proposal.state.is_covered(accepted.attempt)) {
      const RemovalOrder own_order = std::exchange(order, accepted);
      order.ballot = own_order.ballot;
      order.has_skipped_archive |= own_order.has_skipped_archive;
      proposal.is_adopted = true;
      return;
    }
    proposal.is_adopted =
        !proposal.state.is_covered(proposal.state.removal_intent.endangered_attempt);
    proposal.failure = find_obstacle(proposal);
    if (order.verdict == RemovalVerdict::kUndecided) {
      order.verdict = proposal.failure ? RemovalVerdict::kCancel : RemovalVerdict::kDelete;
    } else if (!proposal.failure) {
      proposal.failure = describe_cancellation(proposal);
    }
  }

  [[nodiscard]] std::optional<Error> find_obstacle(const RemovalProposal& proposal) const {
    const auto& [key, state, order, failure, is_adopted, may_delete_early] = proposal;
    const bool is_resumed =
        state.is_being_removed() && state.removal_intent.accepted.attempt == order.attempt;
    // A delayed DELETE has preceded every hold that could have retained the object.
    if (std::optional<Error> error = find_hold_error(holds_, key, state); error && !is_resumed)
      return error;
    // That attempt may rely on the objects. One that begins later sees the intent.
    if (state.latest_attempt > order.attempt && !is_resumed) {
      return Error{ErrorCause::kUnavailable,
                   storage::describe_upload(key) +
                       " was opened again during its removal; repeat the removal"};
    }
    if (order.rules_revision != 0 && order.rules_revision != rules_revision_) {
      return Error{ErrorCause::kCancelled, "the retention rules have changed"};
    }
    return std::nullopt;
  }

  // By another ballot.
  [[nodiscard]] Error describe_cancellation(const RemovalProposal& proposal) const {
    const std::string version = storage::describe_upload(proposal.key);
    if (proposal.state.removal_intent.accepted.verdict >= RemovalVerdict::kRefused) {
      return {ErrorCause::kPermissionDenied,
              version + " stays, since the archive refuses to delete a locked object"};
    }
    return {ErrorCause::kUnavailable,
            "another server has cancelled the removal of " + version + "; repeat the removal"};
  }

  Context& context_;
  Proposals proposals_;
  std::vector<Phase> phases_;
  std::function<void(Proposals)> callback_;
  std::vector<catalog::Hold> holds_;
  std::uint64_t rules_revision_ = 0;
  TimePoint expiry_time_ = kNever;
};

}  // namespace

std::optional<Error> find_hold_error(const std::vector<catalog::Hold>& holds, const VersionKey& key,
                                     const UploadState& state) {
  if (holds.empty()) return std::nullopt;
  const std::vector<std::string> case_ids =
      list_holding_cases(holds, catalog::make_catalog_entry(key, state, 0));
  if (case_ids.empty()) return std::nullopt;
  return Error{ErrorCause::kPermissionDenied,
               fmt::format("{} stays, since it is held for case {:?}",
                           storage::describe_upload(key), fmt::join(case_ids, " and case "))};
}

Error describe_pending_removal(const VersionKey& key, const Error& error) {
  return {error.cause, fmt::format("the removal of {} is pending: it stays listed but unreadable, "
                                   "and the servers keep trying: {}",
                                   storage::describe_upload(key), error.message)};
}

void decide_removals(Context& context, Proposals proposals,
                     std::function<void(Proposals)> callback) {
  std::make_shared<Decision>(context, std::move(proposals), std::move(callback))->write_intents();
}

}  // namespace haul::cluster
