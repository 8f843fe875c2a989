// Bounds the bytes that the trucks of one thread have sent beyond their commits, while the links
// between the servers are saturated. Thousands of subflows would otherwise displace the few
// connections that replicate their bytes. See journal/pipeline-limit.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace haul::upload {

// Performs no I/O and reads no clock.
class PipelineLimit {
 public:
  // See ingest::ReleasedReply.
  void record_release(std::uint64_t byte_count, Duration peer_delay);
  // Call it at least after each release.
  void update_limit(TimePoint now, std::size_t sending_count, std::size_t waiting_count);

  // The unreleased bytes that one pool may have, or nullopt while there is no limit.
  [[nodiscard]] std::optional<std::uint64_t> get_pool_share() const;
  // Further pools must wait for time slices.
  [[nodiscard]] std::size_t get_max_pool_count() const;
  // 0 while there is no limit.
  [[nodiscard]] std::uint64_t get_total_size() const {
    return static_cast<std::uint64_t>(total_size_.value_or(0));
  }

 private:
  void adjust_total_size(Duration elapsed, Duration peer_delay, std::size_t pool_count);

  std::optional<double> total_size_;
  std::size_t sending_count_ = 0;
  double release_rate_ = 0;  // Bytes per second.
  Duration congested_duration_{};
  TimePoint interval_start_time_;
  // In this interval.
  double released_bytes_ = 0;
  double delay_byte_seconds_ = 0;
};

}  // namespace haul::upload
