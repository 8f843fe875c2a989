// Passes the progress of a read from a worker thread to the event loop.
#pragma once

#include "os/runtime/event_loop.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

// Returns an observer for one other thread, or null if `observer` is. It runs `observer` on `loop`,
// at most once a second, until `callback` is called or destroyed.
ProgressObserver relay_progress(runtime::EventLoop& loop, const ProgressObserver& observer,
                                Callback<ObjectRange>& callback);

}  // namespace haul::exporter
