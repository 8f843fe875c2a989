// An established TCP connection: segment validation and headers around a Sender and a Receiver.
#pragma once

#include <memory>

#include "transport/tcp/handshake.h"
#include "transport/tcp/queue_delay_estimator.h"
#include "transport/tcp/receiver.h"
#include "transport/tcp/sender.h"
#include "transport/wire/icmp.h"

namespace haul::tcp {

enum class Verdict : std::uint8_t { kAccept, kDiscard, kChallenged, kReset };

struct Arrival {
  Verdict verdict = Verdict::kDiscard;
  // The rest is set for kAccept.
  Range payload_range;
  std::uint64_t ack_offset = 0;
  std::uint64_t window = 0;
  // False for a keepalive or a duplicate, of which only the acknowledgement counts.
  bool is_in_window = false;
  bool is_answer = false;                 // See Sender::handle_ack().
  std::optional<QueueDelay> queue_delay;  // With timestamps.
};

// The caller stores payload and then records it in the receiver, since only it knows whether the
// bytes fit.
class Flow {
 public:
  // `data_option_size` is the unpadded size of the caller's options on a data segment.
  Flow(TimePoint now, const Parameters& parameters, std::size_t data_option_size,
       InterfaceId interface_id, congestion::Group& congestion_group);

  // Validates `segment` (RFC 5961, RFC 7323) and processes its acknowledgement.
  Arrival handle_segment(TimePoint now, const wire::Segment& segment);
  // False if the segment can neither acknowledge data nor reveal a loss.
  [[nodiscard]] bool affects_sender(const wire::Segment& segment) const;
  void handle_packet_too_big(TimePoint now, const wire::PacketTooBig& message);

  // A pure ACK, to which the caller adds its options before finish_segment().
  [[nodiscard]] wire::Segment make_ack(TimePoint now, std::uint64_t window) const;
  // Turn the result of make_ack() into a data segment, or into a keepalive or zero-window probe.
  void attach_data(wire::Segment& segment, const SentSegment& data) const;
  void convert_to_probe(wire::Segment& segment) const;
  // Adds SACK blocks to a pure ACK, and counts the acknowledgement as sent.
  void finish_segment(wire::Segment& segment);
  [[nodiscard]] wire::Segment make_reset() const;

  [[nodiscard]] const Parameters& get_parameters() const { return parameters_; }
  Sender& get_sender() { return sender_; }
  [[nodiscard]] const Sender& get_sender() const { return sender_; }
  Receiver& get_receiver() { return receiver_; }
  [[nodiscard]] const Receiver& get_receiver() const { return receiver_; }

 private:
  Arrival challenge(TimePoint now);
  [[nodiscard]] wire::Segment make_header() const;

  Parameters parameters_;
  Receiver receiver_;
  std::uint64_t last_sent_ack_offset_ = 1;
  std::uint32_t recent_timestamp_;  // For PAWS; only a segment within the window changes it.
  std::uint32_t echo_timestamp_;    // Also follows keepalives, whose sender needs their echo.
  QueueDelayEstimator queue_delay_;
  std::uint8_t window_scale_;
  TimePoint next_challenge_time_ = TimePoint::min();
  Sender sender_;
};

}  // namespace haul::tcp
