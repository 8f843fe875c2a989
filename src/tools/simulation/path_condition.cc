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
// A random fault is charged the retries after which a delivery fails with this probability.
constexpr double kMaxFailureProbability = 1e-3;
// Above this, rewrites count as continuous, also while the truck sends nothing.
constexpr double kMaxSessionFailureProbability = 1.0 / 3;
// TCP, TLS and the resume offset take a round trip each, and the data half of one.
constexpr double kHandshakeRoundTripCount = 3.5;
constexpr double kHandshakePacketCount = 12;
// The truck's TLS messages, the Open and the first range.
constexpr double kHandshakeSize = 2 * kDeliverySize;
constexpr Duration kMinRetryTime = 200ms;  // The minimum retransmission timeout of Linux.
constexpr Duration kInitialRetransmissionTimeout = 1s;  // RFC 6298 section 2.1.

// What the middleboxes that are active at one time do to plain TCP.
struct Impairment {
  double bytes_per_second = HUGE_VAL;
  double rewrite_probability = 0;  // Per packet. A rewrite ends the TLS session.
};

double get_rewrite_probability(const MiddleboxBehavior& behavior) {
  if (const auto* rewriter = std::get_if<RewritePayloadConfig>(&behavior))
    return rewriter->probability;
  if (const auto* resizer = std::get_if<ResizePayloadConfig>(&behavior))
    return resizer->probability;
  const auto* forger = std::get_if<ForgeDataAckConfig>(&behavior);
  return forger == nullptr ? 0 : forger->probability;
}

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
    }
    impairment.rewrite_probability += get_rewrite_probability(middlebox.behavior);
  }
  return impairment;
}

// The retries after which a delivery has failed with at most kMaxFailureProbability; at least 1.
double count_retries(double first_failure_probability, double retry_failure_probability) {
  if (first_failure_probability <= kMaxFailureProbability) return 1;
  return std::ceil(std::log(kMaxFailureProbability / first_failure_probability) /
                   std::log(std::min(retry_failure_probability, 0.99)));
}

Duration compute_retransmission_time(const PathConfig& path, Duration rtt) {
  const double burst_continuation = 1 - 1 / path.loss_burst_packets;
  return from_seconds(
      count_retries(kDeliveryPacketCount * path.loss, std::max(path.loss, burst_continuation)) *
      to_seconds(std::max(rtt, kMinRetryTime)));
}

Duration compute_reconnection_time(const Impairment& impairment, Duration rtt) {
  const double failure_probability = kHandshakePacketCount * impairment.rewrite_probability;
  return from_seconds(count_retries(failure_probability, failure_probability) *
                      (kHandshakeRoundTripCount * to_seconds(rtt) + to_seconds(kMinRetryTime)));
}

bool has_connection_state(const MiddleboxConfig& middlebox) {
  return middlebox.has_any_type<NatConfig, TerminatingProxyConfig, RewriteSequenceConfig,
                                CaptivePortalConfig>();
}

