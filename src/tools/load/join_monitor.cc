#include "tools/load/join_monitor.h"

#include <limits>

namespace haul::load {
namespace {

constexpr std::size_t kMaxObservedJoinCount = 4096;

bool parse_handshake_packet(Bytes packet, wire::Segment& segment) {
  return packet.size() <= kMaxHandshakePacketSize &&
         wire::parse_packet(packet, wire::ChecksumMode::kSkip, segment) == wire::ParseStatus::kOk;
}

}  // namespace

void JoinMonitor::set_interval(TimePoint start_time, TimePoint end_time) {
  start_time_ = start_time;
  end_time_ = end_time;
}

void JoinMonitor::observe_sent_packet(TimePoint now, Bytes packet) {
  wire::Segment segment;
  if (!parse_handshake_packet(packet, segment)) return;
  const std::pair key{segment.source, segment.destination};
  if (const auto& syn = segment.options.mp_join_syn) {
    pending_joins_.try_emplace(key,
                               PendingJoin{now, {segment.destination, *syn}, segment.sequence});
  } else if (const auto& ack = segment.options.mp_join_ack) {
    const auto join = pending_joins_.find(key);
    if (join == pending_joins_.end()) return;
    join->second.observed.ack = *ack;
    join->second.third_ack_number = segment.ack;
  } else if (segment.has_flag(wire::kRst)) {
    // The client gave the join up, so the server's RST for it is no refusal.
    const auto join = pending_joins_.extract(key);
    if (join && is_counted(join.mapped())) {
      ++statistics_.counts.unanswered_join_count;
      statistics_.join_seconds.add(std::numeric_limits<double>::infinity());
    }
  }
}

void JoinMonitor::observe_received_packet(TimePoint now, Bytes packet) {
  wire::Segment segment;
  if (pending_joins_.empty() || !parse_handshake_packet(packet, segment) ||
      segment.has_flag(wire::kSyn)) {
    return;
  }
  const auto entry = pending_joins_.find({segment.destination, segment.source});
  if (entry == pending_joins_.end()) return;
  const PendingJoin join = entry->second;
  const bool is_refused = segment.has_flag(wire::kRst);
  // The RST may belong to the replaced subflow, whose port this join has reused.
  if (is_refused && segment.ack != join.syn_sequence + 1 &&
      segment.sequence != join.third_ack_number)
    return;
  pending_joins_.erase(entry);
  if (!is_refused) record_observed_join(join.observed);
  if (!is_counted(join)) return;
  if (is_refused) {
    ++statistics_.counts.refused_join_count;
  } else {
    ++statistics_.counts.accepted_join_count;
    statistics_.join_seconds.add(to_seconds(now - join.start_time - added_delay_));
  }
}

void JoinMonitor::expire_joins(TimePoint time) {
  absl::erase_if(pending_joins_, [&](const auto& entry) {
    if (entry.second.start_time >= time) return false;
    if (is_counted(entry.second)) {
      ++statistics_.counts.unanswered_join_count;
      statistics_.join_seconds.add(std::numeric_limits<double>::infinity());
    }
    return true;
  });
}

void JoinMonitor::record_observed_join(const ObservedJoin& join) {
  if (observed_.size() < kMaxObservedJoinCount) observed_.emplace_back();
  observed_[observed_count_++ % kMaxObservedJoinCount] = join;
}

}  // namespace haul::load
