// The wall clock that dates the trucks' contacts, reports and listings.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"

namespace haul::server {

// The first of `times` is this server's, and breaks a tie.
std::int64_t select_median_time(std::vector<std::int64_t> times);

// These dates also order the reports, so the peers outvote a wrong system clock before it dates
// one. Thread-safe.
class ClusterClock {
 public:
  // The system clock is used while it is this close to the median.
  static constexpr std::chrono::milliseconds kTolerance = 1s;

  // `time_ms` is the present time of the system clock of `peer`. The monotonic clock advances it,
  // so it stays valid while that peer is down.
  void set_peer_time(const std::string& peer, std::int64_t time_ms);
  // Forgets the times of all other peers.
  void retain_peers(const std::vector<std::string>& peers);
  // Since 1970.
  [[nodiscard]] std::int64_t read_time_ms() const;
  // The earlier one in a tie. It decides expiries and deletions.
  [[nodiscard]] std::int64_t read_lower_median_ms() const;
  // The later one in a tie. It dates what expires.
  [[nodiscard]] std::int64_t read_upper_median_ms() const;

 private:
  // The first is this server's.
  [[nodiscard]] std::vector<std::int64_t> list_times_ms() const;

  mutable std::mutex mutex_;
  std::map<std::string, std::int64_t> peer_offsets_ms_;  // From the monotonic clock.
};

}  // namespace haul::server
