// Transmission, pacing and loss recovery of one subflow: SACK, RACK-TLP (RFC 8985) and RTO.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "transport/congestion/controller.h"
#include "transport/tcp/ack_predictor.h"
#include "transport/tcp/handshake.h"
#include "transport/tcp/merge_detector.h"
#include "transport/tcp/mtu_prober.h"
#include "transport/tcp/rtt_estimator.h"
#include "transport/tcp/scoreboard.h"

namespace haul::tcp {

// The acknowledgement fields of an acceptable segment. Offsets are relative to the local SYN.
struct Ack {
  std::uint64_t offset = 0;
  std::uint64_t window = 0;
  std::span<const wire::SackBlock> sack_blocks;  // As on the wire.
  std::optional<TimePoint> echo_time;
  // Has no payload or FIN and is not a keepalive, so it replies to something.
  bool is_pure = false;
  // Was sent for an option, so it is no duplicate ACK (RFC 8684 section 3.4.1).
  bool has_signal = false;
};

class Sender {
 public:
  // `max_payload_size` leaves room for the options of a data segment.
  Sender(TimePoint now, const Parameters& parameters, std::uint16_t max_payload_size,
         std::unique_ptr<congestion::Controller> controller);

  // Returns true if `ack` shows that the path works in both directions.
  bool handle_ack(TimePoint now, const Ack& ack);
  // An ICMP message says that the segment at `offset` exceeds `mtu`.
  void handle_packet_too_big(TimePoint now, std::uint64_t offset, std::uint32_t mtu);
  void handle_timeout(TimePoint now);
  // A floor for the loss probe and the retransmission timeout, also for those that are running.
  void set_min_timeout(Duration timeout) { min_timeout_ = timeout; }
  [[nodiscard]] Duration get_min_timeout() const { return min_timeout_; }
  [[nodiscard]] TimePoint get_min_timeout_deadline() const {
    return min_timeout_ == 0s ? TimePoint::min() : timer_start_time_ + min_timeout_;
  }
  // The RTT of the latest answer if that was late, as behind a deep queue; otherwise 0.
  [[nodiscard]] Duration get_late_rtt() const { return late_rtt_; }
  // Until then, further answers may be in that queue.
  [[nodiscard]] TimePoint get_late_answer_deadline() const {
    return late_rtt_ == 0s ? TimePoint{} : late_answer_time_ + 3 * late_rtt_ / 2;
  }
  // The time of the next handle_timeout() or paced poll_segment(). Call after polling.
  [[nodiscard]] TimePoint get_next_deadline(bool has_more_data) const;

  // The congestion window has room, and nothing is waiting to be sent or sent again.
  [[nodiscard]] bool can_accept_data() const {
    return !scoreboard_.has_sendable() && has_window_space() && !is_fin_enqueued_ &&
           !has_scattered_losses();
  }
  [[nodiscard]] bool is_pacing_ready(TimePoint now) const { return next_send_time_ <= now; }
  // The bytes that the congestion window and pacing allow at once.
  [[nodiscard]] std::uint64_t compute_burst_size(TimePoint now) const;
  void pause_until(TimePoint time) { next_send_time_ = std::max(next_send_time_, time); }
  // Bytes that may still be enqueued within this subflow's receive window.
  [[nodiscard]] std::uint64_t get_window_space() const {
    return window_end_ - std::min(window_end_, enqueued_offset_);
  }
  [[nodiscard]] std::uint16_t get_mss() const { return mtu_prober_.get_size(); }
  // get_mss(), or more if the next segment should be an MTU probe.
  [[nodiscard]] std::uint16_t get_next_segment_size(TimePoint now) const {
    return mtu_prober_.get_next_size(now);
  }
  void enqueue_segment(SharedBytes payload, std::uint16_t payload_sum, const MappingLabel& label);
  void enqueue_fin();
  // Removes the unsent copies at the end of the queue that lie below `data_ack`, and frees their
  // sequence numbers. Earlier ones stay, since each mapping's checksum covers its sequence number.
  void discard_obsolete_copies(TimePoint now, DataOffset data_ack);
  // The next segment to transmit, now counted as sent. Valid until the next call.
  const SentSegment* poll_segment(TimePoint now);
  // The congestion window is unused for lack of data, so rate samples understate the path.
  void mark_application_limited();
  void set_controller(std::unique_ptr<congestion::Controller> controller) {
    controller_ = std::move(controller);
  }
  // If true, retransmissions continue while the flight drains to a reduced window (RFC 6937).
  void set_recovery_urgent(bool is_urgent) { is_recovery_urgent_ = is_urgent; }
  // The data that the peer's application awaits. Its lost or copied segments go first, whatever the
  // congestion window.
  void set_blocking_range(DataRange range) { blocking_range_ = range; }
  // Sends an in-flight segment of the scoreboard again, without a congestion signal.
  void request_retransmission(SentSegment& segment) {
    scoreboard_.set_state(segment, SegmentState::kLost);
  }

