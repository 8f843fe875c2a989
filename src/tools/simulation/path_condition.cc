#include "tools/simulation/path_condition.h"

#include <cmath>

#include "tools/emulator/rate.h"

namespace haul::simulation {
namespace {

using namespace emulator;

constexpr Duration kMaxDeliveryTime = 1s;
// 4 KiB with its headers.
constexpr double kDeliverySize = 4400;
constexpr double kDeliveryPacketCount = 4;
// A path with random faults can deliver in time if it fails to with at most this probability.
constexpr double kMaxFailureProbability = 1e-4;
// TCP, TLS and the resume offset take a round trip each, and the data half of one.
constexpr double kHandshakeRoundTripCount = 3.5;
constexpr double kHandshakePacketCount = 12;
// For the transmission of the first record, and the intervals of the client's timers.
constexpr Duration kTimerMargin = 250ms;
constexpr Duration kInitialRetransmissionTimeout = 1s;  // RFC 6298 section 2.1.

// What the middleboxes that are active at one time do to plain TCP.
struct Impairment {
  double bytes_per_second = HUGE_VAL;
  double rewrite_probability = 0;  // Per packet. A rewrite ends the TLS session.
};

Impairment compute_impairment(const PathConfig& path, Duration time, Duration rtt) {
  Impairment impairment;
  const auto limit_rate = [&](double bytes_per_second) {
    impairment.bytes_per_second = std::min(impairment.bytes_per_second, bytes_per_second);
  };
  bool is_behind_proxy = false;
  for (const MiddleboxConfig& middlebox : path.middleboxes) {
    if (time < middlebox.from || time >= middlebox.until) continue;
    // The emulated proxies repair the losses behind them only once per second.
    if (middlebox.has_any_type<CaptivePortalConfig>() ||
        (is_behind_proxy && middlebox.has_any_type<PolicerConfig, BlockAfterHoleConfig>())) {
      limit_rate(0);
    }
    is_behind_proxy |= middlebox.has_any_type<TerminatingProxyConfig, ProactiveAckConfig>();
    if (const auto* policer = std::get_if<PolicerConfig>(&middlebox.behavior)) {
      limit_rate(to_bytes_per_second(policer->rate_mbit));
    } else if (const auto* proxy = std::get_if<TerminatingProxyConfig>(&middlebox.behavior)) {
      limit_rate(to_bytes_per_second(proxy->rate_mbit.value_or(HUGE_VAL)));
    } else if (const auto* clamp = std::get_if<ClampWindowConfig>(&middlebox.behavior)) {
      limit_rate(clamp->size / to_seconds(rtt));
    } else if (const auto* rewriter = std::get_if<RewritePayloadConfig>(&middlebox.behavior)) {
      impairment.rewrite_probability += rewriter->probability;
    } else if (const auto* resizer = std::get_if<ResizePayloadConfig>(&middlebox.behavior)) {
      impairment.rewrite_probability += resizer->probability;
    } else if (const auto* forger = std::get_if<ForgeDataAckConfig>(&middlebox.behavior)) {
      impairment.rewrite_probability += forger->probability;
    }
  }
  return impairment;
}

// The retries after which a delivery has failed with at most kMaxFailureProbability.
double count_retries(double first_failure_probability, double retry_failure_probability) {
  if (first_failure_probability <= kMaxFailureProbability) return 0;
  return std::ceil(std::log(kMaxFailureProbability / first_failure_probability) /
                   std::log(std::min(retry_failure_probability, 0.99)));
}

// The time that retransmissions and reconnections can add to a delivery.
Duration compute_retry_time(const PathConfig& path, const Impairment& impairment, Duration rtt) {
  const double loss = 2 * path.loss;  // Of a segment or its acknowledgement.
  const double burst_continuation = 1 - 1 / path.loss_burst_packets;
  const double session_failure = kHandshakePacketCount * impairment.rewrite_probability;
  return from_seconds(
      count_retries(kDeliveryPacketCount * loss, std::max(loss, burst_continuation)) *
          to_seconds(std::max(2 * rtt, kTimerMargin)) +
      count_retries(session_failure, session_failure) *
          (kHandshakeRoundTripCount * to_seconds(rtt) + to_seconds(kTimerMargin)));
}

void update_start_time(TimePoint& start_time, TimePoint now, bool holds_now) {
  start_time = holds_now ? std::min(start_time, now) : TimePoint::max();
}

}  // namespace

PathCondition::PathCondition(const Scenario& scenario, std::size_t path_index,
                             const Network& network)
    : path_(scenario.workload.paths[path_index]),
      queue_(path_.bottleneck_index ? scenario.workload.bottlenecks[*path_.bottleneck_index].queue
                                    : path_.uplink),
      path_index_(path_index),
      network_(network) {
  for (const Outage& outage : path_.outages) outages_.add_outage(outage.begin, outage.end);
  for (const Fault& fault : scenario.faults) {
    if (fault.is_interface_fault() && fault.path_index == path_index) {
      outages_.add_outage(fault.begin, fault.end);
    }
  }
  // A truck learns the server's IPv6 address only over an IPv4 path.
  if (scenario.ipv6_path_indexes.contains(path_index)) outages_.add_outage({}, Duration::max());
}

void PathCondition::take_sample(TimePoint now) {
  const Duration time = now.time_since_epoch();
  const std::size_t rtt_step_count = count_started_steps(path_.rtt_steps, time);
  base_rtt_ =
      (rtt_step_count == 0 ? path_.rtt : path_.rtt_steps[rtt_step_count - 1].rtt) + path_.jitter;
  const Duration rtt = network_.get_rtt(path_index_, time) + path_.jitter;
  const Impairment impairment = compute_impairment(path_, time, rtt);
  is_lossy_ = path_.loss > 0 || impairment.rewrite_probability > 0;

  const Duration transmit_begin = time + rtt - base_rtt_;
  const Duration transmit_end =
      time + kMaxDeliveryTime - base_rtt_ / 2 - compute_retry_time(path_, impairment, rtt);
  const Duration transmit_time = transmit_end - transmit_begin;
  const double capacity = transmit_time <= 0s
                              ? 0
                              : std::min(compute_capacity(queue_, transmit_begin, transmit_end),
                                         impairment.bytes_per_second * to_seconds(transmit_time));
  const bool is_working =
      !is_interrupted(time) && rtt < kMaxDeliveryTime && capacity >= kDeliverySize;
  update_start_time(working_since_, now, is_working);
  update_start_time(fast_since_, now,
                    is_working && path_.loss <= 0.01 && impairment.rewrite_probability == 0 &&
                        capacity >= to_bytes_per_second(1) * to_seconds(transmit_time));
}

// Whether the path was down, or refused a connection of any kind, since the previous sample.
bool PathCondition::is_interrupted(Duration time) {
  std::uint64_t dropped_syn_count = 0;
  for (std::size_t index = 0; index < path_.middleboxes.size(); ++index) {
    const auto* firewall = std::get_if<DropSynConfig>(&path_.middleboxes[index].behavior);
    if (firewall == nullptr || firewall->scope != DropSynConfig::Scope::kAll) continue;
    dropped_syn_count += network_.get_statistics(path_index_).middlebox_action_counts[index];
  }
  return std::exchange(dropped_syn_count_, dropped_syn_count) != dropped_syn_count ||
         outages_.is_down_during(time - kSampleInterval, time);
}

Duration PathCondition::get_handshake_time() const {
  return from_seconds(kHandshakeRoundTripCount * to_seconds(base_rtt_)) + kTimerMargin +
         (is_lossy_ ? kInitialRetransmissionTimeout : 0s);
}

}  // namespace haul::simulation
