#include "server/cluster/policy/quorum_policy.h"

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"
#include "server/cluster/quorum/policy_records.h"

namespace haul::cluster {
namespace {

using catalog::Hold;
using Holds = std::vector<Hold>;
using HoldRecords = std::vector<HoldRecord>;

// Longer than the first replica's takeover, and shorter than a client's timeout.
constexpr Duration kDecisionTimeout = 10s;
constexpr Duration kPollInterval = 100ms;

class HoldAddition : public std::enable_shared_from_this<HoldAddition> {
 public:
  HoldAddition(Context& context, Hold hold, Callback<catalog::HoldResult> callback)
      : context_(context), hold_(std::move(hold)), callback_(std::move(callback)) {
    hold_.unix_seconds = estimate_save_unix_seconds(context_);
  }

  void check_limit() {
    read_holds(context_, hold_.truck,
               std::bind_front(&HoldAddition::write_hold, shared_from_this()));
  }

 private:
  // A repeated hold is written again, since the manifest of a failed release may outrank it.
  void write_hold(const Expected<Holds>& holds) {
    if (!holds) return callback_(make_unexpected(holds.error()));
    const VersionKey key = make_hold_key(hold_);
    if (const auto same = std::ranges::find(*holds, key, make_hold_key); same != holds->end()) {
      hold_ = *same;
    } else if (holds->size() >= catalog::kMaxHoldCountPerTruck) {
      return callback_(make_error(ErrorCause::kLimitExceeded,
                                  "truck {:?} has {} holds, which is the limit", hold_.truck,
                                  holds->size()));
    }
    write_policy_record(context_, key, std::string(to_string_view(encode_tagged(hold_))),
                        /*expected_revision=*/std::nullopt,
                        [self = shared_from_this()](const Expected<std::uint64_t>& revision) {
                          if (!revision) return self->callback_(make_unexpected(revision.error()));
                          self->list_versions();
                        });
  }

  // A deletion whose intent this list misses reads the hold afterwards.
  void list_versions() {
    visit_checked_pages(
        context_, {.truck = hold_.truck, .name_prefix = hold_.get_common_prefix()}, {},
        [](const VersionKey&, const UploadState&) { return SyncGoal::kState; },
        [this](const VersionPage& page) {
          for (const ListedVersion& version : page.versions) count_version(version, false);
        },
        [self = shared_from_this()](const Expected<>& result) {
          if (!result) return self->callback_(make_unexpected(result.error()));
          self->expiry_time_ = self->context_.now + kDecisionTimeout;
          self->await_decisions();
        });
  }

  // The times of a pending version are those that its deletion has read, or later ones.
  void count_version(const ListedVersion& version, bool was_pending) {
    const UploadState& state = version.committed.state;
    if (state.has_pending_intent()) return pending_keys_.push_back(version.key);
    const catalog::CatalogEntry entry = make_hidden_entry(version);
    if (!hold_.covers_version(entry)) return;
    if (!state.is_covered(state.removal_intent.endangered_attempt)) {
      return endangered_versions_.push_back(version);
    }
    if (state.is_live()) {
      ++result_.version_count;
      result_.byte_count += entry.committed_offset;
    }
    if (was_pending && state.is_covered(state.removal_intent.accepted.attempt)) {
      result_.deleted_keys.push_back(version.key);
    } else if (state.is_removed()) {
      ++result_.earlier_removal_count;
    }
  }

  void await_decisions() {
    if (pending_keys_.empty()) return retain_next_version();
    if (context_.now >= expiry_time_) {
      return callback_(make_error(ErrorCause::kUnavailable,
                                  "the hold is stored, but the deletion of {} began before it and "
                                  "has not ended; repeat the command",
                                  storage::describe_upload(pending_keys_.front())));
    }
    call_after(context_, kPollInterval, [self = shared_from_this()] {
      read_checked_versions(self->context_, std::exchange(self->pending_keys_, {}),
                            [self](const Expected<std::vector<ListedVersion>>& versions) {
                              if (!versions)
                                return self->callback_(make_unexpected(versions.error()));
                              for (const ListedVersion& version : *versions) {
                                self->count_version(version, true);
                              }
                              self->await_decisions();
                            });
    });
  }

