// Uses a recorded object as a replica that can fail: every use compares it with its export record,
// and commits what has changed.
#pragma once

#include "server/exporter/object/verified_reader.h"

namespace haul::exporter {

enum class CheckDepth : std::uint8_t {
  kTag,  // An unchanged tag suffices, if the target's tags are reliable.
  // As kTag, also on a target that is not external. A defect is kDamaged even where it proves no
  // loss. In a round that an operator has started, the first replica reads what is not cold.
  kVerification,
  // The same, but a new tag alone is not committed: a move would return all history to the index.
  kSegmentVerification,
  kAfterRead,  // It always suffices, since a read with that tag has just ended.
  kContent,    // The object is read.
};

// Returns the object's current record, which is committed. Fails with kDamaged, after committing
// the loss, if the object is missing or altered. Fails with another cause if the check cannot be
// made, as on a target that is not external or not confirmed: there, absence proves nothing.
void check_recorded_object(Context& context, upload::VersionKey key, storage::ExportRecord object,
                           CheckDepth depth, Callback<storage::ExportRecord> callback,
                           catalog::ProgressObserver observer = nullptr);

// As catalog::Archive::read_object().
void read_recorded_object(Context& context, VerifiedReader& reader, upload::VersionKey key,
                          storage::ExportRecord object, std::uint64_t offset, bool is_seal_compared,
                          Callback<SharedBytes> callback);

}  // namespace haul::exporter
