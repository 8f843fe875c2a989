// Divides the time by which an upload exceeded the ideal among its causes.
#pragma once

#include <map>
#include <string>

#include "tools/emulator/ideal_time.h"
#include "tools/simulation/upload_simulation.h"

namespace haul::simulation {

// In each short interval, the capacity that a path left unused is charged to what limited the
// sender on it. Create it before UploadSimulation::run(), which it does not change.
class LostTimeRecorder {
 public:
  explicit LostTimeRecorder(UploadSimulation& simulation);
  // Seconds by cause, in proportion to the lost capacity. Empty unless the upload completed, or
  // if it had competitors.
  [[nodiscard]] std::map<std::string, double> divide_lost_time(const UploadResult& result) const;

 private:
  struct PathRecord {
    double delivered_size = 0;
    TimePoint startup_end_time = kNever;
  };

  void sample_periodically();
  std::string_view find_cause(const upload::LinkStatus& link);
  void charge_interval(std::size_t path_index, Duration end, std::string_view cause);

  UploadSimulation& simulation_;
  emulator::IdealCapacity capacity_;
  std::vector<PathRecord> paths_;
  std::map<std::string_view, double> lost_sizes_;
};

}  // namespace haul::simulation
