// Copies a stored prefix to the export target, one part at a time, and reads it back.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

struct CopyFailure {
  Error error;
  bool is_local = false;  // The store could not read this upload; the target may be working.
};
using CopyCallback = std::function<void(Expected<void, CopyFailure>)>;

// Succeeds once the target has an object with the first `destination.size` bytes of `record`,
// whose hash is `sha256`.
void copy_to_target(Context& context, const storage::UploadRecord& record,
                    const storage::ExportRecord& destination, const Sha256Digest& sha256,
                    CopyCallback callback);

}  // namespace haul::exporter
