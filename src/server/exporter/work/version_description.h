// What consumers learn about a version: its completion events, and the metadata of its objects.
#pragma once

#include "server/catalog/coordinator.h"
#include "server/exporter/core/event_sender.h"

namespace haul::exporter {

// Precondition: the version has a Seal.
CompletionEvent make_completion_event(const catalog::Version& version,
                                      const storage::Completion& completion);

// Precondition: needs_removal_event().
CompletionEvent make_removal_event(const catalog::Version& version);

ObjectHeader make_object_header(const catalog::Version& version,
                                const storage::ExportRecord& object);

}  // namespace haul::exporter
