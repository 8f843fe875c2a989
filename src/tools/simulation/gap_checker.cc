#include "tools/simulation/gap_checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "transport/wire/layout.h"

namespace haul::simulation {
namespace {

constexpr Duration kMaxDeliveryGap = 2s;
// P2 does not cover a path that returns during a gap. It gets this long on top of kMaxDeliveryGap.
constexpr Duration kPathDiscoveryTime = 1s;
// The same for a server or a disk that returns.
constexpr Duration kHostDiscoveryTime = 3s;

}  // namespace

GapChecker::GapChecker(World& world, const Scenario& scenario)
    : world_(world), is_literal_(scenario.checks_literal_promise) {
  for (const Fault& fault : scenario.faults) {
    if (fault.is_interface_fault() || fault.kind == FaultKind::kForgedJoins) continue;
    host_outages_.add_outage(fault.begin, fault.end);
  }
  for (std::size_t index = 0; index < scenario.workload.paths.size(); ++index) {
    paths_.push_back({scenario.workload.paths[index].name, {scenario, index, world.get_network()}});
  }
  world.add_client_tap(std::bind_front(&GapChecker::handle_client_packet, this));
  sample_paths();
}

void GapChecker::sample_paths() {
  for (MonitoredPath& path : paths_) path.condition.take_sample(world_.get_time());
  world_.get_scheduler().call_after(PathCondition::kSampleInterval, [this] { sample_paths(); });
}

void GapChecker::handle_client_packet(std::size_t path_index, Bytes packet) {
  wire::Segment segment;
  if (path_index >= paths_.size() ||
      wire::parse_packet(packet, wire::ChecksumMode::kSkip, segment) != wire::ParseStatus::kOk) {
    return;
  }
  server_port_ = server_port_.value_or(segment.destination.port);
  const bool is_received = segment.source.port == server_port_;
  const std::uint16_t port = is_received ? segment.destination.port : segment.source.port;
  MonitoredPath& path = paths_[path_index];
  const wire::Options& options = segment.options;
  if (!segment.has_flag(wire::kRst)) {
    if (segment.flags == wire::kSyn && !options.mp_join_syn) path.is_subflow_by_port[port] = false;
    if (!is_received && (!segment.payload.empty() || options.mp_join_ack))
      path.is_subflow_by_port[port] = options.dss || options.mp_capable || options.mp_join_ack;
    return;
  }
  const auto flow = path.is_subflow_by_port.extract(port);
  if (!flow) return;
  // Behind a proxy, a rewrite takes effect long after the middlebox has acted.
  const std::uint64_t rewrite_count = path.condition.get_rewrite_count();
  const bool follows_rewrite = std::exchange(path.rewrite_count, rewrite_count) < rewrite_count;
  if (flow.mapped() && (options.mp_fastclose_key || !has_subflow())) {
    for (MonitoredPath& other : paths_) handle_reset(other);
  } else if (!is_literal_ && (is_received || follows_rewrite)) {
    handle_reset(path);
  }
}

// Only the first reset of a gap counts, so that the truck cannot extend it without limit.
void GapChecker::handle_reset(MonitoredPath& path) {
  if (path.reset_time >= gap_begin_) return;
  path.reset_time = world_.get_time();
  path.condition.restart_handshakes(path.reset_time);
}

bool GapChecker::has_subflow() const {
  return std::ranges::any_of(paths_, [](const MonitoredPath& path) {
    return std::ranges::any_of(path.is_subflow_by_port,
                               [](const auto& entry) { return entry.second; });
  });
}

void GapChecker::handle_start() {
  gap_begin_ = world_.get_time();
  for (MonitoredPath& path : paths_) {
    path.is_subflow_by_port.clear();
    path.condition.restart_handshakes(gap_begin_);
  }
}

void GapChecker::handle_progress() { gap_begin_ = world_.get_time(); }

void GapChecker::check_gap() {
  const TimePoint now = world_.get_time();
  if (violation_ || now - gap_begin_ <= kMaxDeliveryGap ||
      !have_hosts_worked_since(now - kMaxDeliveryGap - kHostDiscoveryTime)) {
    return;
  }
  for (const MonitoredPath& path : paths_) {
    const TimePoint working_since = path.condition.get_working_since();
    if (working_since > now) continue;
    const TimePoint begin = working_since <= gap_begin_
                                ? gap_begin_
                                : working_since + (is_literal_ ? 0s : kPathDiscoveryTime);
    const TimePoint deadline =
        std::max(begin + kMaxDeliveryGap, path.condition.get_handshake_end_time());
    if (now <= deadline + path.condition.get_loss_allowance(gap_begin_)) continue;
    violation_ = fmt::format(
        "P2: no progress from {:.3f} s to {:.3f} s, although {} has worked since {:.3f} s",
        to_seconds(gap_begin_.time_since_epoch()), to_seconds(now.time_since_epoch()), path.name,
        to_seconds(working_since.time_since_epoch()));
    return;
  }
}

bool GapChecker::has_worked_since(TimePoint begin) const {
  return have_hosts_worked_since(begin) &&
         std::ranges::any_of(paths_, [&](const MonitoredPath& path) {
           return path.condition.get_working_since() <= begin;
         });
}

bool GapChecker::has_been_fast_since(TimePoint begin) const {
  return have_hosts_worked_since(begin) &&
         std::ranges::any_of(paths_, [&](const MonitoredPath& path) {
           return path.condition.get_fast_since() <= begin;
         });
}

bool GapChecker::have_hosts_worked_since(TimePoint begin) const {
  return !host_outages_.is_down_during(begin.time_since_epoch(),
                                       world_.get_time().time_since_epoch());
}

}  // namespace haul::simulation
