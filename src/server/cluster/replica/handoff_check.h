// Decides whether a handoff may end although this receiver cannot fetch all bytes of a version.
#pragma once

#include "server/cluster/quorum/local_copies.h"

namespace haul::cluster {

// Why the repair has failed.
enum class SourceFault : std::uint8_t {
  kUnavailable,
  kFork,
  kMissing,     // Intermittent read errors, or a departing server that stays silent.
  kUnreadable,  // Damage or persistent read errors on each source that has the bytes.
};

// Calls `handle_exemption` only if no query will return less after the handoff than before it.
// That holds under the present map alone. See models/only_copy.m and fork.m.
void try_exempt_from_handoff(Context& context, const LocalCopies& copies, const VersionKey& key,
                             SourceFault fault, const std::function<void()>& handle_exemption);

// For a receiver that is a former holder of the version: its copy may still be unreadable, so it
// replaces no departing one. Succeeds once two replicas store the bytes, or each departing server
// that stores any is a former holder too.
void record_departing_copies(Context& context, const VersionKey& key,
                             const storage::Attempt& latest_attempt, const Callback<>& callback);

}  // namespace haul::cluster
