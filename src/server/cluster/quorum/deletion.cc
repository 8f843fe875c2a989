#include "server/cluster/quorum/deletion.h"

#include <fmt/ranges.h>

#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"
#include "server/cluster/quorum/map_confirmation.h"
#include "server/cluster/quorum/policy_records.h"
#include "server/cluster/quorum/removal_decision.h"

namespace haul::cluster {
namespace {

using catalog::LockStatus;
using storage::RemovalOrder;
using storage::RemovalVerdict;
using StepCallback = std::function<void()>;

class Deletion : public std::enable_shared_from_this<Deletion> {
 public:
  Deletion(Context& context, Proposals proposals, bool is_takeover,
           std::function<void(const DeletionResults&)> callback)
      : context_(context),
        proposals_(std::move(proposals)),
        is_takeover_(is_takeover),
        results_(proposals_.size()),
        deleted_objects_(proposals_.size()),
        is_sole_version_(proposals_.size()),
        callback_(std::move(callback)) {}

  // An attempt that a later map commits early may have reached the replicas during their read.
  void check_map() {
    confirm_map(context_, [self = shared_from_this()](const Expected<>& result) {
      if (result) return self->check_holds();
      for (RemovalProposal& proposal : self->proposals_) proposal.failure = result.error();
      self->report_results();
    });
  }

  // This check and that of the locks only spare the intents of versions that stay.
  void check_holds() {
    if (is_takeover_) return check_lock_support();
    read_holds(context_, proposals_.front().key.truck,
               [self = shared_from_this()](const Expected<std::vector<catalog::Hold>>& holds) {
                 for (RemovalProposal& proposal : self->proposals_) {
                   if (!proposal.state.is_live()) continue;
                   proposal.failure = holds ? find_hold_error(*holds, proposal.key, proposal.state)
                                            : holds.error();
                 }
                 self->check_lock_support();
               });
  }

 private:
  using Step = void (Deletion::*)(std::size_t, const StepCallback&);

  // For each version that has not failed.
  void run_steps(Step step, void (Deletion::*continuation)()) {
    const auto start_step = [&](std::size_t index, const StepCallback& finish_step) {
      proposals_[index].failure ? finish_step() : (this->*step)(index, finish_step);
    };
    Join::run_steps(context_, proposals_.size(), start_step,
                    std::bind_front(continuation, shared_from_this()));
  }

  [[nodiscard]] bool may_have_locked_object(const RemovalProposal& proposal) const {
    return context_.archive != nullptr && may_have_locks_ && !proposal.failure &&
           proposal.state.is_live() &&
           (proposal.state.is_complete() || proposal.state.get_known_size() > 0);
  }

  // One answer of an archive without locks serves the whole batch.
  void check_lock_support() {
    const auto first =
        std::ranges::find_if(proposals_, std::bind_front(&Deletion::may_have_locked_object, this));
    if (first == proposals_.end()) return decide_orders();
    first_checked_index_ = static_cast<std::size_t>(first - proposals_.begin());
    check_locks(first_checked_index_, [self = shared_from_this()] {
      self->run_steps(&Deletion::check_further_locks, &Deletion::decide_orders);
    });
  }

  void check_further_locks(std::size_t index, const StepCallback& finish_step) {
    index > first_checked_index_ && !archive_failure_ ? check_locks(index, finish_step)
                                                      : finish_step();
  }

  void check_locks(std::size_t index, const StepCallback& finish_step) {
    RemovalProposal& proposal = proposals_[index];
    if (!may_have_locked_object(proposal) || proposal.order.keeps_objects) return finish_step();
    auto handle_report = [this, &proposal,
                          finish_step](const Expected<catalog::LockReport>& report) {
      if (!report) archive_failure_ = report.error();
      if (report && report->status == LockStatus::kUnsupported) may_have_locks_ = false;
      if (report && report->status == LockStatus::kLocked && !proposal.state.has_pending_intent()) {
        proposal.failure = {ErrorCause::kPermissionDenied,
                            fmt::format("{} stays, since the archive has locked {}",
                                        storage::describe_upload(proposal.key),
                                        fmt::join(report->locked_keys, ", "))};
      }
      finish_step();
    };
    context_.archive->check_locks({proposal.key, proposal.state},
                                  context_.defer_callback(std::move(handle_report)));
  }

