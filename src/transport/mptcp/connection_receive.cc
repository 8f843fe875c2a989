// Payload and mappings. No byte reaches the receive buffer before its whole mapping is verified.
#include "transport/mptcp/connection.h"
#include "transport/wire/checksum.h"

namespace haul::mptcp {
namespace {

// More unmapped bytes than the longest mapping can cover mean that options are being stripped.
constexpr std::uint64_t kMaxUnmappedSize = UINT16_MAX;

}  // namespace

void Connection::receive_segment(TimePoint now, Subflow& subflow, const wire::Segment& segment,
                                 tcp::Range range) {
  std::optional<Mapping> mapping;
  if (!has_fallen_back()) mapping = read_mapping(subflow, segment, range);
  if (range.size() == 0 || subflow.state == SubflowState::kClosed) return;

  // Once this host has sent a DATA_ACK, the peer may reinject, so a listener never falls back
  // without an infinite mapping. An opener sends its first DATA_ACK only after receiving one.
  if (!has_fallen_back() && !is_confirmed() && !has_sent_data_ack_ && !segment.options.dss &&
      subflow.highest_mapped_offset == 1 && !mapping && range.begin == 1) {
    fall_back(Counter::kFallbackUnmappedData);
    if (subflow.state == SubflowState::kClosed) return;
  }

  tcp::Receiver& receiver = subflow.flow.get_receiver();
  if (!receiver.has_received(range)) {
    const bool is_accepted =
        receiver.can_record(range) && !receiver.has_fin() &&
        (has_fallen_back() ? store_data(subflow, range.begin - 1, segment.payload)
                           : receive_mapped_payload(subflow, segment, range, mapping));
    if (!is_accepted) {
      receiver.request_ack();
      return;
    }
    subflow.totals.received_bytes += range.size();
  } else if (mapping && subflow.assembler && !assemble_payload(subflow, {}, range, mapping)) {
    return;
  }
  receiver.record_segment(now, range, segment.has_flag(wire::kPsh), context_.ack_policy);
  if (now - subflow.liveness.get_last_receive_time() > context_.ack_policy.idle_threshold) {
    receiver.request_ack();
  }

  if (!subflow.assembler) return;
  if (mapping && mapping->subflow_range.begin <= receiver.get_next_offset()) {
    subflow.assembler->discard_below(mapping->subflow_range.begin);
  }
  if (subflow.assembler->empty()) {
    subflow.assembler.reset();
  } else if (receiver.get_next_offset() > subflow.highest_mapped_offset + kMaxUnmappedSize) {
    reset_subflow(subflow, CloseCause::kStripsOptions, Counter::kResetUnmappedData,
                  wire::ResetReason::kMiddleboxInterference);
  }
}

// Acts on a DATA_FIN or an infinite mapping, and returns an ordinary mapping that overlaps `range`.
std::optional<Mapping> Connection::read_mapping(Subflow& subflow, const wire::Segment& segment,
                                                tcp::Range range) {
  const wire::Options& options = segment.options;
  wire::DssMapping option;
  if (options.dss && options.dss->mapping) {
    option = *options.dss->mapping;
    peer_uses_64_bit_sequence_ = option.data_sequence.is_64_bit;
  } else if (options.mp_capable && options.mp_capable->data_level_length && !is_opener()) {
    option = {.data_sequence = {remote_key_.first_data_sequence, true},
              .subflow_sequence = 1,
              .data_level_length = *options.mp_capable->data_level_length,
              .checksum = options.mp_capable->checksum};
  } else {
    return std::nullopt;
  }

  const std::uint64_t reference =
      remote_key_.first_data_sequence + receive_buffer_.get_received_offset();
  const std::uint64_t data_sequence =
      option.data_sequence.is_64_bit
          ? option.data_sequence.value
          : reference + tcp::get_wrapped_distance(reference, option.data_sequence.value);
  const std::uint64_t begin =
      range.begin + tcp::get_wrapped_distance(range.begin, option.subflow_sequence);
  if (option.data_level_length == 0) {
    handle_infinite_mapping(subflow, data_sequence, begin);
    return std::nullopt;
  }
  if (!option.checksum) {
    reset_subflow(subflow, CloseCause::kFailed, Counter::kResetChecksumNegotiation,
                  wire::ResetReason::kMptcpError);
    return std::nullopt;
  }
  const std::uint64_t size = option.data_level_length - (option.has_data_fin ? 1 : 0);
  const Mapping mapping{.subflow_range = size == 0 ? tcp::Range{} : tcp::Range{begin, begin + size},
                        .data_sequence = data_sequence,
                        .checksum = *option.checksum,
                        .has_data_fin = option.has_data_fin};
  if (size == 0) {
    if (verify_checksum(subflow, mapping, 0)) handle_data_fin(subflow, data_sequence);
    return std::nullopt;
  }
  // Linux adds a DATA_FIN to a repetition of its last mapping, whose bytes may be gone.
  if (mapping.has_data_fin) handle_data_fin(subflow, data_sequence + size);
  if (begin == 0 || !mapping.subflow_range.overlaps(range)) return std::nullopt;
  subflow.highest_mapped_offset =
      std::max(subflow.highest_mapped_offset, mapping.subflow_range.end);
  return mapping;
}

void Connection::handle_infinite_mapping(Subflow& subflow, std::uint64_t data_sequence,
                                         std::uint64_t subflow_offset) {
  const bool is_contiguous =
      data_sequence - remote_key_.first_data_sequence == subflow_offset - 1 &&
      subflow.get_sender().get_enqueued_offset() - 1 == sender_.get_sent_offset();
  if (!has_joined_ && is_contiguous) {
    fall_back(Counter::kFallbackInfiniteMapping);
  } else {
    reset_subflow(subflow, CloseCause::kFailed, Counter::kResetInfiniteMapping,
                  wire::ResetReason::kMptcpError);
  }
}

void Connection::handle_data_fin(Subflow& subflow, std::uint64_t data_sequence) {
  subflow.flow.get_receiver().request_ack();
  const std::uint64_t offset = data_sequence - remote_key_.first_data_sequence;
  if (peer_fin_offset_ || offset < receive_buffer_.get_received_offset() ||
      !receive_buffer_.is_in_window({offset, offset})) {
    return;
  }
  peer_fin_offset_ = offset;
  raise_event();
}

bool Connection::receive_mapped_payload(Subflow& subflow, const wire::Segment& segment,
                                        tcp::Range range, const std::optional<Mapping>& mapping) {
  // The usual case needs no reassembly, even if the segment is out of order on its subflow.
  if (mapping && mapping->subflow_range == range && !subflow.assembler) {
    return verify_checksum(subflow, *mapping, segment.payload_sum) &&
           store_data(subflow, mapping->data_sequence - remote_key_.first_data_sequence,
                      segment.payload);
  }
  const bool is_in_order = range.begin <= subflow.flow.get_receiver().get_next_offset();
  const std::size_t held_size = subflow.assembler ? subflow.assembler->get_charged_size() : 0;
  if (!receive_buffer_.has_memory(is_in_order) ||
      (!is_in_order && held_size > 2 * config_.receive_buffer_size)) {
    ++context_.counters[Counter::kSegmentsDroppedForMemory];
    return false;
  }
  return assemble_payload(subflow, segment.payload, range, mapping);
}

// `payload` is empty for a duplicate, of which only the mapping can be new.
bool Connection::assemble_payload(Subflow& subflow, Bytes payload, tcp::Range range,
                                  const std::optional<Mapping>& mapping) {
  if (!subflow.assembler) subflow.assembler = std::make_unique<MappingAssembler>(context_.memory);
  MappingAssembler& assembler = *subflow.assembler;
  const tcp::Receiver& receiver = subflow.flow.get_receiver();
  if (mapping && !assembler.add_mapping(*mapping)) {
    reset_subflow(subflow, CloseCause::kFailed, Counter::kResetConflictingMapping,
                  wire::ResetReason::kMptcpError);
    return false;
  }
  for (auto gap = receiver.find_gap(range); gap; gap = receiver.find_gap({gap->end, range.end})) {
    assembler.add_data(gap->begin, payload.subspan(gap->begin - range.begin, gap->size()));
  }
  while (const auto complete = assembler.take_complete_mapping(range)) {
    if (!verify_checksum(subflow, complete->mapping, wire::compute_sum(complete->data)))
      return false;
    const std::uint64_t offset = complete->mapping.data_sequence - remote_key_.first_data_sequence;
    if (receive_buffer_.is_in_window({offset, offset + complete->data.size()})) {
      insert_data(subflow, offset, complete->data);
    }
  }
  return true;
}

// A failure never leads to fallback, which would deliver the rewritten bytes.
bool Connection::verify_checksum(Subflow& subflow, const Mapping& mapping,
                                 std::uint16_t payload_sum) {
  if (mapping.matches_checksum(payload_sum)) return true;
  reset_subflow(subflow, CloseCause::kRewrites, Counter::kResetChecksumFailure,
                wire::ResetReason::kMiddleboxInterference, mapping.data_sequence);
  return false;
}

bool Connection::store_data(const Subflow& subflow, std::uint64_t offset, Bytes data) {
  const std::uint64_t received_offset = receive_buffer_.get_received_offset();
  // Linux's zero-window probe maps a byte below the stream, which appears here as offset -1.
  if (static_cast<std::int64_t>(offset + data.size() - received_offset) <= 0) return true;
  if (!receive_buffer_.is_in_window({offset, offset + data.size()})) return false;
  if (!receive_buffer_.has_memory(offset <= received_offset)) {
    ++context_.counters[Counter::kSegmentsDroppedForMemory];
    return false;
  }
  insert_data(subflow, offset, data);
  return true;
}

void Connection::insert_data(const Subflow& subflow, std::uint64_t offset, Bytes data) {
  if (peer_fin_offset_) {
    data = data.first(std::min<std::uint64_t>(
        data.size(), *peer_fin_offset_ - std::min(offset, *peer_fin_offset_)));
  }
  const std::uint64_t received_offset = receive_buffer_.get_received_offset();
  receive_buffer_.insert(offset, data);
  if (config_.history_size > 0) {
    receive_history_.record_range({offset, offset + data.size()},
                                  subflow.identity.route.interface_id);
  }
  if (receive_buffer_.get_received_offset() == received_offset) return;
  if (get_readable_size() >= read_threshold_ || peer_fin_offset_ ||
      received_offset == receive_buffer_.get_read_offset()) {
    raise_event();
  }
}

}  // namespace haul::mptcp
