#include "transport/mptcp/subflow_monitor.h"

#include "transport/mptcp/connection.h"
#include "transport/mptcp/steering.h"

namespace haul::mptcp {
namespace {

// An opener that is alive sends at least two keepalives in this time.
constexpr Duration kStaleSubflowAge = 35s;
// Exceeds the upload deadline: a subflow that survives an outage resumes faster than a new one.
constexpr Duration kMaxSilence = 75s;
// After that a NAT has probably lost its mapping, which only a new join restores.
constexpr int kMaxThirdAckCount = 3;
// Keeps the shard bits of the peer's acknowledgment numbers intact; see steering.h.
constexpr std::uint64_t kMaxShardedSubflowOffset = (1U << (31 - kShardBitCount)) - UINT16_MAX;
constexpr Duration kMaxLastAckSilence = 1s;

}  // namespace

void SubflowMonitor::expire_timers(Subflow& subflow) {
  if (subflow.join) {
    if (subflow.join->send_count >= kMaxThirdAckCount && subflow.join->next_send_time <= now_) {
      connection_.reset_subflow(subflow, {CloseCause::kFailed, Counter::kResetSilent});
    }
    return;
  }
  subflow.get_sender().set_min_timeout(state_.retry_interval);
  subflow.get_sender().handle_timeout(now_);
  if (subflow.liveness.get_silence_deadline(subflow.get_sender()) <= now_) mark_silent(subflow);

  if (subflow.get_missing_options_deadline() <= now_) {
    handle_missing_options(subflow);
  } else if (subflow.liveness.is_silent() &&
             now_ - subflow.liveness.get_silence_start_time() >
                 (subflow.has_ended() ? kMaxLastAckSilence : kMaxSilence)) {
    connection_.reset_subflow(subflow, {CloseCause::kFailed, Counter::kResetSilent});
  } else if (!state_.is_opener && state_.context.config.shard_count > 1 &&
             subflow.get_sender().get_enqueued_offset() > kMaxShardedSubflowOffset) {
    connection_.reset_subflow(subflow, {CloseCause::kLocal, Counter::kResetSequenceLimit,
                                        wire::ResetReason::kTooMuchOutstandingData});
  }
}

void SubflowMonitor::handle_missing_options(Subflow& subflow) {
  // The bytes of an incomplete mapping were acknowledged without a DATA_ACK for them, so the peer
  // may repeat them.
  if (state_.fallback.can_start() &&
      subflow.highest_mapped_offset <= subflow.flow.get_receiver().get_next_offset()) {
    connection_.fall_back(now_, subflow, Counter::kFallbackAckWithoutDataAck);
    if (subflow.liveness.is_silent()) subflow.liveness.record_answer(now_);
  } else if (!subflow.liveness.is_silent()) {
    mark_silent(subflow);
    subflow.is_option_probe_sent = true;
    subflow.options_missing_time = kNever;  // Restarts if the probe's answer lacks options too.
  } else {
    connection_.reset_subflow(subflow, {CloseCause::kStripsOptions, Counter::kResetMissingDataAck,
                                        wire::ResetReason::kMiddleboxInterference});
  }
}

void SubflowMonitor::mark_silent(Subflow& subflow) {
  subflow.liveness.mark_silent(now_);
  connection_.raise_event();
}

bool SubflowMonitor::reserve_subflow_slot(std::size_t max_count) {
  std::size_t open_count = 0;
  Subflow* dead_subflow = nullptr;
  for (const auto& subflow : state_.subflows) {
    if (subflow->has_ended()) continue;
    ++open_count;
    if (subflow->liveness.is_silent() ||
        now_ - subflow->liveness.get_last_receive_time() > kStaleSubflowAge) {
      dead_subflow = subflow.get();
    }
  }
  if (open_count < max_count) return true;
  if (dead_subflow != nullptr) {
    connection_.reset_subflow(*dead_subflow, {CloseCause::kLocal, Counter::kResetReplaced,
                                              wire::ResetReason::kNoResources});
    return open_count == max_count;
  }
  // A subflow that fails this probe makes room for the opener's next attempt.
  for (const auto& subflow : state_.subflows) subflow->liveness.request_probe();
  connection_.request_turn();
  return false;
}

}  // namespace haul::mptcp
