#include "transport/mptcp/reinjector.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

constexpr Duration kMinCheckInterval = 10ms;
constexpr Duration kMaxCheckInterval = 100ms;
// The stream is stalled if it takes this long to deliver a TLS record. A copy then still arrives
// within the 2 s failover limit on a path with an RTT of up to 1 s.
constexpr Duration kStallTime = 700ms;
constexpr std::uint64_t kProgressSize = 17 * kKibibyte;
constexpr std::uint64_t kBlockingSize = 20 * kKibibyte;
// A retransmission is repeated no sooner than this, so that one burst does not drop both.
constexpr Duration kMinCopySpacing = 50ms;
constexpr double kMinRepeatBandwidth = 100'000;  // Bytes per second.
// Beyond the two round trips that the recovery of a lost segment takes.
constexpr Duration kLateDataAge = 1s;
constexpr Duration kMaxDeferral = 6s;  // Bounds the delay of the commit and of later files.
// Bytes of new data for each deferred byte. A copy of a volatile link's data is usually wasted.
constexpr std::uint64_t kDeferralRatio = 1;
constexpr std::uint64_t kVolatileDeferralRatio = 40;
constexpr std::uint64_t kDeferredBurstSize = 20 * kKibibyte;
// A middlebox that merges two segments keeps the options of one, so one copy of a mapping survives.
constexpr std::uint8_t kLongMappingSegmentCount = 4;
constexpr std::uint64_t kLostMappingBurstSize = 64 * kKibibyte;

bool is_volatile(const Subflow& subflow) {
  return subflow.get_sender().get_controller().is_link_volatile();
}

void add_subflow_data(const Subflow& subflow, bool is_untrusted, DataRangeSet& queue) {
  if (is_untrusted || subflow.has_plain_acks) {
    queue.add(subflow.carried);
    return;
  }
  // SACKed data is included: Linux delivers none of it until the gap before it is filled.
  const tcp::Scoreboard& scoreboard = subflow.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.size(); ++index) {
    queue.add(scoreboard[index].label.get_range());
  }
}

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
  add_subflow_data(subflow, is_untrusted, urgent_);
}

void Reinjector::handle_subflow_silent(const Subflow& subflow) {
  // A volatile link will probably deliver its queue; otherwise its data becomes late.
  if (is_volatile(subflow)) return;
  add_subflow_data(subflow, false, deferred_);
}

void Reinjector::handle_subflow_resumed(const Subflow& subflow) {
  deferred_.remove(subflow.carried);
}

void Reinjector::handle_subflow_joined(TimePoint now, DataRange unacked, const Subflows& subflows,
                                       const SubflowSelection& usable) {
  if (unacked.size() == 0) return;
  detect_stall(now, unacked.begin);
  if (!is_stalled_) return;
  for (const auto& subflow : subflows) {
    if (subflow->state == SubflowState::kOpen) copy_blocking_data(now, *subflow, usable, false);
  }
}

bool Reinjector::check_progress(TimePoint now, DataRange unacked, const Subflows& subflows,
                                const SubflowSelection& usable, const Subflow* idle_subflow) {
  if (unacked.size() == 0) {
    urgent_.clear();
    deferred_.clear();
    progress_time_ = kNever;
  }
  if (unacked.size() == 0 || usable.empty()) {
    next_check_time_ = kNever;
    return false;
  }
  const bool is_due = next_check_time_ <= now;
  if (is_due || next_check_time_ == kNever) {
    next_check_time_ = now + std::clamp(usable.front()->get_smoothed_rtt() / 2, kMinCheckInterval,
                                        kMaxCheckInterval);
  }
  if (!is_due) return false;

  const bool has_volatile_holder = std::ranges::any_of(subflows, [&](const auto& subflow) {
    return is_volatile(*subflow) && subflow->carried.find(unacked.begin);
  });
  deferral_ratio_ = has_volatile_holder ? kVolatileDeferralRatio : kDeferralRatio;
  const bool is_stall_timeout = detect_stall(now, unacked.begin);
  bool is_held = urgent_.find(unacked.begin) || deferred_.find(unacked.begin);
  const bool has_usable_carrier = std::ranges::any_of(usable, [&](const Subflow* subflow) {
    return subflow->carried.find(unacked.begin).has_value();
  });
  bool has_retransmission = false;
  for (const auto& subflow : subflows) {
    if (subflow->state != SubflowState::kOpen) continue;
    if (is_stalled_) {
      has_retransmission |= copy_blocking_data(now, *subflow, usable, is_stall_timeout);
    }
    // A silent subflow does not repair a copy of its data that has lost its mapping.
    is_held = is_held || ((subflow->is_working() || !has_usable_carrier) &&
                          subflow->holds_offset(unacked.begin));
    copy_late_data(now, *subflow, usable);
    if (idle_subflow != nullptr) copy_to_idle_subflow(now, *subflow, *idle_subflow);
  }
  if (is_held) {
    unheld_time_ = kNever;
  } else {
    recover_lost_mapping(now, unacked, usable);
  }
  return has_retransmission || !urgent_.empty() || !deferred_.empty();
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
      add_subflow_data(*subflow, true, urgent_);
      subflow->carried.clear();
    }
    // A proxy that has fallen behind holds the subflow's later data too.
    if (subflow->has_plain_acks && has_alternative) {
      for (std::size_t index = 0; index < subflow->carried.size(); ++index) {
        const DataRange range = subflow->carried[index];
        (range.begin < unacked.begin + kLostMappingBurstSize ? urgent_ : deferred_).add(range);
      }
    }
    lost.end = std::min(lost.end, carried->end);
    if (!has_alternative) subflow->carried.remove(lost);
  }
  urgent_.add(lost);
  unheld_time_ = kNever;
}

