// A model of a bulk TCP transfer, for competing traffic in simulations.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "transport/congestion/controller.h"

namespace haul::congestion {

// A bulk flow never runs out of data, so a retransmission is just another packet with a new number.
struct BulkAck {
  std::uint64_t next_packet_number = 0;  // One above the highest number received.
  std::uint64_t received_count = 0;
};

// Acknowledges every second packet, and every packet at the start and after a loss.
class BulkReceiver {
 public:
  std::optional<BulkAck> handle_packet(TimePoint now, std::uint64_t packet_number);
  // Returns the delayed ACK once its deadline has passed.
  std::optional<BulkAck> poll_ack(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return ack_deadline_; }
  [[nodiscard]] std::uint64_t get_received_count() const { return state_.received_count; }

 private:
  BulkAck state_;
  TimePoint ack_deadline_ = kNever;
  int immediate_ack_count_ = 16;
};

// Drives a controller as a TCP sender with SACK does. After each ACK and at get_next_deadline(),
// repeat poll_packet() until it returns nullopt.
class BulkSender {
 public:
  // Linux paces only BBR, unless the interface has the fq queueing discipline.
  BulkSender(std::unique_ptr<Controller> controller, const PathInfo& path, bool is_paced);

  // Returns the number of the next packet, which carries `path.mss` bytes.
  std::optional<std::uint64_t> poll_packet(TimePoint now);
  void handle_ack(TimePoint now, const BulkAck& ack);
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] const Controller& get_controller() const { return *controller_; }

 private:
  struct SentPacket {
    TimePoint send_time;
    TimePoint interval_send_time;
    TimePoint interval_ack_time;
    std::uint64_t delivered_count = 0;
  };

  void handle_timeout(TimePoint now);
  void restart_timer(TimePoint now);
  [[nodiscard]] std::uint64_t get_bytes_in_flight() const;
  [[nodiscard]] bool has_window() const;

  std::unique_ptr<Controller> controller_;
  std::uint32_t mss_;
  bool is_paced_;
  std::deque<SentPacket> sent_packets_;  // From `last_ack_.next_packet_number` on.
  std::size_t timed_out_count_ = 0;      // Leading `sent_packets_` that are no longer in flight.
  BulkAck last_ack_;
  Duration smoothed_rtt_;
  TimePoint interval_send_time_;
  TimePoint interval_ack_time_;
  TimePoint next_send_time_;
  TimePoint timeout_deadline_ = kNever;
  int timeout_count_ = 0;
  bool starts_burst_ = true;
};

}  // namespace haul::congestion