  // A DELETE cannot be recalled, so the replicas fetch the bytes of the object that it may reach.
  // See models/refusal.m.
  void retain_next_version() {
    if (endangered_versions_.empty()) return callback_(std::move(result_));
    const ListedVersion& version = endangered_versions_.back();
    const storage::ExportRecord* object = version.committed.state.find_object_with_pending_delete();
    if (object == nullptr || context_.archive == nullptr) return commit_retention();
    // A committed loss resumes the removal.
    context_.archive->check_object(
        version.key, *object, /*observer=*/nullptr,
        context_.defer_callback([self = shared_from_this()](const Expected<>& result) {
          !result&& result.error().cause == ErrorCause::kDamaged ? self->await_removal()
                                                                 : self->commit_retention();
        }));
  }

  void await_removal() {
    pending_keys_.push_back(std::move(endangered_versions_.back().key));
    endangered_versions_.pop_back();
    await_decisions();
  }

  void commit_retention() {
    const VersionKey& key = endangered_versions_.back().key;
    UploadState& state = endangered_versions_.back().committed.state;
    state.removal_intent.retained_attempt = state.removal_intent.endangered_attempt;
    write_durable_state(
        context_, key, state, [self = shared_from_this()](const Expected<UploadState>& written) {
          written ? self->await_copies() : self->callback_(make_unexpected(written.error()));
        });
  }

  void await_copies() {
    read_version(context_, endangered_versions_.back().key, SyncGoal::kBytes,
                 std::bind_front(&HoldAddition::handle_copies, shared_from_this()));
  }

  void handle_copies(const Expected<CommittedVersion, SyncFailure>& version) {
    if (!version) return callback_(make_unexpected(version.error().error));
    const VersionKey& key = endangered_versions_.back().key;
    const UploadState& state = version->state;
    if (state.has_pending_intent()) return await_removal();
    if (state.is_live() && version->intact_size >= version->size) {
      ++result_.version_count;
      result_.byte_count += version->size;
    } else if (state.is_live() && context_.now < expiry_time_) {
      return call_after(context_, kPollInterval,
                        std::bind_front(&HoldAddition::await_copies, shared_from_this()));
    } else if (state.find_object() == nullptr) {
      result_.deleted_keys.push_back(key);
    } else {
      return callback_(
          make_error(ErrorCause::kUnavailable,
                     "the hold is stored, but an earlier DELETE may still reach the object of {}, "
                     "and the replicas have not fetched it yet; repeat the command",
                     storage::describe_upload(key)));
    }
    endangered_versions_.pop_back();
    retain_next_version();
  }