  // If true, new segments may tell the receiver to defer their ACKs. See AckPredictor.
  void allow_deferred_acks(bool is_allowed);
  [[nodiscard]] bool may_defer_acks() const { return may_defer_acks_; }
  [[nodiscard]] bool is_deferring_acks() const {
    return may_defer_acks_ && predictor_->is_steady();
  }
  // While the oldest segment's ACK is deferred: the send time that the next ACK answers.
  [[nodiscard]] TimePoint get_ack_request_time() const;
  // The latest time at which a delivery was assumed. It stands for an answer of the peer.
  [[nodiscard]] TimePoint get_assumed_ack_time() const {
    return assumed_offset_ > acked_offset_ ? delivery_.delivery_time : TimePoint{};
  }
  [[nodiscard]] bool is_assumed_delivered(const SentSegment& segment) const {
    return segment.offset < assumed_offset_;
  }

  [[nodiscard]] std::uint64_t get_acked_offset() const { return acked_offset_; }
  [[nodiscard]] std::uint64_t get_sent_offset() const { return sent_offset_; }
  [[nodiscard]] std::uint64_t get_enqueued_offset() const { return enqueued_offset_; }
  [[nodiscard]] std::uint64_t get_max_window() const { return max_window_; }
  [[nodiscard]] std::uint64_t get_bytes_in_flight() const {
    const std::uint64_t assumed_bytes = assumed_offset_ - std::min(assumed_offset_, acked_offset_);
    return scoreboard_.get_bytes_in_flight() -
           std::min(scoreboard_.get_bytes_in_flight(), duplicate_ack_bytes_ + assumed_bytes);
  }
  [[nodiscard]] std::uint64_t get_delivered_bytes() const { return delivery_.delivered_bytes; }
  [[nodiscard]] bool is_fin_acked() const { return is_fin_enqueued_ && scoreboard_.empty(); }
  // The ACKs have paused, and the controller allows new data beyond its window.
  [[nodiscard]] bool has_outage_allowance() const { return outage_allowance_ > 0; }
  [[nodiscard]] bool is_timed_out() const { return timeout_count_ > 0; }
  [[nodiscard]] const RttEstimator& get_rtt() const { return rtt_; }
  [[nodiscard]] const congestion::Controller& get_controller() const { return *controller_; }
  Scoreboard& get_scoreboard() { return scoreboard_; }
  [[nodiscard]] const Scoreboard& get_scoreboard() const { return scoreboard_; }

 private:
  struct AckResult;

  // The segments for which one delayed ACK waits on a collapsed link.
  static constexpr int kQueuedSegmentCount = 2;

  [[nodiscard]] bool has_window_space() const {
    return !is_timed_out() && (get_bytes_in_flight() < controller_->get_window() ||
                               must_retransmit_head() || has_outage_allowance() ||
                               (scoreboard_.has_lost() && retransmission_credit_ >= get_mss()));
  }
  [[nodiscard]] double get_pacing_rate() const;
  // The unused time that the pacer makes up for.
  [[nodiscard]] Duration compute_pacing_credit(double rate) const;
  [[nodiscard]] congestion::AckSample start_sample(TimePoint now) const;
  void finish_sample(congestion::AckSample& sample);

  void apply_cumulative_ack(const Ack& ack, AckResult& result);
  void apply_sack_blocks(const Ack& ack, AckResult& result);
  void apply_sack_range(Range range, AckResult& result);
  void record_foreign_block(wire::SackBlock block, bool is_first);
  void record_delivery(const SentSegment& segment, AckResult& result);
  void recover_without_sack(const Ack& ack, AckResult& result);
  void learn_sack_correction(std::uint64_t released_bytes, AckResult& result);
  void verify_sack_correction();
  void discard_sack_state();
  void record_arrival(TimePoint now, TimePoint send_time, std::uint64_t end_offset);
  void add_rate_sample(congestion::AckSample& sample,
                       const std::optional<DeliverySnapshot>& newest_snapshot);

  void select_ack_request(TimePoint now, SentSegment& segment);
  [[nodiscard]] TimePoint get_prediction_deadline() const;
  void apply_predictions(TimePoint now);
  void end_predictions();

