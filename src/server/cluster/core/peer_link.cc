#include "server/cluster/core/peer_link.h"

#include <cmath>

namespace haul::cluster {
namespace {

constexpr Duration kAcknowledgementDelay = 30ms;
constexpr std::size_t kAcknowledgementBytes = 256 * kKibibyte;
constexpr Duration kMinPingInterval = 80ms;
constexpr Duration kMaxPingInterval = 400ms;
// After this much silence, messages are discarded instead of queued in the transport.
constexpr Duration kDiscardSilence = 5s;
constexpr Duration kDelayLifetime = 700ms;
// A link is slow for the second time after a bulk frame has taken the first.
constexpr Duration kSlowLinkDelay = 1500ms;
constexpr Duration kSlowLinkDuration = 3s;
// The spare window holds what the link has carried in about this time.
constexpr Duration kSpareWindowTime = 200ms;
constexpr double kMinSpareWindowSize = 128 * kKibibyte;
// A frame takes no further message beyond this size.
constexpr std::size_t kFrameSize = 120 * kKibibyte;
// In a large cluster most messages would have a frame of their own. The grid gives the delayed
// messages of all links one turn.
constexpr Duration kMaxMessageDelay = 48ms;
constexpr Duration kMessageDelayGrid = 16ms;
constexpr std::size_t kMaxDelayedFrameSize = 8 * kKibibyte;

// Exports read versions, servers exchange the trucks' reports, and subscriptions end.
bool is_background_message(const MessageBody& body) {
  if (const auto* write = std::get_if<WriteRequest>(&body)) return write->is_last;
  return std::holds_alternative<ListRequest>(body) || std::holds_alternative<ListReply>(body) ||
         std::holds_alternative<QueryRequest>(body) || std::holds_alternative<QueryReply>(body);
}

}  // namespace

void PeerLink::send_message(TimePoint now, Channel channel, PeerMessage message,
                            std::size_t chunk_bytes, bool is_busy) {
  if (incarnation_ == 0) return start_challenge(now);
  ChannelState& state = session_.channels[static_cast<std::size_t>(channel)];
  if (get_silence(now) >= kDiscardSilence) {
    ++state.sent_number;
    state.ping_time = std::min(state.ping_time, get_ping_time(now));
    return;
  }
  const std::size_t size = estimate_size(message.body);
  if (state.unsent_frames.empty() || state.unsent_frames.back().size + size > kFrameSize) {
    state.unsent_frames.emplace_back();
  }
  UnsentFrame& frame = state.unsent_frames.back();
  frame.size += size;
  const bool may_wait =
      is_busy && frame.size <= kMaxDelayedFrameSize && is_background_message(message.body);
  const TimePoint latest_time = now + kMaxMessageDelay;
  header_time_ =
      std::min(header_time_,
               may_wait ? latest_time - latest_time.time_since_epoch() % kMessageDelayGrid : now);
  frame.messages.push_back(std::move(message));
  frame.chunk_bytes += chunk_bytes;
  state.unacknowledged_bytes += chunk_bytes;
}

void PeerLink::send_ping(TimePoint now) {
  if (incarnation_ == 0) return start_challenge(now);
  session_.channels[0].ping_time = now;
}

void PeerLink::request_resend(TimePoint now) {
  ++session_.reset_count;
  send_ping(now);
}

void PeerLink::recheck_incarnation(TimePoint now) {
  is_rechecking_ = true;
  // The response to an earlier challenge may come from the earlier incarnation.
  challenge_ = 0;
  start_challenge(now);
}

void PeerLink::discard_unsent_messages() {
  for (ChannelState& state : session_.channels) {
    for (const UnsentFrame& frame : std::exchange(state.unsent_frames, {})) {
      state.unacknowledged_bytes -= frame.chunk_bytes;
    }
  }
}

void PeerLink::stop_pings() {
  for (ChannelState& state : session_.channels) state.ping_time = kNever;
  challenge_ = 0;
  challenge_time_ = kNever;
}

void PeerLink::start_challenge(TimePoint now) {
  if (challenge_ != 0) return;
  challenge_ = random_.draw_u64() | 1;
  challenge_time_ = now;
}

PeerLink::Reception PeerLink::receive_frame(TimePoint now, const PeerFrame& frame) {
  Reception reception;
  if (frame.incarnation == 0) {
    transfer_time_ = now;
    return reception;
  }
  reception.needs_resend = reception.has_lost_requests = handle_handshake(now, frame);
  if (frame.incarnation != incarnation_ || frame.recipient_incarnation != own_incarnation_) {
    return reception;
  }
  reception.is_authentic = true;
  if (frame.serial_number > session_.received_serial_number) {
    session_.received_serial_number = frame.serial_number;
    session_.condition = frame.condition;
    session_.condition_time = now;
  }
  handle_acknowledgements(now, frame);
  if (frame.reset_count > session_.received_reset_count) {
    session_.received_reset_count = frame.reset_count;
    reception.needs_resend = true;
  }
  if (frame.frame_number == 0) return reception;

  session_.unreported_bytes += estimate_size(frame);
  const bool is_urgent = session_.unreported_bytes >= kAcknowledgementBytes;
  header_time_ = std::min(header_time_, is_urgent ? now : now + kAcknowledgementDelay);
  ChannelState& state = session_.channels[static_cast<std::size_t>(frame.channel)];
  if (frame.frame_number <= state.received_number) return reception;
  if (frame.frame_number != std::exchange(state.received_number, frame.frame_number) + 1) {
    request_resend(now);
    reception.needs_resend = reception.has_lost_requests = true;
  }
  reception.is_deliverable = true;
  return reception;
}

bool PeerLink::handle_handshake(TimePoint now, const PeerFrame& frame) {
  if (frame.challenge != 0) {
    response_ = frame.challenge;
    header_time_ = now;
  }
  if (challenge_ == 0 || frame.response != challenge_) {
    if (frame.incarnation != incarnation_ || is_rechecking_) start_challenge(now);
    return false;
  }
  challenge_ = 0;
  challenge_time_ = kNever;
  is_rechecking_ = false;
  if (frame.incarnation == incarnation_) return false;
  previous_incarnation_ = std::exchange(incarnation_, frame.incarnation);
  session_ = {.condition = frame.condition,
              .condition_time = now,
              .received_serial_number = frame.serial_number};
  silence_start_ = kNever;
  send_ping(now);
  return true;
}

void PeerLink::handle_acknowledgements(TimePoint now, const PeerFrame& frame) {
  const std::array numbers{frame.received_control_number, frame.received_bulk_number};
  const std::uint64_t prior_bulk_bytes = get_unacknowledged_bytes(Channel::kBulk);
  bool has_advanced = false;
  bool is_waiting = false;
  for (std::size_t index = 0; index < kChannelCount; ++index) {
    ChannelState& state = session_.channels[index];
    const std::uint64_t number = std::min(numbers[index], state.sent_number);
    if (number > state.acknowledged_number) {
      has_advanced = true;
      state.acknowledged_number = number;
      if (state.timed_number != 0 && number >= state.timed_number) {
        state.timed_number = 0;
        state.delay = now - state.timing_start;
        state.delay_expiry_time = now + kDelayLifetime;
      }
      // A ping that is already due was asked for, and must carry the present header.
      if (state.ping_time > now) {
        state.ping_time = number < state.sent_number ? now + kMinPingInterval : kNever;
      }
    }
    for (; !state.sent_chunks.empty() && state.sent_chunks.front().frame_number <= number;
         state.sent_chunks.pop_front()) {
      state.unacknowledged_bytes -= state.sent_chunks.front().byte_count;
    }
    if (state.acknowledged_number < state.sent_number) {
      is_waiting = true;
      state.ping_time = std::min(state.ping_time, now + kMinPingInterval);
    }
  }
  if (has_advanced || !is_waiting) silence_start_ = is_waiting ? now : kNever;
  if (const auto byte_count = prior_bulk_bytes - get_unacknowledged_bytes(Channel::kBulk))
    record_bulk_acknowledgement(now, byte_count);
}

void PeerLink::record_bulk_acknowledgement(TimePoint now, std::uint64_t byte_count) {
  const ChannelState& state = session_.channels[static_cast<std::size_t>(Channel::kBulk)];
  const bool is_window_used =
      static_cast<double>(state.unacknowledged_bytes + byte_count) >= get_spare_window_size() / 2;
  if (is_slow(now) ? is_window_used : state.delay > kSlowLinkDelay && now < state.delay_expiry_time)
    session_.slow_end_time = now + kSlowLinkDuration;
  const Duration elapsed = now - std::exchange(session_.bulk_acknowledgement_time, now);
  session_.recent_bulk_bytes *= std::exp(-to_seconds(elapsed) / to_seconds(kSpareWindowTime));
  session_.recent_bulk_bytes += static_cast<double>(byte_count);
}

double PeerLink::get_spare_window_size() const {
  return std::max(session_.recent_bulk_bytes, kMinSpareWindowSize);
}

bool PeerLink::has_spare_window() const {
  return static_cast<double>(get_unacknowledged_bytes(Channel::kBulk)) < get_spare_window_size();
}

void PeerLink::send_frames(TimePoint now, const ServerCondition& condition,
                           const std::function<void(PeerFrame)>& sink, Duration lookahead) {
  if (header_time_ <= now + lookahead) header_time_ = now;
  if (now < get_next_deadline()) return;
  bool needs_header = now >= std::min(header_time_, challenge_time_);
  const std::uint64_t previous_serial_number = serial_number_;
  for (std::size_t index = 0; index < kChannelCount; ++index) {
    ChannelState& state = session_.channels[index];
    if (state.unsent_frames.empty() && now >= state.ping_time) state.unsent_frames.emplace_back();
    for (UnsentFrame& unsent : state.unsent_frames) {
      PeerFrame frame = make_frame(condition);
      frame.channel = static_cast<Channel>(index);
      frame.frame_number = ++state.sent_number;
      frame.messages = std::move(unsent.messages);
      if (state.timed_number == 0) {
        state.timed_number = state.sent_number;
        state.timing_start = now;
      }
      if (unsent.chunk_bytes > 0)
        state.sent_chunks.push_back({state.sent_number, unsent.chunk_bytes});
      sink(std::move(frame));
      silence_start_ = std::min(silence_start_, now);
      state.ping_time = get_ping_time(now);
      needs_header = false;
    }
    state.unsent_frames.clear();
  }
  if (needs_header) sink(make_frame(condition));
  if (serial_number_ == previous_serial_number) return;
  header_time_ = kNever;
  response_ = 0;
  session_.unreported_bytes = 0;
  if (challenge_ != 0) {
    silence_start_ = std::min(silence_start_, now);
    challenge_time_ = get_ping_time(now);
  }
}

PeerFrame PeerLink::make_frame(const ServerCondition& condition) {
  return {.incarnation = own_incarnation_,
          .recipient_incarnation = incarnation_,
          .challenge = challenge_,
          .response = response_,
          .serial_number = ++serial_number_,
          .received_control_number = session_.channels[0].received_number,
          .received_bulk_number = session_.channels[1].received_number,
          .reset_count = session_.reset_count,
          .condition = condition,
          .recipient_predecessor = previous_incarnation_};
}

std::optional<Duration> PeerLink::get_delay(TimePoint now) const {
  std::optional<Duration> delay;
  for (const ChannelState& state : session_.channels) {
    const bool is_timing = state.timed_number != 0;
    if (is_timing) delay = std::max(delay, std::optional(now - state.timing_start));
    if ((is_timing ? state.timing_start : now) < state.delay_expiry_time) {
      delay = std::max(delay, std::optional(state.delay));
    }
  }
  return delay;
}

TimePoint PeerLink::get_ping_time(TimePoint now) const {
  return now + std::clamp(get_silence(now) / 4, kMinPingInterval, kMaxPingInterval);
}

TimePoint PeerLink::get_next_deadline() const {
  return std::min({header_time_, challenge_time_, session_.channels[0].ping_time,
                   session_.channels[1].ping_time});
}

}  // namespace haul::cluster
