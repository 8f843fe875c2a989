// The part of `haul archive verify`, and of a move, that concerns chunks.
#pragma once

#include "server/exporter/work/record_verification.h"

namespace haul::exporter {

// The version has, or has had, chunks.
bool needs_chunk_verification(const storage::UploadState& state);

// Deletes the chunks that a copy of the archive has brought back. Missing ones are a defect unless
// this disk has their bytes; it fails while the replicas may yet copy those.
void verify_chunks(Context& context, const upload::VersionKey& key,
                   Callback<VerificationResult> callback);

}  // namespace haul::exporter
