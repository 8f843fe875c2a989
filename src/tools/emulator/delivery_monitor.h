// Measures in-order delivery to the server from the server's acknowledgements alone.
#pragma once

#include <map>
#include <optional>

#include "tools/emulator/middlebox/flow_table.h"

namespace haul::emulator {

struct DeliveryStatistics {
  std::uint64_t byte_count = 0;  // Stream bytes, over all connections.
  Duration last_delivery_time{};
  Duration longest_gap{};
  Duration longest_gap_end{};
};

// Follows the DATA_ACK of each Multipath TCP connection, and the ACK of each plain or fallen-back
// flow, and adds them up. That is the file's prefix only if one connection carries the file.
class DeliveryMonitor {
 public:
  // A gap ends when this many further bytes are acknowledged; keepalives alone do not end it.
  static constexpr std::uint64_t kMinDeliverySize = 1024;

  // Ignores the flows to other server ports than `server_port`, if given.
  explicit DeliveryMonitor(std::optional<std::uint16_t> server_port) : server_port_(server_port) {}

  // `packet` is as the server receives or sends it.
  void record_packet(Duration now, Direction direction, Bytes packet);
  // `packet` is as the client sends it. Data that is never delivered keeps the last gap growing.
  void record_client_packet(Duration now, Bytes packet);
  [[nodiscard]] const DeliveryStatistics& get_statistics() const { return statistics_; }

 private:
  struct Flow {
    std::optional<std::uint32_t> token;
    bool is_join = false;
    std::optional<std::uint32_t> ack;
  };

  void record_server_segment(Duration now, Flow& flow, const wire::Segment& segment);
  void extend_gap(Duration now);
  void count_delivery(Duration now, std::uint32_t byte_count);

  std::optional<std::uint16_t> server_port_;
  FlowTable<Flow> flows_;
  std::map<std::uint32_t, std::uint32_t> data_acks_;  // The low 32 bits, by the server's token.
  std::uint64_t byte_count_at_last_delivery_ = 0;
  bool has_started_ = false;
  DeliveryStatistics statistics_;
};

}  // namespace haul::emulator
