// Middleboxes that change the boundaries of uplink segments.
#include <algorithm>
#include <list>

#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

class Split final : public Middlebox {
 public:
  explicit Split(const SplitConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    const Bytes payload = packet.get_payload();
    if (!packet.is_uplink() || !packet.has_stream_data() || payload.size() <= config_.size) {
      return context.send_packet(std::move(packet));
    }
    context.count_action();
    for (std::size_t offset = 0; offset < payload.size(); offset += config_.size) {
      const bool is_last = offset + config_.size >= payload.size();
      TcpPacket part = packet.copy_with_payload(
          payload.subspan(offset, is_last ? std::dynamic_extent : config_.size));
      part.set_sequence(packet.get_sequence() + offset);
      if (!is_last) part.set_flags(packet.get_flags() & ~(wire::kFin | wire::kPsh));
      if (offset > 0 && config_.options == SplitConfig::Options::kFirst) part.strip_mptcp_options();
      context.send_packet(std::move(part));
    }
  }

 private:
  SplitConfig config_;
};

// Holds one segment per flow, and releases it before any later segment of that flow.
class Merge final : public Middlebox {
 public:
  explicit Merge(const MergeConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (!packet.is_uplink()) return context.send_packet(std::move(packet));
    const FlowKey flow = packet.get_flow();
    const auto held = std::ranges::find(held_segments_, flow, &HeldSegment::flow);
    if (held != held_segments_.end()) {
      TcpPacket first = std::move(held->packet);
      held_segments_.erase(held);
      if (packet.has_stream_data() && packet.get_sequence() == first.get_end_sequence() &&
          first.get_size() + packet.get_size() <= UINT16_MAX) {
        context.count_action();
        TcpPacket merged = merge_packets(first, packet);
        if (merged.get_size() <= config_.mtu) context.send_packet(std::move(merged));
        return;
      }
      context.send_packet(std::move(first));
    }
    if (packet.has_stream_data() && !packet.has_any_flag(wire::kFin)) {
      held_segments_.push_back({flow, context.now + config_.hold, std::move(packet)});
    } else {
      context.send_packet(std::move(packet));
    }
  }

  [[nodiscard]] Duration get_next_deadline() const override {
    return held_segments_.empty() ? Duration::max() : held_segments_.front().release_time;
  }

  void handle_timeout(MiddleboxContext& context) override {
    for (; get_next_deadline() <= context.now; held_segments_.pop_front()) {
      context.send_packet(std::move(held_segments_.front().packet));
    }
  }

 private:
  struct HeldSegment {
    FlowKey flow;
    Duration release_time;
    TcpPacket packet;
  };

  [[nodiscard]] TcpPacket merge_packets(const TcpPacket& first, const TcpPacket& last) const {
    const TcpPacket& header = config_.options == MergeConfig::Options::kFirst ? first : last;
    TcpPacket merged = header.copy_with_payload(first.get_payload());
    merged.append_payload(last.get_payload());
    merged.set_sequence(first.get_sequence());
    merged.set_ack(last.get_ack());
    merged.set_window(last.get_window());
    merged.set_flags(first.get_flags() | last.get_flags());
    return merged;
  }

  MergeConfig config_;
  std::list<HeldSegment> held_segments_;  // By release time.
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const SplitConfig& config) {
  return std::make_unique<Split>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const MergeConfig& config) {
  return std::make_unique<Merge>(config);
}

}  // namespace haul::emulator