  Context& context_;
  Hold hold_;
  Callback<catalog::HoldResult> callback_;
  catalog::HoldResult result_;
  std::vector<VersionKey> pending_keys_;
  std::vector<ListedVersion> endangered_versions_;
  TimePoint expiry_time_;
};

void read_settled_holds(Context& context, PolicyWrites selection, Callback<HoldRecords> callback) {
  context.post_event([&context, selection, callback = std::move(callback)] {
    complete_policy_writes(context, selection, [&context, callback](const Expected<>& result) {
      result ? read_hold_records(context, {}, callback) : callback(make_unexpected(result.error()));
    });
  });
}

// From `first_index` on, a bounded number at a time. They are not read again, so a release that
// outlasts its client removes no hold that was added again meanwhile.
void write_releases(Context& context, const std::shared_ptr<HoldRecords>& holds,
                    std::size_t first_index, const Callback<Holds>& callback) {
  if (first_index == holds->size()) return callback(extract_holds(std::move(*holds)));
  const std::size_t count = std::min(holds->size() - first_index, kMaxConcurrentPolicyWriteCount);
  const auto result = std::make_shared<Expected<>>();
  const auto release_hold = [&](std::size_t index, const std::function<void()>& finish_step) {
    const HoldRecord& record = (*holds)[first_index + index];
    replace_policy_record(context, make_hold_key(record.hold), record.state, "",
                          [result, finish_step](const Expected<std::uint64_t>& revision) {
                            if (!revision) *result = make_unexpected(revision.error());
                            finish_step();
                          });
  };
  Join::run_steps(context, count, release_hold, [=, &context] {
    if (!*result) return callback(make_unexpected(result->error()));
    write_releases(context, holds, first_index + count, callback);
  });
}

}  // namespace

void QuorumPolicy::add_hold(Hold hold, Callback<catalog::HoldResult> callback) {
  context_.post_event([this, hold = std::move(hold), callback = std::move(callback)] {
    std::make_shared<HoldAddition>(context_, hold, callback)->check_limit();
  });
}

void QuorumPolicy::list_holds(Callback<Holds> callback) {
  read_settled_holds(context_, PolicyWrites::kHolds,
                     [callback = std::move(callback)](Expected<HoldRecords> records) {
                       callback(std::move(records).map(extract_holds));
                     });
}

// It completes no failed release first, so that the repetition of one succeeds.
void QuorumPolicy::release_holds(std::string case_id, std::optional<std::string> expected_tag,
                                 Callback<Holds> callback) {
  const auto release_case = [this, case_id = std::move(case_id),
                             expected_tag = std::move(expected_tag),
                             callback = std::move(callback)](Expected<HoldRecords> holds) {
    if (!holds) return callback(make_unexpected(holds.error()));
    std::erase_if(*holds, [&](const HoldRecord& record) { return record.hold.case_id != case_id; });
    if (holds->empty()) {
      return callback(make_error(ErrorCause::kNotFound, "case {:?} has no hold", case_id));
    }
    if (expected_tag && catalog::compute_hold_tag(extract_holds(*holds)) != *expected_tag) {
      return callback(make_error(ErrorCause::kUnavailable,
                                 "the holds of case {:?} have changed since they were read, so "
                                 "none is released; check them, and repeat the command",
                                 case_id));
    }
    write_releases(context_, std::make_shared<HoldRecords>(std::move(*holds)), 0, callback);
  };
  read_settled_holds(context_, PolicyWrites::kHoldAdditions, release_case);
}

void QuorumPolicy::set_retention(catalog::RetentionRules rules,
                                 std::optional<catalog::RetentionTag> expected_tag,
                                 Callback<catalog::RetentionRules> callback) {
  context_.post_event(
      [this, rules = std::move(rules), expected_tag, callback = std::move(callback)]() mutable {
        rules.unix_seconds = estimate_save_unix_seconds(context_);
        rules.tag.unix_seconds = rules.unix_seconds;
        std::optional<std::uint64_t> expected_revision;
        if (expected_tag) {
          expected_revision = expected_tag->reserved_revision;
          rules.unix_seconds = std::min(rules.unix_seconds, expected_tag->unix_seconds);
        }
        write_policy_record(context_, make_retention_key(), encode_retention_rules(rules),
                            expected_revision,
                            [rules, callback](const Expected<std::uint64_t>& revision) mutable {
                              if (!revision) return callback(make_unexpected(revision.error()));
                              rules.revision = rules.tag.reserved_revision = *revision;
                              callback(rules);
                            });
      });
}

void QuorumPolicy::get_retention(Callback<catalog::RetentionRules> callback) {
  context_.post_event([this, callback = std::move(callback)] {
    complete_policy_writes(context_, PolicyWrites::kRetention,
                           [this, callback](const Expected<>& result) {
                             result ? read_retention_rules(context_, callback)
                                    : callback(make_unexpected(result.error()));
                           });
  });
}

}  // namespace haul::cluster
