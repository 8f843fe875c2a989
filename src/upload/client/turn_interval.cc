#include "upload/client/turn_interval.h"

namespace haul::upload {
namespace {

// With its wake-up latency, it must stay below the credit that the pacer keeps for a late turn.
constexpr Duration kMaxTurnInterval = 6ms;
// Below this many bytes per second, the wake-ups are cheap.
constexpr double kHighRate = 4e6;
constexpr double kSmallBurstSize = 6000;  // Bytes that any queue holds.

}  // namespace

Duration TurnInterval::update(TimePoint now, const std::vector<LinkStatus>& paths) {
  std::map<InterfaceId, std::uint64_t> old_sent_bytes = std::exchange(sent_bytes_, {});
  for (const LinkStatus& path : paths) sent_bytes_[path.interface_id] += path.sent_bytes;
  const double seconds = to_seconds(now - std::exchange(update_time_, now));
  const auto compute_rate = [&](InterfaceId id) {
    return (static_cast<double>(sent_bytes_[id]) - static_cast<double>(old_sent_bytes[id])) /
           seconds;
  };
  double total_rate = 0;
  for (const auto& [id, byte_count] : sent_bytes_) total_rate += compute_rate(id);
  Duration interval = total_rate >= kHighRate ? kMaxTurnInterval : Duration{};
  for (const LinkStatus& path : paths) {
    const double rate = compute_rate(path.interface_id);
    if (path.state != mptcp::PathState::kActive || rate <= 0) continue;
    const Duration limit =
        std::max((path.smoothed_rtt - path.min_rtt) / 4,
                 std::min(from_seconds(kSmallBurstSize / rate), path.smoothed_rtt / 4));
    interval = std::min(limit, interval);
  }
  // An interval below 1 ms would save few wake-ups.
  return std::chrono::floor<std::chrono::milliseconds>(interval);
}

}  // namespace haul::upload
