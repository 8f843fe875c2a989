// Creates the configured export target and event sender.
#pragma once

#include "os/runtime/event_loop.h"
#include "server/exporter/core/config.h"
#include "server/exporter/core/event_sender.h"

namespace haul::exporter {

// Either may be null.
struct Destinations {
  std::unique_ptr<Target> target;
  std::unique_ptr<EventSender> event_sender;
};

// Fails with ErrorCause::kInvalidArgument. Makes no request, so a server starts while its target is
// down. `loop` runs the callbacks, and must outlive the result.
Expected<Destinations> open_destinations(runtime::EventLoop& loop, const ExportConfig& config,
                                         const std::filesystem::path& data_directory);

}  // namespace haul::exporter
