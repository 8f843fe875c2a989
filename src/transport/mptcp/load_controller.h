// Adapts an endpoint's ACKs and receive windows to its CPU load. See journal/packet-thread-cost.md.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "transport/mptcp/input_sample.h"
#include "transport/tcp/receiver.h"

namespace haul::mptcp {

class LoadController {
 public:
  static constexpr Duration kInterval = 100ms;

  explicit LoadController(bool is_always_busy = false) : is_always_busy_(is_always_busy) {}

  // `sending_count` is the number of connections that are sending data.
  void record_input_delay(Duration delay, std::size_t sending_count);
  void record_payload(std::size_t byte_count) { sample_sum_.byte_count += byte_count; }
  void record_undelayed_payload(std::size_t size) { sample_sum_.undelayed_byte_count += size; }
  // Call it at most once per interval for each connection.
  void record_loss(double fraction);
  void record_queue_delay(Duration delay);
  // That of the last interval, once.
  std::optional<InputSample> take_input_sample() { return std::exchange(sample_, std::nullopt); }
  // `packet_count` is the endpoint's total of received packets.
  void finish_interval(std::uint64_t packet_count, std::size_t connection_count);

  // CPU time then counts for more than some milliseconds of delay.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] const tcp::AckPolicy& get_ack_policy() const { return ack_policy_; }
  // Behind a long backlog, openers replace their subflows and connections, which adds to it.
  // Without an answer to their SYNs, they keep those that they have.
  [[nodiscard]] bool should_drop_syns() const {
    return backlog_interval_count_ % kSynIntervalCount != 0;
  }
  // Of the last interval, if it was critical; otherwise 0.
  [[nodiscard]] Duration get_backlog_delay() const { return backlog_delay_; }
  // The lower quartile of the last interval, if many subflows share a critical one; otherwise 0.
  [[nodiscard]] Duration get_common_queue_delay() const { return common_queue_delay_; }
  // Of each subflow.
  [[nodiscard]] std::size_t get_max_window_size() const { return max_window_size_; }

 private:
  static constexpr std::size_t kUnlimited = UINT32_MAX;
  // One of this many intervals answers SYNs whatever the backlog.
  static constexpr std::uint32_t kSynIntervalCount = 8;

  void finish_sample();

  bool is_always_busy_;
  bool is_busy_ = false;
  Duration backlog_delay_{};
  Duration common_queue_delay_{};
  tcp::AckPolicy ack_policy_;
  std::size_t max_window_size_ = kUnlimited;
  std::size_t min_window_size_ = kUnlimited;
  std::uint64_t packet_count_ = 0;
  std::uint32_t backlog_interval_count_ = 0;  // In a row.
  std::optional<Duration> min_delay_;         // In this interval.
  bool has_many_senders_ = false;             // Likewise.
  InputSample sample_sum_;                    // Likewise.
  std::uint32_t loss_sample_count_ = 0;       // Likewise.
  std::vector<Duration> queue_delays_;        // Since their last median.
  std::optional<InputSample> sample_;
};

}  // namespace haul::mptcp
