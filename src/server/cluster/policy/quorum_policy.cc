#include "server/cluster/policy/quorum_policy.h"

#include "server/catalog/release_batch.h"
#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"
#include "server/cluster/quorum/policy_records.h"

namespace haul::cluster {
namespace {

using catalog::Hold;
using Holds = std::vector<Hold>;

// Longer than the first replica's takeover, and shorter than a client's timeout.
constexpr Duration kDecisionTimeout = 10s;
constexpr Duration kPollInterval = 100ms;

std::string make_record_tag(const PolicyRecords& records) {
  return std::to_string(records.front().state.policy.reserved_revision);
}

// As the tag of `hold list`, unless a record is not settled.
Expected<std::string> make_case_tag(const PolicyRecords& records) {
  Expected<Holds> holds = decode_holds(records);
  HAUL_TRY(holds);
  for (const catalog::Version& record : records) {
    if (record.state.policy.content.empty())
      holds->push_back({.reserved_revision = record.state.policy.reserved_revision});
  }
  return catalog::compute_hold_tag(*holds);
}

Error make_expired_tag_error() {
  return {ErrorCause::kUnavailable,
          "if_tag has expired, since another change has begun or a read has ended its reservation, "
          "so nothing is changed; check the state, and repeat the command"};
}

void reserve_record(Context& context, const VersionKey& key, Callback<std::string> callback) {
  read_policy_records(context, {key},
                      [&context, callback = std::move(callback)](Expected<PolicyRecords> records) {
                        if (!records) return callback(make_unexpected(records.error()));
                        reserve_policy_records(context, std::move(*records),
                                               [callback](const Expected<PolicyRecords>& reserved) {
                                                 callback(reserved.map(make_record_tag));
                                               });
                      });
}

void read_tagged_record(Context& context, const VersionKey& key, catalog::Policy::Tag expected_tag,
                        Callback<PolicyRecords> callback) {
  read_policy_records(context, {key},
                      [expected_tag = std::move(expected_tag),
                       callback = std::move(callback)](Expected<PolicyRecords> records) {
                        if (records && expected_tag && make_record_tag(*records) != *expected_tag)
                          return callback(make_unexpected(make_expired_tag_error()));
                        callback(std::move(records));
                      });
}

Error make_absent_case_error(const std::string& case_id) {
  return {ErrorCause::kNotFound, fmt::format("case {:?} has no hold", case_id)};
}

// With the records of its unfinished additions, which a release ends.
void read_case_records(Context& context, const std::string& case_id,
                       Callback<PolicyRecords> callback) {
  read_hold_records(context, {},
                    [case_id, callback = std::move(callback)](Expected<PolicyRecords> records) {
                      if (!records) return callback(std::move(records));
                      std::erase_if(*records, [&](const catalog::Version& record) {
                        return !is_hold_key_of_case(record.key, case_id);
                      });
                      if (records->empty())
                        return callback(make_unexpected(make_absent_case_error(case_id)));
                      callback(std::move(records));
                    });
}

PolicyRecords select_release_batch(const PolicyRecords& records) {
  PolicyRecords batch;
  std::size_t hold_count = 0;
  for (const catalog::Version& record : records) {
    batch.push_back(record);
    if (!record.state.policy.content.empty()) ++hold_count;
    if (hold_count == catalog::kMaxReservedReleaseCount) break;
  }
  return batch;
}

class HoldAddition : public std::enable_shared_from_this<HoldAddition> {
 public:
  HoldAddition(Context& context, Hold hold, Callback<catalog::HoldResult> callback)
      : context_(context), hold_(std::move(hold)), callback_(std::move(callback)) {
    hold_.unix_seconds = estimate_save_unix_seconds(context_);
  }

  void check_limit(catalog::Policy::Tag expected_tag) {
    read_hold_records(context_, hold_.truck,
                      [this, self = shared_from_this(),
                       expected_tag = std::move(expected_tag)](Expected<PolicyRecords> records) {
                        if (!records) return callback_(make_unexpected(records.error()));
                        const VersionKey key = make_hold_key(hold_);
                        std::erase_if(*records, [&](const catalog::Version& record) {
                          return record.key == key || record.state.policy.content.empty();
                        });
                        if (records->size() >= catalog::kMaxHoldCountPerTruck) {
                          return callback_(make_error(ErrorCause::kLimitExceeded,
                                                      "truck {:?} has {} holds, which is the limit",
                                                      hold_.truck, records->size()));
                        }
                        read_tagged_record(context_, key, expected_tag,
                                           std::bind_front(&HoldAddition::write_hold, self));
                      });
  }

 private:
  // A repeated hold is written again, which ends the releases that have an earlier tag.
  void write_hold(Expected<PolicyRecords> records) {
    if (!records) return callback_(make_unexpected(records.error()));
    std::string content = records->front().state.policy.content;
    if (content.empty()) content = to_string_view(encode_tagged(hold_));
    change_policy_records(context_, std::move(*records), content,
                          [self = shared_from_this()](const Expected<PolicyRecords>& written) {
                            if (!written) return self->callback_(make_unexpected(written.error()));
                            self->list_versions();
                          });
  }

