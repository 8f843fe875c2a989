#include "tools/simulation/progress_monitor.h"

#include <fmt/core.h>

#include <algorithm>

#include "transport/wire/layout.h"

namespace haul::simulation {
namespace {

constexpr Duration kMaxDeliveryGap = 2s;
// A path that returns during a gap gets this long to be found, on top of kMaxDeliveryGap.
constexpr Duration kPathDiscoveryTime = 1s;
// P2 concerns paths. A server or a disk that has just returned gets this long, in the same way.
constexpr Duration kHostDiscoveryTime = 3s;
constexpr Duration kMinFailureTime = 60s;
// The deadline of 61 s, its one extension of 5 s, and 1 s of tolerance.
constexpr Duration kMaxFailureTime = 67s;
// An upload must not fail if everything that it needs has worked for this long.
constexpr Duration kRecoveryTime = 10s;
// A tenth of the slowest fast path.
constexpr double kMinBytesPerSecond = 12'500;

}  // namespace

ProgressMonitor::ProgressMonitor(World& world, const Scenario& scenario)
    : world_(world),
      sufficient_time_(kMaxFailureTime +
                       from_seconds(scenario.workload.upload_bytes / kMinBytesPerSecond)),
      upload_bytes_(scenario.workload.upload_bytes) {
  for (const Fault& fault : scenario.faults) {
    if (fault.is_interface_fault() || fault.kind == FaultKind::kForgedJoins) continue;
    host_outages_.add_outage(fault.begin, fault.end);
  }
  for (std::size_t index = 0; index < scenario.workload.paths.size(); ++index) {
    paths_.push_back({scenario.workload.paths[index].name, {scenario, index, world.get_network()}});
  }
  world.add_client_tap(std::bind_front(&ProgressMonitor::handle_client_packet, this));
  sample_paths();
}

void ProgressMonitor::sample_paths() {
  for (MonitoredPath& path : paths_) path.condition.take_sample(world_.get_time());
  world_.get_scheduler().call_at(world_.get_time() + PathCondition::kSampleInterval,
                                 [this] { sample_paths(); });
}

void ProgressMonitor::handle_client_packet(std::size_t path_index, Bytes packet) {
  const TimePoint now = world_.get_time();
  wire::PacketLayout layout;
  if (path_index >= paths_.size() ||
      wire::locate_headers(packet, layout) != wire::ParseStatus::kOk ||
      (packet[layout.tcp_offset + wire::kFlagsOffset] & (wire::kSyn | wire::kRst)) == 0) {
    return;
  }
  wire::Segment segment;
  wire::parse_packet(packet, wire::ChecksumMode::kSkip, segment);
  MonitoredPath& path = paths_[path_index];
  if (segment.has_flag(wire::kRst)) {
    // A reset that the truck receives renews the allowance for handshakes, once per gap.
    if (segment.source.port != server_port_ || reset_time_ >= gap_begin_) return;
    reset_time_ = now;
    for (MonitoredPath& other : paths_) other.connect_time = TimePoint::min();
    return;
  }
  if (segment.has_flag(wire::kAck)) return;
  server_port_ = segment.destination.port;
  const bool is_repeated =
      path.connect_time >= std::max(gap_begin_, path.condition.get_working_since());
  if (segment.options.mp_join_syn || is_repeated) return;
  path.connect_time = now;
  path.handshake_end_time = now + path.condition.get_handshake_time();
}

void ProgressMonitor::handle_start() {
  is_active_ = true;
  gap_begin_ = last_commit_time_ = world_.get_time();
  for (MonitoredPath& path : paths_) {
    path.handshake_end_time = gap_begin_ + path.condition.get_handshake_time();
  }
  last_delivery_time_.reset();
  known_offsets_.clear();
}

void ProgressMonitor::handle_delivery(const SeededFile& file, std::uint64_t end_offset) {
  // The Open of an empty file is its delivery.
  const bool is_first = !delivered_offsets_.contains(&file);
  std::uint64_t& delivered_offset = delivered_offsets_[&file];
  if (end_offset <= delivered_offset && !is_first) return;
  check_deadlines();
  delivered_offset = end_offset;
  const TimePoint now = world_.get_time();
  longest_gap_ = std::max(longest_gap_, now - last_delivery_time_.value_or(now));
  last_delivery_time_ = gap_begin_ = now;
}

void ProgressMonitor::handle_event(const SeededFile& file, const upload::UploadEvent& event) {
  check_deadlines();
  if (event.kind == upload::EventKind::kFailed) return check_failure(file, event);
  std::uint64_t& known_offset = known_offsets_[&file];
  if (event.kind == upload::EventKind::kCompleted || event.committed_offset > known_offset) {
    last_commit_time_ = world_.get_time();
    // After a file's last byte, what remains of its upload is the commit.
    if (event.kind == upload::EventKind::kCompleted || get_delivered_bytes() == upload_bytes_) {
      gap_begin_ = last_commit_time_;
    }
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
  } else if (have_hosts_worked_since(now - kRecoveryTime) &&
             std::ranges::any_of(paths_, [&](const MonitoredPath& path) {
               return path.condition.get_working_since() <= now - kRecoveryTime;
             })) {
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
  const TimePoint begin = world_.get_time() - sufficient_time_;
  if (!have_hosts_worked_since(begin) ||
      std::ranges::none_of(paths_, [&](const MonitoredPath& path) {
        return path.condition.get_fast_since() <= begin;
      })) {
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
  if (!gap_violation_ && now - gap_begin_ > kMaxDeliveryGap) check_gap();
}

void ProgressMonitor::check_gap() {
  const TimePoint now = world_.get_time();
  if (!have_hosts_worked_since(now - kMaxDeliveryGap - kHostDiscoveryTime)) return;
  for (const MonitoredPath& path : paths_) {
    const TimePoint working_since = path.condition.get_working_since();
    if (working_since > now) continue;
    const TimePoint begin =
        working_since <= gap_begin_ ? gap_begin_ : working_since + kPathDiscoveryTime;
    if (now <= std::max(begin + kMaxDeliveryGap, path.handshake_end_time)) continue;
    gap_violation_ = fmt::format(
        "P2: no progress from {:.3f} s to {:.3f} s, although {} has worked since {:.3f} s",
        to_seconds(gap_begin_.time_since_epoch()), to_seconds(now.time_since_epoch()), path.name,
        to_seconds(working_since.time_since_epoch()));
    return;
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

bool ProgressMonitor::have_hosts_worked_since(TimePoint begin) const {
  return !host_outages_.is_down_during(begin.time_since_epoch(),
                                       world_.get_time().time_since_epoch());
}

}  // namespace haul::simulation
