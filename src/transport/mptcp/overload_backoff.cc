#include "transport/mptcp/overload_backoff.h"

#include <algorithm>

#include "transport/wire/segment.h"

namespace haul::mptcp {
namespace {

// Each further level of the mark doubles the interval.
constexpr Duration kMinRetryInterval = 250ms;
constexpr std::uint16_t kMaxOverloadMark = wire::kOverloadMark + 5;
constexpr Duration kLevelDecayTime = 1s;
constexpr Duration kMinHoldTime = 750ms;

Duration decode_interval(std::uint16_t mark) {
  return mark < wire::kOverloadMark || mark > kMaxOverloadMark
             ? 0s
             : kMinRetryInterval * (1 << (mark - wire::kOverloadMark));
}

}  // namespace

void OverloadMarker::update_interval(TimePoint now, Duration backlog_delay, Duration queue_delay) {
  backlog_start_time_ = backlog_delay > 0s ? std::min(backlog_start_time_, now) : kNever;
  std::uint16_t required_mark = 0;
  if (const Duration delay = std::max(backlog_delay, queue_delay); delay > 0s) {
    // A full receive queue drops packets, and their delay then grows no further.
    const Duration interval = std::max(2 * delay, (now - std::min(backlog_start_time_, now)) / 2);
    required_mark = wire::kOverloadMark;
    while (required_mark < kMaxOverloadMark && decode_interval(required_mark) < interval)
      ++required_mark;
  }
  if (required_mark < mark_ && now < decay_time_) return;
  const std::uint16_t decayed_mark = mark_ > wire::kOverloadMark ? mark_ - 1 : 0;
  mark_ = std::max(required_mark, decayed_mark);
  decay_time_ = now + kLevelDecayTime;
}

Duration OverloadMarker::get_interval() const { return decode_interval(mark_); }

void OverloadBackoff::record_mark(TimePoint now, std::uint16_t urgent_pointer) {
  interval_ = decode_interval(urgent_pointer);
  // After the overload, the postponed retries get kMinHoldTime to be answered.
  end_time_ = interval_ > 0s ? now + kMinHoldTime + 3 * interval_ / 2
                             : std::min(end_time_, now + kMinHoldTime);
}

}  // namespace haul::mptcp
