// Reads or changes one version on a quorum, and writes back what only one replica has.
#pragma once

#include "server/cluster/core/context.h"
#include "server/cluster/quorum/read_quorum.h"

namespace haul::cluster {

enum class SyncGoal : std::uint8_t {
  kState,
  kBytes,
  kBytesWithoutRepair,  // Succeeds only if a quorum already has them.
};

struct SyncFailure {
  Error error;
  // Set if no second replica can take what one has. See ReadQuorum::find_unreplicated_version().
  std::optional<CommittedVersion> unreplicated;
  // Set if every replica is current and every departing server has answered.
  std::optional<std::vector<storage::FormerHolder>> departing_copies;
};

using SyncCallback = std::function<void(Expected<CommittedVersion, SyncFailure>)>;

void read_version(Context& context, VersionKey key, SyncGoal goal, SyncCallback callback);
// Needs no current replica.
void commit_state(Context& context, VersionKey key, UploadState state, Callback<> callback);
// Commits `state` on two replicas, and returns their merged replies. Without `needs_current`, it
// waits for two current ones only while they may answer. See ReadQuorum::merge_acknowledgements().
void exchange_state(Context& context, VersionKey key, UploadState state, bool needs_current,
                    Callback<UploadState> callback);
// After a success nothing further commits for the attempts up to `attempt`. Needs every replica.
void fence_attempt(Context& context, VersionKey key, const storage::Attempt& attempt,
                   Callback<> callback);

}  // namespace haul::cluster
