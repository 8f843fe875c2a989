// A network and an upload, as read from a workload file or built by a program. The format is in
// docs/emulator.md. Times count from the first packet; the defaults are those of the file format.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "tools/emulator/middlebox_config.h"

namespace haul::emulator {

// Delivery opportunities, repeated with a period equal to the last one.
struct Trace {
  static constexpr std::size_t kOpportunitySize = 1500;
  std::vector<Duration> opportunities;  // Ascending; the last is positive.
};

struct RateStep {
  Duration at{};
  double rate_mbit = 0;  // 0 stalls the queue until the next step.
};

// A drop-tail queue and the rate at which it drains.
struct QueueConfig {
  double rate_mbit = 20;
  std::vector<RateStep> rate_steps;      // Ascending.
  std::shared_ptr<const Trace> trace;    // Replaces the rate and its steps.
  Duration max_delay = 100ms;            // Sizes the queue at `rate_mbit` or the trace's mean rate.
  std::optional<PolicerConfig> policer;  // In front of the queue.
};

struct Bottleneck {
  std::string name;
  QueueConfig queue;
};

struct RttStep {
  Duration at{};
  Duration rtt{};
};

struct Outage {
  Duration begin{};
  Duration end = Duration::max();
  Directions directions = Directions::kBoth;
};

struct PathConfig {
  std::string name;
  QueueConfig uplink;                           // Its `max_delay` also sizes the downlink queue.
  std::optional<std::size_t> bottleneck_index;  // In Workload::bottlenecks; replaces `uplink`.
  double down_rate_mbit = 100;
  Duration rtt = 30ms;
  std::vector<RttStep> rtt_steps;  // Ascending.
  Duration jitter{};
  Duration aggregation{};  // Packets leave the access link only at its multiples.
  double loss = 0;
  double loss_burst_packets = 1;
  std::uint32_t mtu = 1500;
  std::vector<Outage> outages;
  std::vector<MiddleboxConfig> middleboxes;  // In order from the client.
};

enum class CompetitorAlgorithm : std::uint8_t { kReno, kCubic, kBbr };

// The network does not generate these; its driver sends their packets on the path.
struct CompetingFlow {
  std::size_t path_index = 0;
  CompetitorAlgorithm algorithm = CompetitorAlgorithm::kCubic;
};

// The truck's and the server's process each stop running now and then. The network does not apply
// these; its driver does.
struct HostPauses {
  Duration mean_interval = 100ms;
  Duration max_duration = 5ms;
};

enum class Expectation : std::uint8_t { kComplete, kFailExplicitly };

struct Workload {
  std::string name;
  std::string description;
  std::uint64_t seed = 1;
  std::uint64_t upload_bytes = 50'000'000;
  Duration upload_delay{};  // The head start of the competing flows.
  Duration timeout = 120s;
  Expectation expectation = Expectation::kComplete;
  std::optional<HostPauses> host_pauses;
  std::vector<Bottleneck> bottlenecks;
  std::vector<CompetingFlow> competing_flows;
  // A file describes one client. A program may list the paths of many.
  std::vector<PathConfig> paths;
};

}  // namespace haul::emulator
