#include "upload/client/rate_probe.h"

#include "base/backoff.h"

namespace haul::upload {
namespace {

// The first half of a probe is for slow start, and the second is measured.
constexpr Duration kMinProbeDuration = 2s;
constexpr int kProbeRoundTripCount = 14;
// Rates over one second are noisy.
constexpr double kMinRateRatio = 1.2;
// Each adds another measured half.
constexpr std::uint32_t kMaxExtensionCount = 4;
// Doubles with each lost comparison, up to 320 s.
constexpr ExponentialBackoff kProbeBackoff{.first_delay = 20s, .max_delay = 320s};
// The interval when the active connection has fallen far below the standby's last rate.
constexpr Duration kMinProbeInterval = 3s;

Duration compute_probe_duration(const Connection& standby) {
  return std::max(kMinProbeDuration,
                  kProbeRoundTripCount * standby.session.get_stall_detector().get_rtt());
}

Duration compute_probe_interval(const Connection& standby) {
  return kProbeBackoff.get_delay(standby.lost_probe_count);
}

std::uint64_t get_unacked_bytes(const Connection& connection) {
  const mptcp::StreamStatus& status = connection.session.get_status();
  return status.written_offset - std::min(status.acked_offset, status.written_offset);
}

// True if `other` has already delivered the next bytes in the send buffer of `connection`.
bool is_behind(const Connection& connection, const Connection& other) {
  return connection.sender.sum_send_offsets() + get_unacked_bytes(other) <
         other.sender.sum_send_offsets() + get_unacked_bytes(connection);
}

double compute_rate(const StallDetector::Confirmation& first,
                    const StallDetector::Confirmation& last) {
  if (last.time <= first.time || last.offset < first.offset) return 0;
  return static_cast<double>(last.offset - first.offset) / to_seconds(last.time - first.time);
}

}  // namespace

bool RateProbe::is_worthwhile(TimePoint now, const Connection& active, const Connection& standby,
                              std::uint64_t unsent_bytes) {
  const double active_rate = active.session.get_bandwidth_estimate();
  const TimePoint last_probe_time = standby.next_probe_time - compute_probe_interval(standby);
  const bool has_active_slowed =
      2 * active_rate < standby.measured_rate && now >= last_probe_time + kMinProbeInterval;
  return (now >= standby.next_probe_time || has_active_slowed) &&
         static_cast<double>(unsent_bytes + get_unacked_bytes(active)) >
             2 * active_rate * to_seconds(compute_probe_duration(standby));
}

RateProbe::RateProbe(TimePoint now, Connection& active, Connection& duplicate)
    : active_(active),
      duplicate_(duplicate),
      start_time_(now),
      duration_(compute_probe_duration(duplicate)) {}

std::optional<bool> RateProbe::evaluate(TimePoint now) {
  const Sample sample = take_sample();
  if (!first_sample_ && sample.duplicate.time >= start_time_ + duration_ / 2)
    first_sample_ = sample;
  const bool is_measured =
      first_sample_ && sample.duplicate.time >= first_sample_->duplicate.time + duration_ / 3;
  if (now < start_time_ + (is_measured ? duration_ : 2 * duration_)) return std::nullopt;

  const Sample first = first_sample_.value_or(sample);
  active_.measured_rate = compute_rate(first.active, sample.active);
  duplicate_.measured_rate = compute_rate(first.duplicate, sample.duplicate);
  const bool is_faster = duplicate_.measured_rate > kMinRateRatio * active_.measured_rate;
  Connection& slower = is_faster ? active_ : duplicate_;
  // Stopping the leader would pause the upload until the other has sent its stale bytes.
  if (is_behind(is_faster ? duplicate_ : active_, slower) &&
      extension_count_++ < kMaxExtensionCount) {
    first_sample_ = sample;
    start_time_ = now - duration_ / 2;
    return std::nullopt;
  }
  if (slower.next_probe_time != TimePoint{}) ++slower.lost_probe_count;
  if (is_faster) duplicate_.lost_probe_count = 0;
  for (Connection* connection : {&active_, &duplicate_}) {
    connection->next_probe_time = now + compute_probe_interval(*connection);
  }
  return is_faster;
}

RateProbe::Sample RateProbe::take_sample() const {
  return {active_.session.get_stall_detector().get_confirmation(),
          duplicate_.session.get_stall_detector().get_confirmation()};
}

}  // namespace haul::upload
