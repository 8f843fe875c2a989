// Stores holds and retention rules as records of storage::kPolicyTruck, so that catch-up, handoffs
// and manifests carry them as they carry versions.
#pragma once

#include "server/catalog/policy.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

inline constexpr std::size_t kMaxConcurrentPolicyWriteCount = 512;

struct HoldRecord {
  catalog::Hold hold;
  UploadState state;
};

std::vector<catalog::Hold> extract_holds(std::vector<HoldRecord> records);

// Holds with the same case and scope share it.
VersionKey make_hold_key(const catalog::Hold& hold);
VersionKey make_retention_key();

// Without `truck`, of all trucks. Each includes every change that succeeded before the call.
void read_holds(Context& context, const std::optional<std::string>& truck,
                Callback<std::vector<catalog::Hold>> callback);
// The records that are not released, for a later change.
void read_hold_records(Context& context, const std::optional<std::string>& truck,
                       Callback<std::vector<HoldRecord>> callback);
void read_retention_rules(Context& context, Callback<catalog::RetentionRules> callback);

// Completes the changes that the archive may have although they failed, so that no later rebuild
// contradicts the next read.
enum class PolicyWrites : std::uint8_t { kHolds, kHoldAdditions, kRetention };
void complete_policy_writes(Context& context, PolicyWrites selection, const Callback<>& callback);

// Returns the new revision. `expected_revision` is the highest reserved one.
void write_policy_record(Context& context, const VersionKey& key, std::string content,
                         std::optional<std::uint64_t> expected_revision,
                         Callback<std::uint64_t> callback);
// The same after `old_state` was read. It outranks no change that has started since that read.
void replace_policy_record(Context& context, const VersionKey& key, UploadState old_state,
                           std::string content, Callback<std::uint64_t> callback);

}  // namespace haul::cluster
