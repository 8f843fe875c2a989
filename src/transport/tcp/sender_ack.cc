// The half of Sender that processes acknowledgements and detects loss.
#include "transport/tcp/sender.h"

namespace haul::tcp {
namespace {

// An answer is late beyond either. The first exceeds wire::kMaxAckDeferral.
constexpr Duration kLateQueueDelay = 500ms;
constexpr Duration kMaxWorkingRtt = 1s;
constexpr Duration kMaxLateRtt = 4s;  // A longer one probably includes an outage.
constexpr std::uint32_t kDuplicateAckThreshold = 3;
constexpr std::uint8_t kMaxReorderWindowMultiplier = 16;
// The reordering window returns to its initial size after this long without a D-SACK.
constexpr Duration kReorderWindowLifetime = 10s;
constexpr Duration kInitialReorderWindow = 4ms;
constexpr Duration kMaxReorderDelay = 250ms;
constexpr std::size_t kMaxForeignBlockCount = 256;
constexpr std::uint64_t kForeignBlockOrigin = 1ULL << 48;
constexpr Duration kMaxMergeHoldTime = 20ms;
constexpr Duration kTimestampResolution = 1ms;

}  // namespace

// What one ACK newly reported.
struct Sender::AckResult {
  congestion::AckSample sample;
  std::optional<TimePoint> echo_time;
  TimePoint prior_rack_send_time;
  std::optional<DeliverySnapshot> newest_snapshot;
  bool has_advanced = false;
  bool is_requested = false;         // It covers a segment with AckRequest::kImmediate.
  bool is_deferred = false;          // It covers only segments with AckRequest::kDeferred.
  bool has_filled_hole = false;      // The cumulative ACK covers a segment that was declared lost.
  bool is_newest_ambiguous = false;  // It was retransmitted, and either copy may have arrived.
};

congestion::AckSample Sender::start_sample(TimePoint now) const {
  return {.now = now, .mss = get_mss(), .prior_bytes_in_flight = get_bytes_in_flight()};
}

void Sender::finish_sample(congestion::AckSample& sample) {
  sample.bytes_in_flight = get_bytes_in_flight();
  sample.smoothed_rtt = rtt_.get_smoothed();
  sample.delivered_bytes = delivery_.delivered_bytes;
  controller_->handle_ack(sample);
}

// A segment with data may leave long after the one that it echoes.
void Sender::record_echo(TimePoint now, const Ack& ack) {
  last_echo_time_ = *ack.echo_time;
  const Duration rtt = now - last_echo_time_;
  if (rtt <= std::min(rtt_.get_minimum() + kLateQueueDelay, kMaxWorkingRtt)) {
    late_rtt_ = {};
  } else if (ack.is_pure) {
    late_rtt_ = std::min(rtt, kMaxLateRtt);
    late_answer_time_ = now;
  }
}

bool Sender::handle_ack(TimePoint now, const Ack& ack) {
  HAUL_CHECK(ack.offset <= sent_offset_);
  bool is_answer = ack.is_pure;
  if (ack.echo_time > last_echo_time_) {
    record_echo(now, ack);
    is_answer = true;
  }
  // An older ACK is reordered, or comes from the peer after a proxy's.
  if (ack.offset >= acked_offset_) {
    window_end_ = ack.offset + ack.window;
    max_window_ = std::max(max_window_, ack.window);
  }
  if (scoreboard_.get_sent_count() == 0) return is_answer;

  AckResult result{.sample = start_sample(now),
                   .echo_time = ack.echo_time,
                   .prior_rack_send_time = rack_send_time_};
  if (!ack.sack_blocks.empty()) end_predictions();
  apply_cumulative_ack(ack, result);
  apply_sack_blocks(ack, result);
  verify_sack_correction();
  const bool has_progress = result.has_advanced || result.sample.acked_bytes > 0;
  if (!has_progress && !is_answer) return false;
  has_answer_since_head_sent_ = true;
  const bool was_timed_out = std::exchange(timeout_count_, 0) > 0;

  // After a timeout, the sample may include an outage in which the ACKs were lost.
  if (result.newest_snapshot && !result.is_newest_ambiguous && !was_timed_out &&
      !result.is_deferred && (has_usable_sack() || !result.has_filled_hole)) {
    result.sample.rtt = now - result.sample.acked_send_time;
    rtt_.add_sample(*result.sample.rtt);
    if (result.is_requested && acked_offset_ >= predictor_->get_next_offset()) {
      predictor_->handle_requested_ack(now, *result.sample.rtt, rtt_.get_minimum());
      if (!predictor_->is_steady()) assumed_offset_ = 0;
    }
  }
  // The echoed segment has arrived, even if it was a keepalive or a duplicate.
  if (ack.is_pure && !ack.has_signal && ack.echo_time) record_arrival(now, *ack.echo_time, 0);
  if (result.has_advanced && first_retransmission_time_ != kNever) {
    // RFC 3522: an ACK that echoes an earlier time answers the original, not the retransmission.
    if (ack.echo_time && *ack.echo_time + kTimestampResolution <= first_retransmission_time_) {
      recovery_end_offset_ = 0;
      controller_->handle_spurious_loss(now);
    }
    first_retransmission_time_ = kNever;
  }
  if (!has_usable_sack()) recover_without_sack(ack, result);
  if (result.sample.acked_bytes > 0) {
    retransmission_credit_ =
        is_recovery_urgent_ && scoreboard_.has_lost() && has_usable_sack() && !result.has_advanced
            ? retransmission_credit_ + result.sample.acked_bytes / 2
            : 0;
    add_rate_sample(result.sample, result.newest_snapshot);
  }
  detect_losses(result.sample);
  if (was_timed_out || result.sample.acked_bytes > 0 || result.sample.lost_bytes > 0) {
    finish_sample(result.sample);
  }
  // A collapsed link needs longer than the timeout to deliver what precedes a retransmission.
  const bool is_draining = result.sample.is_duplicate_ack && controller_->get_segment_time() > 0s;
  if (has_progress || was_timed_out || is_draining) restart_timer(now);
  return true;
}

void Sender::apply_cumulative_ack(const Ack& ack, AckResult& result) {
  if (ack.offset <= acked_offset_) return;
  const std::uint64_t released_bytes =
      ack.offset - std::min(ack.offset, scoreboard_[0].get_range().end);
  const bool fills_hole = scoreboard_[0].is_retransmitted;
  acked_offset_ = ack.offset;
  result.has_advanced = true;
  result.is_deferred = ack.sack_blocks.empty();
  // A partly acknowledged segment stays whole, so that a retransmission repeats it exactly.
  while (!scoreboard_.empty() && scoreboard_[0].get_range().end <= acked_offset_) {
    const SentSegment& segment = scoreboard_[0];
    if (segment.state != SegmentState::kSacked) record_delivery(segment, result);
    if (predictor_) predictor_->advance(segment);
    result.is_requested |= segment.ack_request == AckRequest::kImmediate;
    result.is_deferred &= segment.ack_request == AckRequest::kDeferred;
    // A proxy may split a partial ACK, whose second part then precedes the next retransmission.
    result.has_filled_hole |= segment.is_retransmitted || segment.state == SegmentState::kLost;
    scoreboard_.pop_front();
  }
  sacked_.remove_below(scoreboard_.empty() ? acked_offset_ : scoreboard_[0].offset);

  // Duplicate ACKs have already counted the segments above the hole.
  const std::uint64_t counted_bytes = std::min(duplicate_ack_bytes_, released_bytes);
  result.sample.acked_bytes -= std::min(result.sample.acked_bytes, counted_bytes);
  duplicate_ack_bytes_ = result.has_filled_hole ? std::min(duplicate_ack_bytes_ - counted_bytes,
                                                           sent_offset_ - acked_offset_)
                                                : 0;

  if (fills_hole && released_bytes > 0) learn_sack_correction(released_bytes, result);
  if (ack.sack_blocks.empty()) foreign_blocks_.clear();
}

// A retransmission that releases exactly the size of the lowest foreign block reveals the shift.
void Sender::learn_sack_correction(std::uint64_t released_bytes, AckResult& result) {
  if (foreign_blocks_.empty()) return;
  const Range lowest = foreign_blocks_.front();
  foreign_blocks_.remove(lowest);
  if (lowest.size() != released_bytes) return;
  sack_correction_ = static_cast<std::uint32_t>(acked_offset_ + initial_sequence_ - lowest.end);
  // The receiver does not report these blocks again.
  const std::uint64_t shift = lowest.end - acked_offset_;
  for (const Range block : foreign_blocks_.get_ranges()) {
    if (block.end - shift <= sent_offset_)
      apply_sack_range({block.begin - shift, block.end - shift}, result);
  }
  foreign_blocks_.clear();
  std::uint64_t& acked_bytes = result.sample.acked_bytes;
  acked_bytes -= std::min(acked_bytes, std::exchange(duplicate_ack_bytes_, 0));
}

// A receiver does not report its next expected segment as received, unless the shift is wrong.
void Sender::verify_sack_correction() {
  if (sack_correction_ == 0 || scoreboard_.empty() || scoreboard_[0].state != SegmentState::kSacked)
    return;
  sack_correction_ = 0;
  discard_sack_state();
}

void Sender::apply_sack_blocks(const Ack& ack, AckResult& result) {
  const TimePoint now = result.sample.now;
  for (const wire::SackBlock& block : ack.sack_blocks) {
    const std::int64_t distance =
        get_wrapped_distance(acked_offset_, block.begin - initial_sequence_ + sack_correction_);
    const std::uint64_t begin = acked_offset_ + distance;
    const Range range{begin, begin + (block.end - block.begin)};
    if (-distance > static_cast<std::int64_t>(std::min(max_window_, acked_offset_ - 1)) ||
        range.end > sent_offset_) {
      record_foreign_block(block, &block == ack.sack_blocks.data());
    } else if (range.end > ack.offset) {
      apply_sack_range({std::max(range.begin, acked_offset_), range.end}, result);
    } else if (now - reorder_window_growth_time_ > rtt_.get_smoothed()) {
      // A D-SACK: a retransmission was unnecessary (RFC 8985 section 6.2, step 4).
      if (reorder_window_multiplier_ > 0 &&
          reorder_window_multiplier_ < kMaxReorderWindowMultiplier)
        ++reorder_window_multiplier_;
      reorder_window_growth_time_ = now;
    }
  }
  if (now - reorder_window_growth_time_ > kReorderWindowLifetime) {
    reorder_window_multiplier_ = std::min<int>(reorder_window_multiplier_, 1);
  }
}

void Sender::apply_sack_range(Range range, AckResult& result) {
  while (const auto gap = sacked_.find_gap(range)) {
    sacked_.add(*gap);
    for (std::size_t index = scoreboard_.find_index(gap->begin);
         index < scoreboard_.get_sent_count() && scoreboard_[index].offset < gap->end; ++index) {
      SentSegment& segment = scoreboard_[index];
      if (segment.state == SegmentState::kSacked || !sacked_.contains(segment.get_range()))
        continue;
      record_delivery(segment, result);
      scoreboard_.set_state(segment, SegmentState::kSacked);
    }
  }
}

// A foreign block lies outside the sent data, because a middlebox shifts sequence numbers but not
// SACK blocks. learn_sack_correction() finds the shift from the lowest one.
void Sender::record_foreign_block(wire::SackBlock block, bool is_first) {
  // A first block may be a D-SACK, which is reported only once (RFC 2883 section 4).
  if (is_first && std::exchange(first_foreign_sequence_, block.begin) != block.begin) return;
  if (foreign_blocks_.get_ranges().size() >= kMaxForeignBlockCount) return;
  // Unwrapped around the lowest block, with room below it.
  const std::uint64_t reference =
      foreign_blocks_.empty() ? kForeignBlockOrigin + block.begin : foreign_blocks_.front().begin;
  const std::uint64_t begin = reference + get_wrapped_distance(reference, block.begin);
  if (block.end != block.begin) foreign_blocks_.add({begin, begin + (block.end - block.begin)});
}

void Sender::record_delivery(const SentSegment& segment, AckResult& result) {
  congestion::AckSample& sample = result.sample;
  if (!segment.is_counted_as_delivered) sample.acked_bytes += segment.get_size();
  merge_detector_.handle_delivery(sample.now, segment, get_mss());
  mtu_prober_.handle_delivery(sample.now, segment.get_size(), segment.first_send_time);
  const bool is_cumulative = segment.get_range().end <= acked_offset_;
  const bool has_echo = is_cumulative && result.echo_time;
  // The ACK came too early for the latest copy, or echoes an earlier one (RFC 8985 section 6.2).
  // An old first copy does not arrive out of order, so an early SACK shows an RTT below the
  // minimum. The margin is for a link that has become faster.
  const bool is_first_copy_lost = !is_cumulative && sample.now - segment.first_send_time >
                                                        2 * rtt_.get_minimum() + kMaxReorderDelay;
  const bool is_earlier_copy =
      segment.is_retransmitted &&
      ((sample.now - segment.send_time < rtt_.get_minimum() * 3 / 4 && !is_first_copy_lost) ||
       (has_echo && *result.echo_time + kTimestampResolution <= segment.send_time));
  const TimePoint send_time = is_earlier_copy ? segment.first_send_time : segment.send_time;
  if (reorder_window_multiplier_ == 0 && send_time < result.prior_rack_send_time &&
      (!is_earlier_copy || (has_echo && *result.echo_time <= send_time))) {
    reorder_window_multiplier_ = 1;
  }
  if (is_earlier_copy) {
    sample.original_send_time = std::max(sample.original_send_time, send_time);
    return;
  }
  if (!result.newest_snapshot || segment.send_time >= sample.acked_send_time) {
    result.newest_snapshot = segment.snapshot;
    result.is_newest_ambiguous = segment.is_retransmitted && !has_echo;
    sample.acked_send_time = segment.send_time;
    sample.is_application_limited = segment.is_application_limited;
  }
  record_arrival(sample.now, segment.send_time, segment.get_range().end);
}

void Sender::record_arrival(TimePoint now, TimePoint send_time, std::uint64_t end_offset) {
  if (std::pair(send_time, end_offset) <= std::pair(rack_send_time_, rack_end_offset_)) return;
  rack_send_time_ = send_time;
  rack_end_offset_ = end_offset;
  rack_rtt_ = now - send_time;
}

// A partial ACK answers a retransmission, so each earlier segment has either caused a duplicate ACK
// or is lost. Which are lost is unknown; most often it is one burst, which starts at the hole.
void Sender::mark_missing_segments(congestion::AckSample& sample) {
  const auto is_earlier = [&](const SentSegment& segment) {
    return segment.state == SegmentState::kInFlight && segment.send_time < rack_send_time_;
  };
  if (!is_earlier(scoreboard_[0])) return;
  if (acked_offset_ >= recovery_end_offset_) partial_ack_loss_count_ = 1;
  std::uint64_t earlier_bytes = 0;
  for (std::size_t index = 0; index < scoreboard_.get_sent_count(); ++index) {
    if (is_earlier(scoreboard_[index])) earlier_bytes += scoreboard_[index].get_size();
  }
  // Each further hole shows that the losses are scattered.
  const std::uint64_t lost_bytes =
      std::max<std::uint64_t>(earlier_bytes - std::min(earlier_bytes, duplicate_ack_bytes_),
                              std::uint64_t{partial_ack_loss_count_} * get_mss());
  partial_ack_loss_count_ = std::min(2 * partial_ack_loss_count_, 64);
  if (has_scattered_losses()) recovery_end_offset_ = sent_offset_;
  for (std::size_t index = 0; index < scoreboard_.get_sent_count() &&
                              scoreboard_[index].offset < acked_offset_ + lost_bytes;
       ++index) {
    if (is_earlier(scoreboard_[index])) mark_lost(scoreboard_[index], sample);
  }
}

// NewReno (RFC 6582), except that a partial ACK can retransmit many segments.
void Sender::recover_without_sack(const Ack& ack, AckResult& result) {
  if (scoreboard_.get_sent_count() == 0 || ack.offset != acked_offset_) return;
  std::size_t loss_count = 0;
  if (result.has_advanced) {
    if (result.has_filled_hole && recovery_end_offset_ > 0) mark_missing_segments(result.sample);
  } else if (ack.is_pure && !ack.has_signal && get_bytes_in_flight() > get_mss()) {
    duplicate_ack_bytes_ += get_mss();
    result.sample.acked_bytes += get_mss();
    result.sample.is_duplicate_ack = true;
    result.sample.is_application_limited = true;  // The size is a guess, so no window may grow.
    result.sample.acked_send_time = result.sample.now - rtt_.get_smoothed();
    if (acked_offset_ >= recovery_end_offset_ &&
        duplicate_ack_bytes_ >= kDuplicateAckThreshold * get_mss()) {
      loss_count = partial_ack_loss_count_ = 1;
    }
  } else if (!ack.sack_blocks.empty() && scoreboard_.get_sent_count() > 1 &&
             result.sample.now - scoreboard_[0].send_time >
                 rtt_.get_minimum() + get_reorder_window()) {
    // Small segments never reach the threshold, but a foreign block shows a hole (RFC 5827).
    loss_count = partial_ack_loss_count_ = 1;
  }
  // Duplicate ACKs that outlast a retransmission's round trip show that it was lost too. The
  // timeout backs off, since no RTT sample reveals a queue that consists of such retransmissions.
  SentSegment& head = scoreboard_[0];
  const Duration timeout = rtt_.get_smoothed() * 3 / 2 * std::max(1, head.retransmission_count - 1);
  const Duration queue_time =
      controller_->get_segment_time() *
      (kQueuedSegmentCount + static_cast<int>(get_bytes_in_flight() / get_mss()));
  if (head.is_retransmitted && head.state == SegmentState::kInFlight &&
      result.sample.now - head.send_time > timeout + queue_time) {
    mark_lost(head, result.sample);
  }
  for (std::size_t index = 0; index < std::min(loss_count, scoreboard_.get_sent_count()); ++index) {
    SentSegment& segment = scoreboard_[index];
    if (segment.state == SegmentState::kInFlight && !segment.is_retransmitted) {
      mark_lost(segment, result.sample);
    }
  }
}

void Sender::add_rate_sample(congestion::AckSample& sample,
                             const std::optional<DeliverySnapshot>& newest_snapshot) {
  delivery_.delivered_bytes += sample.acked_bytes;
  delivery_.delivery_time = sample.now;
  if (delivery_.delivered_bytes > application_limited_until_) application_limited_until_ = 0;
  if (!newest_snapshot) return;
  const DeliverySnapshot& snapshot = *newest_snapshot;
  delivery_.delivered_send_time = sample.acked_send_time;
  sample.prior_delivered_bytes = snapshot.delivered_bytes;
  const Duration interval = std::max(sample.acked_send_time - snapshot.delivered_send_time,
                                     sample.now - snapshot.delivery_time);
  if (interval >= rtt_.get_minimum()) sample.delivery_interval = interval;
}

Duration Sender::get_reorder_window() const {
  if (reorder_window_multiplier_ == 0)
    return std::min(kInitialReorderWindow, rtt_.get_minimum() / 4);
  return std::min(reorder_window_multiplier_ * rtt_.get_minimum() / 4, rtt_.get_smoothed());
}

// RFC 8985 section 6.2, step 5.
void Sender::detect_losses(congestion::AckSample& sample) {
  reorder_deadline_ = kNever;
  while (SentSegment* segment = scoreboard_.find_oldest_in_flight()) {
    if (std::pair(segment->send_time, segment->get_range().end) >=
        std::pair(rack_send_time_, rack_end_offset_)) {
      return;
    }
    if (!has_usable_sack() && segment->send_time >= last_timeout_time_) return;
    const TimePoint deadline = segment->send_time + rack_rtt_ + get_reorder_window();
    if (deadline > sample.now) {
      reorder_deadline_ = deadline;
      return;
    }
    mark_lost(*segment, sample);
  }
}

void Sender::mark_lost(SentSegment& segment, congestion::AckSample& sample) {
  scoreboard_.set_state(segment, SegmentState::kLost);
  // A full queue also drops pairs repeatedly.
  if (rack_rtt_ < 2 * rtt_.get_minimum() + kMaxMergeHoldTime)
    merge_detector_.handle_loss(sample.now, segment, get_mss());
  // A lost MTU probe does not indicate congestion, and a timeout was reported already.
  if (segment.get_size() > get_mss() || segment.send_time <= last_timeout_time_) return;
  sample.lost_bytes += segment.get_size();
  sample.lost_send_time = segment.send_time;
  if (!segment.is_retransmitted &&
      std::exchange(lost_end_offset_, segment.get_range().end) != segment.offset) {
    ++sample.new_hole_count;
  }
  if (acked_offset_ >= recovery_end_offset_) {
    recovery_end_offset_ = sent_offset_;
    first_retransmission_time_ = sample.now;
  }
}

}  // namespace haul::tcp
