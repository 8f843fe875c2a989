// The rate at which one connection's bytes are receipted, over the time in which it had some.
#pragma once

#include <cstdint>

#include "base/ring_queue.h"
#include "base/time.h"

namespace haul::upload {

class DeliveryRate {
 public:
  // `was_busy`: bytes were unreceipted since the last call.
  void advance_clock(TimePoint now, bool was_busy) {
    if (was_busy) busy_time_ += now - clock_time_;
    clock_time_ = now;
  }
  void record_receipt(std::uint64_t total_bytes) {
    total_bytes_ = total_bytes;
    samples_.push_back({busy_time_, total_bytes});
  }
  // Restricts the measurement to the receipts of the last `horizon` of busy time.
  void expire_samples(Duration horizon) {
    for (; !samples_.empty() && samples_.front().busy_time <= busy_time_ - horizon;
         samples_.pop_front()) {
      baseline_ = samples_.front();
    }
  }

  [[nodiscard]] std::uint64_t get_recent_bytes() const {
    return total_bytes_ - baseline_.total_bytes;
  }
  [[nodiscard]] double get_bytes_per_second() const {
    return static_cast<double>(get_recent_bytes()) /
           to_seconds(std::max<Duration>(busy_time_ - baseline_.busy_time, 1us));
  }

 private:
  struct Sample {
    Duration busy_time{};
    std::uint64_t total_bytes = 0;
  };

  RingQueue<Sample> samples_;
  Sample baseline_;  // The last that expired.
  TimePoint clock_time_;
  Duration busy_time_{};
  std::uint64_t total_bytes_ = 0;
};

}  // namespace haul::upload
