// No manifest names an unfinished upload, so a rebuild of the index finds those by their chunks.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Commits the attempt of every chunk in the archive, without bytes, so that a removal finds it.
// Precondition: the archive is readable.
void restore_chunk_attempts(Context& context, Callback<> callback);

}  // namespace haul::exporter
