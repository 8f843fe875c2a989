#include "transport/tcp/flow.h"

namespace haul::tcp {
namespace {

constexpr Duration kChallengeAckInterval = 20ms;  // RFC 5961 section 7.
constexpr std::size_t kTimestampOptionSize = 10;

std::uint16_t get_max_payload_size(const Parameters& parameters, std::size_t data_option_size) {
  const std::size_t option_size =
      data_option_size + (parameters.peer.has_timestamps ? kTimestampOptionSize : 0);
  return parameters.get_mss() - (option_size + 3) / 4 * 4;
}

}  // namespace

Flow::Flow(TimePoint now, const Parameters& parameters, std::size_t data_option_size,
           InterfaceId interface_id, congestion::Group& congestion_group)
    : parameters_(parameters),
      recent_timestamp_(parameters.peer.timestamp),
      echo_timestamp_(parameters.peer.timestamp),
      window_scale_(parameters.get_local_window_scale()),
      sender_(now, parameters, get_max_payload_size(parameters, data_option_size),
              congestion_group.create_controller(
                  now, {.interface_id = interface_id,
                        .mss = get_max_payload_size(parameters, data_option_size),
                        .handshake_rtt = parameters.handshake_rtt})) {}

Arrival Flow::handle_segment(TimePoint now, const wire::Segment& segment) {
  const std::uint64_t next_offset = receiver_.get_next_offset();
  const std::int64_t distance =
      get_wrapped_distance(next_offset, segment.sequence - parameters_.peer.initial_sequence);
  const std::int64_t max_distance = parameters_.offer.receive_buffer_size + UINT16_MAX;
  if (segment.has_flag(wire::kRst)) {
    // A peer that resets in reply to an ACK uses that ACK's number, which may have been superseded.
    if (distance == 0 || next_offset + distance == last_sent_ack_offset_) return {Verdict::kReset};
    return distance > 0 && distance <= max_distance ? challenge(now) : Arrival{};
  }
  if (segment.has_flag(wire::kSyn)) return challenge(now);
  if (!segment.has_flag(wire::kAck)) return {};
  const std::uint64_t min_offset = segment.payload.empty() ? 0 : 1;
  if (std::abs(distance) > max_distance ||
      -distance > static_cast<std::int64_t>(next_offset - min_offset)) {
    return challenge(now);
  }

  const std::uint64_t acked_offset = sender_.get_acked_offset();
  const std::int64_t ack_distance =
      get_wrapped_distance(acked_offset, segment.ack - parameters_.offer.initial_sequence);
  if (ack_distance > static_cast<std::int64_t>(sender_.get_sent_offset() - acked_offset) ||
      -ack_distance >
          static_cast<std::int64_t>(std::min(sender_.get_max_window(), acked_offset - 1))) {
    return challenge(now);
  }

  const Range range{next_offset + distance, next_offset + distance + segment.payload.size()};
  const bool is_in_window = distance >= 0 || range.end > next_offset;
  std::optional<QueueDelay> queue_delay;
  if (const auto& timestamps = segment.options.timestamps) {
    const std::int64_t age = -get_wrapped_distance(recent_timestamp_, timestamps->value);
    // PAWS (RFC 7323 section 5), with a margin for reordering. A wrap takes far longer.
    constexpr std::int64_t kMaxAgeMilliseconds = 1000;
    if (age > kMaxAgeMilliseconds && range.size() > 0) return challenge(now);
    if (age <= 0 && range.begin <= last_sent_ack_offset_) {
      echo_timestamp_ = timestamps->value;
      if (is_in_window) recent_timestamp_ = timestamps->value;
    }
    queue_delay = queue_delay_.add_segment(now, timestamps->value, segment.payload.size());
  }
  const bool is_empty = range.size() == 0 && !segment.has_flag(wire::kFin);
  if (is_empty && distance < 0) receiver_.request_ack();

  const Ack ack{
      .offset = acked_offset + ack_distance,
      .window = std::uint64_t{segment.window} << parameters_.peer.window_scale.value_or(0),
      .sack_blocks = std::span(segment.options.sack_blocks).first(segment.options.sack_block_count),
      .echo_time = get_echo_time(now, parameters_.offer, segment),
      .is_pure = is_empty && distance >= 0,
      .has_signal = segment.options.has_signal() || segment.options.mp_capable};
  return {Verdict::kAccept, range,        ack.offset,
          ack.window,       is_in_window, sender_.handle_ack(now, ack),
          queue_delay};
}

bool Flow::affects_sender(const wire::Segment& segment) const {
  const Scoreboard& scoreboard = sender_.get_scoreboard();
  return !scoreboard.empty() &&
         (segment.payload.empty() || scoreboard.has_sendable() ||
          segment.options.sack_block_count > 0 ||
          get_wrapped_distance(sender_.get_acked_offset(),
                               segment.ack - parameters_.offer.initial_sequence) != 0);
}

void Flow::handle_packet_too_big(TimePoint now, const wire::PacketTooBig& message) {
  const std::uint64_t acked_offset = sender_.get_acked_offset();
  const std::int64_t distance =
      get_wrapped_distance(acked_offset, message.sequence - parameters_.offer.initial_sequence);
  sender_.handle_packet_too_big(now, acked_offset + distance, message.mtu);
}

Arrival Flow::challenge(TimePoint now) {
  if (now < next_challenge_time_) return {};
  next_challenge_time_ = now + kChallengeAckInterval;
  receiver_.request_ack();
  return {Verdict::kChallenged};
}

wire::Segment Flow::make_header() const {
  return {.source = parameters_.offer.local,
          .destination = parameters_.offer.remote,
          .sequence = static_cast<std::uint32_t>(parameters_.offer.initial_sequence +
                                                 sender_.get_sent_offset()),
          .ack = static_cast<std::uint32_t>(parameters_.peer.initial_sequence +
                                            receiver_.get_next_offset()),
          .flags = wire::kAck};
}

wire::Segment Flow::make_ack(TimePoint now, std::uint64_t window) const {
  wire::Segment segment = make_header();
  segment.window = std::min<std::uint64_t>(window >> window_scale_, UINT16_MAX);
  if (parameters_.peer.has_timestamps) {
    segment.options.timestamps = {get_timestamp(now, parameters_.offer), echo_timestamp_};
  }
  return segment;
}

void Flow::attach_data(wire::Segment& segment, const SentSegment& data) const {
  segment.sequence = parameters_.offer.initial_sequence + data.offset;
  segment.payload = data.payload.view;
  segment.payload_sum = data.payload_sum;
  if (data.payload.size() == 0) segment.flags |= wire::kFin;
  if (data.ack_request == AckRequest::kImmediate) segment.flags |= wire::kPsh;
  if (data.ack_request == AckRequest::kDeferred ||
      (data.ack_request == AckRequest::kImmediate && sender_.is_deferring_acks())) {
    segment.urgent_pointer = wire::kDeferredAckMark;
  }
}

void Flow::convert_to_probe(wire::Segment& segment) const {
  segment.sequence = parameters_.offer.initial_sequence + sender_.get_acked_offset() - 1;
}

void Flow::finish_segment(wire::Segment& segment) {
  if (!parameters_.peer.has_sack) {
    receiver_.discard_sack_blocks();
  } else if (segment.payload.empty()) {
    receiver_.add_sack_blocks(segment.options, parameters_.peer.initial_sequence);
  }
  receiver_.handle_ack_sent();
  if (!parameters_.peer.has_sack && segment.payload.empty()) receiver_.schedule_duplicate_acks();
  last_sent_ack_offset_ = receiver_.get_next_offset();
}

wire::Segment Flow::make_reset() const {
  wire::Segment segment = make_header();
  segment.flags |= wire::kRst;
  return segment;
}

}  // namespace haul::tcp
