// Agrees on the content of each record of storage::kPolicyTruck, by Paxos on its PolicyState: a
// proposer writes, reads, and gives up if it finds a higher ballot. No failed or abandoned change
// takes effect after a later change or read has succeeded. See models/policy_write.m.
#pragma once

#include "server/catalog/coordinator.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// The keys ascend.
using PolicyRecords = std::vector<catalog::Version>;

// False while the accepted content may still yield to an earlier one.
bool is_chosen(const storage::PolicyState& policy);
// It is chosen, and no later ballot has begun.
bool is_settled(const storage::PolicyState& policy);

// Each state is that of a quorum, settled or not.
void read_policy_records(Context& context, const std::vector<VersionKey>& keys,
                         Callback<PolicyRecords> callback);

// Prepares a ballot that accepts nothing. Every read settles the records by a higher one, and so
// ends the change that has the returned states as its base.
void reserve_policy_records(Context& context, PolicyRecords records,
                            Callback<PolicyRecords> callback);

// Fails with kUnavailable if a change or a read has settled a record since it had the given state.
// Other records may then have `content`.
void change_policy_records(Context& context, PolicyRecords records, const std::string& content,
                           Callback<PolicyRecords> callback);

// Waits for the changes that are running. Once none has advanced for `idle_timeout`, it settles
// their records with the content that they have accepted.
void settle_policy_records(Context& context, PolicyRecords records, Duration idle_timeout,
                           Callback<PolicyRecords> callback);

}  // namespace haul::cluster
