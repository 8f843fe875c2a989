#include "tools/emulator/ideal_time.h"

#include <algorithm>

#include "tools/emulator/outage_schedule.h"
#include "tools/emulator/rate.h"

namespace haul::emulator {
namespace {

constexpr double kBaseHeaderSize = 40;       // IPv4 and TCP.
constexpr double kPlainHeaderSize = 52;      // With timestamps.
constexpr double kMultipathHeaderSize = 72;  // With timestamps and DSS.
constexpr Duration kMaxIdealTime = std::chrono::days(30);

struct UsablePath {
  const PathConfig* config = nullptr;
  Duration begin{};             // The end of its handshake.
  Duration completion_delay{};  // From its last byte's departure to the client's confirmation.
  double efficiency = 0;
  OutageSchedule outages;
};

// The paths that share one queue.
struct QueueGroup {
  const QueueConfig* queue = nullptr;
  std::vector<UsablePath> paths;
  std::size_t flow_count = 1;
};

// The smallest header that the path's middleboxes can leave a connection with.
double get_header_size(const PathConfig& path) {
  double header_size = kMultipathHeaderSize;
  for (const MiddleboxConfig& middlebox : path.middleboxes) {
    if (middlebox.has_any_type<TerminatingProxyConfig>()) return kBaseHeaderSize;
    if (!middlebox.has_any_type<NatConfig, RewriteSequenceConfig, ClampWindowConfig, ClampMssConfig,
                                PolicerConfig, ReorderConfig, DuplicateConfig>()) {
      header_size = kPlainHeaderSize;
    }
  }
  return header_size;
}

std::vector<QueueGroup> group_paths(const Workload& workload) {
  // One group for each bottleneck, followed by one for each path.
  std::vector<QueueGroup> groups(workload.bottlenecks.size() + workload.paths.size());
  const auto get_group = [&](std::size_t path_index) -> QueueGroup& {
    return groups[workload.paths[path_index].bottleneck_index.value_or(workload.bottlenecks.size() +
                                                                       path_index)];
  };
  const Duration min_rtt = std::ranges::min_element(workload.paths, {}, &PathConfig::rtt)->rtt;
  for (std::size_t index = 0; index < workload.paths.size(); ++index) {
    const PathConfig& path = workload.paths[index];
    QueueGroup& group = get_group(index);
    group.queue =
        path.bottleneck_index ? &workload.bottlenecks[*path.bottleneck_index].queue : &path.uplink;
    group.paths.push_back({.config = &path,
                           .begin = workload.upload_delay + path.rtt,
                           .completion_delay = (path.rtt + min_rtt) / 2,
                           .efficiency = (1 - path.loss) * (1 - get_header_size(path) / path.mtu)});
    for (const Outage& outage : path.outages) {
      group.paths.back().outages.add_outage(outage.begin, outage.end);
    }
  }
  for (const CompetingFlow& flow : workload.competing_flows)
    ++get_group(flow.path_index).flow_count;
  return groups;
}

bool is_usable(const UsablePath& path, Duration time, Duration completion_time) {
  return path.begin <= time && time < completion_time - path.completion_delay &&
         !path.outages.is_down_during(time, time);
}

double compute_delivered_size(const QueueGroup& group, Duration completion_time) {
  std::vector<Duration> boundaries;
  for (const UsablePath& path : group.paths) {
    boundaries.insert(boundaries.end(), {path.begin, completion_time - path.completion_delay});
    for (const Outage& outage : path.config->outages) {
      if (outage.begin < completion_time)
        boundaries.insert(boundaries.end(), {outage.begin, outage.end});
    }
  }
  std::ranges::sort(boundaries);
  double size = 0;
  for (std::size_t index = 0; index + 1 < boundaries.size(); ++index) {
    double efficiency = 0;
    for (const UsablePath& path : group.paths) {
      if (path.efficiency > efficiency && is_usable(path, boundaries[index], completion_time)) {
        efficiency = path.efficiency;
      }
    }
    if (efficiency == 0) continue;
    size += efficiency * compute_capacity(*group.queue, boundaries[index], boundaries[index + 1]);
  }
  return size / static_cast<double>(group.flow_count);
}

}  // namespace

std::optional<Duration> compute_ideal_time(const Workload& workload) {
  if (workload.paths.empty()) return std::nullopt;
  const std::vector<QueueGroup> groups = group_paths(workload);
  const auto is_sufficient = [&](Duration duration) {
    double size = 0;
    for (const QueueGroup& group : groups) {
      size += compute_delivered_size(group, workload.upload_delay + duration);
    }
    // An empty upload still needs a handshake and a confirmation.
    return size > 0 && size >= static_cast<double>(workload.upload_bytes);
  };
  Duration insufficient = 0s;
  Duration sufficient = 1s;
  while (!is_sufficient(sufficient)) {
    if (sufficient == kMaxIdealTime) return std::nullopt;
    insufficient = sufficient;
    sufficient = std::min(4 * sufficient, kMaxIdealTime);
  }
  while (sufficient - insufficient > 1us) {
    const Duration middle = (insufficient + sufficient) / 2;
    (is_sufficient(middle) ? sufficient : insufficient) = middle;
  }
  return sufficient;
}

struct IdealCapacity::Groups {
  std::vector<QueueGroup> entries;
};

IdealCapacity::IdealCapacity(const Workload& workload)
    : workload_(workload), groups_(std::make_unique<Groups>(Groups{group_paths(workload)})) {}

IdealCapacity::~IdealCapacity() = default;

double IdealCapacity::compute_path_capacity(std::size_t path_index, Duration begin,
                                            Duration end) const {
  const auto is_working = [&](const UsablePath& path) {
    return is_usable(path, (begin + end) / 2, Duration::max());
  };
  for (const QueueGroup& group : groups_->entries) {
    const auto path =
        std::ranges::find(group.paths, &workload_.paths[path_index], &UsablePath::config);
    if (path == group.paths.end() || !is_working(*path)) continue;
    return path->efficiency * compute_capacity(*group.queue, begin, end) /
           static_cast<double>(group.flow_count * std::ranges::count_if(group.paths, is_working));
  }
  return 0;
}

double IdealCapacity::compute_payload_size(std::size_t path_index,
                                           const DirectionStatistics& uplink) const {
  const PathConfig& path = workload_.paths[path_index];
  return static_cast<double>(uplink.delivered_byte_count) * (1 - get_header_size(path) / path.mtu);
}

}  // namespace haul::emulator
