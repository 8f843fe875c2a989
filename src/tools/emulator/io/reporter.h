// Prints the events of a real-time emulation to stdout, as text or as one JSON object per line.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "tools/emulator/delivery_monitor.h"
#include "tools/emulator/io/attachment.h"
#include "tools/emulator/statistics.h"

namespace haul::emulation {

struct Snapshot {
  Duration elapsed_time{};
  std::vector<emulator::PathStatistics> paths;
  emulator::DeliveryStatistics delivery;
  // How long after its emulated arrival time a packet was passed on, at most.
  Duration max_lateness{};
  std::vector<Duration> median_rtts;  // By path, with the uplink's queue.
};

class Reporter {
 public:
  Reporter(const emulator::Workload& workload, bool is_json)
      : workload_(workload), is_json_(is_json) {}

  void report_workload() const;
  void report_ready(const Attachment& attachment) const;
  void report_start(TimePoint start_time) const;
  // `event` is "statistics" or "finished".
  void report_snapshot(std::string_view event, const Snapshot& snapshot) const;

 private:
  void print_event(const nlohmann::ordered_json& event, const std::string& text) const;

  const emulator::Workload& workload_;
  bool is_json_;
};

}  // namespace haul::emulation