  [[nodiscard]] bool has_usable_sack() const { return has_sack_ && foreign_blocks_.empty(); }
  // Without SACK, the flight size still includes the losses that this retransmission will reveal.
  [[nodiscard]] bool must_retransmit_head() const {
    return !has_usable_sack() && !scoreboard_.empty() &&
           scoreboard_[0].state == SegmentState::kLost;
  }
  // Each hole then takes a round trip, and new data would add holes faster than that.
  [[nodiscard]] bool has_scattered_losses() const {
    constexpr int kMaxLossCount = 4;
    return partial_ack_loss_count_ > kMaxLossCount && acked_offset_ < recovery_end_offset_ &&
           !has_usable_sack();
  }
  void mark_missing_segments(congestion::AckSample& sample);
  [[nodiscard]] Duration get_reorder_window() const;
  void detect_losses(congestion::AckSample& sample);
  void mark_lost(SentSegment& segment, congestion::AckSample& sample);
  void handle_retransmission_timeout(TimePoint now);
  void record_echo(TimePoint now, const Ack& ack);
  void restart_timer(TimePoint now);
  SentSegment& select_segment(TimePoint now);
  // The index of the next segment to send for the blocking range.
  [[nodiscard]] std::optional<std::size_t> find_blocking_segment() const;
  // Of the next lost or unsent segment; kNever while the congestion window forbids it.
  [[nodiscard]] TimePoint get_send_time() const;

  std::unique_ptr<congestion::Controller> controller_;
  Scoreboard scoreboard_;
  RangeSet sacked_;
  RttEstimator rtt_;
  std::uint16_t header_size_;  // Of a data segment's IP packet.
  MtuProber mtu_prober_;
  MergeDetector merge_detector_;

  std::uint64_t acked_offset_ = 1;
  std::uint64_t sent_offset_ = 1;
  std::uint64_t enqueued_offset_ = 1;
  std::uint64_t window_end_;
  std::uint64_t max_window_;
  Duration pacing_credit_;
  TimePoint next_send_time_;
  TimePoint last_send_time_;
  DataRange blocking_range_;
  std::uint64_t copy_end_offset_ = 0;  // Of the last copy. Later segments ascend in data offset.

  std::unique_ptr<AckPredictor> predictor_;  // Null until allow_deferred_acks(true).
  std::uint64_t assumed_offset_ = 0;         // The segments below it are assumed to be delivered.

  DeliverySnapshot delivery_;
  std::uint64_t application_limited_until_ = 0;  // In delivered bytes; 0 if not limited.

  // The most recently transmitted segment that is known to have arrived (RFC 8985 section 6.2).
  TimePoint rack_send_time_ = TimePoint::min();
  std::uint64_t rack_end_offset_ = 0;
  Duration rack_rtt_{};
  std::uint64_t lost_end_offset_ = 0;  // Of the last original segment that was lost.
  TimePoint reorder_deadline_ = kNever;
  TimePoint reorder_window_growth_time_;

  TimePoint probe_deadline_ = kNever;
  TimePoint outage_deadline_ = kNever;
  std::uint64_t outage_allowance_ = 0;
  TimePoint timeout_deadline_ = kNever;
  TimePoint last_timeout_time_ = TimePoint::min();
  TimePoint last_echo_time_ = TimePoint::min();
  TimePoint late_answer_time_;
  Duration late_rtt_{};
  TimePoint timer_start_time_;
  Duration min_timeout_{};
  std::uint64_t recovery_end_offset_ = 0;    // In recovery while acked_offset_ is below it.
  std::uint64_t retransmission_credit_ = 0;  // Half of the bytes SACKed in an urgent recovery.
  bool is_recovery_urgent_ = false;
  TimePoint first_retransmission_time_ = kNever;  // Of an episode that may still be spurious.

  // Without usable SACK blocks, each duplicate ACK stands for one delivered segment.
  std::uint64_t duplicate_ack_bytes_ = 0;
  std::uint32_t initial_sequence_;
  // Added to the sequence numbers of SACK blocks. See record_foreign_block().
  std::uint32_t sack_correction_ = 0;
  std::uint32_t first_foreign_sequence_ = 0;
  RangeSet foreign_blocks_;

  std::uint16_t partial_ack_loss_count_ = 0;
  std::uint8_t reorder_window_multiplier_ = 0;  // 0 until reordering is seen.
  std::uint8_t timeout_count_ = 0;
  bool has_sack_;
  bool may_defer_acks_ = false;
  bool is_fin_enqueued_ = false;
  bool is_pacing_limited_ = false;
  bool is_probe_due_ = false;  // The next segment ignores the congestion window and pacing.
  bool has_answer_since_head_sent_ = false;
};

}  // namespace haul::tcp
