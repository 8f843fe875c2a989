// Agrees on whether versions are deleted, by Paxos on each version's storage::RemovalIntent. A hold
// is written before its command reads the intents, and an intent before the holds are read, so one
// side sees the other. See models/decision.m.
#pragma once

#include "server/catalog/policy.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

struct RemovalProposal {
  VersionKey key;
  UploadState state;  // Committed. The decision keeps it up to date.
  // Without a ballot, the decision draws one. A verdict needs a ballot that has chosen kDelete.
  storage::RemovalOrder order;
  // With a verdict other than kDelete, the reason for it. Without a verdict, why none is known.
  std::optional<Error> failure;
  bool is_adopted = false;        // An earlier ballot may have sent a DELETE.
  bool may_delete_early = false;  // Its objects are deleted before its tombstone is written.
};

using Proposals = std::vector<RemovalProposal>;

// Empty unless one of `holds` covers the version.
std::optional<Error> find_hold_error(const std::vector<catalog::Hold>& holds, const VersionKey& key,
                                     const UploadState& state);

// For a removal that `error` has interrupted after its intent was committed.
Error describe_pending_removal(const VersionKey& key, const Error& error);

// The keys ascend and have one truck. In the result, each order has its chosen verdict, or none.
// The caller erases each ballot from Context::running_ballots.
void decide_removals(Context& context, Proposals proposals,
                     std::function<void(Proposals)> callback);

}  // namespace haul::cluster
