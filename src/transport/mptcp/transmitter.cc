#include "transport/mptcp/transmitter.h"

#include <algorithm>

#include "transport/wire/checksum.h"

namespace haul::mptcp {
namespace {

// A receiver expands a 32-bit data sequence number correctly within 2 GiB, so a longer stream
// needs 64 bits (RFC 8684 section 3.3.1).
constexpr DataOffset kFirst64BitOffset(kGibibyte);

}  // namespace

TimePoint Transmitter::transmit_all(const SubflowSelection& usable, bool is_established) {
  TimePoint deadline = transmit_data(usable);
  if (is_established && state_.fallback.is_confirmed() && !usable.empty()) {
    deadline = std::min(deadline, transmit_signals(*usable.front()));
  }
  for (const auto& subflow : state_.subflows) {
    deadline = std::min(deadline, transmit_control(*subflow));
  }
  return deadline;
}

TimePoint Transmitter::transmit_acks() {
  TimePoint deadline = kNever;
  for (const auto& subflow : state_.subflows) {
    if (subflow->join || subflow->state == SubflowState::kClosed) continue;
    transmit_due_acks(*subflow, false);
    deadline = std::min(deadline, subflow->flow.get_receiver().get_ack_deadline());
  }
  return deadline;
}

TimePoint Transmitter::transmit_data(const SubflowSelection& usable) {
  TimePoint deadline = kNever;
  const Subflow* idle_subflow = nullptr;
  for (Subflow* subflow : usable) {
    const FillResult result = transmit_subflow_data(*subflow, usable);
    deadline =
        std::min(deadline, subflow->get_sender().get_next_deadline(result == FillResult::kFilled));
    if (result == FillResult::kAwaitingWrite) deadline = TimePoint::min();
    if (result == FillResult::kWindowBlocked) is_window_blocked_ = true;
    if (idle_subflow == nullptr &&
        (result == FillResult::kNoData || result == FillResult::kWindowBlocked)) {
      idle_subflow = subflow;
    }
  }
  for (const auto& subflow : state_.subflows) {
    if (std::ranges::find(usable, subflow.get()) != usable.end()) continue;
    // A silent subflow continues through a handover, unless another could send its data.
    const bool takes_new_data = idle_subflow == nullptr && subflow->state == SubflowState::kOpen &&
                                subflow->liveness.is_silent() && !subflow->is_backup() &&
                                subflow->get_sender().has_outage_allowance();
    const FillResult result = transmit_subflow_data(
        *subflow, takes_new_data ? SubflowSelection{subflow.get()} : SubflowSelection{});
    deadline = std::min(deadline, subflow->get_sender().get_next_deadline(
                                      takes_new_data && result == FillResult::kFilled));
  }
  if (!state_.fallback.is_confirmed()) return deadline;

  // A busy listener's short replies are nearly always acknowledged before a copy could arrive. An
  // overloaded listener delays all subflows alike.
  if (((state_.context.load.is_busy() && !state_.is_opener) || state_.retry_interval > 0s) &&
      is_data_held_by_working_subflow()) {
    return deadline;
  }
  Reinjector& reinjector = state_.sender.get_reinjector();
  const bool has_copies = reinjector.check_periodically(now_, state_.sender.get_unacked_range(),
                                                        state_.subflows, usable, idle_subflow);
  return has_copies ? TimePoint::min() : std::min(deadline, reinjector.get_next_check_time());
}

// Its silence or its acknowledgement then causes the next turn.
bool Transmitter::is_data_held_by_working_subflow() const {
  return std::ranges::any_of(state_.subflows, [this](const auto& subflow) {
    return subflow->is_working() && subflow->holds_offset(state_.sender.get_acked_offset());
  });
}

// With an empty `usable`, sends only what the subflow already holds. kFilled means that the
// congestion window or pacing is the limit.
FillResult Transmitter::transmit_subflow_data(Subflow& subflow, const SubflowSelection& usable) {
  tcp::Sender& sender = subflow.get_sender();
  const std::uint64_t reinjected_bytes = subflow.totals.reinjected_bytes;
  const std::uint16_t mss = sender.get_mss();
  FillResult result = FillResult::kFilled;
  if (state_.fallback.is_confirmed())
    sender.discard_obsolete_copies(now_, state_.sender.get_acked_offset());
  sender.set_blocking_range(state_.sender.get_blocking_range());
  sender.allow_deferred_acks(state_.allows_deferred_acks && subflow.is_working() &&
                             (state_.fallback.has_fallen_back() ||
                              (!subflow.has_plain_acks && state_.sender.is_window_half_open())));
  while (result == FillResult::kFilled) {
    if (const tcp::SentSegment* data = sender.poll_segment(now_)) {
      send_data_segment(subflow, *data);
    } else if (!sender.can_accept_data()) {
      if (!state_.sender.enqueue_overdue_copy(now_, subflow, usable)) break;
    } else if (!usable.empty() && !sender.is_pacing_ready(now_)) {
      break;
    } else {
      result = usable.empty() ? FillResult::kDeclined
                              : state_.sender.fill_subflow(now_, subflow, usable, state_.fallback);
    }
  }
  if (result != FillResult::kFilled && result != FillResult::kAwaitingWrite) {
    sender.mark_application_limited();
  }
  Counters& counters = state_.context.counters;
  if (sender.get_mss() < mss) ++counters[Counter::kMtuReductions];
  counters[Counter::kReinjectedBytes] += subflow.totals.reinjected_bytes - reinjected_bytes;
  return result;
}

void Transmitter::send_data_segment(Subflow& subflow, const tcp::SentSegment& data) {
  const tcp::Sender& sender = subflow.get_sender();
  wire::Segment segment = make_ack(subflow);
  subflow.flow.attach_data(segment, data);
  add_mapping(segment, subflow, data);
  // Asks for an immediate ACK where a delayed one would delay the application or loss recovery, or
  // leave the congestion window idle.
  subflow.unpushed_bytes = data.ack_request == tcp::AckRequest::kDefault
                               ? subflow.unpushed_bytes + data.payload.size()
                               : 0;
  if (data.is_retransmitted || data.get_data_range().end == state_.sender.get_written_offset() ||
      subflow.unpushed_bytes >= std::max<std::uint64_t>(sender.get_controller().get_max_ack_size(),
                                                        2 * sender.get_mss())) {
    segment.flags |= wire::kPsh;
    subflow.unpushed_bytes = 0;
  }
  send_segment(subflow, segment);
  subflow.liveness.record_data(now_);
  subflow.totals.sent_bytes += data.payload.size();
  if (data.is_retransmitted) {
    subflow.totals.retransmitted_bytes += data.payload.size();
    state_.context.counters[Counter::kRetransmittedBytes] += data.payload.size();
  }
}

void Transmitter::add_mapping(wire::Segment& segment, Subflow& subflow,
                              const tcp::SentSegment& data) {
  const tcp::MappingLabel& label = data.label;
  wire::Options& options = segment.options;
  const auto infinite_mapping_offset = state_.fallback.get_infinite_mapping_offset();
  if (state_.fallback.is_plain()) {
    if (infinite_mapping_offset == to_fallback_offset(data.offset)) {
      options.dss.emplace().mapping = make_infinite_mapping();
    }
    return;
  }
  if (segment.payload.empty()) return;
  if (options.mp_capable) {
    options.mp_capable->data_level_length = label.size;
    options.mp_capable->checksum = label.checksum;
    return;
  }
  wire::Dss& dss = *options.dss;
  if (!infinite_mapping_offset || label.data_offset < *infinite_mapping_offset) {
    dss.mapping = {
        .data_sequence = encode_offset(label.data_offset),
        .subflow_sequence = static_cast<std::uint32_t>(data.offset - label.offset_in_mapping),
        .data_level_length = label.size,
        .checksum = label.checksum};
  }
  // A full segment has room for two 32-bit numbers or one of 64 bits. The DATA_ACK then goes ahead
  // of it in a pure ACK, if the peer lacks it.
  const std::size_t extra_size = (dss.data_ack->is_64_bit ? sizeof(std::uint32_t) : 0) +
                                 (dss.mapping->data_sequence.is_64_bit ? sizeof(std::uint32_t) : 0);
  if (extra_size == 0 || segment.payload.size() + extra_size <= subflow.get_sender().get_mss()) {
    return;
  }
  dss.data_ack.reset();
  if (subflow.flow.get_receiver().get_ack_deadline() != kNever) {
    wire::Segment ack = make_ack(subflow);
    if (!data.is_retransmitted) ack.sequence = segment.sequence;
    send_segment(subflow, ack);
  }
}

TimePoint Transmitter::transmit_signals(Subflow& fastest) {
  // ADD_ADDR leaves no room for a DSS option.
  while (state_.address_signals.get_next_deadline() <= now_) {
    wire::Segment segment = fastest.flow.make_ack(now_, state_.receiver.advertise_window());
    state_.address_signals.poll_option(now_, segment.options);
    state_.context.send_segment(sink_, fastest.identity.route, segment);
  }
  DataSender& sender = state_.sender;
  if (sender.get_fin_deadline() <= now_) {
    sender.set_fin_deadline(now_ +
                            std::min<Duration>(fastest.get_sender().get_rtt().get_timeout(), 1s));
    const DataOffset offset = sender.get_written_offset();
    const wire::DssMapping mapping{
        .data_sequence = encode_offset(offset),
        .data_level_length = 1,
        .checksum = wire::compute_dss_checksum(state_.local_key.get_data_sequence(offset), 0, 1, 0),
        .has_data_fin = true};
    for (const auto& subflow : state_.subflows) {
      if (!subflow->is_working()) continue;
      wire::Segment segment = make_ack(*subflow);
      segment.options.dss->mapping = mapping;
      send_segment(*subflow, segment);
    }
  }
  return std::min(sender.get_fin_deadline(), state_.address_signals.get_next_deadline());
}

TimePoint Transmitter::transmit_control(Subflow& subflow) {
  if (subflow.join) return transmit_third_ack(subflow);
  tcp::Receiver& receiver = subflow.flow.get_receiver();
  tcp::Sender& sender = subflow.get_sender();
  Liveness& liveness = subflow.liveness;
  liveness.set_peer_busy(state_.allows_deferred_acks);
  const bool sends_keepalives = state_.is_opener || state_.config.listener_sends_keepalives;
  Duration keepalive_interval = sends_keepalives ? state_.config.keepalive_interval : 0s;
  if (state_.is_idle)
    keepalive_interval = std::max(keepalive_interval, state_.config.min_idle_keepalive_interval);
  if (is_window_blocked_) keepalive_interval = kMinKeepaliveInterval;
  const Duration first_keepalive_interval =
      state_.is_idle ? keepalive_interval : kMinKeepaliveInterval;
  // An opener that has nothing to send still needs a DATA_ACK, to join and to close.
  if (state_.fallback.must_send_keys() && state_.sender.get_sent_offset() == DataOffset(0) &&
      state_.sender.is_write_closed() && subflow.options_missing_time == kNever) {
    liveness.request_probe();
  }

  TimePoint answer_time;
  for (const auto& other : state_.subflows) {
    answer_time = std::max(answer_time, other->liveness.get_last_answer_time());
  }
  const auto get_probe_deadline = [&] {
    return liveness.get_probe_deadline(sender, state_.is_opener, first_keepalive_interval,
                                       keepalive_interval, answer_time);
  };
  const bool is_probe_due = get_probe_deadline() <= now_;
  // A listener that lacks the third ACK rejects a probe.
  if (is_probe_due && state_.fallback.must_send_keys()) receiver.request_ack();
  update_announced_priority(subflow);
  const bool sends_priority = subflow.pending_priority_count > 0 && state_.fallback.is_confirmed();
  if (sends_priority) receiver.request_ack();
  transmit_due_acks(subflow, sends_priority);
  if (sends_priority) --subflow.pending_priority_count;
  if (is_probe_due) {
    wire::Segment segment = make_ack(subflow);
    subflow.flow.convert_to_probe(segment);
    state_.context.send_segment(sink_, subflow.identity.route, segment);
    apply_rate_limit(subflow, segment);
    liveness.record_probe(now_);
  }
  return std::min({subflow.get_missing_options_deadline(), liveness.get_silence_deadline(sender),
                   get_probe_deadline()});
}

TimePoint Transmitter::transmit_third_ack(Subflow& subflow) {
  JoinRetransmission& join = *subflow.join;
  if (join.next_send_time <= now_) {
    wire::Segment segment = subflow.flow.make_ack(now_, state_.receiver.advertise_window());
    segment.options.mp_join_ack = join.option;
    state_.context.send_segment(sink_, subflow.identity.route, segment);
    apply_rate_limit(subflow, segment);
    ++join.send_count;
    join.next_send_time = now_ + std::min<Duration>(subflow.get_smoothed_rtt() * 5 / 4, 1s) +
                          25ms * join.send_count * join.send_count;
  }
  return join.next_send_time;
}

void Transmitter::transmit_due_acks(Subflow& subflow, bool sends_priority) {
  while (subflow.flow.get_receiver().get_ack_deadline() <= now_) {
    wire::Segment segment = make_ack(subflow);
    if (sends_priority) {
      segment.options.mp_prio_is_backup =
          subflow.identity.is_backup || subflow.announced_backup_end_time != kNever;
    }
    send_segment(subflow, segment);
  }
}

wire::Segment Transmitter::make_ack(const Subflow& subflow) {
  wire::Segment segment = subflow.flow.make_ack(now_, state_.receiver.advertise_window());
  if (state_.fallback.must_send_keys()) {
    wire::MpCapable& option = segment.options.mp_capable.emplace(make_mp_capable());
    option.sender_key = state_.local_key.value;
    option.receiver_key = state_.remote_key.value;
  } else if (!state_.fallback.is_plain()) {
    wire::Dss& dss = segment.options.dss.emplace();
    dss.data_ack = state_.receiver.get_data_ack();
    if (state_.fallback.is_announcing()) dss.mapping = make_infinite_mapping();
  }
  return segment;
}

wire::DssMapping Transmitter::make_infinite_mapping() const {
  const DataOffset offset = *state_.fallback.get_infinite_mapping_offset();
  return {.data_sequence = state_.local_key.encode_offset(offset, false),
          .subflow_sequence = static_cast<std::uint32_t>(offset.value + 1),
          .data_level_length = 0,
          .checksum = 0};
}

wire::WireDataSequence Transmitter::encode_offset(DataOffset offset) const {
  return state_.local_key.encode_offset(offset,
                                        state_.sender.get_sent_offset() >= kFirst64BitOffset);
}

void Transmitter::send_segment(Subflow& subflow, wire::Segment& segment) {
  subflow.flow.finish_segment(segment);
  subflow.has_ack_request = false;
  state_.context.send_segment(sink_, subflow.identity.route, segment);
  apply_rate_limit(subflow, segment);
}

void Transmitter::update_announced_priority(Subflow& subflow) const {
  const auto& rate_limits = state_.context.rate_limits;
  const auto limit = rate_limits.find(subflow.identity.route.interface_id);
  const bool is_backup = limit != rate_limits.end() && now_ < limit->second.backup_end_time;
  const TimePoint end_time = is_backup ? limit->second.backup_end_time : kNever;
  if (std::exchange(subflow.announced_backup_end_time, end_time) != end_time)
    subflow.pending_priority_count = 2;
}

void Transmitter::apply_rate_limit(Subflow& subflow, const wire::Segment& segment) {
  auto& rate_limits = state_.context.rate_limits;
  const auto limit = rate_limits.find(subflow.identity.route.interface_id);
  if (limit == rate_limits.end()) return;
  const std::size_t size = wire::get_header_size(segment) + segment.payload.size();
  if (segment.payload.empty()) return limit->second.add_ack(now_, size);
  subflow.get_sender().pause_until(limit->second.add_packet(now_, size));
}

}  // namespace haul::mptcp
