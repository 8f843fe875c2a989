#include "transport/mptcp/segment_processor.h"

#include "transport/mptcp/connection.h"
#include "transport/mptcp/path_manager.h"

namespace haul::mptcp {
namespace {

using wire::ResetReason;

// More unmapped bytes than the longest mapping can cover mean that options are being stripped.
constexpr std::uint64_t kMaxUnmappedSize = UINT16_MAX;

bool has_multipath_option(const wire::Options& options) {
  return options.dss || options.mp_capable || options.has_signal();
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
    case ResetReason::kMiddleboxInterference:
      return CloseCause::kStripsOptions;
    case ResetReason::kProhibited:
      return CloseCause::kRefused;
    default:
      return CloseCause::kFailed;
  }
}

}  // namespace

bool SegmentProcessor::process_segment() {
  arrival_ = subflow_.flow.handle_segment(now_, segment_);
  if (arrival_.verdict == tcp::Verdict::kChallenged) {
    ++state_.context.counters[Counter::kChallengeAcksSent];
  }
  // The key authenticates a fast close, whose sequence number is not the next one after a loss.
  if (arrival_.verdict == tcp::Verdict::kReset ||
      (segment_.has_flag(wire::kRst) && is_fast_close())) {
    handle_reset();
  }
  if (arrival_.verdict != tcp::Verdict::kAccept) return false;
  if (const std::optional<tcp::QueueDelay>& delay = arrival_.queue_delay) {
    LoadController& load = state_.context.load;
    if (delay->is_from_others) load.record_queue_delay(delay->duration);
    if (delay->duration < InputSample::kShortDelay)
      load.record_undelayed_payload(segment_.payload.size());
  }

  if (subflow_.state == SubflowState::kJoining) connection_.complete_join(now_, subflow_);
  const bool has_dss = options_.dss && !is_in_first_flight();
  if (has_dss) state_.fallback.handle_dss();
  // RFC 8684 sections 3.4.1 and 3.4.2: a signal counts only in a segment within the window.
  if (options_.has_signal() && arrival_.is_in_window && !state_.fallback.is_plain()) {
    handle_signals();
    if (is_closed()) return true;
  }
  if (has_dss && options_.dss->data_ack && !state_.fallback.has_fallen_back()) {
    handle_data_ack(*options_.dss->data_ack);
    if (is_closed()) return true;
  }
  handle_payload();
  if (!is_closed()) {
    if (state_.fallback.has_fallen_back()) state_.sender.handle_plain_ack(state_.subflows);
    track_liveness();
    if (subflow_.flow.get_receiver().has_fin()) handle_fin();
  }
  if (state_.receiver.take_event()) connection_.raise_event();
  return true;
}

bool SegmentProcessor::is_fast_close() const {
  return !state_.fallback.is_plain() && options_.mp_fastclose_key == state_.local_key.value;
}

// The opener has sent this data before any reply but the SYN/ACK, and it leaves no gap.
bool SegmentProcessor::is_in_first_flight() const {
  if (!state_.fallback.can_start() || state_.is_opener || segment_.payload.empty() ||
      !options_.dss->mapping || options_.dss->mapping->has_data_fin) {
    return false;
  }
  const auto echo_time = tcp::get_echo_time(now_, subflow_.flow.get_parameters().offer, segment_);
  const std::uint64_t next_offset = subflow_.flow.get_receiver().get_next_offset();
  return echo_time && *echo_time + 1ms <= subflow_.open_time &&
         arrival_.payload_range.begin == next_offset &&
         options_.dss->mapping->subflow_sequence <= next_offset;
}

void SegmentProcessor::handle_reset() {
  Counters& counters = state_.context.counters;
  ++counters[Counter::kResetsReceived];
  if (subflow_.state == SubflowState::kJoining) ++counters[Counter::kJoinsResetByPeer];
  if (options_.mp_fail_data_sequence) ++counters[Counter::kResetMpFailReceived];
  if (is_fast_close()) {
    ++counters[Counter::kFastClosesReceived];
    // The other subflows get a RST (RFC 8684 section 3.5).
    connection_.close_subflow(subflow_, CloseCause::kLocal);
    connection_.fail(StreamFailure::kReset);
  } else {
    connection_.close_subflow(subflow_, state_.fallback.is_plain()
                                            ? CloseCause::kFailed
                                            : classify_reset(subflow_, options_));
  }
}

void SegmentProcessor::handle_signals() {
  if (is_fast_close()) {
    ++state_.context.counters[Counter::kFastClosesReceived];
    connection_.fail(StreamFailure::kReset);
  } else if (options_.mp_fail_data_sequence) {
    connection_.reset_subflow(subflow_, {CloseCause::kRewrites, Counter::kResetMpFailReceived,
                                         ResetReason::kMiddleboxInterference});
    // With one subflow the peer has delivered the rewritten bytes (RFC 8684 section 3.7).
    if (!state_.fallback.has_joined()) connection_.fail(StreamFailure::kChecksumFailure);
  } else {
    if (options_.mp_join_ack) subflow_.flow.get_receiver().request_ack();
    if (options_.mp_prio_is_backup) subflow_.identity.is_peer_backup = *options_.mp_prio_is_backup;
    handle_address_signals();
  }
}

