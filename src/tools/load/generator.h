// Runs a load on several threads: connect, apply the rates for the duration, drain.
#pragma once

#include <functional>

#include "base/error.h"
#include "tools/load/options.h"
#include "tools/load/statistics.h"

namespace haul::load {

// Each handler runs on the calling thread.
struct ProgressHandlers {
  // All connections are open, and the interval starts when this returns.
  std::function<void(Duration connect_duration, std::chrono::system_clock::time_point start_time)>
      handle_connected;
  // Once a second, and at the end of the interval.
  std::function<void(Duration elapsed, const Counts& counts)> handle_progress;
};

// Sends only to `options.servers`.
Expected<Statistics> generate_load(Options options, const ProgressHandlers& handlers);

}  // namespace haul::load
