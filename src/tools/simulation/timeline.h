// Samples of a simulated upload over time, for the report.
#pragma once

#include <string>
#include <vector>

#include "tools/simulation/upload_simulation.h"

namespace haul::simulation {

struct TimelineSample {
  Duration time{};
  std::uint64_t delivered_bytes = 0;
  std::uint64_t committed_bytes = 0;
  std::vector<upload::LinkStatus> paths;  // By path index.
};

struct TimelineEvent {
  Duration time{};
  std::string source;
  std::string description;
};

struct Timeline {
  std::vector<TimelineSample> samples;
  std::vector<TimelineEvent> events;  // In order of time.
};

// Create it before UploadSimulation::run(). It does not change the run. Long runs are sampled less
// often, so that it keeps at most 1,000 samples.
class TimelineRecorder {
 public:
  explicit TimelineRecorder(UploadSimulation& simulation);

  // Adds the scenario's own events up to the end of the upload.
  Timeline finish(const UploadResult& result);

 private:
  void sample_periodically();
  void take_sample();
  void record_upload_event(const upload::UploadEvent& event);
  void record_counters(const char* host, const mptcp::Endpoint* endpoint,
                       mptcp::Counters& previous);

  UploadSimulation& simulation_;
  Duration interval_ = 5ms;
  mptcp::Counters client_counters_;
  mptcp::Counters server_counters_;
  Timeline timeline_;
};

}  // namespace haul::simulation
