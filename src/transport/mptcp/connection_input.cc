// Acknowledgements, signalling options and fallback.
#include <algorithm>

#include "transport/mptcp/connection.h"
#include "transport/mptcp/path_manager.h"

namespace haul::mptcp {
namespace {

bool has_multipath_option(const wire::Options& options) {
  return options.dss || options.mp_capable || options.mp_join_ack || options.add_address ||
         options.remove_address || options.mp_prio_is_backup || options.mp_fail_data_sequence;
}

CloseCause classify_reset(const Subflow& subflow, const wire::Options& options) {
  if (options.mp_fail_data_sequence) return CloseCause::kRewrites;
  if (!options.mp_tcp_reset) {
    // The peer gives a reason for refusing a third ACK, so a bare RST has lost its options too.
    const bool lacks_options =
        subflow.state == SubflowState::kJoining || subflow.options_missing_time != kNever;
    return lacks_options ? CloseCause::kStripsOptions : CloseCause::kFailed;
  }
  switch (options.mp_tcp_reset->reason) {
    case wire::ResetReason::kMiddleboxInterference:
      return CloseCause::kStripsOptions;
    case wire::ResetReason::kProhibited:
      return CloseCause::kRefused;
    default:
      return CloseCause::kFailed;
  }
}

}  // namespace

void Connection::handle_segment(TimePoint now, Subflow* subflow, const Route& route,
                                const wire::Segment& segment) {
  if (subflow == nullptr) {
    request_turn();
    path_manager_->handle_handshake_reply(now, route, segment);
    return;
  }
  if (!affects_only_receiver(*subflow, segment)) request_turn();
  process_segment(now, *subflow, route, segment);
  if (subflow->options_missing_time != kNever) request_turn();
  if (is_turn_requested_) return;
  const TimePoint ack_deadline = subflow->flow.get_receiver().get_ack_deadline();
  ack_deadline <= now ? request_ack_turn() : context_.timers.arm(*this, now, ack_deadline);
}

// True for nearly every segment on a server, where a full turn would touch all subflows and miss
// the cache on each. Such a segment can only postpone the deadlines other than its ACK's.
bool Connection::affects_only_receiver(const Subflow& subflow, const wire::Segment& segment) const {
  const wire::Options& options = segment.options;
  const bool has_signal =
      options.add_address || options.remove_address || options.mp_prio_is_backup ||
      (options.dss && options.dss->mapping && options.dss->mapping->has_data_fin);
  return !is_opener() && !is_write_closed_ && !is_released_ &&
         (is_confirmed() || has_fallen_back()) && (segment.flags & ~wire::kPsh) == wire::kAck &&
         !has_signal && subflow.is_working() && !has_unsent_data_ &&
         subflow.get_sender().get_scoreboard().empty();
}

void Connection::process_segment(TimePoint now, Subflow& subflow, const Route& route,
                                 const wire::Segment& segment) {
  const wire::Options& options = segment.options;
  const tcp::Arrival arrival = subflow.flow.handle_segment(now, segment);
  if (arrival.verdict == tcp::Verdict::kChallenged)
    ++context_.counters[Counter::kChallengeAcksSent];
  // The key authenticates a fast close, whose sequence number is not the next one after a loss.
  if (arrival.verdict == tcp::Verdict::kReset ||
      (segment.has_flag(wire::kRst) && !has_fallen_back() &&
       options.mp_fastclose_key == local_key_.value)) {
    handle_reset(subflow, options);
  }
  if (arrival.verdict != tcp::Verdict::kAccept) return;

  last_receive_time_ = now;
  // The next hop of a listener's replies can change, as when a router fails over.
  if (!is_opener()) subflow.identity.route = route;
  if (subflow.state == SubflowState::kJoining && !handle_fourth_ack(now, subflow, options)) return;
  if (!has_fallen_back()) {
    if (!handle_signals(subflow, options)) return;
    if (options.dss && options.dss->data_ack)
      handle_data_ack(*options.dss->data_ack, arrival.window);
  }
  receive_segment(now, subflow, segment, arrival.payload_range);
  if (subflow.state == SubflowState::kClosed) return;

  if (has_fallen_back()) {
    const std::uint64_t acked_offset = subflow.get_sender().get_acked_offset() - 1;
    sender_.handle_data_ack(std::min(acked_offset, sender_.get_sent_offset()), 0, subflows_);
  }
  track_liveness(now, subflow, segment, arrival);
  if (segment.has_flag(wire::kFin))
    subflow.flow.get_receiver().record_fin(arrival.payload_range.end);
  if (subflow.flow.get_receiver().has_fin()) handle_subflow_fin(subflow);
}

void Connection::handle_reset(Subflow& subflow, const wire::Options& options) {
  ++context_.counters[Counter::kResetsReceived];
  if (subflow.state == SubflowState::kJoining) ++context_.counters[Counter::kJoinsResetByPeer];
  if (options.mp_fail_data_sequence) ++context_.counters[Counter::kResetMpFailReceived];
  if (!has_fallen_back() && options.mp_fastclose_key == local_key_.value) {
    ++context_.counters[Counter::kFastClosesReceived];
    terminate(StreamFailure::kReset, false);
  } else {
    close_subflow(subflow,
                  has_fallen_back() ? CloseCause::kFailed : classify_reset(subflow, options));
  }
}

bool Connection::handle_fourth_ack(TimePoint now, Subflow& subflow, const wire::Options& options) {
  if (!has_multipath_option(options)) {
    reset_subflow(subflow, CloseCause::kStripsOptions, Counter::kResetMissingDataAck,
                  wire::ResetReason::kMiddleboxInterference);
    return false;
  }
  subflow.state = SubflowState::kOpen;
  subflow.join.reset();
  subflow.liveness.record_answer(now);
  ++context_.counters[Counter::kJoinsCompleted];
  path_manager_->handle_join_completed(subflow);
  sender_.get_reinjector().handle_subflow_joined(
      now, {sender_.get_acked_offset(), sender_.get_sent_offset()}, subflows_,
      select_usable_subflows(subflows_, is_opener()));
  raise_event();
  return true;
}

bool Connection::handle_signals(Subflow& subflow, const wire::Options& options) {
  if (options.mp_fastclose_key == local_key_.value) {
    ++context_.counters[Counter::kFastClosesReceived];
    fail(StreamFailure::kReset);
    return false;
  }
  if (options.mp_fail_data_sequence) {
    reset_subflow(subflow, CloseCause::kRewrites, Counter::kResetMpFailReceived,
                  wire::ResetReason::kMiddleboxInterference);
    // With one subflow the peer has delivered the rewritten bytes (RFC 8684 section 3.7).
    if (!has_joined_) fail(StreamFailure::kChecksumFailure);
    return false;
  }
  if (options.mp_join_ack) subflow.flow.get_receiver().request_ack();
  if (options.mp_prio_is_backup) subflow.identity.is_peer_backup = *options.mp_prio_is_backup;

  if (const auto& option = options.add_address) {
    if (!option->truncated_hmac) {
      address_signals_.handle_echo(option->address_id);
    } else if (*option->truncated_hmac !=
               compute_add_address_hmac(remote_key_.value, local_key_.value, *option)) {
      ++context_.counters[Counter::kAddAddressBadHmac];
    } else {
      address_signals_.enqueue_add_address({option->address_id, option->address, option->port});
      if (is_opener()) path_manager_->add_remote_address(*option);
    }
  }
  if (const auto& option = options.remove_address) {
    for (const std::uint8_t address_id : std::span(option->address_ids).first(option->count)) {
      if (is_opener()) path_manager_->remove_remote_address(address_id);
      for (const auto& other : subflows_) {
        if (other->identity.remote_address_id != address_id || other.get() == &subflow) continue;
        reset_subflow(*other, CloseCause::kLocal, Counter::kResetAddressRemoved,
                      wire::ResetReason::kUnspecified);
      }
    }
  }
  return true;
}

void Connection::handle_data_ack(const wire::WireDataSequence& data_ack, std::uint64_t window) {
  const std::uint64_t acked_offset = sender_.get_acked_offset();
  const std::uint64_t reference = local_key_.first_data_sequence + acked_offset;
  const std::uint64_t offset =
      acked_offset + (data_ack.is_64_bit ? data_ack.value - reference
                                         : tcp::get_wrapped_distance(reference, data_ack.value));
  const bool is_data_fin_sent = data_fin_deadline_ != kNever || is_data_fin_acked_;
  if (offset > sender_.get_sent_offset() + (is_data_fin_sent ? 1 : 0)) {
    ++context_.counters[Counter::kInvalidDataAcks];
    return;
  }
  if (std::exchange(mode_, SendMode::kMultipath) != SendMode::kMultipath) raise_event();
  if (offset > sender_.get_sent_offset()) {
    is_data_fin_acked_ = true;
    data_fin_deadline_ = kNever;
  }
  if (offset > acked_offset) request_turn();
  sender_.handle_data_ack(std::min(offset, sender_.get_sent_offset()), window, subflows_);
}

void Connection::track_liveness(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                                const tcp::Arrival& arrival) {
  subflow.liveness.record_receipt(now);
  if (!segment.payload.empty()) subflow.liveness.record_data(now);
  if (has_fallen_back() || has_multipath_option(segment.options)) {
    subflow.options_missing_time = kNever;
  } else {
    // A proxy's ACK, part of a split segment, or the first sign of a middlebox that strips options.
    const bool is_mapped =
        !segment.payload.empty() && arrival.payload_range.end <= subflow.highest_mapped_offset;
    if (!is_mapped) subflow.options_missing_time = std::min(subflow.options_missing_time, now);
    if (segment.payload.empty()) subflow.has_plain_acks = true;
    if (subflow.liveness.is_silent()) return;
  }
  if (!arrival.is_answer) return;
  if (subflow.liveness.is_silent()) {
    sender_.get_reinjector().handle_subflow_resumed(subflow);
    raise_event();
  }
  subflow.liveness.record_answer(now);
}

void Connection::handle_subflow_fin(Subflow& subflow) {
  if (has_fallen_back()) {
    if (!peer_fin_offset_) raise_event();
    peer_fin_offset_ = receive_buffer_.get_received_offset();
  } else if (!has_peer_finished()) {
    // A FIN ends only its subflow (RFC 8684 section 3.3.3).
    reset_subflow(subflow, CloseCause::kFailed, Counter::kResetAddressRemoved,
                  wire::ResetReason::kUnspecified);
  }
}

// Precondition: no join has completed, and no data was reinjected.
void Connection::fall_back(Counter cause) {
  ++context_.counters[cause];
  mode_ = SendMode::kFallback;
  data_fin_deadline_ = kNever;
  if (is_opener()) path_manager_->cancel_joins();
  if (cause != Counter::kFallbackInfiniteMapping)
    infinite_mapping_offset_ = sender_.get_sent_offset();
  raise_event();

  Subflow& subflow = *subflows_.front();
  subflow.options_missing_time = kNever;
  subflow.segments_per_mapping = 1;
  sender_.handle_data_ack(
      std::min(subflow.get_sender().get_acked_offset() - 1, sender_.get_sent_offset()), 0,
      subflows_);
  bool is_complete = true;
  if (const auto assembler = std::move(subflow.assembler)) {
    for (const auto& [offset, data] : assembler->get_pieces()) {
      is_complete =
          is_complete && receive_buffer_.is_in_window({offset - 1, offset - 1 + data.size()});
      if (is_complete) insert_data(subflow, offset - 1, data);
    }
  }
  // Bytes that were acknowledged and then discarded as unmapped are never sent again.
  if (!is_complete ||
      receive_buffer_.get_received_offset() + 1 != subflow.flow.get_receiver().get_next_offset()) {
    fail(StreamFailure::kProtocolError);
  }
}

}  // namespace haul::mptcp
