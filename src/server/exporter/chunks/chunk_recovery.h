// No manifest names an upload before its export, so a rebuild of the index finds those by their
// chunks.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Commits the attempt of every chunk in the archive, so that a removal finds it, with the prefix
// that its chunks have and any completion that they record. See models/chunks.m.
// Precondition: the archive is readable.
void restore_chunk_attempts(Context& context, Callback<> callback);

}  // namespace haul::exporter
