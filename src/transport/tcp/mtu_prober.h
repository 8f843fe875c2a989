// Finds the largest segment that a path delivers, with or without ICMP (RFC 4821).
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace haul::tcp {

// Starts at a size that nearly every path delivers, since finding a black hole takes several round
// trips, and searches upward. Steps down when one is suspected. Sizes are payload bytes.
class MtuProber {
 public:
  static constexpr std::uint16_t kBaseMtu = 1280;

  MtuProber(std::uint16_t base_size, std::uint16_t max_size)
      : max_size_(max_size), size_(std::min(base_size, max_size)), search_limit_(max_size) {}

  [[nodiscard]] std::uint16_t get_size() const { return size_; }
  // The size for the next new segment: larger than get_size() when a probe is due.
  [[nodiscard]] std::uint16_t get_next_size(TimePoint now) const;

  // The first probe follows the next delivery, unless it has been sent.
  void advance_first_probe() {
    deliveries_until_first_probe_ = std::min<std::uint8_t>(deliveries_until_first_probe_, 1);
  }
  void handle_probe_enqueued() { next_probe_time_ = kNever; }
  void handle_probe_discarded(TimePoint now) { schedule_probe(now); }
  void handle_probe_loss(TimePoint now, std::uint16_t size);
  void handle_delivery(TimePoint now, std::uint16_t size, TimePoint first_send_time);
  // An ICMP message has named the largest size.
  void handle_size_limit(TimePoint now, std::uint16_t size);
  // The oldest segment is being sent again although the peer has answered since its last
  // transmission. Returns true if get_size() decreased.
  bool handle_answered_loss(TimePoint now, std::uint16_t size);
  // Selects a size at which merged segments pass. Returns true if get_size() decreased.
  bool handle_merging(TimePoint now);
  // Only a probe with an immediate successor shows whether merged segments pass.
  [[nodiscard]] bool needs_successor(std::uint16_t size) const {
    return merge_count_ > 0 && size > size_;
  }

 private:
  void schedule_probe(TimePoint now);

  std::uint16_t max_size_;
  std::uint16_t size_;
  std::uint16_t search_limit_ = 0;  // The largest size that is not known to fail.
  bool is_limit_untested_ = true;   // The next probe has the size `search_limit_`.
  std::uint16_t lost_size_ = 0;
  // A lost probe costs a round trip, which a short connection would not gain back.
  std::uint8_t deliveries_until_first_probe_ = 16;
  std::uint8_t answered_loss_count_ = 0;
  std::uint8_t merge_count_ = 0;  // Times that handle_merging() reduced the size; saturates.
  TimePoint merge_time_;          // Of the latest reduction.
  TimePoint next_probe_time_ = kNever;
};

}  // namespace haul::tcp
