#include "mptcp/reinjector.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

constexpr Duration kMinCheckInterval = 10ms;
// Data that has blocked the stream this long is late, even though its subflow still answers.
constexpr Duration kLateDataAge = 1s;
// A middlebox that merges two segments keeps the options of one, so one copy of a mapping survives.
constexpr std::uint8_t kLongMappingSegmentCount = 4;
constexpr std::uint64_t kLostMappingBurstSize = 64 * kKibibyte;

tcp::Range get_mapping_range(const tcp::SentSegment& segment) {
  return {segment.label.data_offset, segment.label.data_offset + segment.label.size};
}

// The unacknowledged segment of `subflow` on which the delivery of `offset` depends.
const tcp::SentSegment* find_holding_segment(const Subflow& subflow, std::uint64_t offset) {
  if (subflow.state == SubflowState::kClosed || !subflow.carried.find(offset)) return nullptr;
  const tcp::Scoreboard& scoreboard = subflow.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.size(); ++index) {
    if (get_mapping_range(scoreboard[index]).contains(offset)) return &scoreboard[index];
  }
  return nullptr;
}

}  // namespace

void Reinjector::reinject_subflow(const Subflow& subflow, bool is_untrusted) {
  if (is_untrusted || subflow.has_plain_acks) {
    for (const tcp::Range range : subflow.carried.get_ranges()) queue_.add(range);
    return;
  }
  // SACKed data is included: Linux delivers none of it until the gap before it is filled.
  const tcp::Scoreboard& scoreboard = subflow.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.size(); ++index) {
    queue_.add(get_mapping_range(scoreboard[index]));
  }
}

void Reinjector::cancel_subflow(const Subflow& subflow) {
  for (const tcp::Range range : subflow.carried.get_ranges()) queue_.remove(range);
}

bool Reinjector::check_progress(TimePoint now, tcp::Range unacked, const Subflows& subflows,
                                const SubflowSelection& usable, const Subflow* idle_subflow) {
  if (unacked.size() == 0 || usable.empty()) {
    next_check_time_ = kNever;
    if (unacked.size() == 0) queue_.clear();
    return false;
  }
  const bool is_due = next_check_time_ <= now;
  if (is_due || next_check_time_ == kNever) {
    next_check_time_ = now + std::max(kMinCheckInterval, usable.front()->get_smoothed_rtt() / 2);
  }
  if (!is_due) return false;

  bool is_held = queue_.find(unacked.begin).has_value();
  for (const auto& subflow : subflows) {
    if (const tcp::SentSegment* head = find_holding_segment(*subflow, unacked.begin)) {
      is_held = is_held || subflow->is_working();
      reinject_late_data(now, *subflow, *head, usable);
    }
    if (idle_subflow != nullptr && subflow.get() != idle_subflow && subflow->is_working()) {
      copy_to_idle_subflow(now, *subflow, *idle_subflow);
    }
  }
  if (is_held) {
    unheld_time_ = kNever;
  } else {
    recover_lost_mapping(now, unacked, subflows);
  }
  return !queue_.empty();
}

// The oldest data was acknowledged on its subflow, but no DATA_ACK covers it (RFC 8684
// section 3.3.6).
void Reinjector::recover_lost_mapping(TimePoint now, tcp::Range unacked, const Subflows& subflows) {
  if (unheld_time_ == kNever || unheld_offset_ != unacked.begin) {
    unheld_time_ = now;
    unheld_offset_ = unacked.begin;
    return;
  }
  tcp::Range lost{unacked.begin, std::min(unacked.end, unacked.begin + kLostMappingBurstSize)};
  for (const auto& subflow : subflows) {
    const auto carried = subflow->carried.find(unacked.begin);
    if (!carried || !subflow->is_working()) continue;
    if (subflow->has_plain_acks && now - unheld_time_ < subflow->get_end_to_end_rtt() + 100ms)
      return;
    if (std::exchange(subflow->segments_per_mapping, kLongMappingSegmentCount) == 1) {
      reinject_subflow(*subflow, true);
      subflow->carried.clear();
    }
    lost.end = std::min(lost.end, carried->end);
    subflow->carried.remove(lost);
  }
  queue_.add(lost);
  unheld_time_ = kNever;
}

void Reinjector::reinject_late_data(TimePoint now, Subflow& holder, const tcp::SentSegment& head,
                                    const SubflowSelection& usable) {
  if (head.state == tcp::SegmentState::kUnsent || now - head.first_send_time < kLateDataAge) return;
  const bool has_alternative = std::ranges::any_of(usable, [&](const Subflow* other) {
    return other != &holder && other->get_smoothed_rtt() < now - head.first_send_time;
  });
  if (!has_alternative) return;
  tcp::Scoreboard& scoreboard = holder.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.get_sent_count(); ++index) {
    if (now - scoreboard[index].first_send_time < kLateDataAge) break;
    reinject_segment(scoreboard[index]);
  }
}

// At the end of the stream, or when the receive window blocks, a copy costs no capacity.
void Reinjector::copy_to_idle_subflow(TimePoint now, Subflow& holder, const Subflow& idle_subflow) {
  const Duration copy_rtt = idle_subflow.get_smoothed_rtt() * 3 / 2 + kMinCheckInterval;
  if (holder.get_smoothed_rtt() < idle_subflow.get_smoothed_rtt()) return;
  tcp::Scoreboard& scoreboard = holder.get_sender().get_scoreboard();
  for (std::size_t index = 0; index < scoreboard.get_sent_count(); ++index) {
    tcp::SentSegment& segment = scoreboard[index];
    const bool is_slow = holder.get_smoothed_rtt() > 2 * copy_rtt ||
                         segment.send_time + holder.get_smoothed_rtt() > now + copy_rtt;
    if (is_slow || segment.is_retransmitted || segment.state == tcp::SegmentState::kLost) {
      reinject_segment(segment);
    }
  }
}

void Reinjector::reinject_segment(tcp::SentSegment& segment) {
  if (segment.state != tcp::SegmentState::kSacked && !std::exchange(segment.is_reinjected, true)) {
    queue_.add(get_mapping_range(segment));
  }
}

std::optional<tcp::Range> Reinjector::select_range(const Subflow& subflow,
                                                   const SubflowSelection& usable,
                                                   std::uint64_t acked_offset) {
  queue_.remove_below(acked_offset);
  while (!queue_.empty()) {
    tcp::Range range = queue_.front();
    const auto is_candidate = [&](const Subflow* other) {
      return !other->carried.find(range.begin);
    };
    const auto* fastest = std::ranges::find_if(usable, is_candidate);
    if (fastest != usable.end()) {
      const Duration max_rtt = 2 * (*fastest)->get_smoothed_rtt() + kMinCheckInterval;
      if (!is_candidate(&subflow) || subflow.get_smoothed_rtt() > max_rtt) break;
      return subflow.carried.find_gap(range);
    }
    // Every usable subflow has its own copy, which it retransmits until it arrives.
    for (const Subflow* other : usable) {
      range.end = std::min(range.end, other->carried.find(range.begin)->end);
    }
    queue_.remove(range);
  }
  return std::nullopt;
}

}  // namespace haul::mptcp
