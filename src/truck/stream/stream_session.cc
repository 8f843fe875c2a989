#include "truck/stream/stream_session.h"

#include <algorithm>
#include <utility>

namespace haul::library {
namespace {

// Paths are probed more often before the deadline, so that one that returns late is still found.
constexpr Duration kRapidProbePeriod = 5s;
constexpr Duration kRapidProbeInterval = 200ms;
constexpr Duration kNormalProbeInterval = 1s;

}  // namespace

void StreamSession::send_output(TimePoint now) {
  has_event_ = false;
  if (error_) return;
  const Expected<TurnResult> result = run_turn(now);
  next_turn_time_ = result ? result->next_turn_time : kNever;
  if (is_finished()) return;
  if (!result) {
    error_ = result.error();
    return;
  }
  const std::uint64_t progress_bytes = result->delivered_size + result->received_size;
  const bool has_progress = std::exchange(progress_bytes_, progress_bytes) != progress_bytes;
  if (has_progress) progress_time_ = now;
  if (has_progress || result->wait_start_time == kNever) wait_start_time_ = kNever;
  wait_start_time_ = std::min(wait_start_time_, std::max(result->wait_start_time, progress_time_));

  const TimePoint deadline =
      wait_start_time_ == kNever ? kNever : wait_start_time_ + progress_timeout_;
  const bool is_near_deadline = now >= deadline - kRapidProbePeriod;
  set_probe_interval(is_near_deadline ? kRapidProbeInterval : kNormalProbeInterval);
  if (deadline == kNever) return;
  next_turn_time_ =
      std::min(next_turn_time_, deadline - (is_near_deadline ? 0s : kRapidProbePeriod));
  if (now < deadline) return;
  error_ = Error{
      ErrorCause::kTimeout,
      fmt::format("{} for {} s; acknowledged_offset={}",
                  is_established() ? "the stream made no progress" : "no path reached the peer",
                  to_seconds(progress_timeout_), result->delivered_size)};
}

TimePoint StreamSession::get_next_deadline() const {
  if (error_) return kNever;
  return has_event_ ? TimePoint{} : next_turn_time_;
}

}  // namespace haul::library