  // Passes the selected proposals through decide_removals().
  void run_decision(const std::function<bool(RemovalProposal&)>& select_proposal,
                    std::function<void()> continuation) {
    std::vector<std::size_t> indexes;
    Proposals undecided;
    for (std::size_t index = 0; index < proposals_.size(); ++index) {
      if (!select_proposal(proposals_[index])) continue;
      indexes.push_back(index);
      undecided.push_back(std::move(proposals_[index]));
    }
    decide_removals(context_, std::move(undecided),
                    [self = shared_from_this(), indexes,
                     continuation = std::move(continuation)](Proposals decided) {
                      for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
                        self->proposals_[indexes[rank]] = std::move(decided[rank]);
                      }
                      continuation();
                    });
  }

  // A version that is already removed only repeats its tombstone and its purge.
  void decide_orders() {
    for (RemovalProposal& proposal : proposals_) {
      // The decision would make the version unavailable, and its bytes would stay on the disks.
      if (archive_failure_ && !is_takeover_ && may_have_locked_object(proposal) &&
          !proposal.order.keeps_objects && proposal.state.is_complete() &&
          !has_deletable_object(proposal.state)) {
        proposal.failure = {
            archive_failure_->cause,
            fmt::format("{} stays, since the archive may lock its export; "
                        "--keep-exported removes the servers' copies: {}",
                        storage::describe_upload(proposal.key), archive_failure_->message)};
      }
      proposal.may_delete_early = has_lockable_objects(proposal);
    }
    run_decision(
        [](const RemovalProposal& proposal) {
          return !proposal.failure && proposal.state.is_live();
        },
        [this] { run_steps(&Deletion::delete_lockable_objects, &Deletion::confirm_orders); });
  }

  [[nodiscard]] bool may_be_refused(const RemovalProposal& proposal) const {
    return may_have_locked_object(proposal) && !proposal.order.keeps_objects &&
           !proposal.order.is_confirmed && !proposal.state.is_covered(proposal.order.attempt);
  }

  [[nodiscard]] bool has_lockable_objects(const RemovalProposal& proposal) const {
    return may_be_refused(proposal) && (!archive_failure_ || proposal.state.is_complete() ||
                                        has_deletable_object(proposal.state));
  }

  void delete_lockable_objects(std::size_t index, const StepCallback& finish_step) {
    const RemovalProposal& proposal = proposals_[index];
    if (!has_lockable_objects(proposal)) return finish_step();
    context_.archive->delete_lockable_objects(
        {proposal.key, proposal.state},
        context_.defer_callback(
            std::bind_front(&Deletion::handle_object_deletion, this, index, finish_step)));
  }

  void handle_object_deletion(std::size_t index, const StepCallback& finish_step,
                              const Expected<catalog::ObjectDeletion>& deletion) {
    RemovalProposal& proposal = proposals_[index];
    if (!deletion) {
      proposal.failure = describe_pending_removal(proposal.key, deletion.error());
      return finish_step();
    }
    if (!deletion->refusal) {
      deleted_objects_[index] = deletion->deleted_objects;
      return finish_step();
    }
    proposal.state = merge_states(proposal.state, {.exports = deletion->deleted_objects});
    proposal.failure = {deletion->refusal->cause,
                        fmt::format("{} stays, since {}", storage::describe_upload(proposal.key),
                                    deletion->refusal->message)};
    const bool has_pending_delete = proposal.is_adopted || deletion->has_lost_reply;
    if (has_pending_delete) {
      proposal.state = merge_states(
          proposal.state, {.removal_intent = {.endangered_attempt = proposal.order.attempt}});
    }
    // An object that is lost and still locked must not resume the removal again.
    const bool may_be_deleted_later = has_pending_delete && proposal.state.find_object() != nullptr;
    proposal.order.verdict =
        may_be_deleted_later ? RemovalVerdict::kRefusedAfterLostReply : RemovalVerdict::kRefused;
    decide_removals(context_, {proposal}, [&proposal, finish_step](Proposals decided) {
      proposal = std::move(decided.front());
      finish_step();
    });
  }