void SegmentProcessor::handle_address_signals() {
  if (const auto& option = options_.add_address) {
    if (!option->truncated_hmac) {
      state_.address_signals.handle_echo(option->address_id);
    } else if (*option->truncated_hmac !=
               compute_add_address_hmac(state_.remote_key.value, state_.local_key.value, *option)) {
      ++state_.context.counters[Counter::kAddAddressBadHmac];
    } else {
      state_.address_signals.enqueue_add_address(
          {option->address_id, option->address, option->port});
      if (state_.is_opener)
        connection_.get_path_manager().get_path_set().add_remote_address(*option);
    }
  }
  if (const auto& option = options_.remove_address) {
    for (const std::uint8_t address_id : std::span(option->address_ids).first(option->count)) {
      if (state_.is_opener)
        connection_.get_path_manager().get_path_set().remove_remote_address(address_id);
      for (const auto& other : state_.subflows) {
        if (other->identity.remote_address_id != address_id || other.get() == &subflow_) continue;
        connection_.reset_subflow(*other, {CloseCause::kLocal, Counter::kResetAddressRemoved});
      }
    }
  }
}

void SegmentProcessor::handle_data_ack(const wire::WireDataSequence& data_ack) {
  DataSender& sender = state_.sender;
  const DataOffset prior_offset = sender.get_acked_offset();
  if (!sender.handle_data_ack(data_ack, arrival_.window, state_.subflows)) {
    ++state_.context.counters[Counter::kInvalidDataAcks];
    return;
  }
  const DataOffset offset = state_.local_key.decode_offset(data_ack, prior_offset);
  const tcp::Offer& offer = subflow_.flow.get_parameters().offer;
  const auto& timestamps = segment_.options.timestamps;
  const ForgeryDetector::Origin origin{offer.initial_sequence,
                                       timestamps ? std::optional(timestamps->value) : std::nullopt,
                                       tcp::get_echo_time(now_, offer, segment_)};
  if (offset >= prior_offset) {
    state_.forgery_detector.handle_current_ack(now_, origin);
  } else if (state_.forgery_detector.handle_lower_ack(now_, offset, origin)) {
    ++state_.context.counters[Counter::kResetForgedDataAck];
    return connection_.fail(StreamFailure::kProtocolError);
  } else if (state_.is_opener && state_.forgery_detector.has_evidence()) {
    subflow_.liveness.request_probe();
  }
  if (state_.fallback.confirm()) {
    connection_.raise_event();
    // Before a join rules out fallback, the listener must learn whether the path passes DSS.
    if (state_.is_opener && !state_.fallback.is_authenticated())
      subflow_.flow.get_receiver().request_ack();
  }
  if (sender.get_acked_offset() > prior_offset) connection_.request_turn();
  // A peer that has only the mapping of MP_CAPABLE may still fall back on unmapped data.
  if (to_fallback_offset(arrival_.ack_offset) > sender.get_first_mapping_end()) {
    subflow_.multipath_ack_offset = std::max(subflow_.multipath_ack_offset, arrival_.ack_offset);
  }
}

std::optional<wire::DssMapping> SegmentProcessor::find_mapping_option() const {
  if (state_.fallback.is_plain() || (segment_.payload.empty() && !arrival_.is_in_window)) {
    return std::nullopt;
  }
  if (options_.dss && options_.dss->mapping) return options_.dss->mapping;
  const auto& option = options_.mp_capable;
  if (!option || !option->data_level_length || state_.is_opener) return std::nullopt;
  return wire::DssMapping{.data_sequence = state_.remote_key.encode_offset(DataOffset(0), false),
                          .subflow_sequence = 1,
                          .data_level_length = *option->data_level_length,
                          .checksum = option->checksum};
}

// Linux repeats data only on an idle subflow, and a peer that obeys rule 2 never does.
bool SegmentProcessor::detect_repetition() {
  return !segment_.payload.empty() && !subflow_.flow.get_parameters().peer.obeys_fallback_rules &&
         arrival_.payload_range.begin == subflow_.flow.get_receiver().get_next_offset() &&
         state_.fallback.detect_repetition(now_, segment_.payload,
                                           to_fallback_offset(arrival_.ack_offset)) &&
         now_ - subflow_.liveness.get_last_data_time() >=
             subflow_.get_sender().get_rtt().get_minimum() / 2;
}

