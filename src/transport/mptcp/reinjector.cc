#include "transport/mptcp/reinjector.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

constexpr Duration kMinCheckInterval = 10ms;
constexpr Duration kMaxCheckInterval = 100ms;
// The budget accrues at this many bytes per second, less the progress of the DATA_ACK. That
// delivers a TLS record well within the 2 s failover limit.
constexpr double kBudgetRate = 50'000;
constexpr double kMinBudget = 10 * kKibibyte;  // To start copying.
constexpr double kMaxBudget = 20 * kKibibyte;
// A subflow that has been silent for this long is not expected to deliver its data.
constexpr Duration kFailureSilence = 1500ms;
// Nor is one whose RTT exceeds the lowest by this much, after its link's rate has collapsed.
constexpr Duration kFailureDelay = 3s;
// How much longer than its subflow's lowest RTT a segment may take before it is overdue.
constexpr Duration kMaxQueueDelay = 300ms;
// A middlebox that merges two segments keeps the options of one, so one copy of a mapping survives.
constexpr std::uint8_t kLongMappingSegmentCount = 4;
constexpr std::uint64_t kLostMappingBurstSize = 64 * kKibibyte;

// The RTT of the fastest subflow that does not carry `offset`.
Duration get_copy_rtt(const SubflowSelection& usable, DataOffset offset) {
  for (const Subflow* subflow : usable) {
    if (!subflow->carried.find(offset)) return subflow->get_smoothed_rtt();
  }
  return Duration::max();
}

// A subflow takes no copy while its receive window is closed, as by a proxy that has fallen behind.
// A stalled stream does not wait for its congestion window either, since its rate may have
// collapsed.
bool has_faster_alternative(const Subflow& subflow, const SubflowSelection& usable,
                            DataOffset offset, bool is_stalled) {
  return std::ranges::any_of(usable, [&](const Subflow* other) {
    const tcp::Sender& sender = other->get_sender();
    return subflow.get_smoothed_rtt() > 2 * other->get_smoothed_rtt() + kMinCheckInterval &&
           !other->carried.find(offset) && sender.get_window_space() >= sender.get_mss() &&
           (!is_stalled || sender.can_accept_data());
  });
}

// The time until `segment` is acknowledged. An overdue one takes as long again as it has so far.
Duration predict_delay(TimePoint now, const Subflow& holder, const tcp::SentSegment& segment) {
  const Duration rtt = holder.get_smoothed_rtt();
  const Duration age =
      now - (segment.state == tcp::SegmentState::kUnsent ? holder.liveness.get_last_data_time()
                                                         : segment.first_send_time);
  const bool is_overdue =
      age > std::min(rtt * 5 / 4, holder.get_sender().get_rtt().get_minimum() + kMaxQueueDelay);
  // A retransmission starts the round trip again.
  Duration flight_time = segment.is_retransmitted ? now - segment.send_time : age;
  if (segment.state == tcp::SegmentState::kLost) flight_time = 0s;
  return std::max(rtt - flight_time, is_overdue ? age : 0s);
}

// The data of `holder` whose copy would arrive sooner.
DataRangeSet find_late_data(TimePoint now, const Subflow& holder, const SubflowSelection& usable,
                            DataOffset acked_offset) {
  DataRangeSet late;
  bool is_sack_trusted = true;
  const tcp::Scoreboard& scoreboard = holder.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.size(); ++index) {
    const tcp::SentSegment& segment = scoreboard[index];
    const DataRange range = segment.label.get_range();
    const bool is_sacked = segment.state == tcp::SegmentState::kSacked;
    // A SACKed segment can block the stream too: its mapping is lost, or the peer is Linux.
    is_sack_trusted = is_sack_trusted && !(is_sacked && range.contains(acked_offset));
    if (range.end <= acked_offset || (is_sacked && is_sack_trusted) ||
        holder.get_sender().is_assumed_delivered(segment)) {
      continue;
    }
    if (get_copy_rtt(usable, std::max(range.begin, acked_offset)) <
        predict_delay(now, holder, segment) - kMinCheckInterval) {
      late.add(range);
    }
  }
  return late;
}

// While the stream waits for a copy, a pause in that copy's recovery would add to the first delay.
void mark_urgent_recoveries(const Subflows& subflows, const SubflowSelection& usable,
                            DataOffset acked_offset) {
  const auto is_carrier = [&](const Subflow* subflow) {
    return subflow->carried.find(acked_offset).has_value();
  };
  const bool is_copied = std::ranges::count_if(usable, is_carrier) > 1;
  for (const auto& subflow : subflows) {
    subflow->get_sender().set_recovery_urgent(is_copied && is_carrier(subflow.get()));
  }
}