  // A later ballot may have been refused meanwhile, and a hold may have followed. See
  // models/refusal.m.
  void confirm_orders() {
    const auto confirm_order = [this](RemovalProposal& proposal) {
      if (!may_be_refused(proposal)) return false;
      proposal.order.is_confirmed = true;
      return true;
    };
    run_decision(confirm_order, [this] { commit_tombstones(); });
  }

  // Every tombstone precedes the first purge, since the versions may share a key.
  void commit_tombstones() { run_steps(&Deletion::commit_tombstone, &Deletion::read_tombstones); }

  void commit_tombstone(std::size_t index, const StepCallback& finish_step) {
    RemovalProposal& proposal = proposals_[index];
    const VersionKey& key = proposal.key;
    proposal.state = merge_states(proposal.state, {.exports = std::move(deleted_objects_[index])});
    RemovalOrder order = proposal.order;
    // Another order has removed the version meanwhile, and may have kept its objects.
    if (order.ballot != 0 && proposal.state.is_covered(order.attempt)) order.keeps_objects = false;
    // With the rest of the state, so that each replica that has the tombstone knows its hash.
    const UploadState tombstone =
        merge_states(proposal.state, proposal.state.make_tombstone(order));
    for (const ServerId server : context_.placement->get_replicas(key.truck).departing) {
      context_.send_message(server, 0, SyncRequest{key, tombstone});
    }
    exchange_state(context_, key, tombstone, /*needs_current=*/true,
                   [this, index, finish_step](const Expected<UploadState>& state) {
                     check_acknowledgements(index, state);
                     finish_step();
                   });
  }

  // A later attempt that neither replica knew can no longer adopt the bytes. See models/resume.m.
  void check_acknowledgements(std::size_t index, const Expected<UploadState>& acknowledged) {
    RemovalProposal& proposal = proposals_[index];
    if (!acknowledged) {
      proposal.failure = acknowledged.error();
    } else if (acknowledged->latest_attempt > proposal.order.attempt) {
      results_[index] = make_error(ErrorCause::kUnavailable,
                                   "{} was opened again during its removal, and may have kept its "
                                   "bytes; repeat the removal",
                                   storage::describe_upload(proposal.key));
    }
  }

  // One read of the batch spares the purge of most versions a read of its own.
  void read_tombstones() {
    if (context_.archive == nullptr || proposals_.size() == 1) return purge_versions();
    std::vector<VersionKey> keys;
    keys.reserve(proposals_.size());
    for (const RemovalProposal& proposal : proposals_) keys.push_back(proposal.key);
    read_sole_versions(context_, keys,
                       [self = shared_from_this()](Expected<std::vector<ListedVersion>> versions) {
                         if (versions) self->find_sole_versions(*versions);
                         self->purge_versions();
                       });
  }

  void find_sole_versions(std::vector<ListedVersion>& versions) {
    for (std::size_t index = 0; index < proposals_.size(); ++index) {
      RemovalProposal& proposal = proposals_[index];
      const auto sole = std::ranges::lower_bound(versions, proposal.key, {}, &ListedVersion::key);
      is_sole_version_[index] =
          sole != versions.end() && sole->key == proposal.key && sole->committed.state.is_removed();
      if (is_sole_version_[index]) proposal.state = std::move(sole->committed.state);
    }
  }

  void purge_versions() { run_steps(&Deletion::purge_version, &Deletion::report_results); }