  // A deletion whose intent this list misses reads the hold afterwards.
  void list_versions(std::size_t prefix_index = 0) {
    const std::vector<std::string> prefixes = hold_.list_name_prefixes();
    if (prefix_index == prefixes.size()) {
      expiry_time_ = context_.now + kDecisionTimeout;
      return await_decisions();
    }
    visit_checked_pages(
        context_, {.truck = hold_.truck, .name_prefix = prefixes[prefix_index]}, {},
        [](const VersionKey&, const UploadState&) { return SyncGoal::kState; },
        [this](const VersionPage& page) {
          for (const ListedVersion& version : page.versions) count_version(version, false);
        },
        [self = shared_from_this(), prefix_index](const Expected<>& result) {
          if (!result) return self->callback_(make_unexpected(result.error()));
          self->list_versions(prefix_index + 1);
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

}  // namespace

void QuorumPolicy::reserve_hold(Hold hold, Callback<std::string> callback) {
  context_.post_event([this, key = make_hold_key(hold), callback = std::move(callback)] {
    reserve_record(context_, key, callback);
  });
}

void QuorumPolicy::reserve_release(std::string case_id, Callback<std::string> callback) {
  const auto reserve_case = [this,
                             callback = std::move(callback)](Expected<PolicyRecords> records) {
    if (!records) return callback(make_unexpected(records.error()));
    reserve_policy_records(context_, select_release_batch(*records),
                           [callback](const Expected<PolicyRecords>& reserved) {
                             callback(reserved.and_then(make_case_tag));
                           });
  };
  context_.post_event([this, case_id = std::move(case_id), reserve_case] {
    read_case_records(context_, case_id, reserve_case);
  });
}

void QuorumPolicy::reserve_retention(Callback<std::string> callback) {
  context_.post_event([this, callback = std::move(callback)] {
    reserve_record(context_, make_retention_key(), callback);
  });
}

void QuorumPolicy::add_hold(Hold hold, Tag expected_tag, Callback<catalog::HoldResult> callback) {
  context_.post_event([this, hold = std::move(hold), expected_tag = std::move(expected_tag),
                       callback = std::move(callback)] {
    std::make_shared<HoldAddition>(context_, hold, callback)->check_limit(expected_tag);
  });
}

void QuorumPolicy::list_holds(Callback<Holds> callback) {
  context_.post_event(
      [this, callback = std::move(callback)] { read_all_holds(context_, callback); });
}

void QuorumPolicy::release_holds(std::string case_id, Tag expected_tag, Callback<Holds> callback) {
  const auto release_case = [this, case_id, expected_tag = std::move(expected_tag),
                             callback = std::move(callback)](Expected<PolicyRecords> records) {
    // The tag of `hold list` covers the whole case.
    if (records && expected_tag && make_case_tag(*records) != *expected_tag)
      records = select_release_batch(*records);
    Expected<Holds> holds = records.and_then(decode_holds);
    if (!holds) return callback(std::move(holds));
    if (expected_tag && make_case_tag(*records) != *expected_tag)
      return callback(make_unexpected(make_expired_tag_error()));
    if (holds->empty()) holds = make_unexpected(make_absent_case_error(case_id));
    change_policy_records(context_, std::move(*records), "",
                          [holds, callback](const Expected<PolicyRecords>& written) {
                            callback(written ? holds : make_unexpected(written.error()));
                          });
  };
  context_.post_event([this, case_id = std::move(case_id), release_case] {
    read_case_records(context_, case_id, release_case);
  });
}

void QuorumPolicy::set_retention(catalog::RetentionRules rules, Tag expected_tag,
                                 Callback<catalog::RetentionRules> callback) {
  auto write_rules = [this, rules = std::move(rules),
                      callback = std::move(callback)](Expected<PolicyRecords> records) mutable {
    if (!records) return callback(make_unexpected(records.error()));
    rules.unix_seconds = estimate_save_unix_seconds(context_);
    change_policy_records(context_, std::move(*records), encode_retention_rules(rules),
                          [rules, callback](const Expected<PolicyRecords>& written) mutable {
                            if (!written) return callback(make_unexpected(written.error()));
                            rules.revision = written->front().state.policy.revision;
                            callback(rules);
                          });
  };
  context_.post_event(
      [this, expected_tag = std::move(expected_tag), write_rules = std::move(write_rules)] {
        read_tagged_record(context_, make_retention_key(), expected_tag, write_rules);
      });
}

void QuorumPolicy::get_retention(Callback<catalog::RetentionRules> callback) {
  context_.post_event(
      [this, callback = std::move(callback)] { read_retention_rules(context_, callback); });
}

}  // namespace haul::cluster
