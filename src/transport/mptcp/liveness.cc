#include "transport/mptcp/liveness.h"

namespace haul::mptcp {
namespace {

// Leaves time within the 2 s failover limit to deliver the data on another path.
constexpr Duration kMaxAnswerDelay = 1100ms;
constexpr Duration kDelayedAckAllowance = 50ms;
constexpr Duration kMaxProbeInterval = 250ms;
// With data in flight, a pause of the ACKs is probed at the longer of these two intervals.
constexpr Duration kMinAckGapProbeInterval = 20ms;
constexpr Duration kBusyAckGapProbeInterval = 100ms;
constexpr double kAckGapSegmentCount = 3;  // Their transmission time.

}  // namespace

void Liveness::record_answer(TimePoint now) {
  last_answer_time_ = now;
  last_probe_time_ = silence_start_time_ = kNever;
}

void Liveness::record_probe(TimePoint now) {
  last_probe_time_ = last_sent_probe_time_ = now;
  is_probe_requested_ = false;
}

TimePoint Liveness::get_silence_deadline(tcp::Sender& sender) const {
  if (is_silent()) return kNever;
  if (sender.is_timed_out()) return TimePoint::min();
  const tcp::SentSegment* oldest = sender.get_scoreboard().find_oldest_in_flight();
  const TimePoint send_time = std::min(
      last_probe_time_,
      oldest != nullptr ? std::max(oldest->send_time, sender.get_ack_request_time()) : kNever);
  if (send_time == kNever) return kNever;
  // Both must hold: an answer is overdue, and ACKs have stopped. A long queue causes only the
  // first.
  const Duration rtt = sender.get_rtt().get_smoothed();
  const Duration answer_delay =
      rtt + std::max(rtt / 4, 4 * sender.get_rtt().get_variation()) + kDelayedAckAllowance;
  return std::max(
      send_time + std::max(std::min(answer_delay, kMaxAnswerDelay), sender.get_min_timeout()),
      std::max(last_answer_time_, sender.get_assumed_ack_time()) +
          std::clamp<Duration>(rtt, 100ms, 400ms));
}

// A probe behind a deep queue would only lengthen it.
TimePoint Liveness::get_probe_deadline(const tcp::Sender& sender, bool is_opener,
                                       Duration first_keepalive_interval,
                                       Duration keepalive_interval,
                                       TimePoint peer_answer_time) const {
  return std::max({get_prompt_probe_deadline(sender, is_opener, first_keepalive_interval,
                                             keepalive_interval, peer_answer_time),
                   last_sent_probe_time_ + sender.get_min_timeout(),
                   sender.get_min_timeout_deadline(),
                   std::min(last_sent_probe_time_ + sender.get_late_rtt() / 2,
                            sender.get_late_answer_deadline())});
}

TimePoint Liveness::get_prompt_probe_deadline(const tcp::Sender& sender, bool is_opener,
                                              Duration first_keepalive_interval,
                                              Duration keepalive_interval,
                                              TimePoint peer_answer_time) const {
  // The interval is the delay in noticing a path's return, as a fraction of the outage. While no
  // subflow is answered, the server may be overloaded, and frequent probes would keep it so.
  const int outage_divisor = peer_answer_time > last_probe_time_ ? 32 : 2;
  // It is otherwise replaced before its first probe, for ever behind an MTU black hole.
  if (is_silent() && last_probe_time_ == kNever) return TimePoint::min();
  // A handover drops the whole flight. The first answer after it lets RACK mark that flight lost.
  if (is_opener && sender.get_bytes_in_flight() > 0) {
    // A full receive window is how an overloaded server slows its trucks down.
    const Duration min_interval =
        sender.get_window_space() < sender.get_mss()
            ? kMaxProbeInterval
            : std::max(is_peer_busy_ ? kBusyAckGapProbeInterval : kMinAckGapProbeInterval,
                       from_seconds(kAckGapSegmentCount * sender.get_mss() /
                                    sender.get_controller().get_bandwidth_estimate()));
    // The queue in front of a busy peer also delays the first segment after a pause.
    const Duration min_rtt = sender.get_rtt().get_minimum();
    const Duration rtt =
        is_peer_busy_ ? std::min(sender.get_rtt().get_smoothed(), min_rtt + kMaxProbeInterval)
                      : min_rtt;
    const TimePoint gap_start_time = std::max(
        std::max(last_answer_time_, sender.get_assumed_ack_time()),
        std::max(sender.get_scoreboard()[0].first_send_time, sender.get_ack_request_time()) + rtt);
    // An earlier probe would defeat the delayed ACKs of a busy server.
    if (last_probe_time_ == kNever) {
      return gap_start_time +
             std::clamp<Duration>(min_interval, kDelayedAckAllowance, kMaxProbeInterval);
    }
    return last_probe_time_ +
           std::min(std::max((last_probe_time_ - gap_start_time) / outage_divisor, min_interval),
                    kMaxProbeInterval);
  }
  if (is_silent()) {
    const Duration interval = (last_probe_time_ - silence_start_time_) / outage_divisor;
    return last_probe_time_ +
           (is_opener ? std::clamp<Duration>(interval, 50ms, kMaxProbeInterval) : 1s);
  }
  if (last_probe_time_ != kNever || !sender.get_scoreboard().empty()) return kNever;
  if (is_probe_requested_) return TimePoint::min();
  if (keepalive_interval == 0s) return kNever;
  return last_answer_time_ +
         std::min(std::max(last_answer_time_ - last_data_time_, first_keepalive_interval),
                  keepalive_interval);
}

}  // namespace haul::mptcp
