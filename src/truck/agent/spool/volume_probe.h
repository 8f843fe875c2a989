// Reads the identities of the spool's known volumes, which notices a mount between two scans.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// Each volume has at most one job, so an unresponsive one holds up no other.
class VolumeProbe {
 public:
  // `handler` runs whenever the readings of a call of start_readings() are complete, apart from
  // those of unresponsive volumes.
  VolumeProbe(SpoolContext& context, std::function<void()> handler)
      : context_(context),
        handler_(std::move(handler)),
        jobs_(context.jobs.make_unlimited_executor()) {}

  void start_readings();

 private:
  void call_handler_if_complete() const;

  SpoolContext& context_;
  std::function<void()> handler_;
  std::map<std::string, TimePoint> start_times_;  // Of the running jobs, by directory.
  upload::JobScope jobs_;
};

}  // namespace haul::agent
