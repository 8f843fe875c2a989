#include "upload/rate_probe.h"

#include <array>

namespace haul::upload {
namespace {

// The first half of a probe is for slow start, and the second is measured.
constexpr Duration kMinProbeDuration = 1200ms;
constexpr int kProbeRoundTripCount = 14;
// A move repeats a round trip of data, and the rates are noisy.
constexpr double kMinRateRatio = 1.2;
// Doubles with each lost comparison, up to 320 s.
constexpr Duration kFirstProbeInterval = 20s;
constexpr std::uint32_t kMaxDoublingCount = 4;
// The interval when the active connection has fallen far below the standby's last rate.
constexpr Duration kMinProbeInterval = 3s;

constexpr std::array<std::uint8_t, tls::kMaxRecordPlaintextSize - kDataFrameSize> kPadding{};

Duration compute_probe_duration(const Connection& standby) {
  return std::max(kMinProbeDuration,
                  kProbeRoundTripCount * standby.session.get_stall_detector().get_rtt());
}

Duration compute_probe_interval(const Connection& standby) {
  return kFirstProbeInterval * (1U << std::min(standby.lost_probe_count, kMaxDoublingCount));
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
         static_cast<double>(unsent_bytes) >
             2 * active_rate * to_seconds(compute_probe_duration(standby));
}

RateProbe::RateProbe(TimePoint now, Connection& active, Connection& standby)
    : active_(active),
      standby_(standby),
      start_time_(now),
      duration_(compute_probe_duration(standby)) {}

std::uint64_t RateProbe::send_padding(TimePoint now) {
  std::uint64_t sent_bytes = 0;
  while (const std::size_t capacity = standby_.session.get_payload_capacity()) {
    const Bytes padding = Bytes(kPadding).first(std::min(capacity, kPadding.size()));
    standby_.session.send_data(now, kPaddingHandle, 0, padding);
    sent_bytes += padding.size();
  }
  return sent_bytes;
}

std::optional<bool> RateProbe::evaluate(TimePoint now) {
  const Sample sample = take_sample();
  if (!first_sample_ && sample.standby.time >= start_time_ + duration_ / 2) first_sample_ = sample;
  const bool is_measured =
      first_sample_ && sample.standby.time >= first_sample_->standby.time + duration_ / 3;
  if (now < start_time_ + (is_measured ? duration_ : 2 * duration_)) return std::nullopt;

  const Sample first = first_sample_.value_or(sample);
  active_.measured_rate = compute_rate(first.active, sample.active);
  standby_.measured_rate = compute_rate(first.standby, sample.standby);
  const bool is_faster = standby_.measured_rate > kMinRateRatio * active_.measured_rate;
  Connection& slower = is_faster ? active_ : standby_;
  if (slower.next_probe_time != TimePoint{}) ++slower.lost_probe_count;
  if (is_faster) standby_.lost_probe_count = 0;
  for (Connection* connection : {&active_, &standby_}) {
    connection->next_probe_time = now + compute_probe_interval(*connection);
  }
  return is_faster;
}

RateProbe::Sample RateProbe::take_sample() const {
  return {active_.session.get_stall_detector().get_confirmation(),
          standby_.session.get_stall_detector().get_confirmation()};
}

}  // namespace haul::upload