bool Reinjector::detect_stall(TimePoint now, DataOffset acked_offset) {
  const bool has_progress =
      progress_time_ == kNever || acked_offset >= progress_offset_ + kProgressSize;
  if (!has_progress && now - progress_time_ < kStallTime) return false;
  progress_time_ = now;
  progress_offset_ = acked_offset;
  is_stalled_ = !has_progress;
  return !has_progress;
}

bool Reinjector::copy_blocking_data(TimePoint now, Subflow& holder, const SubflowSelection& usable,
                                    bool may_repeat) {
  const DataOffset acked_offset = progress_offset_;
  const DataRange blocking{acked_offset, acked_offset + kBlockingSize};
  tcp::Scoreboard& scoreboard = holder.get_sender().get_scoreboard();
  // A slow link stalls for lack of capacity, and a second copy would only add to that.
  const bool can_repeat =
      may_repeat && holder.is_working() &&
      holder.get_sender().get_controller().get_bandwidth_estimate() > kMinRepeatBandwidth;
  bool has_retransmission = false;
  bool is_sack_trusted = true;
  for (std::size_t index = 0; index < scoreboard.size(); ++index) {
    tcp::SentSegment& segment = scoreboard[index];
    const DataRange range = segment.label.get_range();
    const bool is_sacked = segment.state == tcp::SegmentState::kSacked;
    // A SACKed segment can block the stream too, if a middlebox has removed its mapping.
    is_sack_trusted = is_sack_trusted && !(is_sacked && range.contains(acked_offset));
    if ((is_sacked && is_sack_trusted) || !range.overlaps(blocking)) continue;
    // A late segment is expected to take as long again as it has taken so far.
    const Duration age =
        segment.state == tcp::SegmentState::kUnsent ? kStallTime : now - segment.first_send_time;
    if (get_copy_rtt(usable, std::max(range.begin, acked_offset)) < age) {
      urgent_.add(range);
    } else if (can_repeat && segment.is_retransmitted &&
               segment.state == tcp::SegmentState::kInFlight &&
               now - segment.send_time > kMinCopySpacing) {
      holder.get_sender().request_retransmission(segment);
      has_retransmission = true;
    }
  }
  return has_retransmission;
}

// A link whose rate has collapsed still answers, but holds back everything after its queue.
void Reinjector::copy_late_data(TimePoint now, const Subflow& holder,
                                const SubflowSelection& usable) {
  const Duration late_age = kLateDataAge + 2 * holder.get_sender().get_rtt().get_minimum();
  const tcp::Scoreboard& scoreboard = holder.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.get_sent_count(); ++index) {
    const tcp::SentSegment& segment = scoreboard[index];
    const Duration age = now - segment.first_send_time;
    if (age < late_age) break;
    const DataRange range = segment.label.get_range();
    const bool has_copy = std::ranges::any_of(usable, [&](const Subflow* other) {
      return other != &holder && other->carried.find(range.begin);
    });
    if (segment.state != tcp::SegmentState::kSacked && !has_copy &&
        get_copy_rtt(usable, range.begin) < age / 2) {
      (age > kMaxDeferral ? urgent_ : deferred_).add(range);
    }
  }
}

// At the end of the stream, or when the receive window blocks, a copy costs no capacity.
void Reinjector::copy_to_idle_subflow(TimePoint now, const Subflow& holder,
                                      const Subflow& idle_subflow) {
  if (&holder == &idle_subflow) return;
  const Duration rtt = holder.get_smoothed_rtt();
  const Duration copy_rtt = idle_subflow.get_smoothed_rtt() * 3 / 2 + kMinCheckInterval;
  const tcp::Scoreboard& scoreboard = holder.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.get_sent_count(); ++index) {
    const tcp::SentSegment& segment = scoreboard[index];
    const DataRange range = segment.label.get_range();
    if (segment.state == tcp::SegmentState::kSacked || idle_subflow.carried.find(range.begin)) {
      continue;
    }
    const Duration age = now - segment.first_send_time;
    const bool is_slow = rtt > 2 * copy_rtt || rtt - age > copy_rtt;
    const bool is_overdue = age > std::max(rtt * 5 / 4, copy_rtt);
    if (is_slow || is_overdue) deferred_.add(range);
  }
}

std::optional<DataRange> Reinjector::select_range(const Subflow& subflow,
                                                  const SubflowSelection& usable,
                                                  DataOffset acked_offset, bool has_new_data) {
  urgent_.remove_below(acked_offset);
  deferred_.remove_below(acked_offset);
  if (const auto range = select_from_queue(urgent_, subflow, usable, is_stalled_)) return range;
  if (has_new_data && deferred_debt_ >= deferral_ratio_ * kDeferredBurstSize) {
    return std::nullopt;
  }
  return select_from_queue(deferred_, subflow, usable, false);
}

void Reinjector::handle_range_sent(DataRange range) {
  urgent_.remove(range);
  deferred_.remove(range);
  if (deferred_debt_ < deferral_ratio_ * kDeferredBurstSize) {
    deferred_debt_ += deferral_ratio_ * range.size();
  }
}

void Reinjector::handle_new_data_sent(std::size_t size) {
  deferred_debt_ -= std::min<std::uint64_t>(deferred_debt_, size);
}

}  // namespace haul::mptcp
