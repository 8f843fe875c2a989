#include "truck/agent/spool/volume_probe.h"

#include <algorithm>

namespace haul::agent {

void VolumeProbe::start_readings() {
  for (const std::string& directory : context_.volumes.list_directories()) {
    if (!start_times_.try_emplace(directory, context_.now).second) continue;
    jobs_.submit_job([file_system = context_.config.file_system,
                      directory] { return read_volumes(*file_system, {directory}); },
                     [this, directory](const VolumeReadings& readings) {
                       start_times_.erase(directory);
                       if (!readings.empty())
                         context_.volumes.handle_reading(directory, readings.at(directory));
                       call_handler_if_complete();
                     });
  }
  call_handler_if_complete();
}

void VolumeProbe::call_handler_if_complete() const {
  if (std::ranges::all_of(start_times_, [this](const auto& entry) {
        return context_.now - entry.second >= kStallTimeout;
      }))
    handler_();
}

}  // namespace haul::agent
