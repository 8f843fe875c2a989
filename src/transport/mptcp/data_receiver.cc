#include "transport/mptcp/data_receiver.h"

#include "transport/mptcp/fallback.h"
#include "transport/wire/checksum.h"

namespace haul::mptcp {
namespace {

// A subflow that defers ACKs has a steady flow of data, and the next segment carries this ACK.
constexpr Duration kReplyAckDelay = 80ms;
// The same for any other subflow to a busy peer, within that peer's allowance for delayed ACKs.
constexpr Duration kBusyReplyAckDelay = 30ms;
constexpr std::uint64_t kMaxReplySize = 512;  // A larger segment may belong to a transfer.
constexpr std::uint32_t kMinLossSampleSize = 8 * kKibibyte;

tl::unexpected<SubflowReset> make_protocol_error(Counter counter) {
  return make_unexpected(
      SubflowReset{CloseCause::kFailed, counter, wire::ResetReason::kMptcpError});
}

bool can_accept(const tcp::Receiver& receiver, tcp::Range range) {
  return receiver.can_record(range) && !receiver.has_fin();
}

}  // namespace

DataReceiver::DataReceiver(Context& context, const StreamConfig& config, const Key& remote_key)
    : context_(context),
      config_(config),
      remote_key_(remote_key),
      buffer_(config.receive_buffer_size, context.memory) {}

DataReceiver::Result DataReceiver::receive_mapped(TimePoint now, Subflow& subflow,
                                                  const wire::Segment& segment, tcp::Range range,
                                                  const std::optional<wire::DssMapping>& option) {
  const auto result = read_mapping(subflow, range, option);
  HAUL_TRY(result);
  if (range.size() == 0) return {};
  const std::optional<Mapping>& mapping = *result;
  const Acceptance is_accepted = accept_payload(subflow, segment, range, mapping);
  HAUL_TRY(is_accepted);
  acknowledge_payload(now, subflow, segment, range, *is_accepted);

  if (!*is_accepted || !subflow.assembler) return {};
  if (mapping && mapping->subflow_range.begin <= subflow.flow.get_receiver().get_next_offset()) {
    subflow.assembler->discard_below(mapping->subflow_range.begin);
  }
  if (subflow.assembler->empty()) subflow.assembler.reset();
  return {};
}

DataReceiver::Result DataReceiver::receive_plain(TimePoint now, Subflow& subflow,
                                                 const wire::Segment& segment, tcp::Range range,
                                                 const std::optional<wire::DssMapping>& option) {
  const auto result = read_mapping(subflow, range, option);
  HAUL_TRY(result);
  if (const std::optional<Mapping>& mapping = *result) {
    if (!is_contiguous(*option)) return make_protocol_error(Counter::kResetConflictingMapping);
    if (mapping->subflow_range == range) {
      HAUL_TRY(verify_mapping(subflow, *mapping, segment.payload_sum));
    }
  }
  if (range.size() == 0) return {};
  const tcp::Receiver& receiver = subflow.flow.get_receiver();
  const bool is_accepted =
      receiver.has_received(range) ||
      (can_accept(receiver, range) && store_data(to_fallback_offset(range.begin), segment.payload));
  acknowledge_payload(now, subflow, segment, range, is_accepted);
  return {};
}

bool DataReceiver::is_contiguous(const wire::DssMapping& option) const {
  const std::uint64_t expected =
      remote_key_.get_data_sequence(to_fallback_offset(option.subflow_sequence));
  return tcp::get_wrapped_distance(expected, option.data_sequence.value) == 0;
}

bool DataReceiver::deliver_unmapped_data(Subflow& subflow) {
  if (const auto assembler = std::move(subflow.assembler)) {
    for (const auto& [subflow_offset, data] : assembler->get_pieces()) {
      const DataOffset offset = to_fallback_offset(subflow_offset);
      if (!is_in_window(offset, data.size())) return false;
      insert_data(offset, data);
    }
  }
  const tcp::Receiver& receiver = subflow.flow.get_receiver();
  return get_received_offset() + (receiver.has_fin() ? 1 : 0) ==
         to_fallback_offset(receiver.get_next_offset());
}

void DataReceiver::handle_plain_fin() {
  if (fin_offset_) return;
  fin_offset_ = get_received_offset();
  has_event_ = true;
}

wire::WireDataSequence DataReceiver::get_data_ack() const {
  return remote_key_.encode_offset(get_received_offset() + (has_peer_finished() ? 1 : 0),
                                   peer_uses_64_bit_sequence_);
}

Expected<std::optional<Mapping>, SubflowReset> DataReceiver::read_mapping(
    Subflow& subflow, tcp::Range range, const std::optional<wire::DssMapping>& option) {
  if (!option) return std::nullopt;
  HAUL_CHECK(option->data_level_length > 0);
  if (!option->checksum) return make_protocol_error(Counter::kResetChecksumNegotiation);
  peer_uses_64_bit_sequence_ = option->data_sequence.is_64_bit;

  const std::uint64_t begin =
      range.begin + tcp::get_wrapped_distance(range.begin, option->subflow_sequence);
  const std::uint64_t size = option->data_level_length - (option->has_data_fin ? 1 : 0);
  const Mapping mapping{
      .subflow_range = size == 0 ? tcp::Range{} : tcp::Range{begin, begin + size},
      .data_offset = remote_key_.decode_offset(option->data_sequence, get_received_offset()),
      .checksum = *option->checksum,
      .has_data_fin = option->has_data_fin};
  if (size == 0) HAUL_TRY(verify_mapping(subflow, mapping, 0));
  if (begin == 0 || !mapping.subflow_range.overlaps(range)) return std::nullopt;
  subflow.highest_mapped_offset =
      std::max(subflow.highest_mapped_offset, mapping.subflow_range.end);
  return mapping;
}

// A failure never leads to fallback, which would deliver the rewritten bytes.
DataReceiver::Result DataReceiver::verify_mapping(Subflow& subflow, const Mapping& mapping,
                                                  std::uint16_t payload_sum, bool may_end_stream) {
  if (!mapping.matches_checksum(remote_key_, payload_sum)) {
    return make_unexpected(SubflowReset{CloseCause::kRewrites, Counter::kResetChecksumFailure,
                                        wire::ResetReason::kMiddleboxInterference,
                                        remote_key_.get_data_sequence(mapping.data_offset)});
  }
  if (!mapping.has_data_fin || !may_end_stream) return {};
  subflow.flow.get_receiver().request_ack();
  const DataOffset offset = mapping.data_offset + mapping.subflow_range.size();
  if (!fin_offset_ && offset >= get_received_offset() && is_in_window(offset, 0)) {
    fin_offset_ = offset;
    has_event_ = true;
  }
  return {};
}

DataReceiver::Acceptance DataReceiver::accept_payload(Subflow& subflow,
                                                      const wire::Segment& segment,
                                                      tcp::Range range,
                                                      const std::optional<Mapping>& mapping) {
  const tcp::Receiver& receiver = subflow.flow.get_receiver();
  // The usual case needs no reassembly, even if the segment is out of order on its subflow.
  const bool is_whole_mapping = mapping && mapping->subflow_range == range;
  if (receiver.has_received(range)) {
    // Linux adds a DATA_FIN to a retransmission of its last mapping.
    if (is_whole_mapping && mapping->has_data_fin) {
      HAUL_TRY(verify_mapping(subflow, *mapping, segment.payload_sum));
    }
    if (mapping && subflow.assembler) HAUL_TRY(assemble_payload(subflow, {}, range, mapping));
    return true;
  }
  if (!can_accept(receiver, range)) return false;
  if (is_whole_mapping && !subflow.assembler) {
    HAUL_TRY(verify_mapping(subflow, *mapping, segment.payload_sum));
    return store_data(mapping->data_offset, segment.payload);
  }
  const bool is_in_order = range.begin <= receiver.get_next_offset();
  const std::size_t held_size = subflow.assembler ? subflow.assembler->get_charged_size() : 0;
  if (!buffer_.has_memory(is_in_order) ||
      (!is_in_order && held_size > 2 * config_.receive_buffer_size)) {
    ++context_.counters[Counter::kSegmentsDroppedForMemory];
    return false;
  }
  HAUL_TRY(assemble_payload(subflow, segment.payload, range, mapping));
  return true;
}

// `payload` is empty for a duplicate, of which only the mapping can be new.
DataReceiver::Result DataReceiver::assemble_payload(Subflow& subflow, Bytes payload,
                                                    tcp::Range range,
                                                    const std::optional<Mapping>& mapping) {
  if (!subflow.assembler) subflow.assembler = std::make_unique<MappingAssembler>(context_.memory);
  MappingAssembler& assembler = *subflow.assembler;
  const tcp::Receiver& receiver = subflow.flow.get_receiver();
  if (mapping && !assembler.add_mapping(*mapping)) {
    return make_protocol_error(Counter::kResetConflictingMapping);
  }
  for (auto gap = receiver.find_gap(range); gap; gap = receiver.find_gap({gap->end, range.end})) {
    assembler.add_data(gap->begin, payload.subspan(gap->begin - range.begin, gap->size()));
  }
  while (const auto complete = assembler.take_complete_mapping(range)) {
    // The checksum does not cover the DATA_FIN flag. Setting it takes the last byte out of the
    // mapping, which leaves the checksum intact if that byte is zero.
    const bool may_end_stream = !assembler.holds_byte(complete->mapping.subflow_range.end);
    HAUL_TRY(verify_mapping(subflow, complete->mapping, wire::compute_sum(complete->data),
                            may_end_stream));
    if (is_in_window(complete->mapping.data_offset, complete->data.size())) {
      insert_data(complete->mapping.data_offset, complete->data);
    }
  }
  return {};
}

void DataReceiver::acknowledge_payload(TimePoint now, Subflow& subflow,
                                       const wire::Segment& segment, tcp::Range range,
                                       bool is_accepted) {
  tcp::Receiver& receiver = subflow.flow.get_receiver();
  if (!is_accepted) return receiver.request_ack();
  if (!receiver.has_received(range)) subflow.totals.received_bytes += range.size();
  sample_loss(now, receiver, range);
  const bool is_pushed = segment.has_flag(wire::kPsh);
  const bool is_marked = segment.urgent_pointer == wire::kDeferredAckMark;
  if (is_marked && !is_pushed) {
    receiver.record_deferred_segment(now, range, now + wire::kMaxAckDeferral);
  } else if (subflow.get_sender().is_deferring_acks()) {
    receiver.record_deferred_segment(now, range, now + kReplyAckDelay);
  } else if (subflow.get_sender().may_defer_acks() && is_pushed && range.size() <= kMaxReplySize) {
    receiver.record_deferred_segment(now, range, now + kBusyReplyAckDelay);
  } else {
    receiver.record_segment(now, range, is_pushed, context_.load.get_ack_policy());
    if (!is_marked) return;
    has_event_ = subflow.has_ack_request = true;
    ack_request_time_ = now;
  }
}

void DataReceiver::sample_loss(TimePoint now, const tcp::Receiver& receiver, tcp::Range range) {
  context_.load.record_payload(range.size());
  const std::uint64_t highest_offset = receiver.get_highest_offset();
  if (range.end <= highest_offset) return;
  advanced_bytes_ += range.end - highest_offset;
  skipped_bytes_ += range.begin - std::min(range.begin, highest_offset);
  if (now < next_sample_time_ || advanced_bytes_ < kMinLossSampleSize) return;
  next_sample_time_ = now + LoadController::kInterval;
  context_.load.record_loss(static_cast<double>(std::exchange(skipped_bytes_, 0)) /
                            std::exchange(advanced_bytes_, 0));
}

bool DataReceiver::store_data(DataOffset offset, Bytes data) {
  // Linux's zero-window probe maps a byte below the stream, which appears here as offset -1.
  if (static_cast<std::int64_t>(offset + data.size() - get_received_offset()) <= 0) return true;
  if (!is_in_window(offset, data.size())) return false;
  if (!buffer_.has_memory(offset <= get_received_offset())) {
    ++context_.counters[Counter::kSegmentsDroppedForMemory];
    return false;
  }
  insert_data(offset, data);
  return true;
}

void DataReceiver::insert_data(DataOffset offset, Bytes data) {
  if (fin_offset_) {
    data = data.first(
        std::min<std::uint64_t>(data.size(), *fin_offset_ - std::min(offset, *fin_offset_)));
  }
  has_conflict_ |= !is_authenticated_ && buffer_.has_different_copy(offset.value, data);
  if (has_conflict_) return;
  const std::size_t prior_size = buffer_.get_readable_size();
  buffer_.insert(offset.value, data);
  const std::size_t size = buffer_.get_readable_size();
  if (size > prior_size && (size >= read_threshold_ || fin_offset_ || prior_size == 0)) {
    has_event_ = true;
  }
}

}  // namespace haul::mptcp
