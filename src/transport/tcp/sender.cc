// The transmitting half of Sender, with its timers. sender_ack.cc processes acknowledgements.
#include "transport/tcp/sender.h"

namespace haul::tcp {
namespace {

// Timers are rounded up to a tick and may be late, so the pacer keeps this many unused ticks.
constexpr int kPacingCreditTickCount = 2;
// While only the pacer holds data back, it makes up for a turn that is this late.
constexpr Duration kLateTurnCredit = 10ms;
// Covers the delayed ACK of Linux, whose minimum is 40 ms.
constexpr Duration kDelayedAckAllowance = 50ms;
// A path that returns must be found soon, so the backoff of RFC 6298 section 5.5 stops here.
constexpr Duration kMaxBackoff = 1s;
// The ACKs have paused if none came for this long, beyond the time of this many segments.
constexpr Duration kOutageMargin = 30ms;
constexpr double kOutageSegmentCount = 3;
// The first segment of a multipath connection has this many more option bytes than later ones.
constexpr std::size_t kSplitMargin = 4;
// The pause before a blocking segment, in its transmission times at the bottleneck, after which a
// full queue has room for it.
constexpr double kBlockingPauseFactor = 1.25;
// Up to this RTT, a further loss costs less than the pauses.
constexpr Duration kMaxUnpausedRtt = 100ms;

}  // namespace

Sender::Sender(TimePoint now, const Parameters& parameters, std::uint16_t max_payload_size,
               std::unique_ptr<congestion::Controller> controller)
    : controller_(std::move(controller)),
      rtt_(parameters.handshake_rtt),
      header_size_(wire::get_base_header_size(parameters.offer.local.ip.is_v4()) +
                   parameters.get_mss() - max_payload_size),
      mtu_prober_(MtuProber::kBaseMtu - header_size_, max_payload_size),
      window_end_(1 + parameters.peer.window),
      max_window_(parameters.peer.window),
      pacing_credit_(kPacingCreditTickCount * parameters.timer_resolution),
      next_send_time_(now - pacing_credit_),
      reorder_window_growth_time_(now),
      initial_sequence_(parameters.offer.initial_sequence),
      has_sack_(parameters.peer.has_sack) {}

void Sender::enqueue_segment(SharedBytes payload, std::uint16_t payload_sum,
                             const MappingLabel& label) {
  if (payload.size() > get_mss()) mtu_prober_.handle_probe_enqueued();
  SentSegment segment{.offset = enqueued_offset_,
                      .payload = std::move(payload),
                      .label = label,
                      .payload_sum = payload_sum};
  enqueued_offset_ += segment.get_size();
  if (label.is_copy) copy_end_offset_ = enqueued_offset_;
  scoreboard_.append(std::move(segment));
}

void Sender::enqueue_fin() {
  if (!std::exchange(is_fin_enqueued_, true)) enqueue_segment({}, 0, {});
}

void Sender::discard_obsolete_copies(TimePoint now, DataOffset data_ack) {
  while (enqueued_offset_ > sent_offset_) {
    const SentSegment& segment = scoreboard_[scoreboard_.size() - 1];
    const bool is_mapping_unsent = segment.offset - segment.label.offset_in_mapping >= sent_offset_;
    if (!segment.label.is_copy || !is_mapping_unsent || segment.label.get_range().end > data_ack)
      return;
    if (segment.get_size() > get_mss()) mtu_prober_.handle_probe_discarded(now);
    enqueued_offset_ = segment.offset;
    copy_end_offset_ = std::min(copy_end_offset_, enqueued_offset_);
    scoreboard_.pop_back();
  }
}

const SentSegment* Sender::poll_segment(TimePoint now) {
  const bool is_probe = std::exchange(is_probe_due_, false);
  if (!scoreboard_.has_sendable()) return nullptr;
  if (!is_probe && get_send_time() > now) return nullptr;

  last_send_time_ = now;
  SentSegment& segment = select_segment(now);
  const std::uint64_t bytes_in_flight = get_bytes_in_flight();
  if (bytes_in_flight == 0) delivery_.delivery_time = delivery_.delivered_send_time = now;
  segment.snapshot = delivery_;
  segment.is_application_limited = application_limited_until_ != 0;
  controller_->handle_send(now, segment.get_size(), bytes_in_flight);
  const TimePoint prior_request_time = get_ack_request_time();
  scoreboard_.mark_sent(segment, now);
  select_ack_request(now, segment);
  if (get_ack_request_time() != prior_request_time) restart_timer(now);
  retransmission_credit_ -= std::min<std::uint64_t>(retransmission_credit_, segment.get_size());
  outage_allowance_ -= std::min<std::uint64_t>(outage_allowance_, segment.get_size());
  sent_offset_ = std::max(sent_offset_, segment.get_range().end);
  if (!is_probe && !mtu_prober_.needs_successor(segment.get_size())) {
    const double rate = get_pacing_rate();
    next_send_time_ = std::max(next_send_time_, now - compute_pacing_credit(rate)) +
                      std::min<Duration>(from_seconds(segment.get_size() / rate), 1s);
    is_pacing_limited_ = has_window_space();
    if (timeout_deadline_ == kNever || bytes_in_flight == 0) restart_timer(now);
  }
  return &segment;
}

double Sender::get_pacing_rate() const {
  return has_outage_allowance() ? controller_->get_bandwidth_estimate()
                                : controller_->get_pacing_rate();
}

Duration Sender::compute_pacing_credit(double rate) const {
  if (!is_pacing_limited_) return pacing_credit_;
  return std::max(pacing_credit_, from_seconds(std::min(controller_->get_max_burst_size() / rate,
                                                        to_seconds(kLateTurnCredit))));
}

std::uint64_t Sender::compute_burst_size(TimePoint now) const {
  const double rate = get_pacing_rate();
  const Duration credit = std::clamp(now - next_send_time_, {}, compute_pacing_credit(rate));
  const std::uint64_t window = controller_->get_window();
  return std::min(static_cast<std::uint64_t>(rate * to_seconds(credit)),
                  window - std::min(window, get_bytes_in_flight()));
}

std::optional<std::size_t> Sender::find_blocking_segment() const {
  if (is_timed_out() || !scoreboard_.has_sendable()) return std::nullopt;
  const std::size_t sent_count = scoreboard_.get_sent_count();
  std::size_t first_lost_index = sent_count;
  for (std::size_t index = scoreboard_.has_lost() ? 0 : sent_count; index < scoreboard_.size();
       ++index) {
    const SentSegment& segment = scoreboard_[index];
    if (segment.offset >= copy_end_offset_ &&
        (index >= sent_count || segment.label.data_offset >= blocking_range_.end)) {
      break;
    }
    const bool is_lost = segment.state == SegmentState::kLost;
    if (is_lost) first_lost_index = std::min(first_lost_index, index);
    if ((is_lost || (index >= sent_count && segment.label.is_copy)) &&
        segment.label.get_range().overlaps(blocking_range_)) {
      // A firewall may drop whatever follows a hole, so a segment overtakes others only once,
      // and only if a SACK shows that data passes the hole.
      return segment.is_retransmitted || sacked_.empty() ? first_lost_index
                                                         : std::min(index, sent_count);
    }
  }
  return std::nullopt;
}

TimePoint Sender::get_send_time() const {
  const std::optional<std::size_t> index = find_blocking_segment();
  // On a collapsed link, a segment beyond the window would only overflow the queue.
  if (!index || controller_->get_segment_time() > 0s)
    return has_window_space() ? next_send_time_ : kNever;
  // The pause doubles with each loss of the segment, since the estimate lags behind a collapse.
  const int loss_count = std::min<int>(scoreboard_[*index].retransmission_count, 2);
  const Duration pause = from_seconds(kBlockingPauseFactor * (1 << loss_count) * get_mss() /
                                      controller_->get_bandwidth_estimate());
  return std::max(next_send_time_,
                  last_send_time_ + std::min(pause, (rtt_.get_minimum() - kMaxUnpausedRtt) / 8));
}

SentSegment& Sender::select_segment(TimePoint now) {
  const auto get_next_segment = [this]() -> SentSegment& {
    const std::optional<std::size_t> index = find_blocking_segment();
    return index ? scoreboard_[*index] : scoreboard_.get_next_sendable();
  };
  SentSegment& segment = get_next_segment();
  bool must_split = false;
  if (merge_detector_.is_merging()) {
    merge_detector_ = {};
    must_split = mtu_prober_.handle_merging(now);
  } else if (segment.state == SegmentState::kLost && segment.get_size() > get_mss()) {
    mtu_prober_.handle_probe_loss(now, segment.get_size());
    must_split = true;
  } else if (&segment == &scoreboard_[0] && std::exchange(has_answer_since_head_sent_, false) &&
             segment.state == SegmentState::kLost) {
    must_split = mtu_prober_.handle_answered_loss(now, segment.get_size());
  }
  if (!must_split) return segment;
  merge_detector_ = {};
  scoreboard_.split_segments(get_mss() - kSplitMargin);
  return get_next_segment();
}

void Sender::handle_packet_too_big(TimePoint now, std::uint64_t offset, std::uint32_t mtu) {
  const auto is_too_big = [&](const SentSegment& segment) {
    return segment.state == SegmentState::kInFlight && header_size_ + segment.get_size() > mtu;
  };
  // RFC 5927 section 4.1.
  const std::size_t first_index = scoreboard_.find_index(offset);
  if (first_index == scoreboard_.size() || scoreboard_[first_index].offset != offset ||
      !is_too_big(scoreboard_[first_index]) || mtu <= header_size_) {
    return;
  }
  mtu_prober_.handle_size_limit(now, mtu - header_size_);
  for (std::size_t index = first_index; index < scoreboard_.get_sent_count(); ++index) {
    SentSegment& segment = scoreboard_[index];
    if (is_too_big(segment) && segment.get_size() > get_mss()) request_retransmission(segment);
  }
}

void Sender::mark_application_limited() {
  is_pacing_limited_ = false;
  application_limited_until_ =
      std::max<std::uint64_t>(1, delivery_.delivered_bytes + get_bytes_in_flight());
}

void Sender::restart_timer(TimePoint now) {
  outage_allowance_ = 0;
  outage_deadline_ = kNever;
  if (scoreboard_.get_sent_count() == 0) {
    probe_deadline_ = timeout_deadline_ = kNever;
    return;
  }
  const TimePoint request_time = get_ack_request_time();
  now = timer_start_time_ = std::max(now, request_time);
  if (has_usable_sack()) {
    const Duration ack_interval =
        from_seconds(kOutageSegmentCount * get_mss() / controller_->get_bandwidth_estimate());
    outage_deadline_ =
        kOutageMargin +
        std::max(now + ack_interval,
                 std::max(scoreboard_[0].first_send_time, request_time) + rtt_.get_smoothed());
  }
  // On a collapsed link, each needless retransmission delays the next ACK and hides its RTT.
  const Duration queue_time = kQueuedSegmentCount * controller_->get_segment_time();
  const Duration min_timeout =
      queue_time > 0s ? queue_time + rtt_.get_minimum() + RttEstimator::kMinMargin : 0s;
  timeout_deadline_ = now + std::max(rtt_.get_timeout(), min_timeout);
  // RFC 8985 section 7.2. The probe also runs in recovery, where it saves a timeout.
  const Duration allowance = scoreboard_.get_sent_count() == 1 ? kDelayedAckAllowance : 10ms;
  // The smoothed RTT may still hold a queue of many seconds that has drained since.
  const Duration max_delay = 2 * rtt_.get_minimum() + kMaxBackoff;
  probe_deadline_ =
      now + std::max(std::min(2 * rtt_.get_smoothed(), max_delay), queue_time) + allowance;
}

TimePoint Sender::get_next_deadline(bool has_more_data) const {
  TimePoint send_time = has_more_data && can_accept_data() ? next_send_time_ : kNever;
  if (scoreboard_.has_sendable()) send_time = get_send_time();
  return std::min(
      {reorder_deadline_, outage_deadline_,
       std::max(std::min(probe_deadline_, timeout_deadline_), get_min_timeout_deadline()),
       send_time, get_prediction_deadline()});
}

void Sender::handle_timeout(TimePoint now) {
  apply_predictions(now);
  if (reorder_deadline_ <= now) {
    congestion::AckSample sample = start_sample(now);
    detect_losses(sample);
    if (sample.lost_bytes > 0) finish_sample(sample);
  }
  if (outage_deadline_ <= now) {
    outage_deadline_ = kNever;
    outage_allowance_ = controller_->get_outage_allowance();
  }
  if (now < get_min_timeout_deadline() || now < std::min(probe_deadline_, timeout_deadline_))
    return;
  timer_start_time_ = now;
  if (timeout_deadline_ <= now) {
    handle_retransmission_timeout(now);
  } else {
    probe_deadline_ = kNever;
    timeout_deadline_ = now + rtt_.get_timeout();
    is_probe_due_ = true;
    for (std::size_t count = scoreboard_.get_sent_count(); count > 0; --count) {
      if (scoreboard_[count - 1].state == SegmentState::kSacked) continue;
      scoreboard_.set_state(scoreboard_[count - 1], SegmentState::kLost);
      break;
    }
  }
}

// Only the first segment counts as lost, because a stalled radio link delivers its queue later. The
// answer shows what else is missing (as in RFC 9002 section 6.2).
void Sender::handle_retransmission_timeout(TimePoint now) {
  if (!is_timed_out()) {
    controller_->handle_timeout(now);
    first_retransmission_time_ = now;
    recovery_end_offset_ = sent_offset_;
  }
  last_timeout_time_ = now;
  // A SACKed first segment means that the receiver discarded it (RFC 2018 section 8).
  if (scoreboard_[0].state == SegmentState::kSacked) discard_sack_state();
  scoreboard_.set_state(scoreboard_[0], SegmentState::kLost);
  duplicate_ack_bytes_ = outage_allowance_ = 0;
  timeout_count_ = std::min(timeout_count_ + 1, 8);
  probe_deadline_ = reorder_deadline_ = kNever;
  timeout_deadline_ =
      now + std::min<Duration>(rtt_.get_timeout() * (1 << timeout_count_), kMaxBackoff);
  is_probe_due_ = true;
}

void Sender::discard_sack_state() {
  sacked_.clear();
  for (std::size_t index = 0; index < scoreboard_.get_sent_count(); ++index) {
    scoreboard_.set_state(scoreboard_[index], SegmentState::kLost);
  }
}

}  // namespace haul::tcp
