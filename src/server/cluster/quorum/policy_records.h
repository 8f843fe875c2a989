// Stores holds and retention rules as records of storage::kPolicyTruck, so that catch-up, handoffs
// and manifests carry them as they carry versions.
#pragma once

#include "server/catalog/policy.h"
#include "server/cluster/quorum/policy_ballots.h"

namespace haul::cluster {

// A read ends a change that has not advanced for so long. It leaves a client time for the result.
inline constexpr Duration kPolicyIdleTimeout = 5s;

// Holds with the same case and scope share it.
VersionKey make_hold_key(const catalog::Hold& hold);
VersionKey make_retention_key();
bool is_hold_key_of_case(const VersionKey& key, const std::string& case_id);

// The records that have a hold or are not settled. Without `truck`, of all trucks.
void read_hold_records(Context& context, const std::optional<std::string>& truck,
                       Callback<PolicyRecords> callback);
// Skips the released ones.
Expected<std::vector<catalog::Hold>> decode_holds(const PolicyRecords& records);

// These include every change that has succeeded before the call, and settle those that have not.
void read_all_holds(Context& context, Callback<std::vector<catalog::Hold>> callback);
// For a deletion. It does not wait for additions that have yet to be accepted.
void read_holds(Context& context, const std::string& truck,
                Callback<std::vector<catalog::Hold>> callback);
void read_retention_rules(Context& context, Callback<catalog::RetentionRules> callback,
                          Duration idle_timeout = kPolicyIdleTimeout);

}  // namespace haul::cluster