void SegmentProcessor::handle_payload() {
  std::optional<wire::DssMapping> option = find_mapping_option();
  if (!option && detect_repetition()) {
    ++state_.context.counters[Counter::kResetUnmappedData];
    return connection_.fail(StreamFailure::kProtocolError);
  }
  if (option && option->data_level_length == 0) {
    handle_infinite_mapping(*option);
    if (is_closed()) return;
    option.reset();
  }
  const tcp::Range range = arrival_.payload_range;
  DataReceiver& receiver = state_.receiver;
  const auto result = state_.fallback.has_fallen_back()
                          ? receiver.receive_plain(now_, subflow_, segment_, range, option)
                          : receiver.receive_mapped(now_, subflow_, segment_, range, option);
  if (receiver.has_conflict()) {
    ++state_.context.counters[Counter::kResetChecksumFailure];
    return connection_.fail(StreamFailure::kChecksumFailure);
  }
  if (!result) return connection_.reset_subflow(subflow_, result.error());
  if (segment_.has_flag(wire::kFin)) subflow_.flow.get_receiver().record_fin(range.end);
  if (subflow_.get_unmapped_size() > 0) handle_unmapped_data();
}

// Or a FIN. The fallback precedes their acknowledgement, on which the sender's rule relies.
void SegmentProcessor::handle_unmapped_data() {
  if (state_.fallback.can_start())
    connection_.fall_back(now_, subflow_, Counter::kFallbackUnmappedData);
  if (state_.fallback.has_fallen_back()) {
    state_.fallback.handle_unmapped_data(now_);
  } else if (subflow_.get_unmapped_size() > kMaxUnmappedSize) {
    connection_.reset_subflow(subflow_, {CloseCause::kStripsOptions, Counter::kResetUnmappedData,
                                         ResetReason::kMiddleboxInterference});
  }
}

// RFC 8684 section 3.3.1: its checksum is zero, unlike that of a mapping with an altered length.
void SegmentProcessor::handle_infinite_mapping(const wire::DssMapping& option) {
  const bool is_acceptable = !state_.fallback.has_joined() && option.checksum.value_or(0) == 0 &&
                             state_.receiver.is_contiguous(option) &&
                             subflow_.totals.reinjected_bytes == 0;
  if (!is_acceptable) {
    connection_.reset_subflow(
        subflow_, {CloseCause::kFailed, Counter::kResetInfiniteMapping, ResetReason::kMptcpError});
  } else if (state_.fallback.has_fallen_back()) {
    state_.fallback.handle_infinite_mapping();
  } else {
    connection_.fall_back(now_, subflow_, Counter::kFallbackInfiniteMapping);
  }
}

// For a segment without options. A peer may omit an unchanged DATA_ACK (RFC 8684 section 3.3.2),
// and a split segment may have its mapping in another part.
bool SegmentProcessor::is_option_missing() const {
  if (!segment_.payload.empty()) return arrival_.payload_range.end > subflow_.highest_mapped_offset;
  return !state_.fallback.is_confirmed() || subflow_.is_option_probe_sent ||
         state_.sender.expects_data_ack(subflow_);
}

void SegmentProcessor::track_liveness() {
  Liveness& liveness = subflow_.liveness;
  liveness.record_receipt(now_);
  if (!segment_.payload.empty()) liveness.record_data(now_);
  // A path that passes signals may still strip DSS.
  const bool is_only_signal = state_.fallback.can_start() && options_.has_signal() && !options_.dss;
  if (state_.fallback.has_fallen_back() || (has_multipath_option(options_) && !is_only_signal)) {
    subflow_.options_missing_time = kNever;
    subflow_.is_option_probe_sent = false;
  } else {
    if (segment_.payload.empty()) subflow_.has_plain_acks = true;
    // A proxy's ACK, or the first sign of a middlebox that strips options.
    if (is_option_missing()) {
      if (subflow_.options_missing_time == kNever) {
        subflow_.options_missing_time = now_;
        // The answer prevents a fallback for one lost option.
        if (state_.fallback.can_start()) liveness.request_probe();
      }
      if (liveness.is_silent()) return;
    }
  }
  if (!arrival_.is_answer) return;
  if (liveness.is_silent()) connection_.raise_event();
  liveness.record_answer(now_);
}

// A FIN ends only its subflow (RFC 8684 section 3.3.3), unless its sender has fallen back.
void SegmentProcessor::handle_fin() {
  if (state_.receiver.has_peer_finished()) return;
  if (state_.fallback.is_plain() || (state_.fallback.is_announcing() && !options_.dss)) {
    state_.receiver.handle_plain_fin();
  } else if (state_.fallback.has_joined()) {
    connection_.finish_subflow(subflow_);
  } else {
    // The peer may have fallen back, and would then take a FIN for the end of the stream.
    connection_.reset_subflow(subflow_, {CloseCause::kFailed, Counter::kSubflowFinsReceived});
  }
}

}  // namespace haul::mptcp
