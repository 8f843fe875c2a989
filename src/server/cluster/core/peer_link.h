// The frames between this server and one peer. It never repeats a message. It detects each loss and
// tells both sides, whose operations then repeat what they still need; so a request is not repeated
// while the link is intact, however slow the peer is.
//
// Incarnations. One is accepted only from the response to a challenge that was drawn after the
// previous acceptance. Its process was therefore alive later than its predecessor, so the link
// never moves back to an earlier run. Messages pass only between two accepted incarnations.
//
// Loss. Frames are numbered in each channel, and a late one is discarded. A receiver that sees a
// gap raises its reset_count. An empty frame follows those that stay unacknowledged, to expose the
// gap.
#pragma once

#include <deque>
#include <functional>

#include "base/random.h"
#include "base/time.h"
#include "server/cluster/core/messages.h"

namespace haul::cluster {

class PeerLink {
 public:
  struct Reception {
    bool is_authentic = false;    // It comes from the accepted incarnation.
    bool is_deliverable = false;  // Its messages are new, and are for this incarnation.
    // Requests of the peer were lost, so its subscriptions end. It will start them again.
    bool has_lost_requests = false;
    bool needs_resend = false;  // Messages were lost, in either direction.
  };

  PeerLink(Incarnation own_incarnation, RandomSource& random)
      : own_incarnation_(own_incarnation), random_(random) {}

  // `chunk_bytes` counts in get_unacknowledged_bytes(). If `is_busy`, a short message that no
  // upload awaits is sent with the next frame, or after at most 48 ms.
  void send_message(TimePoint now, Channel channel, PeerMessage message, std::size_t chunk_bytes,
                    bool is_busy = false);
  // Sends a frame that is repeated until it is acknowledged, for the sake of its header.
  void send_ping(TimePoint now);
  // Makes the peer repeat its requests.
  void request_resend(TimePoint now);
  // Another server knows the peer under another incarnation, which may be a later one.
  void recheck_incarnation(TimePoint now);
  // For a change of the map, which their frames would otherwise name.
  void discard_unsent_messages();
  // For a peer that has left the map. The next frame, in either direction, starts them again.
  void stop_pings();
  // A frame without an incarnation is the transport's report that more of a large frame has
  // arrived.
  Reception receive_frame(TimePoint now, const PeerFrame& frame);
  // Also sends the messages and acknowledgements that become due within `lookahead`.
  void send_frames(TimePoint now, const ServerCondition& condition,
                   const std::function<void(PeerFrame)>& sink, Duration lookahead = {});
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  // 0 during a recheck.
  [[nodiscard]] Incarnation get_checked_incarnation() const {
    return is_rechecking_ ? 0 : incarnation_;
  }
  [[nodiscard]] const ServerCondition& get_condition() const { return session_.condition; }
  [[nodiscard]] TimePoint get_condition_time() const { return session_.condition_time; }
  // The peer's wall clock at `now`, if it has reported it.
  [[nodiscard]] std::optional<std::int64_t> estimate_unix_seconds(TimePoint now) const {
    if (session_.condition.unix_seconds <= 0 || session_.condition.unix_seconds > INT64_MAX / 2)
      return std::nullopt;
    return session_.condition.unix_seconds + (now - session_.condition_time) / 1s;
  }
  [[nodiscard]] std::uint64_t get_unacknowledged_bytes(Channel channel) const {
    return session_.channels[static_cast<std::size_t>(channel)].unacknowledged_bytes;
  }
  // When the last such report came.
  [[nodiscard]] TimePoint get_transfer_time() const { return transfer_time_; }
  // For how long the peer has acknowledged nothing although it was sent something.
  [[nodiscard]] Duration get_silence(TimePoint now) const {
    return silence_start_ == kNever ? Duration() : now - silence_start_;
  }

  // The time until a frame is acknowledged, in the slower channel. Empty without recent frames.
  [[nodiscard]] std::optional<Duration> get_delay(TimePoint now) const;
  // Bulk frames have recently queued for long, or would without has_spare_window().
  [[nodiscard]] bool is_slow(TimePoint now) const { return now < session_.slow_end_time; }
  // Further bytes that no commit awaits would keep the queue of a slow link short.
  [[nodiscard]] bool has_spare_window() const;

 private:
  struct SentChunks {
    std::uint64_t frame_number = 0;
    std::uint64_t byte_count = 0;
  };

  struct UnsentFrame {
    std::vector<PeerMessage> messages;
    std::size_t size = 0;
    std::uint64_t chunk_bytes = 0;
  };

  struct ChannelState {
    std::vector<UnsentFrame> unsent_frames;
    std::uint64_t sent_number = 0;
    std::uint64_t acknowledged_number = 0;
    std::uint64_t received_number = 0;
    std::deque<SentChunks> sent_chunks;
    std::uint64_t unacknowledged_bytes = 0;
    TimePoint ping_time = kNever;
    std::uint64_t timed_number = 0;  // The frame whose delay is being measured; 0 if none.
    TimePoint timing_start;
    Duration delay{};
    TimePoint delay_expiry_time;
  };

  // What concerns one pair of incarnations.
  struct Session {
    std::array<ChannelState, kChannelCount> channels;
    ServerCondition condition;
    TimePoint condition_time;
    std::uint64_t received_serial_number = 0;
    std::uint64_t reset_count = 0;
    std::uint64_t received_reset_count = 0;
    std::size_t unreported_bytes = 0;  // Received since the last frame was sent.
    double recent_bulk_bytes = 0;      // Acknowledged, and decayed until the next field.
    TimePoint bulk_acknowledgement_time;
    TimePoint slow_end_time = TimePoint::min();
  };

  void start_challenge(TimePoint now);
  // Returns true if `frame` has replaced the accepted incarnation.
  bool handle_handshake(TimePoint now, const PeerFrame& frame);
  void handle_acknowledgements(TimePoint now, const PeerFrame& frame);
  void record_bulk_acknowledgement(TimePoint now, std::uint64_t byte_count);
  [[nodiscard]] double get_spare_window_size() const;
  [[nodiscard]] PeerFrame make_frame(const ServerCondition& condition);
  [[nodiscard]] TimePoint get_ping_time(TimePoint now) const;

  const Incarnation own_incarnation_;
  RandomSource& random_;
  Incarnation incarnation_ = 0;
  Incarnation previous_incarnation_ = 0;
  bool is_rechecking_ = false;
  Session session_;
  std::uint64_t challenge_ = 0;
  std::uint64_t response_ = 0;
  std::uint64_t serial_number_ = 0;
  TimePoint challenge_time_ = kNever;
  TimePoint header_time_ = kNever;  // When a frame is due even without a message.
  TimePoint silence_start_ = kNever;
  TimePoint transfer_time_ = TimePoint::min();
};

}  // namespace haul::cluster
