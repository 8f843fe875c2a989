#include "tools/simulation/competing_flows.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

namespace haul::simulation {
namespace {

constexpr std::uint32_t kHeaderSize = 52;  // IPv4, TCP and the timestamp option.
constexpr std::uint32_t kMaxPacketSize = 1500;
constexpr Duration kMaxProcessingTime = 300us;

// The packets never leave the process, so the header is in host byte order.
struct PacketHeader {
  std::uint8_t ip_version = 0;
  std::uint8_t is_ack = 0;
  std::uint32_t flow_index = 0;
  std::uint64_t packet_number = 0;
  congestion::BulkAck ack;
};
static_assert(sizeof(PacketHeader) <= kHeaderSize);

std::array<std::uint8_t, kMaxPacketSize> encode_packet(const PacketHeader& header) {
  std::array<std::uint8_t, kMaxPacketSize> packet{};
  std::memcpy(packet.data(), &header, sizeof(header));
  return packet;
}

std::string_view get_algorithm_name(emulator::CompetitorAlgorithm algorithm) {
  if (algorithm == emulator::CompetitorAlgorithm::kReno) return "reno";
  return algorithm == emulator::CompetitorAlgorithm::kCubic ? "cubic" : "bbr";
}

}  // namespace

CompetingFlows::CompetingFlows(TimePoint start_time, const emulator::Workload& workload,
                               emulator::Network& network)
    : network_(network), paths_(workload.paths), random_(~workload.seed) {
  for (const emulator::CompetingFlow& flow : workload.competing_flows) {
    groups_.push_back(
        congestion::create_group(get_algorithm_name(flow.algorithm), random_).value());
    add_flow(start_time + paths_[flow.path_index].rtt, flow.path_index, *groups_.back(),
             flow.algorithm == emulator::CompetitorAlgorithm::kBbr);
  }
}

void CompetingFlows::add_flow(TimePoint start_time, std::size_t path_index,
                              congestion::Group& group, bool is_paced) {
  const std::uint32_t packet_size = std::min(paths_[path_index].mtu, kMaxPacketSize);
  const congestion::PathInfo path{.interface_id = static_cast<InterfaceId>(path_index),
                                  .mss = packet_size - kHeaderSize,
                                  .handshake_rtt = paths_[path_index].rtt};
  flows_.push_back({.path_index = path_index,
                    .packet_size = packet_size,
                    .sender = {group.create_controller(start_time, path), path, is_paced},
                    .wake_time = start_time});
}

bool CompetingFlows::handle_packet(TimePoint time, Bytes packet) {
  PacketHeader header;
  if (packet.size() < kHeaderSize || packet[0] != 0) return false;
  std::memcpy(&header, packet.data(), sizeof(header));
  if (header.flow_index >= flows_.size()) return false;
  Flow& flow = flows_[header.flow_index];
  if (header.is_ack != 0) {
    flow.sender.handle_ack(time, header.ack);
    if (flow.wake_time < time) {
      flow.wake_time = time + Duration(random_.draw_below(kMaxProcessingTime.count()));
    }
  } else if (const auto ack = flow.receiver.handle_packet(time, header.packet_number)) {
    send_ack(time, header.flow_index, *ack);
  }
  return true;
}

void CompetingFlows::process(TimePoint now) {
  for (std::uint32_t flow_index = 0; flow_index < flows_.size(); ++flow_index) {
    Flow& flow = flows_[flow_index];
    if (const auto ack = flow.receiver.poll_ack(now)) send_ack(now, flow_index, *ack);
    if (now < flow.wake_time) continue;
    while (const auto packet_number = flow.sender.poll_packet(now)) {
      const auto packet =
          encode_packet({.flow_index = flow_index, .packet_number = *packet_number});
      network_.send_from_client(now, flow.path_index, Bytes(packet).first(flow.packet_size));
    }
  }
}

TimePoint CompetingFlows::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Flow& flow : flows_) {
    deadline = std::min({deadline, flow.receiver.get_next_deadline(),
                         std::max(flow.wake_time, flow.sender.get_next_deadline())});
  }
  return deadline;
}

std::uint64_t CompetingFlows::get_delivered_bytes(std::size_t flow_index) const {
  const Flow& flow = flows_[flow_index];
  return flow.receiver.get_received_count() * (flow.packet_size - kHeaderSize);
}

void CompetingFlows::send_ack(TimePoint now, std::size_t flow_index,
                              const congestion::BulkAck& ack) {
  const auto packet = encode_packet(
      {.is_ack = 1, .flow_index = static_cast<std::uint32_t>(flow_index), .ack = ack});
  network_.send_from_server(now, flows_[flow_index].path_index, Bytes(packet).first(kHeaderSize));
}

}  // namespace haul::simulation
