// The shortest time in which a fair share of a workload's links can carry its upload.
#pragma once

#include <optional>

#include "tools/emulator/statistics.h"
#include "tools/emulator/workload.h"

namespace haul::emulator {

// Measured from the upload's first packet; nullopt if the paths cannot deliver it within 30 days.
// Ignores slow start and what middleboxes drop. docs/emulator.md has the formula.
std::optional<Duration> compute_ideal_time(const Workload& workload);

// The same model for one path and a short interval, in payload bytes.
class IdealCapacity {
 public:
  // `workload` must outlive the object.
  explicit IdealCapacity(const Workload& workload);
  ~IdealCapacity();

  // The working paths of a shared queue have equal parts of it.
  [[nodiscard]] double compute_path_capacity(std::size_t path_index, Duration begin,
                                             Duration end) const;
  [[nodiscard]] double compute_payload_size(std::size_t path_index,
                                            const DirectionStatistics& uplink) const;

 private:
  struct Groups;

  const Workload& workload_;
  std::unique_ptr<Groups> groups_;
};

}  // namespace haul::emulator
