// Timers and transmission.
#include <algorithm>

#include "transport/mptcp/connection.h"
#include "transport/mptcp/path_manager.h"
#include "transport/mptcp/steering.h"
#include "transport/wire/checksum.h"

namespace haul::mptcp {
namespace {

// Exceeds the upload deadline: a subflow that survives an outage resumes faster than a new one.
constexpr Duration kMaxSilence = 75s;
constexpr Duration kReleaseLinger = 5s;
constexpr Duration kCloseLinger = 1s;
constexpr int kMaxThirdAckCount = 5;
// Keeps the shard bits of the peer's acknowledgment numbers intact; see steering.h.
constexpr std::uint64_t kMaxShardedSubflowOffset = (1U << (31 - kShardBitCount)) - UINT16_MAX;

}  // namespace

void Connection::run_turn(TimePoint now, PacketSink& sink) {
  if (full_turn_deadline_ <= now) {
    run_full_turn(now, sink);
  } else {
    is_turn_requested_ = false;
  }
  TimePoint deadline = full_turn_deadline_;
  for (const auto& subflow : subflows_) {
    if (subflow->state != SubflowState::kOpen) continue;
    transmit_due_acks(now, *subflow, sink, false);
    deadline = std::min(deadline, subflow->flow.get_receiver().get_ack_deadline());
  }
  context_.timers.arm(*this, now, deadline);
}

void Connection::run_full_turn(TimePoint now, PacketSink& sink) {
  expire_timers(now);
  TimePoint deadline = is_opener() && is_open() ? path_manager_->manage_paths(now) : kNever;
  advance_close(now);
  std::erase_if(subflows_,
                [](const auto& subflow) { return subflow->state == SubflowState::kClosed; });
  is_turn_requested_ = false;

  deadline =
      std::min({deadline, transmit_data(now, sink), transmit_signals(now, sink), linger_deadline_});
  for (const auto& subflow : subflows_)
    deadline = std::min(deadline, transmit_control(now, *subflow, sink));
  if (state_ == StreamState::kEstablished)
    deadline = std::min(deadline, last_receive_time_ + config_.idle_timeout);
  if (sender_.get_acked_offset() < sender_.get_written_offset()) last_write_time_ = now;
  has_unsent_data_ = sender_.get_sent_offset() < sender_.get_written_offset();
  full_turn_deadline_ = is_turn_requested_ ? now : deadline;
}

void Connection::expire_timers(TimePoint now) {
  if (state_ == StreamState::kEstablished && now - last_receive_time_ >= config_.idle_timeout) {
    ++context_.counters[Counter::kIdleTimeouts];
    fail(StreamFailure::kIdleTimeout);
  }
  if (linger_deadline_ <= now) {
    linger_deadline_ = kNever;
    fail(StreamFailure::kReset);
  }
  for (const auto& subflow : subflows_) {
    if (subflow->state != SubflowState::kClosed) expire_subflow_timers(now, *subflow);
  }
}

void Connection::expire_subflow_timers(TimePoint now, Subflow& subflow) {
  if (subflow.join) {
    if (subflow.join->send_count >= kMaxThirdAckCount && subflow.join->next_send_time <= now) {
      reset_subflow(subflow, CloseCause::kFailed, Counter::kResetSilent,
                    wire::ResetReason::kUnspecified);
    }
    return;
  }
  subflow.get_sender().handle_timeout(now);
  if (subflow.liveness.get_silence_deadline(subflow.get_sender()) <= now) mark_silent(now, subflow);

  if (get_missing_options_deadline(subflow) <= now) {
    if (mode_ == SendMode::kFirstMapping) {
      fall_back(Counter::kFallbackAckWithoutDataAck);
      if (subflow.liveness.is_silent()) subflow.liveness.record_answer(now);
    } else if (!subflow.liveness.is_silent()) {
      mark_silent(now, subflow);
      subflow.options_missing_time = kNever;  // Restarts if the probe's answer lacks options too.
    } else {
      reset_subflow(subflow, CloseCause::kStripsOptions, Counter::kResetMissingDataAck,
                    wire::ResetReason::kMiddleboxInterference);
    }
  } else if (subflow.liveness.is_silent() &&
             now - subflow.liveness.get_silence_start_time() > kMaxSilence) {
    reset_subflow(subflow, CloseCause::kFailed, Counter::kResetSilent,
                  wire::ResetReason::kUnspecified);
  } else if (!is_opener() && context_.config.shard_count > 1 &&
             subflow.get_sender().get_enqueued_offset() > kMaxShardedSubflowOffset) {
    reset_subflow(subflow, CloseCause::kLocal, Counter::kResetSequenceLimit,
                  wire::ResetReason::kTooMuchOutstandingData);
  }
}

// A proxy's ACK precedes the peer's by less than one RTT, so only a longer lack of options counts.
TimePoint Connection::get_missing_options_deadline(const Subflow& subflow) const {
  if (subflow.options_missing_time == kNever) return kNever;
  return subflow.options_missing_time + subflow.get_end_to_end_rtt() + 100ms;
}

void Connection::mark_silent(TimePoint now, Subflow& subflow) {
  subflow.liveness.mark_silent(now);
  if (!has_fallen_back()) sender_.get_reinjector().handle_subflow_silent(subflow);
  raise_event();
}

void Connection::advance_close(TimePoint now) {
  if (is_released_ && is_open()) {
    consume(get_readable_size());
    linger_deadline_ = std::min(linger_deadline_, now + kReleaseLinger);
  }
  if (state_ == StreamState::kEstablished && is_write_closed_) {
    const std::uint64_t end_offset = sender_.get_written_offset();
    if (has_fallen_back()) {
      tcp::Sender& sender = subflows_.front()->get_sender();
      if (sender_.get_sent_offset() == end_offset) sender.enqueue_fin();
      is_data_fin_acked_ = sender.is_fin_acked();
    } else if (sender_.get_acked_offset() == end_offset && is_confirmed() && !is_data_fin_acked_) {
      // Only after all data, because Linux refuses joins once it has seen a DATA_FIN.
      if (data_fin_deadline_ == kNever) data_fin_deadline_ = now;
    }
    if (is_data_fin_acked_ && has_peer_finished()) {
      state_ = StreamState::kClosed;
      linger_deadline_ = now + kCloseLinger;
      unregister_token();
      if (is_opener()) path_manager_->cancel_attempts();
      raise_event();
    }
  }
  if (state_ != StreamState::kClosed) return;
  for (const auto& subflow : subflows_) {
    if (subflow->state == SubflowState::kClosed) continue;
    if (subflow->state == SubflowState::kJoining) {
      reset_subflow(*subflow, CloseCause::kLocal, Counter::kResetReplaced,
                    wire::ResetReason::kUnspecified);
      continue;
    }
    subflow->get_sender().enqueue_fin();
    const tcp::Receiver& receiver = subflow->flow.get_receiver();
    if (!subflow->get_sender().is_fin_acked() || !receiver.has_fin()) continue;
    if (receiver.get_ack_deadline() != kNever) {
      context_.enqueue_control_segment(subflow->identity.route, make_ack(now, *subflow));
    }
    close_subflow(*subflow, CloseCause::kLocal);
  }
}

TimePoint Connection::transmit_data(TimePoint now, PacketSink& sink) {
  is_window_blocked_ = false;
  const SubflowSelection usable = select_usable_subflows(subflows_, is_opener());
  TimePoint deadline = kNever;
  const Subflow* idle_subflow = nullptr;
  for (Subflow* subflow : usable) {
    const FillResult result = transmit_subflow_data(now, *subflow, usable, sink);
    deadline =
        std::min(deadline, subflow->get_sender().get_next_deadline(result == FillResult::kFilled));
    if (result == FillResult::kWindowBlocked) is_window_blocked_ = true;
    if (idle_subflow == nullptr &&
        (result == FillResult::kNoData || result == FillResult::kWindowBlocked)) {
      idle_subflow = subflow;
    }
  }
  for (const auto& subflow : subflows_) {
    if (std::ranges::find(usable, subflow.get()) != usable.end()) continue;
    transmit_subflow_data(now, *subflow, {}, sink);
    deadline = std::min(deadline, subflow->get_sender().get_next_deadline(false));
  }
  if (sender_.poll_writable(usable)) raise_event();
  if (!is_confirmed()) return deadline;

  Reinjector& reinjector = sender_.get_reinjector();
  if (reinjector.check_progress(now, {sender_.get_acked_offset(), sender_.get_sent_offset()},
                                subflows_, usable, idle_subflow)) {
    request_turn();
  }
  return std::min(deadline, reinjector.get_next_check_time());
}

// With an empty `usable`, sends only what the subflow already holds. kFilled means that the
// congestion window or pacing is the limit.
FillResult Connection::transmit_subflow_data(TimePoint now, Subflow& subflow,
                                             const SubflowSelection& usable, PacketSink& sink) {
  tcp::Sender& sender = subflow.get_sender();
  const std::uint64_t reinjected_bytes = subflow.totals.reinjected_bytes;
  const std::uint16_t mss = sender.get_mss();
  FillResult result = FillResult::kFilled;
  while (result == FillResult::kFilled) {
    if (const tcp::SentSegment* data = sender.poll_segment(now)) {
      wire::Segment segment = make_ack(now, subflow);
      subflow.flow.attach_data(segment, *data);
      add_mapping_option(segment, subflow, *data);
      // Asks for an immediate ACK where a delayed one would delay the application or loss recovery,
      // or leave the congestion window idle.
      subflow.unpushed_bytes += data->payload.size();
      if (data->is_retransmitted || data->get_data_range().end == sender_.get_written_offset() ||
          subflow.unpushed_bytes >=
              std::max<std::uint64_t>(sender.get_controller().get_window() / 2, 2 * mss)) {
        segment.flags |= wire::kPsh;
        subflow.unpushed_bytes = 0;
      }
      send_segment(subflow, segment, sink);
      subflow.liveness.record_data(now);
      subflow.totals.sent_bytes += data->payload.size();
      if (data->is_retransmitted) {
        subflow.totals.retransmitted_bytes += data->payload.size();
        context_.counters[Counter::kRetransmittedBytes] += data->payload.size();
      }
    } else if (!sender.can_accept_data() || (!usable.empty() && !sender.is_pacing_ready(now))) {
      break;
    } else {
      result = usable.empty() ? FillResult::kDeclined
                              : sender_.fill_subflow(now, subflow, usable, mode_);
    }
  }
  if (result != FillResult::kFilled) sender.mark_application_limited();
  if (sender.get_mss() < mss) ++context_.counters[Counter::kMtuReductions];
  context_.counters[Counter::kReinjectedBytes] +=
      subflow.totals.reinjected_bytes - reinjected_bytes;
  return result;
}

TimePoint Connection::transmit_signals(TimePoint now, PacketSink& sink) {
  const TimePoint deadline = std::min(data_fin_deadline_, address_signals_.get_next_deadline());
  if (!is_confirmed() || state_ != StreamState::kEstablished || !has_working_subflow())
    return kNever;
  if (deadline > now) return deadline;
  Subflow& fastest = *select_usable_subflows(subflows_, is_opener()).front();

  // ADD_ADDR leaves no room for a DSS option.
  for (wire::Segment segment = fastest.flow.make_ack(now, receive_buffer_.advertise_window());
       address_signals_.poll_option(now, segment.options);
       segment = fastest.flow.make_ack(now, receive_buffer_.advertise_window())) {
    context_.send_segment(sink, fastest.identity.route, segment);
  }
  if (data_fin_deadline_ <= now) {
    data_fin_deadline_ = now + std::min<Duration>(fastest.get_sender().get_rtt().get_timeout(), 1s);
    const std::uint64_t data_sequence =
        local_key_.first_data_sequence + sender_.get_written_offset();
    for (const auto& subflow : subflows_) {
      if (!subflow->is_working()) continue;
      wire::Segment segment = make_ack(now, *subflow);
      segment.options.dss->mapping = {
          .data_sequence = {data_sequence & UINT32_MAX, false},
          .data_level_length = 1,
          .checksum = wire::compute_dss_checksum(data_sequence, 0, 1, 0),
          .has_data_fin = true};
      send_segment(*subflow, segment, sink);
    }
  }
  return std::min(data_fin_deadline_, address_signals_.get_next_deadline());
}

TimePoint Connection::transmit_control(TimePoint now, Subflow& subflow, PacketSink& sink) {
  if (subflow.join) return transmit_third_ack(now, subflow, sink);
  tcp::Receiver& receiver = subflow.flow.get_receiver();
  tcp::Sender& sender = subflow.get_sender();
  Duration keepalive_interval = is_opener() ? config_.keepalive_interval : 0s;
  if (is_window_blocked_) keepalive_interval = kMinKeepaliveInterval;
  // An opener that has nothing to send still needs a DATA_ACK, to join and to close.
  if (mode_ == SendMode::kFirstMapping && sender_.get_sent_offset() == 0 && is_write_closed_ &&
      subflow.options_missing_time == kNever) {
    subflow.liveness.request_probe();
  }

  const bool is_probe_due =
      subflow.liveness.get_probe_deadline(sender, is_opener(), keepalive_interval) <= now;
  // A listener that lacks the third ACK rejects a probe.
  if (is_probe_due && mode_ == SendMode::kFirstMapping) receiver.request_ack();
  const bool sends_priority = subflow.pending_priority_count > 0 && is_confirmed();
  if (sends_priority) receiver.request_ack();
  transmit_due_acks(now, subflow, sink, sends_priority);
  if (sends_priority) --subflow.pending_priority_count;
  if (is_probe_due) {
    wire::Segment segment = make_ack(now, subflow);
    subflow.flow.convert_to_probe(segment);
    context_.send_segment(sink, subflow.identity.route, segment);
    subflow.liveness.record_probe(now);
  }
  return std::min({get_missing_options_deadline(subflow),
                   subflow.liveness.get_silence_deadline(sender),
                   subflow.liveness.get_probe_deadline(sender, is_opener(), keepalive_interval)});
}

void Connection::transmit_due_acks(TimePoint now, Subflow& subflow, PacketSink& sink,
                                   bool sends_priority) {
  while (subflow.flow.get_receiver().get_ack_deadline() <= now) {
    wire::Segment segment = make_ack(now, subflow);
    if (sends_priority) segment.options.mp_prio_is_backup = subflow.identity.is_backup;
    send_segment(subflow, segment, sink);
  }
}

TimePoint Connection::transmit_third_ack(TimePoint now, Subflow& subflow, PacketSink& sink) {
  JoinRetransmission& join = *subflow.join;
  if (join.next_send_time <= now) {
    wire::Segment segment = subflow.flow.make_ack(now, receive_buffer_.advertise_window());
    segment.options.mp_join_ack = join.option;
    context_.send_segment(sink, subflow.identity.route, segment);
    ++join.send_count;
    join.next_send_time =
        now + std::min<Duration>(subflow.get_smoothed_rtt() * 3 / 2 + 20ms, 1s) * join.send_count;
  }
  return join.next_send_time;
}

wire::Segment Connection::make_ack(TimePoint now, const Subflow& subflow) {
  wire::Segment segment = subflow.flow.make_ack(now, receive_buffer_.advertise_window());
  if (mode_ == SendMode::kFirstMapping) {
    wire::MpCapable& option = segment.options.mp_capable.emplace(make_mp_capable());
    option.sender_key = local_key_.value;
    option.receiver_key = remote_key_.value;
  } else if (!has_fallen_back()) {
    const std::uint64_t data_ack = remote_key_.first_data_sequence +
                                   receive_buffer_.get_received_offset() +
                                   (has_peer_finished() ? 1 : 0);
    segment.options.dss.emplace().data_ack = {
        peer_uses_64_bit_sequence_ ? data_ack : data_ack & UINT32_MAX, peer_uses_64_bit_sequence_};
    has_sent_data_ack_ = true;
  }
  return segment;
}

void Connection::add_mapping_option(wire::Segment& segment, const Subflow& subflow,
                                    const tcp::SentSegment& data) {
  const tcp::MappingLabel& label = data.label;
  wire::Options& options = segment.options;
  if (segment.payload.empty()) return;
  if (options.mp_capable) {
    options.mp_capable->data_level_length = label.size;
    options.mp_capable->checksum = label.checksum;
    return;
  }
  wire::DssMapping mapping{
      .data_sequence = {(local_key_.first_data_sequence + label.data_offset) & UINT32_MAX, false},
      .subflow_sequence = static_cast<std::uint32_t>(data.offset - label.offset_in_mapping),
      .data_level_length = label.size,
      .checksum = label.checksum};
  if (options.dss) {
    options.dss->mapping = mapping;
    // A full segment has room only for a 32-bit DATA_ACK.
    if (segment.payload.size() + sizeof(std::uint32_t) > subflow.get_sender().get_mss()) {
      options.dss->data_ack = {options.dss->data_ack->value & UINT32_MAX, false};
    }
  } else if (infinite_mapping_offset_ == label.data_offset) {
    mapping.data_level_length = 0;
    mapping.checksum = 0;
    options.dss.emplace().mapping = mapping;
  }
}

void Connection::send_segment(Subflow& subflow, wire::Segment& segment, PacketSink& sink) {
  subflow.flow.finish_segment(segment);
  context_.send_segment(sink, subflow.identity.route, segment);
}

}  // namespace haul::mptcp
