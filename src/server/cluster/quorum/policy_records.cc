#include "server/cluster/quorum/policy_records.h"

#include "server/cluster/quorum/durable_state.h"

namespace haul::cluster {
namespace {

using catalog::Hold;

// Neither a truck's name nor a case id contains a newline.
std::string make_hold_prefix(const std::optional<std::string>& truck) {
  return "hold\n" + (truck ? *truck + '\n' : "");
}

Error describe_read_failure(const char* subject, const Error& error) {
  return {error.cause, fmt::format("cannot confirm the {}: {}", subject, error.message)};
}

void write_revision(Context& context, const VersionKey& key, const UploadState& state,
                    const Callback<std::uint64_t>& callback) {
  write_durable_state(
      context, key, state, [&context, key, callback](const Expected<UploadState>& written) {
        if (!written) return callback(make_unexpected(written.error()));
        commit_state(context, key, *written,
                     [revision = written->policy.revision, callback](const Expected<>& result) {
                       callback(result.map([&] { return revision; }));
                     });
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

void read_holds(Context& context, const std::optional<std::string>& truck,
                Callback<std::vector<Hold>> callback) {
  const auto holds = std::make_shared<std::vector<std::optional<Hold>>>();
  const auto decode_holds = [holds](const VersionPage& page) {
    for (const ListedVersion& version : page.versions) {
      const std::string& content = version.committed.state.policy.content;
      if (!content.empty()) holds->push_back(decode_tagged<Hold>(to_bytes(content)));
    }
  };
  visit_checked_pages(
      context, {.truck = storage::kPolicyTruck, .name_prefix = make_hold_prefix(truck)}, {},
      [](const VersionKey&, const UploadState&) { return SyncGoal::kState; }, decode_holds,
      [holds, callback = std::move(callback)](const Expected<>& result) {
        if (!result)
          return callback(make_unexpected(describe_read_failure("holds", result.error())));
        std::vector<Hold> decoded;
        for (std::optional<Hold>& hold : *holds) {
          if (!hold)
            return callback(make_error(ErrorCause::kDamaged, "a stored hold is malformed"));
          decoded.push_back(std::move(*hold));
        }
        callback(std::move(decoded));
      });
}

void read_retention_rules(Context& context, Callback<catalog::RetentionRules> callback) {
  read_checked_versions(
      context, {make_retention_key()},
      [callback = std::move(callback)](const Expected<std::vector<ListedVersion>>& records) {
        if (!records) {
          return callback(
              make_unexpected(describe_read_failure("retention rules", records.error())));
        }
        const storage::PolicyState& policy = records->front().committed.state.policy;
        Expected<catalog::RetentionRules> rules = catalog::decode_retention_rules(policy.content);
        if (rules) rules->revision = policy.revision;
        callback(std::move(rules));
      });
}

// The manifest of a failed write may be in the archive alone, until a rebuild reads it. Its
// revision is reserved by then, so every later write outranks it.
void write_policy_record(Context& context, const VersionKey& key, std::string content,
                         Callback<std::uint64_t> callback) {
  const auto write_content = [&context, key, content = std::move(content),
                              callback](Expected<UploadState> reserved) {
    if (!reserved) return callback(make_unexpected(reserved.error()));
    reserved->policy.revision = reserved->policy.reserved_revision;
    reserved->policy.content = content;
    write_revision(context, key, *reserved, callback);
  };
  read_checked_versions(context, {key},
                        [&context, key, write_content, callback = std::move(callback)](
                            Expected<std::vector<ListedVersion>> records) {
                          if (!records) return callback(make_unexpected(records.error()));
                          UploadState& state = records->front().committed.state;
                          ++state.policy.reserved_revision;
                          write_durable_state(context, key, state, write_content);
                        });
}

}  // namespace haul::cluster
