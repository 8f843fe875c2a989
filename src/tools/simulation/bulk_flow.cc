#include "tools/simulation/bulk_flow.h"

#include <algorithm>
#include <utility>

namespace haul::congestion {
namespace {

constexpr Duration kAckDelay = 40ms;
constexpr Duration kMinimumTimeout = 200ms;
constexpr Duration kPacingCredit = 500us;
constexpr int kMaxBackoffShift = 8;

}  // namespace

std::optional<BulkAck> BulkReceiver::handle_packet(TimePoint now, std::uint64_t packet_number) {
  if (packet_number != state_.next_packet_number) immediate_ack_count_ = 16;
  state_.next_packet_number = std::max(state_.next_packet_number, packet_number + 1);
  ++state_.received_count;
  if (immediate_ack_count_ == 0 && ack_deadline_ == kNever) {
    ack_deadline_ = now + kAckDelay;
    return std::nullopt;
  }
  immediate_ack_count_ = std::max(immediate_ack_count_ - 1, 0);
  ack_deadline_ = kNever;
  return state_;
}

std::optional<BulkAck> BulkReceiver::poll_ack(TimePoint now) {
  if (now < ack_deadline_) return std::nullopt;
  ack_deadline_ = kNever;
  return state_;
}

BulkSender::BulkSender(std::unique_ptr<Controller> controller, const PathInfo& path, bool is_paced)
    : controller_(std::move(controller)),
      mss_(path.mss),
      is_paced_(is_paced),
      smoothed_rtt_(path.handshake_rtt) {}

std::optional<std::uint64_t> BulkSender::poll_packet(TimePoint now) {
  if (now >= timeout_deadline_) handle_timeout(now);
  if (!has_window() || now < next_send_time_) return std::nullopt;
  if (get_bytes_in_flight() == 0) {
    interval_send_time_ = now;
    interval_ack_time_ = now;
    restart_timer(now);
  }
  controller_->handle_send(now, mss_, get_bytes_in_flight());
  sent_packets_.push_back({now, interval_send_time_, interval_ack_time_, last_ack_.received_count});
  // A paced sender transmits two packets at a time, as segmentation offload does.
  if (is_paced_ && !std::exchange(starts_burst_, !starts_burst_)) {
    next_send_time_ = std::max(next_send_time_, now - kPacingCredit) +
                      from_seconds(2 * mss_ / controller_->get_pacing_rate());
  }
  return last_ack_.next_packet_number + sent_packets_.size() - 1;
}

void BulkSender::handle_ack(TimePoint now, const BulkAck& ack) {
  if (ack.next_packet_number <= last_ack_.next_packet_number) return;
  const std::uint64_t resolved_count = ack.next_packet_number - last_ack_.next_packet_number;
  if (resolved_count > sent_packets_.size()) return;
  const std::uint64_t acked_count =
      std::clamp<std::uint64_t>(ack.received_count - last_ack_.received_count, 1, resolved_count);
  const std::uint64_t missing_count = resolved_count - acked_count;
  const SentPacket newest = sent_packets_[resolved_count - 1];
  smoothed_rtt_ += (now - newest.send_time - smoothed_rtt_) / 8;

  AckSample sample{
      .now = now,
      .mss = mss_,
      .acked_bytes = acked_count * mss_,
      .lost_bytes =
          (missing_count - std::min<std::uint64_t>(missing_count, timed_out_count_)) * mss_,
      .prior_bytes_in_flight = get_bytes_in_flight(),
      .acked_send_time = newest.send_time,
      .lost_send_time = sent_packets_[std::max<std::uint64_t>(missing_count, 1) - 1].send_time,
      .rtt = now - newest.send_time,
      .smoothed_rtt = smoothed_rtt_,
      .delivered_bytes = ack.received_count * mss_,
      .prior_delivered_bytes = newest.delivered_count * mss_,
      .delivery_interval =
          std::max(newest.send_time - newest.interval_send_time, now - newest.interval_ack_time)};
  sent_packets_.erase(sent_packets_.begin(),
                      sent_packets_.begin() + static_cast<std::ptrdiff_t>(resolved_count));
  // A packet from before the timeout has arrived, so the timeout was spurious (RFC 3522).
  if (timed_out_count_ >= resolved_count) controller_->handle_spurious_loss(now);
  timed_out_count_ = 0;
  last_ack_ = ack;
  interval_send_time_ = newest.send_time;
  interval_ack_time_ = now;
  timeout_count_ = 0;
  restart_timer(now);
  sample.bytes_in_flight = get_bytes_in_flight();
  controller_->handle_ack(sample);
}

TimePoint BulkSender::get_next_deadline() const {
  return has_window() ? std::min(next_send_time_, timeout_deadline_) : timeout_deadline_;
}

void BulkSender::handle_timeout(TimePoint now) {
  if (timeout_count_ == 0) controller_->handle_timeout(now);
  timeout_count_ = std::min(timeout_count_ + 1, kMaxBackoffShift);
  timed_out_count_ = sent_packets_.size();
  timeout_deadline_ = kNever;
}

void BulkSender::restart_timer(TimePoint now) {
  timeout_deadline_ = now + (2 * smoothed_rtt_ + kMinimumTimeout) * (1 << timeout_count_);
}

std::uint64_t BulkSender::get_bytes_in_flight() const {
  return (sent_packets_.size() - timed_out_count_) * mss_;
}

bool BulkSender::has_window() const {
  return get_bytes_in_flight() < (timeout_count_ > 0 ? 1 : controller_->get_window());
}

}  // namespace haul::congestion
