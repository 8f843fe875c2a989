#include "truck/control/report_stamper.h"

#include "base/backoff.h"

namespace haul::control {
namespace {

constexpr Duration kGrantWaitTime = 3s;
constexpr ExponentialBackoff kRequestBackoff{.first_delay = 2s, .max_delay = 10min};

}  // namespace

void ReportStamper::handle_connection(TimePoint now) {
  is_request_pending_ = false;
  request_time_ = now;
  wait_deadline_ = now + kGrantWaitTime;
  failure_count_ = 0;
}

std::optional<std::uint64_t> ReportStamper::poll_request(TimePoint now) {
  if (now < request_time_) return std::nullopt;
  is_request_pending_ = true;
  request_time_ = kNever;
  return base_stamp_.session_number;
}

void ReportStamper::handle_refusal(TimePoint now) {
  is_request_pending_ = false;
  request_time_ = now + kRequestBackoff.get_delay(failure_count_++);
  wait_deadline_ = now;
}

bool ReportStamper::handle_grant(TimePoint now, std::uint64_t session_number) {
  // The servers have lost a higher grant, of which the agent learned after its request.
  if (session_number <= base_stamp_.session_number) {
    handle_refusal(now);
    return false;
  }
  const bool was_provisional = base_stamp_.is_provisional;
  base_stamp_ = {session_number, -(now.time_since_epoch() / 1ms)};
  is_request_pending_ = false;
  wait_deadline_ = now;
  failure_count_ = 0;
  return was_provisional;
}

bool ReportStamper::handle_highest_stamp(TimePoint now, upload::ReportStamp stamp) {
  stamp.clamp_time();
  if (stamp <= get_stamp(now)) return false;
  base_stamp_ = {stamp.session_number,
                 std::max(stamp.time_ms + 1 - now.time_since_epoch() / 1ms, date_offset_ms_),
                 /*is_provisional=*/true};
  if (!is_request_pending_ && request_time_ == kNever) request_time_ = now;
  return true;
}

upload::ReportStamp ReportStamper::get_stamp(TimePoint now) const {
  upload::ReportStamp stamp = base_stamp_;
  stamp.time_ms += now.time_since_epoch() / 1ms;
  return stamp;
}

}  // namespace haul::control
