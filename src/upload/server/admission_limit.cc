#include "upload/server/admission_limit.h"

#include <algorithm>
#include <utility>

namespace haul::upload {
namespace {

// mptcp::LoadController holds the input delay near the first value while smaller windows help.
constexpr Duration kTargetInputDelay = 50ms;
constexpr Duration kOverloadInputDelay = 70ms;
// A shorter backlog may follow a pause of the process.
constexpr Duration kMinOverloadDuration = 200ms;
// Below this delay the thread has idle time.
constexpr Duration kIdleInputDelay = 5ms;
constexpr Duration kRecoveryDuration = 2s;
// A pool's load follows its admission or preemption by about this time.
constexpr Duration kResponseDuration = 1s;
// A decrease leaves enough capacity to remove the backlog in this time.
constexpr Duration kBacklogRemovalDuration = 2s;
constexpr double kMaxDecrease = 0.5;
// Per interval.
constexpr double kSlowIncrease = 0.005;
constexpr double kIncrease = 0.02;
constexpr double kFastIncrease = 0.125;

}  // namespace

void AdmissionLimit::record_input_delay(Duration delay) {
  min_delay_ = std::min(delay, min_delay_.value_or(delay));
}

void AdmissionLimit::finish_interval(TimePoint now, std::size_t sending_count) {
  const Duration delay = std::exchange(min_delay_, std::nullopt).value_or(0s);
  const bool is_idle = delay < kIdleInputDelay;
  const auto count = static_cast<double>(sending_count);
  const auto min_count = static_cast<double>(min_pool_count_);
  if (is_overloaded(now) && !is_idle) recovery_time_ = now + kRecoveryDuration;

  if (delay > kOverloadInputDelay) {
    handle_backlog(now, delay, count);
  } else {
    backlog_time_ = kNever;
  }
  if (delay < kTargetInputDelay) {
    const double factor = is_overloaded(now) ? (is_idle ? kIncrease : kSlowIncrease)
                                             : (is_idle ? kFastIncrease : kIncrease);
    const double increase = factor * std::max(count, 2 * min_count);
    pool_count_ = std::min(pool_count_ + increase, count + std::max(increase, 2 * min_count));
  }
  pool_count_ = std::max(pool_count_, min_count);
}

// The delay grows at the rate by which the load exceeds the capacity.
void AdmissionLimit::handle_backlog(TimePoint now, Duration delay, double sending_count) {
  if (backlog_time_ == kNever || now < response_time_ - kMinOverloadDuration) {
    backlog_time_ = now;
    backlog_delay_ = delay;
  }
  if (now - backlog_time_ < kMinOverloadDuration) return;
  const double excess = to_seconds(delay - backlog_delay_) / to_seconds(now - backlog_time_) +
                        to_seconds(delay) / to_seconds(kBacklogRemovalDuration);
  backlog_time_ = kNever;
  if (excess <= 0) return;
  pool_count_ = std::min(pool_count_, sending_count) * std::max(1 / (1 + excess), 1 - kMaxDecrease);
  response_time_ = now + kResponseDuration;
  recovery_time_ = now + kRecoveryDuration;
}

}  // namespace haul::upload