std::optional<DataRange> select_from_queue(DataRangeSet& queue, const Subflow& subflow,
                                           const SubflowSelection& usable, bool is_stalled) {
  while (!queue.empty()) {
    DataRange range = queue[0];
    if (get_copy_rtt(usable, range.begin) != Duration::max()) {
      if (has_faster_alternative(subflow, usable, range.begin, is_stalled) ||
          subflow.carried.find(range.begin))
        break;
      return subflow.carried.find_gap(range);
    }
    // Every usable subflow has its own copy, which it retransmits until it arrives.
    for (const Subflow* other : usable) {
      range.end = std::min(range.end, other->carried.find(range.begin)->end);
    }
    queue.remove(range);
  }
  return std::nullopt;
}

}  // namespace

void Reinjector::handle_subflow_closed(const Subflow& subflow, bool is_untrusted) {
  if (is_untrusted || subflow.has_plain_acks) return lost_.add(subflow.carried);
  const tcp::Scoreboard& scoreboard = subflow.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.size(); ++index) {
    const tcp::SentSegment& segment = scoreboard[index];
    (segment.state == tcp::SegmentState::kSacked ? sacked_ : lost_).add(segment.label.get_range());
  }
  sacked_.remove(lost_);
}

// The DATA_ACK stops at SACKed data if the peer has discarded it with the subflow, as Linux does.
void Reinjector::detect_discarded_sacks(DataOffset acked_offset) {
  sacked_.remove_below(acked_offset);
  if (sacked_.find(acked_offset)) lost_.add(std::exchange(sacked_, {}));
}

bool Reinjector::check_periodically(TimePoint now, DataRange unacked, const Subflows& subflows,
                                    const SubflowSelection& usable, const Subflow* idle_subflow) {
  if (unacked.size() == 0) {
    *this = {};
    return false;
  }
  if (budget_time_ == TimePoint{}) {
    budget_time_ = now;
    budget_offset_ = unacked.begin;
  }
  if (usable.empty()) {
    next_check_time_ = kNever;
    return false;
  }
  const bool is_due = next_check_time_ <= now;
  if (is_due || next_check_time_ == kNever) {
    next_check_time_ = now + std::clamp(usable.front()->get_smoothed_rtt() / 2, kMinCheckInterval,
                                        kMaxCheckInterval);
  }
  return is_due && check_data(now, unacked, subflows, usable, idle_subflow);
}

bool Reinjector::check_data(TimePoint now, DataRange unacked, const Subflows& subflows,
                            const SubflowSelection& usable, const Subflow* idle_subflow) {
  if (unacked.size() == 0) return false;
  update_budget(now, unacked.begin, subflows);
  detect_discarded_sacks(unacked.begin);
  const bool has_usable_carrier = std::ranges::any_of(usable, [&](const Subflow* subflow) {
    return subflow->carried.find(unacked.begin).has_value();
  });
  const bool may_copy = subflows.size() > 1 && (idle_subflow != nullptr || budget_ >= kMinBudget ||
                                                (budget_ > 0 && !late_.empty()));
  bool is_held = lost_.find(unacked.begin).has_value();
  // Of each subflow: its late data if it has failed or a copy is affordable.
  absl::InlinedVector<DataRangeSet, 8> late_sets(subflows.size());
  DataRangeSet abandoned;
  late_.clear();
  for (std::size_t index = 0; index < subflows.size(); ++index) {
    const Subflow& subflow = *subflows[index];
    if (subflow.state != SubflowState::kOpen) continue;
    // A silent subflow does not repair a copy of its data that has lost its mapping.
    is_held = is_held || ((subflow.is_working() || !has_usable_carrier) &&
                          subflow.holds_offset(unacked.begin));
    const bool has_failed =
        subflow.liveness.get_silence_start_time() <= now - kFailureSilence ||
        (!usable.empty() &&
         subflow.get_smoothed_rtt() > usable.front()->get_smoothed_rtt() + kFailureDelay);
    if (may_copy || has_failed)
      late_sets[index] = find_late_data(now, subflow, usable, unacked.begin);
    (has_failed ? abandoned : late_).add(late_sets[index]);
  }
  mark_urgent_recoveries(subflows, usable, unacked.begin);
  // One timely copy is enough.
  for (std::size_t index = 0; index < subflows.size(); ++index) {
    if (!subflows[index]->is_working() || (late_.empty() && abandoned.empty())) continue;
    DataRangeSet timely = subflows[index]->carried;
    timely.remove(late_sets[index]);
    late_.remove(timely);
    abandoned.remove(timely);
  }
  lost_.add(abandoned);
  if (is_held) {
    unheld_time_ = kNever;
  } else {
    recover_lost_mapping(now, unacked, usable);
  }
  return !lost_.empty() || !late_.empty();
}

