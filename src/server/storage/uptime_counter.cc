#include "server/storage/uptime_counter.h"

#include <algorithm>

namespace haul::storage {
namespace {

constexpr Duration kReadingInterval = 1s;
// One part in this many is not counted, since an oscillator may be that fast.
constexpr int kRateMarginDivisor = 1000;
constexpr Duration kUptimeSaveInterval = 1min;

}  // namespace

UptimeCounter::UptimeCounter(const Index& index, RecordTable& records, Store::RawClock raw_clock,
                             Duration max_advance, TimePoint now)
    : index_(index),
      records_(records),
      raw_clock_(std::move(raw_clock)),
      max_advance_(max_advance),
      reading_(raw_clock_(now)),
      deadline_(now + kReadingInterval),
      save_time_(now + kUptimeSaveInterval) {}

void UptimeCounter::process(TimePoint now) {
  const Duration previous_reading = std::exchange(reading_, raw_clock_(now));
  const Duration advance = std::clamp(reading_ - previous_reading, Duration(), max_advance_);
  records_.add_uptime(advance * (kRateMarginDivisor - 1) / kRateMarginDivisor);
  if (now >= deadline_) deadline_ = now + kReadingInterval;
  if (now < save_time_) return;
  save_time_ = now + kUptimeSaveInterval;
  // The reserve of a full disk is for removals.
  if (!index_.is_reserve_missing() && !index_.get_failure()) records_.request_totals_write();
}

}  // namespace haul::storage