  void purge_version(std::size_t index, const StepCallback& finish_step) {
    const auto store_result = [this, index,
                               finish_step](const Expected<std::vector<std::string>>& kept_keys) {
      if (!kept_keys) {
        results_[index] = make_error(
            kept_keys.error().cause,
            "{} is removed from the servers, which keep trying to delete it from the archive: {}",
            storage::describe_upload(proposals_[index].key), kept_keys.error().message);
      }
      if (results_[index]) results_[index]->kept_keys = *kept_keys;
      finish_step();
    };
    if (context_.archive != nullptr) {
      return context_.archive->delete_objects({proposals_[index].key, proposals_[index].state},
                                              is_sole_version_[index],
                                              context_.defer_callback(store_result));
    }
    std::vector<std::string> kept_keys;
    for (const storage::ExportRecord& object : proposals_[index].state.exports) {
      if (object.status != storage::ObjectStatus::kDeleted) kept_keys.push_back(object.key);
    }
    store_result(kept_keys);
  }

  void report_results() {
    for (std::size_t index = 0; index < proposals_.size(); ++index) {
      const RemovalProposal& proposal = proposals_[index];
      context_.running_ballots.erase(proposal.order.ballot);
      if (proposal.failure) results_[index] = make_unexpected(*proposal.failure);
    }
    callback_(results_);
  }

  Context& context_;
  Proposals proposals_;
  const bool is_takeover_;
  DeletionResults results_;
  // Committed only with the tombstone, since a later ballot may keep the version.
  std::vector<std::vector<storage::ExportRecord>> deleted_objects_;
  std::vector<bool> is_sole_version_;  // Of its name, by a read after the tombstone.
  std::function<void(const DeletionResults&)> callback_;
  std::size_t first_checked_index_ = 0;
  bool may_have_locks_ = true;
  std::optional<Error> archive_failure_;
};

}  // namespace

bool has_deletable_object(const UploadState& state) {
  return (state.is_live() || state.purged_attempt < state.removed_attempt) &&
         std::ranges::any_of(state.exports, [&](const storage::ExportRecord& object) {
           return object.status != storage::ObjectStatus::kDeleted &&
                  object.attempt > std::max(state.kept_attempt, state.purged_attempt);
         });
}

void delete_versions(Context& context, std::vector<ListedVersion> versions,
                     const RemovalOrder& order,
                     std::function<void(const DeletionResults&)> callback) {
  HAUL_CHECK(!versions.empty());
  Proposals proposals;
  proposals.reserve(versions.size());
  for (ListedVersion& version : versions) {
    proposals.push_back({std::move(version.key), std::move(version.committed.state), order});
    proposals.back().order.attempt = proposals.back().state.latest_attempt;
  }
  start_deletion(context, std::move(proposals), std::move(callback));
}

void start_deletion(Context& context, Proposals proposals,
                    std::function<void(const DeletionResults&)> callback) {
  std::make_shared<Deletion>(context, std::move(proposals), /*is_takeover=*/false,
                             std::move(callback))
      ->check_map();
}

void continue_deletion(Context& context, catalog::Version version,
                       std::function<void(const DeletionResults&)> callback) {
  const storage::RemovalIntent& intent = version.state.removal_intent;
  const bool is_being_removed = version.state.is_being_removed();
  RemovalOrder order = is_being_removed ? intent.accepted : intent.prepared;
  if (is_being_removed) {
    order.verdict = RemovalVerdict::kUndecided;
  } else if (intent.accepted.ballot == order.ballot &&
             intent.accepted.verdict != RemovalVerdict::kDelete) {
    // Its command may have reported the cancellation.
    order.verdict = intent.accepted.verdict;
  }
  order.ballot = 0;
  order.is_confirmed = false;
  std::make_shared<Deletion>(context,
                             Proposals{{std::move(version.key), std::move(version.state), order}},
                             /*is_takeover=*/true, std::move(callback))
      ->check_holds();
}

}  // namespace haul::cluster
