#include "tools/emulator/middlebox/chain.h"

#include <algorithm>

namespace haul::emulator {

MiddleboxChain::MiddleboxChain(const std::vector<MiddleboxConfig>& configs, std::size_t path_index,
                               std::uint64_t seed, Output output)
    : output_(std::move(output)) {
  SeededRandom seeds(seed);
  for (const MiddleboxConfig& config : configs) {
    stages_.push_back(
        {config,
         std::visit([](const auto& behavior) { return make_middlebox(behavior); }, config.behavior),
         MiddleboxContext(path_index, seeds.draw_u64())});
  }
}

void MiddleboxChain::handle_packet(Duration now, Direction direction, Bytes packet) {
  std::optional<TcpPacket> tcp_packet = TcpPacket::parse(direction, packet);
  if (!tcp_packet) {
    if (!wire::read_ip_addresses(packet)) output_(now, direction, packet);
    return;
  }
  run_stage(now, direction == Direction::kUplink ? 0 : stages_.size() - 1, std::move(*tcp_packet));
  run_pending_packets(now);
}

void MiddleboxChain::handle_timeout(Duration now) {
  for (std::size_t index = 0; index < stages_.size(); ++index) {
    Stage& stage = stages_[index];
    if (stage.middlebox->get_next_deadline() > now) continue;
    stage.context.now = now;
    stage.middlebox->handle_timeout(stage.context);
    forward_output(index);
    run_pending_packets(now);
  }
}

Duration MiddleboxChain::get_next_deadline() const {
  Duration deadline = Duration::max();
  for (const Stage& stage : stages_) {
    deadline = std::min(deadline, stage.middlebox->get_next_deadline());
  }
  return deadline;
}

std::vector<std::uint64_t> MiddleboxChain::get_action_counts() const {
  std::vector<std::uint64_t> counts;
  counts.reserve(stages_.size());
  for (const Stage& stage : stages_) counts.push_back(stage.context.action_count);
  return counts;
}

void MiddleboxChain::run_stage(Duration now, std::size_t stage_index, TcpPacket packet) {
  Stage& stage = stages_[stage_index];
  stage.context.now = now;
  if (++stage.packet_count > stage.config.skipped_packet_count && now >= stage.config.from &&
      now < stage.config.until) {
    stage.middlebox->handle_packet(stage.context, std::move(packet));
  } else {
    stage.middlebox->observe_packet(packet);
    stage.context.send_packet(std::move(packet));
  }
  forward_output(stage_index);
}

void MiddleboxChain::forward_output(std::size_t stage_index) {
  MiddleboxContext& context = stages_[stage_index].context;
  for (TcpPacket& packet : context.output) {
    if (stage_index == (packet.is_uplink() ? stages_.size() - 1 : 0)) {
      output_(context.now, packet.get_direction(), packet.serialize());
    } else {
      const std::size_t next_index = packet.is_uplink() ? stage_index + 1 : stage_index - 1;
      pending_packets_.push_back({next_index, std::move(packet)});
    }
  }
  context.output.clear();
}

void MiddleboxChain::run_pending_packets(Duration now) {
  while (!pending_packets_.empty()) {
    PendingPacket pending = std::move(pending_packets_.front());
    pending_packets_.pop_front();
    run_stage(now, pending.stage_index, std::move(pending.packet));
  }
}

}  // namespace haul::emulator
