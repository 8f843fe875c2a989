// Writes and reads that keep their order when every replica is restored from a backup: a write
// reaches the archive before the replicas, and a read needs replicas that have read the archive.
#pragma once

#include "server/cluster/quorum/list_operation.h"

namespace haul::cluster {

// Returns `state` with the reference to its manifest, which the caller commits.
void write_durable_state(Context& context, const VersionKey& key, const UploadState& state,
                         Callback<UploadState> callback);

// Visits the pages of `request` up to the one that has `last_key`, or all of them. Fails if a
// record may exist that no replica knows.
void visit_checked_pages(Context& context, ListRequest request, std::optional<VersionKey> last_key,
                         GoalSelector select_goal, std::function<void(VersionPage&)> visitor,
                         Callback<> callback);

// Returns the versions of `keys`, which ascend and have one truck, in that order.
void read_checked_versions(Context& context, const std::vector<VersionKey>& keys,
                           Callback<std::vector<ListedVersion>> callback);
// The same, but it accepts an incomplete history and a state that only one replica has.
void read_unchecked_versions(Context& context, const std::vector<VersionKey>& keys,
                             Callback<std::vector<ListedVersion>> callback);
// For each name of `keys` that has exactly one version, returns that version, in key order. It
// checks as read_checked_versions() does, and reads at most one page of a name with more.
void read_sole_versions(Context& context, const std::vector<VersionKey>& keys,
                        Callback<std::vector<ListedVersion>> callback);

}  // namespace haul::cluster
