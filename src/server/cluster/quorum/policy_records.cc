#include "server/cluster/quorum/policy_records.h"

#include "server/cluster/quorum/durable_state.h"

namespace haul::cluster {
namespace {

using catalog::Hold;

// Neither a truck's name nor a case id contains a newline.
std::string make_hold_prefix(const std::optional<std::string>& truck) {
  return "hold\n" + (truck ? *truck + '\n' : "");
}

template <typename Value>
Callback<Value> describe_read_failure(const char* subject, Callback<Value> callback) {
  return [subject, callback = std::move(callback)](Expected<Value> result) {
    if (result) return callback(std::move(result));
    callback(make_error(result.error().cause, "cannot confirm the {}: {}", subject,
                        result.error().message));
  };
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

bool is_hold_key_of_case(const VersionKey& key, const std::string& case_id) {
  return std::string_view(key.name).substr(0, key.name.rfind('\n')).ends_with('\n' + case_id);
}

void read_hold_records(Context& context, const std::optional<std::string>& truck,
                       Callback<PolicyRecords> callback) {
  const auto records = std::make_shared<PolicyRecords>();
  const auto add_records = [records](VersionPage& page) {
    for (ListedVersion& version : page.versions) {
      UploadState& state = version.committed.state;
      if (!state.policy.content.empty() || !is_settled(state.policy))
        records->push_back({std::move(version.key), std::move(state)});
    }
  };
  visit_checked_pages(
      context, {.truck = storage::kPolicyTruck, .name_prefix = make_hold_prefix(truck)}, {},
      [](const VersionKey&, const UploadState&) { return SyncGoal::kState; }, add_records,
      [records, callback = describe_read_failure("holds", std::move(callback))](
          const Expected<>& result) { callback(result.map([&] { return std::move(*records); })); });
}

Expected<std::vector<Hold>> decode_holds(const PolicyRecords& records) {
  std::vector<Hold> holds;
  for (const catalog::Version& record : records) {
    const storage::PolicyState& policy = record.state.policy;
    if (policy.content.empty()) continue;
    std::optional<Hold> hold = decode_tagged<Hold>(to_bytes(policy.content));
    if (!hold) return make_error(ErrorCause::kDamaged, "a stored hold is malformed");
    hold->reserved_revision = policy.reserved_revision;
    holds.push_back(std::move(*hold));
  }
  return holds;
}

void read_all_holds(Context& context, Callback<std::vector<Hold>> callback) {
  read_hold_records(
      context, {}, [&context, callback = std::move(callback)](Expected<PolicyRecords> records) {
        if (!records) return callback(make_unexpected(records.error()));
        settle_policy_records(
            context, std::move(*records), kPolicyIdleTimeout,
            describe_read_failure<PolicyRecords>("holds", [callback](const auto& settled) {
              callback(settled.and_then(decode_holds));
            }));
      });
}

void read_holds(Context& context, const std::string& truck, Callback<std::vector<Hold>> callback) {
  const auto settle_holds = [&context,
                             callback = std::move(callback)](Expected<PolicyRecords> records) {
    if (!records) return callback(make_unexpected(records.error()));
    std::erase_if(*records, [](const catalog::Version& record) {
      return record.state.policy.content.empty() && is_chosen(record.state.policy);
    });
    Expected<std::vector<Hold>> accepted_holds = decode_holds(*records);
    const bool has_every_scope = accepted_holds && accepted_holds->size() == records->size();
    auto report_holds = [callback, accepted_holds = std::move(accepted_holds),
                         has_every_scope](const Expected<PolicyRecords>& settled) {
      // Only a deletion can make room in a full archive, so each of these holds counts.
      const bool is_full = !settled && settled.error().cause == ErrorCause::kNoSpace;
      callback(is_full && has_every_scope ? accepted_holds : settled.and_then(decode_holds));
    };
    settle_policy_records(context, std::move(*records), kPolicyIdleTimeout,
                          describe_read_failure<PolicyRecords>("holds", std::move(report_holds)));
  };
  read_hold_records(context, truck, settle_holds);
}

void read_retention_rules(Context& context, Callback<catalog::RetentionRules> callback,
                          Duration idle_timeout) {
  const Callback<PolicyRecords> report_rules = describe_read_failure<PolicyRecords>(
      "retention rules", [callback = std::move(callback)](const Expected<PolicyRecords>& records) {
        if (!records) return callback(make_unexpected(records.error()));
        const storage::PolicyState& policy = records->front().state.policy;
        Expected<catalog::RetentionRules> rules = catalog::decode_retention_rules(policy.content);
        if (rules) rules->revision = policy.revision;
        callback(std::move(rules));
      });
  read_policy_records(context, {make_retention_key()},
                      [&context, idle_timeout, report_rules](Expected<PolicyRecords> records) {
                        if (!records) return report_rules(std::move(records));
                        settle_policy_records(context, std::move(*records), idle_timeout,
                                              report_rules);
                      });
}

}  // namespace haul::cluster