// Behind a silent subflow, all progress comes from copies, which have been charged already.
void Reinjector::update_budget(TimePoint now, DataOffset acked_offset, const Subflows& subflows) {
  std::uint64_t progress = acked_offset - std::exchange(budget_offset_, acked_offset);
  for (const auto& subflow : subflows) {
    if (!subflow->liveness.is_silent() || !subflow->carried.find(acked_offset)) continue;
    progress = 0;
    if (subflow->liveness.get_silence_start_time() >= budget_time_) budget_ = kMaxBudget;
  }
  const double income = kBudgetRate * to_seconds(now - std::exchange(budget_time_, now));
  budget_ = std::clamp(budget_ + income - static_cast<double>(progress), 0.0, kMaxBudget);
}

// The oldest data was acknowledged on its subflow, but no DATA_ACK covers it (RFC 8684
// section 3.3.6).
void Reinjector::recover_lost_mapping(TimePoint now, DataRange unacked,
                                      const SubflowSelection& usable) {
  if (unheld_time_ == kNever || unheld_offset_ != unacked.begin) {
    unheld_time_ = now;
    unheld_offset_ = unacked.begin;
    unheld_subflow_offset_ = usable.front()->get_sender().get_acked_offset();
    return;
  }
  // A peer that has fallen back on the data would deliver its copy too.
  if (usable.front()->multipath_ack_offset < unheld_subflow_offset_) return;
  DataRange lost{unacked.begin, std::min(unacked.end, unacked.begin + kLostMappingBurstSize)};
  // A subflow that keeps losing mappings gets the data again only if every other has lost it too.
  const bool has_alternative = get_copy_rtt(usable, unacked.begin) != Duration::max();
  for (Subflow* subflow : usable) {
    const auto carried = subflow->carried.find(unacked.begin);
    if (!carried) continue;
    if (subflow->has_plain_acks && now - unheld_time_ < subflow->get_end_to_end_rtt() + 100ms)
      return;
    if (std::exchange(subflow->segments_per_mapping, kLongMappingSegmentCount) == 1) {
      lost_.add(subflow->carried);
      subflow->carried.clear();
    }
    // A proxy that has fallen behind holds the subflow's later data too.
    if (subflow->has_plain_acks && has_alternative) lost_.add(subflow->carried);
    lost.end = std::min(lost.end, carried->end);
    if (!has_alternative) subflow->carried.remove(lost);
  }
  lost_.add(lost);
  unheld_time_ = kNever;
}

std::optional<DataRange> Reinjector::select_range(const Subflow& subflow,
                                                  const SubflowSelection& usable,
                                                  DataOffset acked_offset, bool has_new_data) {
  detect_discarded_sacks(acked_offset);
  lost_.remove_below(acked_offset);
  late_.remove_below(acked_offset);
  const bool is_stalled = budget_ >= kMinBudget;
  const auto lost = select_from_queue(lost_, subflow, usable, is_stalled);
  if (has_new_data && budget_ <= 0) return lost;
  const auto late = select_from_queue(late_, subflow, usable, is_stalled);
  const bool is_late_first = late &&
                             (!has_new_data || late->begin < acked_offset + kBlockingSize) &&
                             (!lost || late->begin < lost->begin);
  return is_late_first ? late : lost;
}

std::optional<DataRange> Reinjector::select_overdue_range(const Subflow& subflow,
                                                          const SubflowSelection& usable,
                                                          DataOffset acked_offset) {
  if (budget_ < kMaxBudget - kMinBudget / 2) return std::nullopt;
  const auto range = select_range(subflow, usable, acked_offset, true);
  return range && range->begin < acked_offset + kBlockingSize ? range : std::nullopt;
}

void Reinjector::handle_range_sent(DataRange range) {
  lost_.remove(range);
  sacked_.remove(range);
  late_.remove(range);
  budget_ = std::max(0.0, budget_ - static_cast<double>(range.size()));
}

}  // namespace haul::mptcp
