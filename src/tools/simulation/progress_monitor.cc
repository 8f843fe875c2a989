#include "tools/simulation/progress_monitor.h"

#include <fmt/core.h>

#include <algorithm>

namespace haul::simulation {
namespace {

constexpr Duration kMaxDeliveryGap = 2s;
// A path or host that has just returned gets this long to be found, on top of kMaxDeliveryGap.
constexpr Duration kDiscoveryTime = 3s;
// After the truck starts, no path can carry data before its handshakes. TCP, TLS and the resume
// offset take a round trip each, and the data half of one.
constexpr double kConnectRoundTripCount = 3.5;
// For the transmission of the first record, and the intervals of the client's timers.
constexpr Duration kConnectMargin = 250ms;
// On a path that may drop a packet of the handshakes, the 2 s begin after this many round trips.
constexpr int kLossyRoundTripCount = 2;
constexpr Duration kMinFailureTime = 60s;
// The deadline of 61 s, its one extension of 5 s, and 1 s of tolerance.
constexpr Duration kMaxFailureTime = 67s;
// An upload must not fail if everything that it needs has worked for this long.
constexpr Duration kRecoveryTime = 10s;
// A tenth of the slowest reliable path.
constexpr double kMinBytesPerSecond = 12'500;

template <typename... Types>
bool holds_any(const emulator::MiddleboxBehavior& behavior) {
  return (std::holds_alternative<Types>(behavior) || ...);
}

bool is_harmless(const emulator::MiddleboxConfig& middlebox) {
  using namespace emulator;
  const bool is_constant = middlebox.from == Duration::zero() &&
                           middlebox.until == Duration::max() &&
                           middlebox.skipped_packet_count == 0;
  if (const auto* nat = std::get_if<NatConfig>(&middlebox.behavior)) {
    return is_constant && nat->rebind_times.empty() && nat->idle_timeout.value_or(30s) >= 30s;
  }
  return is_constant &&
         holds_any<StripOptionsConfig, RewriteSequenceConfig, SplitConfig, DropUnseenAckConfig,
                   ClampMssConfig, ClampWindowConfig, DuplicateConfig, ReorderConfig>(
             middlebox.behavior);
}

// The time after the truck's start from which `path` must prevent a delivery gap.
Duration compute_connect_time(const emulator::PathConfig& path) {
  const Duration lossy_time = kMaxDeliveryGap + kLossyRoundTripCount * path.rtt;
  if (path.loss > 0) return lossy_time;
  const Duration connect_time =
      from_seconds(kConnectRoundTripCount * to_seconds(path.rtt + path.jitter)) + kConnectMargin;
  return std::min(connect_time, lossy_time);
}

TimePoint to_time(Duration offset) { return TimePoint(offset); }

}  // namespace

bool is_reliable_path(const emulator::PathConfig& path, const emulator::Workload& workload) {
  const emulator::QueueConfig& queue =
      path.bottleneck_index ? workload.bottlenecks[*path.bottleneck_index].queue : path.uplink;
  return path.loss <= 0.01 && path.loss_burst_packets <= 1 && path.mtu >= 1500 &&
         path.rtt + path.jitter + queue.max_delay < 1s && path.rtt_steps.empty() &&
         queue.rate_mbit >= 1 && queue.rate_steps.empty() && !queue.trace && !queue.policer &&
         std::ranges::all_of(path.middleboxes, is_harmless);
}

ProgressMonitor::ProgressMonitor(World& world, const Scenario& scenario)
    : world_(world),
      checks_delivery_gap_(scenario.checks_delivery_gap),
      sufficient_time_(kMaxFailureTime +
                       from_seconds(scenario.workload.upload_bytes / kMinBytesPerSecond)) {
  const emulator::Workload& workload = scenario.workload;
  for (const Fault& fault : scenario.faults) {
    if (fault.is_interface_fault() || fault.kind == FaultKind::kForgedJoins) continue;
    host_interruptions_.push_back({to_time(fault.begin), to_time(fault.end)});
  }
  for (std::size_t index = 0; index < workload.paths.size(); ++index) {
    // A truck learns the server's IPv6 address only over an IPv4 path.
    if (!is_reliable_path(workload.paths[index], workload) ||
        scenario.ipv6_path_indexes.contains(index)) {
      continue;
    }
    reliable_paths_.push_back({compute_connect_time(workload.paths[index])});
    Interruptions& interruptions = reliable_paths_.back().interruptions;
    for (const emulator::Outage& outage : workload.paths[index].outages) {
      interruptions.push_back({to_time(outage.begin), to_time(outage.end)});
    }
    for (const Fault& fault : scenario.faults) {
      if (!fault.is_interface_fault() || fault.path_index != index) continue;
      interruptions.push_back({to_time(fault.begin), to_time(fault.end)});
    }
  }
}

void ProgressMonitor::handle_start() {
  is_active_ = true;
  start_time_ = last_commit_time_ = world_.get_time();
  last_delivery_time_.reset();
  known_offsets_.clear();
}

void ProgressMonitor::handle_delivery(const SeededFile& file, std::uint64_t end_offset) {
  std::uint64_t& delivered_offset = delivered_offsets_[&file];
  if (end_offset <= delivered_offset) return;
  check_deadlines();
  delivered_offset = end_offset;
  const TimePoint now = world_.get_time();
  longest_gap_ = std::max(longest_gap_, now - last_delivery_time_.value_or(now));
  last_delivery_time_ = now;
}

void ProgressMonitor::handle_event(const SeededFile& file, const upload::UploadEvent& event) {
  check_deadlines();
  if (event.kind == upload::EventKind::kFailed) return check_failure(file, event);
  std::uint64_t& known_offset = known_offsets_[&file];
  if (event.kind == upload::EventKind::kCompleted || event.committed_offset > known_offset) {
    last_commit_time_ = world_.get_time();
  }
  known_offset = std::max(known_offset, event.committed_offset);
  committed_offsets_[&file] = std::max(committed_offsets_[&file], event.committed_offset);
}

void ProgressMonitor::check_failure(const SeededFile& file, const upload::UploadEvent& event) {
  const TimePoint now = world_.get_time();
  std::string cause;
  if (!event.error.is_temporary()) {
    cause = "with an error that is not temporary";
  } else if (now - last_commit_time_ < kMinFailureTime) {
    cause = fmt::format("only {:.3f} s after a commit", to_seconds(now - last_commit_time_));
  } else if (has_worked_since(now - kRecoveryTime)) {
    cause = "although a path and the server work";
  } else if (event.committed_offset > committed_offsets_[&file]) {
    cause =
        fmt::format("with committed_offset={}, which was never reported", event.committed_offset);
  } else {
    return;
  }
  world_.report_violation(fmt::format("P5: the upload failed {}: {}", cause, event.error.message));
}

void ProgressMonitor::handle_timeout() {
  if (!has_worked_since(world_.get_time() - sufficient_time_) ||
      world_.get_time() < TimePoint(sufficient_time_)) {
    return;
  }
  world_.report_violation(
      fmt::format("P2: the upload is unfinished although a path worked for {:.0f} s",
                  to_seconds(sufficient_time_)));
}

void ProgressMonitor::check_deadlines() {
  if (!is_active_) return;
  const TimePoint now = world_.get_time();
  if (now - last_commit_time_ > kMaxFailureTime) {
    world_.report_violation(fmt::format("P5: no commit and no failure for {:.3f} s",
                                        to_seconds(now - last_commit_time_)));
  }
  // After the last byte is delivered, what remains of the upload is its commit.
  if (checks_delivery_gap_ && last_delivery_time_ &&
      now - std::max(*last_delivery_time_, last_commit_time_) > kMaxDeliveryGap &&
      has_worked_since(now - kMaxDeliveryGap - kDiscoveryTime, now - start_time_)) {
    world_.report_violation(fmt::format("P2: nothing was delivered for {:.3f} s while a path works",
                                        to_seconds(now - *last_delivery_time_)));
  }
}

std::uint64_t ProgressMonitor::get_delivered_bytes() const {
  std::uint64_t sum = get_committed_bytes();
  for (const auto& [file, offset] : delivered_offsets_) {
    const auto committed = committed_offsets_.find(file);
    sum +=
        offset - (committed == committed_offsets_.end() ? 0 : std::min(offset, committed->second));
  }
  return sum;
}

std::uint64_t ProgressMonitor::get_committed_bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [file, offset] : committed_offsets_) sum += offset;
  return sum;
}

bool ProgressMonitor::has_worked_since(TimePoint begin, Duration max_connect_time) const {
  const auto is_uninterrupted = [&](const Interruptions& interruptions) {
    return std::ranges::none_of(interruptions, [&](const Interruption& interruption) {
      return interruption.begin <= world_.get_time() && interruption.end > begin;
    });
  };
  return is_uninterrupted(host_interruptions_) &&
         std::ranges::any_of(reliable_paths_, [&](const ReliablePath& path) {
           return path.connect_time <= max_connect_time && is_uninterrupted(path.interruptions);
         });
}

}  // namespace haul::simulation
