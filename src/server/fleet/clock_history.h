// The steps of the clock that dates versions, as one replicated document for each server and boot.
// See models/clock_steps.m.
#pragma once

#include "base/clock_step.h"
#include "server/fleet/document_table.h"

namespace haul::fleet {

inline constexpr std::string_view kClockHistoryPrefix = "clock/";

// Reads no clock.
class ClockHistory {
 public:
  // `start_uptime` precedes every date that this process gives. Without a `boot_id`, only steps
  // during this process are detected.
  ClockHistory(const std::string& server_name, const std::string& boot_id, Duration start_uptime);

  // Returns the document to merge into `table`, at the first reading of a boot, after a step, and
  // when `date` first comes from the clocks of a majority of the servers (`has_majority`).
  std::optional<Document> record_reading(const DocumentTable& table, Duration date, Duration uptime,
                                         bool has_majority);

 private:
  std::string key_;
  bool is_same_boot_;  // As that of the stored document.
  Duration previous_uptime_;
};

// Of all servers and boots. Each size is positive, and includes the later steps.
std::vector<ClockStep> list_clock_steps(const DocumentTable& table);

}  // namespace haul::fleet
