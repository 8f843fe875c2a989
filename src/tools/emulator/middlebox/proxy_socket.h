// The minimal TCP endpoint of a terminating proxy or a captive portal.
#pragma once

#include <deque>
#include <map>

#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {

// Offers MSS, window scaling and optionally SACK. It has no congestion control, and repairs a loss
// after three duplicate ACKs or a fixed timeout.
class ProxySocket {
 public:
  struct Config {
    std::size_t buffer_size = 0;
    bool offers_sack = false;
    std::optional<double> rate_mbit;  // Paces new segments.
  };
  struct StreamData {
    Buffer bytes;
    bool is_end = false;
  };

  // Sends in `direction`.
  ProxySocket(const FlowKey& flow, Direction direction, std::uint32_t initial_sequence,
              const Config& config);

  // Returns the stream's next bytes, at most `free_size`.
  StreamData receive_packet(const TcpPacket& packet, std::size_t free_size);
  void write_stream(const StreamData& data);
  [[nodiscard]] std::size_t get_free_size() const {
    return config_.buffer_size - send_buffer_.size();
  }
  // Sends what is due: a SYN, data, a FIN, a retransmission, an ACK or a window update.
  void send_packets(MiddleboxContext& context, std::size_t free_size);
  void send_reset(MiddleboxContext& context) const;

  [[nodiscard]] Duration get_next_deadline() const { return std::min(deadline_, pacing_deadline_); }
  [[nodiscard]] bool has_failed() const { return timeout_count_ > kMaxTimeoutCount; }

 private:
  static constexpr int kMaxTimeoutCount = 120;
  static constexpr std::uint8_t kWindowShift = 7;

  void receive_syn(const TcpPacket& packet);
  void receive_ack(const TcpPacket& packet);
  StreamData receive_data(const TcpPacket& packet, std::size_t free_size);
  void add_sack_blocks(wire::Options& options) const;
  // Includes a SYN and a FIN.
  [[nodiscard]] std::size_t get_unacknowledged_size() const;
  // Sends from `offset` after the first unacknowledged sequence number, and returns the length.
  std::size_t send_segment(MiddleboxContext& context, std::size_t offset, std::size_t max_size);

  FlowKey flow_;
  Direction direction_;
  Config config_;

  std::uint32_t unacknowledged_sequence_;
  std::size_t sent_size_ = 0;
  std::deque<std::uint8_t> send_buffer_;
  bool is_syn_acknowledged_ = false;
  bool is_fin_queued_ = false;
  std::size_t peer_window_ = 0;
  std::optional<std::uint8_t> peer_window_shift_;
  std::size_t peer_mss_ = 536;
  int duplicate_ack_count_ = 0;
  int timeout_count_ = 0;
  Duration deadline_ = Duration::max();
  Duration pacing_deadline_ = Duration::max();  // Finite while the pacer holds segments back.

  std::optional<std::uint32_t> peer_initial_sequence_;
  std::uint64_t received_size_ = 0;                   // Includes a SYN and a FIN.
  std::map<std::uint64_t, TcpPacket> early_packets_;  // By offset, in the units of received_size_.
  std::uint64_t latest_packet_offset_ = 0;
  bool is_fin_received_ = false;
  bool is_ack_due_ = false;
  bool has_received_probe_ = false;
  Duration probe_answer_time_ = Duration::min();
  std::size_t receive_window_ = 0;
  std::size_t advertised_window_ = 0;
};

}  // namespace haul::emulator
