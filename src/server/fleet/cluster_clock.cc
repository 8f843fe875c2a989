#include "server/fleet/cluster_clock.h"

#include <absl/time/clock.h>

#include <algorithm>

namespace haul::server {
namespace {

std::int64_t read_monotonic_ms() {
  return std::chrono::steady_clock::now().time_since_epoch() / 1ms;
}

}  // namespace

std::int64_t select_median_time(std::vector<std::int64_t> times) {
  if (times.size() % 2 == 0) times.push_back(times.front());
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void ClusterClock::set_peer_time(const std::string& peer, std::int64_t time_ms) {
  const std::lock_guard lock(mutex_);
  peer_offsets_ms_[peer] = time_ms - read_monotonic_ms();
}

void ClusterClock::retain_peers(const std::vector<std::string>& peers) {
  const std::lock_guard lock(mutex_);
  std::erase_if(peer_offsets_ms_,
                [&](const auto& entry) { return std::ranges::count(peers, entry.first) == 0; });
}

std::vector<std::int64_t> ClusterClock::list_times_ms() const {
  const std::lock_guard lock(mutex_);
  const std::int64_t monotonic_ms = read_monotonic_ms();
  std::vector times{absl::ToUnixMillis(absl::Now())};
  for (const auto& [peer, offset_ms] : peer_offsets_ms_) times.push_back(monotonic_ms + offset_ms);
  return times;
}

std::int64_t ClusterClock::read_lower_median_ms() const {
  std::vector<std::int64_t> times = list_times_ms();
  std::ranges::sort(times);
  return times[(times.size() - 1) / 2];
}

std::int64_t ClusterClock::read_upper_median_ms() const {
  std::vector<std::int64_t> times = list_times_ms();
  std::ranges::sort(times);
  return times[times.size() / 2];
}

std::int64_t ClusterClock::read_time_ms() const {
  std::vector<std::int64_t> times = list_times_ms();
  const std::int64_t system_ms = times.front();
  const std::int64_t median_ms = select_median_time(std::move(times));
  return std::abs(median_ms - system_ms) > kTolerance.count() ? median_ms : system_ms;
}

}  // namespace haul::server
