// Decides when a subflow is silent and when to probe it.
#pragma once

#include "base/time.h"
#include "transport/tcp/sender.h"

namespace haul::mptcp {

// Silence is a suspicion: it moves data to other subflows and starts a replacement, but any answer
// ends it.
class Liveness {
 public:
  explicit Liveness(TimePoint now)
      : last_receive_time_(now), last_answer_time_(now), last_data_time_(now) {}

  void record_receipt(TimePoint now) { last_receive_time_ = now; }
  // A segment showed that both directions work.
  void record_answer(TimePoint now);
  void record_data(TimePoint now) { last_data_time_ = now; }
  void record_probe(TimePoint now);
  void request_probe() { is_probe_requested_ = true; }
  // Such a peer delays its ACKs, and a probe and its answer cost it as much as several segments.
  void set_peer_busy(bool is_busy) { is_peer_busy_ = is_busy; }
  void mark_silent(TimePoint now) { silence_start_time_ = now; }

  [[nodiscard]] bool is_silent() const { return silence_start_time_ != kNever; }
  [[nodiscard]] TimePoint get_silence_start_time() const { return silence_start_time_; }
  [[nodiscard]] TimePoint get_last_answer_time() const { return last_answer_time_; }
  [[nodiscard]] TimePoint get_last_data_time() const { return last_data_time_; }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }

  // When the subflow becomes silent unless an answer arrives.
  [[nodiscard]] TimePoint get_silence_deadline(tcp::Sender& sender) const;
  // An idle subflow is probed at growing intervals from `first_keepalive_interval` up to
  // `keepalive_interval`; never if that is 0.
  // `peer_answer_time` is that of the latest answer on any subflow of the connection.
  [[nodiscard]] TimePoint get_probe_deadline(const tcp::Sender& sender, bool is_opener,
                                             Duration first_keepalive_interval,
                                             Duration keepalive_interval,
                                             TimePoint peer_answer_time) const;

 private:
  // The same for a peer that answers promptly.
  [[nodiscard]] TimePoint get_prompt_probe_deadline(const tcp::Sender& sender, bool is_opener,
                                                    Duration first_keepalive_interval,
                                                    Duration keepalive_interval,
                                                    TimePoint peer_answer_time) const;

  TimePoint last_receive_time_;
  TimePoint last_answer_time_;
  TimePoint last_data_time_;
  TimePoint last_probe_time_ = kNever;  // kNever once it is answered.
  TimePoint last_sent_probe_time_ = TimePoint::min();
  TimePoint silence_start_time_ = kNever;
  bool is_probe_requested_ = false;
  bool is_peer_busy_ = false;
};

// Linux answers at most one keepalive in 500 ms.
inline constexpr Duration kMinKeepaliveInterval = 600ms;

}  // namespace haul::mptcp
