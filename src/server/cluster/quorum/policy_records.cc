#include "server/cluster/quorum/policy_records.h"

#include <map>

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"

namespace haul::cluster {
namespace {

using catalog::Hold;

// Before a record's name, for the latest change that was proposed for it.
constexpr const char* kProposalPrefix = "proposal\n";

// Neither a truck's name nor a case id contains a newline.
std::string make_hold_prefix(const std::optional<std::string>& truck) {
  return "hold\n" + (truck ? *truck + '\n' : "");
}

Error describe_read_failure(const char* subject, const Error& error) {
  return {error.cause, fmt::format("cannot confirm the {}: {}", subject, error.message)};
}

// To the archive, and then to the replicas.
void write_everywhere(Context& context, const VersionKey& key, const UploadState& state,
                      const Callback<UploadState>& callback) {
  write_durable_state(
      context, key, state, [&context, key, callback](const Expected<UploadState>& written) {
        if (!written) return callback(written);
        commit_state(context, key, *written, [written, callback](const Expected<>& result) {
          callback(result.and_then([&] { return written; }));
        });
      });
}

// `records` has proposals and the records that they change, by name.
std::vector<catalog::Version> list_incomplete_changes(
    const std::map<std::string, UploadState>& records) {
  std::vector<catalog::Version> changes;
  for (const auto& [name, proposal] : records) {
    if (!name.starts_with(kProposalPrefix)) continue;
    const VersionKey key = storage::make_reservation_key(
        storage::kPolicyTruck, name.substr(std::string_view(kProposalPrefix).size()));
    const auto record = records.find(key.name);
    UploadState state = record == records.end() ? UploadState() : record->second;
    if (std::tie(state.policy.revision, state.policy.content) >=
        std::tie(proposal.policy.revision, proposal.policy.content)) {
      continue;
    }
    state.policy = proposal.policy;
    changes.push_back({key, std::move(state)});
  }
  return changes;
}

// From the last one on, a bounded number at a time.
void write_changes(Context& context, std::vector<catalog::Version> changes,
                   const Callback<>& callback) {
  if (changes.empty()) return callback({});
  const auto result = std::make_shared<Expected<>>();
  const std::size_t count = std::min(changes.size(), kMaxConcurrentPolicyWriteCount);
  const std::vector<catalog::Version> batch(changes.end() - count, changes.end());
  changes.resize(changes.size() - count);
  const auto write_change = [&](std::size_t index, const std::function<void()>& finish_step) {
    write_everywhere(context, batch[index].key, batch[index].state,
                     [result, finish_step](const Expected<UploadState>& written) {
                       if (!written) *result = make_unexpected(written.error());
                       finish_step();
                     });
  };
  Join::run_steps(
      context, count, write_change, [&context, changes = std::move(changes), result, callback] {
        if (*result) return write_changes(context, changes, callback);
        callback(
            make_unexpected(describe_read_failure("result of a failed change", result->error())));
      });
}

}  // namespace

VersionKey make_hold_key(const Hold& hold) {
  const Hold scope{
      .name_prefix = hold.name_prefix, .since_ns = hold.since_ns, .until_ns = hold.until_ns};
  return storage::make_reservation_key(
      storage::kPolicyTruck, fmt::format("{}{}\n{}", make_hold_prefix(hold.truck), hold.case_id,
                                         to_hex(compute_sha256(encode_tagged(scope)))));
}

VersionKey make_retention_key() {
  return storage::make_reservation_key(storage::kPolicyTruck, "retention");
}

void read_hold_records(Context& context, const std::optional<std::string>& truck,
                       Callback<std::vector<HoldRecord>> callback) {
  const auto records = std::make_shared<Expected<std::vector<HoldRecord>>>();
  const auto decode_holds = [records](VersionPage& page) {
    for (ListedVersion& version : page.versions) {
      UploadState& state = version.committed.state;
      if (state.policy.content.empty() || !*records) continue;
      if (std::optional<Hold> hold = decode_tagged<Hold>(to_bytes(state.policy.content))) {
        hold->reserved_revision = state.policy.reserved_revision;
        (*records)->push_back({std::move(*hold), std::move(state)});
      } else {
        *records = make_error(ErrorCause::kDamaged, "a stored hold is malformed");
      }
    }
  };
  visit_checked_pages(
      context, {.truck = storage::kPolicyTruck, .name_prefix = make_hold_prefix(truck)}, {},
      [](const VersionKey&, const UploadState&) { return SyncGoal::kState; }, decode_holds,
      [records, callback = std::move(callback)](const Expected<>& result) {
        if (!result)
          return callback(make_unexpected(describe_read_failure("holds", result.error())));
        callback(std::move(*records));
      });
}

std::vector<Hold> extract_holds(std::vector<HoldRecord> records) {
  std::vector<Hold> holds;
  holds.reserve(records.size());
  for (HoldRecord& record : records) holds.push_back(std::move(record.hold));
  return holds;
}

void read_holds(Context& context, const std::optional<std::string>& truck,
                Callback<std::vector<Hold>> callback) {
  read_hold_records(context, truck,
                    [callback = std::move(callback)](Expected<std::vector<HoldRecord>> records) {
                      callback(std::move(records).map(extract_holds));
                    });
}

void read_retention_rules(Context& context, Callback<catalog::RetentionRules> callback) {
  read_checked_versions(
      context, {make_retention_key()},
      [&context,
       callback = std::move(callback)](const Expected<std::vector<ListedVersion>>& records) {
        if (!records) {
          return callback(
              make_unexpected(describe_read_failure("retention rules", records.error())));
        }
        const storage::PolicyState& policy = records->front().committed.state.policy;
        Expected<catalog::RetentionRules> rules = catalog::decode_retention_rules(policy.content);
        if (rules) {
          rules->revision = policy.revision;
          rules->tag = {policy.reserved_revision, estimate_save_unix_seconds(context)};
        }
        callback(std::move(rules));
      });
}

void complete_policy_writes(Context& context, PolicyWrites selection, const Callback<>& callback) {
  const std::string prefix = selection == PolicyWrites::kRetention ? make_retention_key().name
                                                                   : make_hold_prefix(std::nullopt);
  const auto records = std::make_shared<std::map<std::string, UploadState>>();
  const auto read_records = [&context, records](const std::string& name_prefix, Callback<> done) {
    visit_checked_pages(
        context, {.truck = storage::kPolicyTruck, .name_prefix = name_prefix}, {},
        [](const VersionKey&, const UploadState&) { return SyncGoal::kState; },
        [records](VersionPage& page) {
          for (ListedVersion& version : page.versions) {
            (*records)[version.key.name] = std::move(version.committed.state);
          }
        },
        std::move(done));
  };
  const auto write_proposals = [&context, records, selection, callback](const Expected<>& result) {
    if (!result) return callback(result);
    std::vector<catalog::Version> changes = list_incomplete_changes(*records);
    if (selection == PolicyWrites::kHoldAdditions) {
      std::erase_if(changes,
                    [](const auto& change) { return change.state.policy.content.empty(); });
    }
    write_changes(context, std::move(changes), callback);
  };
  read_records(kProposalPrefix + prefix, [=](const Expected<>& result) {
    result && !records->empty() ? read_records(prefix, write_proposals) : callback(result);
  });
}

// The manifest of a failed write may be in the archive alone, until a rebuild reads it. Its
// revision is reserved by then, so every later write outranks it, and the replicas have its
// proposal, so a read can complete it. See models/policy_write.m.
void replace_policy_record(Context& context, const VersionKey& key, UploadState old_state,
                           std::string content, Callback<std::uint64_t> callback) {
  const std::uint64_t revision = ++old_state.policy.reserved_revision;
  const auto propose_content = [&context, key, revision, content = std::move(content),
                                callback = std::move(callback)](Expected<UploadState> state) {
    if (!state) return callback(make_unexpected(state.error()));
    state->policy.revision = revision;
    state->policy.content = content;
    commit_state(context, storage::make_reservation_key(key.truck, kProposalPrefix + key.name),
                 {.policy = state->policy},
                 [&context, key, state = *state, callback](const Expected<>& result) {
                   if (!result) return callback(make_unexpected(result.error()));
                   write_everywhere(context, key, state, [callback](const auto& written) {
                     callback(written.map([](const auto& done) { return done.policy.revision; }));
                   });
                 });
  };
  write_everywhere(context, key, old_state, propose_content);
}

void write_policy_record(Context& context, const VersionKey& key, std::string content,
                         std::optional<std::uint64_t> expected_revision,
                         Callback<std::uint64_t> callback) {
  const auto replace_record =
      [&context, key, content = std::move(content), expected_revision,
       callback = std::move(callback)](Expected<std::vector<ListedVersion>> records) {
        if (!records) return callback(make_unexpected(records.error()));
        UploadState& state = records->front().committed.state;
        if (expected_revision && state.policy.reserved_revision != *expected_revision) {
          return callback(make_error(ErrorCause::kUnavailable,
                                     "another change has begun since the read, with revision {}, "
                                     "so this one is not applied; check it, and repeat the command",
                                     state.policy.reserved_revision));
        }
        replace_policy_record(context, key, std::move(state), content, callback);
      };
  read_checked_versions(context, {key}, replace_record);
}

}  // namespace haul::cluster