// Whether a middlebox loses or begins its state per connection after `begin` and until `end`.
bool ends_connections(const MiddleboxConfig& middlebox, Duration begin, Duration end) {
  const auto is_within = [&](Duration time) { return time > std::max(begin, {}) && time <= end; };
  const auto* nat = std::get_if<NatConfig>(&middlebox.behavior);
  return (nat != nullptr && std::ranges::any_of(nat->rebind_times, is_within)) ||
         (has_connection_state(middlebox) &&
          (is_within(middlebox.from) || is_within(middlebox.until)));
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
      network_(network),
      has_competitors_(!scenario.workload.competing_flows.empty()),
      is_literal_(scenario.checks_literal_promise) {
  for (const Outage& outage : path_.outages) outages_.add_outage(outage.begin, outage.end);
  for (const Fault& fault : scenario.faults) {
    if (fault.is_interface_fault() && fault.path_index == path_index) {
      interface_outages_.add_outage(fault.begin, fault.end);
    }
  }
  // A truck learns the server's IPv6 address only over an IPv4 path.
  if (scenario.ipv6_path_indexes.contains(path_index)) outages_.add_outage({}, Duration::max());
}

void PathCondition::take_sample(TimePoint now) {
  const Duration time = now.time_since_epoch();
  const std::size_t rtt_step_count = count_started_steps(path_.rtt_steps, time);
  const Duration base_rtt =
      (rtt_step_count == 0 ? path_.rtt : path_.rtt_steps[rtt_step_count - 1].rtt) + path_.jitter;
  const Duration rtt = base_rtt + measure_unavoidable_queue(time, base_rtt);
  const Impairment impairment = compute_impairment(path_, time, rtt);
  const FaultCounts prior_counts = std::exchange(fault_counts_, count_faults());
  const bool has_loss = fault_counts_.loss_count > prior_counts.loss_count;
  const bool has_rewrite =
      fault_counts_.rewrite_count > prior_counts.rewrite_count ||
      kHandshakePacketCount * impairment.rewrite_probability > kMaxSessionFailureProbability;
  const Duration retransmission_time = compute_retransmission_time(path_, rtt);
  const Duration retry_time = (kDeliveryPacketCount * path_.loss > 1 ? retransmission_time : 0s) +
                              (has_rewrite ? compute_reconnection_time(impairment, rtt) : 0s);

  const Duration transmit_begin = time + rtt - base_rtt;
  const Duration transmit_end = time + kMaxDeliveryTime - base_rtt / 2 - retry_time;
  const double transmit_seconds = to_seconds(transmit_end - transmit_begin);
  const double bytes_per_second =
      transmit_seconds <= 0
          ? 0
          : std::min(compute_capacity(queue_, transmit_begin, transmit_end) / transmit_seconds,
                     impairment.bytes_per_second);
  const bool is_interface_down = interface_outages_.is_down_during(time - kSampleInterval, time);
  const bool is_working =
      !is_interface_down && !outages_.is_down_during(time - kSampleInterval, time) &&
      fault_counts_.dropped_syn_count == prior_counts.dropped_syn_count && rtt < kMaxDeliveryTime &&
      bytes_per_second * transmit_seconds >= kDeliverySize;
  update_start_time(working_since_, now, is_working);
  update_start_time(fast_since_, now,
                    is_working && path_.loss <= 0.01 && impairment.rewrite_probability == 0 &&
                        bytes_per_second >= to_bytes_per_second(1));

  if (has_loss &&
      bytes_per_second * (transmit_seconds - to_seconds(retransmission_time)) < kDeliverySize) {
    loss_repair_time_ = now + rtt;
    loss_allowance_ = retransmission_time;
  }

  update_handshakes(now, std::min(rtt, kMaxDeliveryTime), bytes_per_second, has_loss);
  if (is_literal_) return;
  if (is_interface_down) {
    restart_handshakes(now + kSampleInterval);
  } else if (!is_working && now < get_handshake_end_time()) {
    // Only a repeated SYN finds a path that returns without a connection.
    restart_handshakes(now + kSampleInterval + kInitialRetransmissionTimeout);
  }
  // The truck learns of these one round trip later at the earliest.
  if ((has_rewrite && !is_working) ||
      fault_counts_.activation_count > prior_counts.activation_count ||
      std::ranges::any_of(path_.middleboxes, [time](const MiddleboxConfig& middlebox) {
        return ends_connections(middlebox, time - kSampleInterval, time);
      })) {
    restart_handshakes(now + std::min(rtt, kMaxDeliveryTime));
  }
}

// The truck's own queue counts only with what it sent before it could notice a slower link.
Duration PathCondition::measure_unavoidable_queue(Duration time, Duration base_rtt) {
  const Duration delay = network_.get_rtt(path_index_, time) + path_.jitter - base_rtt;
  const Duration begin = std::max<Duration>(time - kMaxDeliveryTime, 0s);
  const auto has_step = [&](const auto& steps) {
    return count_started_steps(steps, time + delay) > count_started_steps(steps, begin);
  };
  if (has_competitors_ || queue_.trace || has_step(queue_.rate_steps) || has_step(path_.rtt_steps))
    unavoidable_queue_end_time_ = time + delay;
  return std::min(delay, std::max<Duration>(unavoidable_queue_end_time_ - time, 0s));
}

// Handshakes advance at the present RTT. The sample intervals cover the resolution of this class.
void PathCondition::update_handshakes(TimePoint now, Duration rtt, double bytes_per_second,
                                      bool has_loss) {
  const Duration prior_duration =
      std::exchange(handshake_duration_,
                    2 * kSampleInterval +
                        from_seconds(kHandshakeRoundTripCount * to_seconds(rtt) +
                                     kHandshakeSize / std::max(bytes_per_second, kDeliverySize)));
  if (now >= handshake_end_time_) return;
  const double fraction = to_seconds(handshake_end_time_ - now) / to_seconds(prior_duration);
  handshake_end_time_ = now + from_seconds(fraction * to_seconds(handshake_duration_));
  if (has_loss && !is_literal_)
    handshake_retry_time_ = std::min(2 * rtt, kInitialRetransmissionTimeout);
}

void PathCondition::restart_handshakes(TimePoint now) {
  handshake_end_time_ = std::max(handshake_end_time_, now + handshake_duration_);
  handshake_retry_time_ = 0s;
}

TimePoint PathCondition::get_handshake_end_time() const {
  return handshake_end_time_ + handshake_retry_time_;
}

PathCondition::FaultCounts PathCondition::count_faults() const {
  const PathStatistics statistics = network_.get_statistics(path_index_);
  FaultCounts counts{.loss_count =
                         statistics.uplink.loss_drop_count + statistics.downlink.loss_drop_count};
  for (std::size_t index = 0; index < path_.middleboxes.size(); ++index) {
    const MiddleboxBehavior& behavior = path_.middleboxes[index].behavior;
    const std::uint64_t action_count = statistics.middlebox_action_counts[index];
    const auto* firewall = std::get_if<DropSynConfig>(&behavior);
    if (firewall != nullptr && firewall->scope == DropSynConfig::Scope::kAll)
      counts.dropped_syn_count += action_count;
    if (has_connection_state(path_.middleboxes[index]) &&
        path_.middleboxes[index].skipped_packet_count > 0 && action_count > 0) {
      ++counts.activation_count;
    }
    if (get_rewrite_probability(behavior) > 0) counts.rewrite_count += action_count;
  }
  return counts;
}

}  // namespace haul::simulation
