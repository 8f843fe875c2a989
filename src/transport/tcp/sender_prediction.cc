// The part of Sender that defers ACKs, and assumes the delivery of their segments.
#include "transport/tcp/sender.h"

namespace haul::tcp {

void Sender::allow_deferred_acks(bool is_allowed) {
  may_defer_acks_ = is_allowed;
  if (is_allowed) mtu_prober_.advance_first_probe();  // Such a receiver's cost is per packet.
  if (is_allowed && !predictor_) predictor_ = std::make_unique<AckPredictor>();
}

void Sender::select_ack_request(TimePoint now, SentSegment& segment) {
  segment.ack_request = AckRequest::kDefault;
  if (!predictor_) return;
  if (segment.is_retransmitted) return end_predictions();
  if (!may_defer_acks_) return;
  const bool has_open_window = window_end_ + acked_offset_ >= 2 * segment.get_range().end;
  segment.ack_request = predictor_->select_request(now, segment.get_size(),
                                                   has_open_window && has_usable_sack() &&
                                                       !controller_->has_competitors() &&
                                                       controller_->get_segment_time() == 0s);
}

TimePoint Sender::get_ack_request_time() const {
  const std::size_t sent_count = scoreboard_.get_sent_count();
  if (sent_count == 0 || scoreboard_[0].ack_request != AckRequest::kDeferred) return {};
  const TimePoint deadline = scoreboard_[0].send_time + wire::kMaxAckDeferral;
  for (std::size_t index = 1; index < sent_count; ++index) {
    const SentSegment& segment = scoreboard_[index];
    if (segment.ack_request != AckRequest::kDeferred) return std::min(segment.send_time, deadline);
  }
  return deadline;
}

TimePoint Sender::get_prediction_deadline() const {
  if (!predictor_) return kNever;
  const std::size_t index = scoreboard_.find_index(predictor_->get_next_offset());
  if (index >= scoreboard_.get_sent_count()) return kNever;
  const SentSegment& segment = scoreboard_[index];
  if (segment.ack_request == AckRequest::kDeferred) {
    return predictor_->is_steady() ? predictor_->predict_ack_time(segment) : kNever;
  }
  const bool is_awaited =
      assumed_offset_ > acked_offset_ && segment.ack_request == AckRequest::kImmediate;
  return is_awaited ? predictor_->get_overdue_time(segment) : kNever;
}

void Sender::apply_predictions(TimePoint now) {
  while (get_prediction_deadline() <= now) {
    SentSegment& segment = scoreboard_[scoreboard_.find_index(predictor_->get_next_offset())];
    if (segment.state != SegmentState::kInFlight) return end_predictions();
    if (segment.ack_request != AckRequest::kDeferred) {
      assumed_offset_ = 0;  // The requested ACK is overdue.
      return;
    }
    congestion::AckSample sample = start_sample(now);
    sample.rtt = predictor_->predict_ack_time(segment) - segment.send_time;
    predictor_->advance(segment);
    assumed_offset_ = segment.get_range().end;
    segment.is_counted_as_delivered = true;
    sample.acked_bytes = segment.get_size();
    sample.acked_send_time = segment.send_time;
    sample.is_application_limited = segment.is_application_limited;
    add_rate_sample(sample, segment.snapshot);
    finish_sample(sample);
    restart_timer(now);
  }
}

// The segments whose delivery was assumed return to the flight.
void Sender::end_predictions() {
  if (predictor_) predictor_->reset();
  assumed_offset_ = 0;
}

}  // namespace haul::tcp
