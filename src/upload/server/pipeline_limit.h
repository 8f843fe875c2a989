// Bounds the bytes that the trucks of one thread have sent beyond their commits, and with them the
// pools that send at once. Thousands of subflows would otherwise displace small files, and the few
// connections that replicate their bytes. See journal/link-admission.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "upload/server/link_monitor.h"

namespace haul::upload {

// A small pool has only small uploads, and a bulk pool has a larger one.
struct PoolCounts {
  std::size_t bulk_count = 0;   // That send, with AdmissionQueue::Member::get_slot_count() each.
  std::size_t small_count = 0;  // Likewise.
  std::size_t waiting_count = 0;

  [[nodiscard]] std::size_t get_total() const { return bulk_count + small_count + waiting_count; }
};

// Further pools must wait.
struct LinkLimits {
  std::size_t bulk_count = PTRDIFF_MAX;
  std::size_t small_count = PTRDIFF_MAX;
  // Otherwise the counts grow to admit every pool within seconds, or the congestion is new.
  bool is_saturated = false;
};

// Performs no I/O and reads no clock.
class PipelineLimit {
 public:
  // As many bulk pools may start at once.
  static constexpr std::size_t kInitialPoolLimit = 16;

  LinkMonitor& get_links() { return links_; }
  // Call it at least after each release.
  void update_limit(TimePoint now, const PoolCounts& counts);

  // The unreleased bytes that one pool may have, or nullopt while no link is congested.
  [[nodiscard]] std::optional<std::uint64_t> get_pool_share() const;
  [[nodiscard]] LinkLimits get_link_limits() const;
  // 0 while the pools have no shares.
  [[nodiscard]] std::uint64_t get_total_size() const {
    return static_cast<std::uint64_t>(total_size_.value_or(0));
  }

 private:
  // In bulk pools.
  [[nodiscard]] double compute_sending_load() const;
  [[nodiscard]] double compute_bulk_size() const;
  [[nodiscard]] bool is_saturated() const;
  void adjust_total_size(Duration elapsed, double factor);
  void adjust_pool_limit(double factor);

  LinkMonitor links_;
  PoolCounts counts_;
  double pool_limit_ = kInitialPoolLimit;  // Of the bulk pools that send.
  std::optional<double> total_size_;       // From a congestion on.
  Duration peer_congestion_duration_{};
  TimePoint saturation_start_time_;
  TimePoint saturation_end_time_ = TimePoint::min();
  TimePoint interval_start_time_;
};

}  // namespace haul::upload
