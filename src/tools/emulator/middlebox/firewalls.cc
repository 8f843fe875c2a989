// Middleboxes that drop or reset according to the state of a flow.
#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

class DropSyn final : public Middlebox {
 public:
  explicit DropSyn(const DropSynConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (packet.is_opening() && context.action_count != config_.count) {
      const wire::Options options = packet.parse_options();
      if (config_.scope == DropSynConfig::Scope::kAll || options.mp_capable ||
          options.mp_join_syn) {
        return context.count_action();
      }
    }
    context.send_packet(std::move(packet));
  }

 private:
  DropSynConfig config_;
};

class DropUnseenAck final : public Middlebox {
 public:
  void observe_packet(const TcpPacket& packet) override {
    flows_.track_flow(packet).record_packet(packet);
  }

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    ObservedFlow& flow = flows_.track_flow(packet);
    const auto& limit = flow.senders[reverse_direction(packet.get_direction())].next_sequence;
    if (packet.has_any_flag(wire::kAck) && limit && is_before(*limit, packet.get_ack())) {
      return context.count_action();
    }
    flow.record_packet(packet);
    context.send_packet(std::move(packet));
  }

 private:
  FlowTable<ObservedFlow> flows_;
};

// Drops data and FINs that start beyond the highest sequence number forwarded in their direction.
class BlockAfterHole final : public Middlebox {
 public:
  void observe_packet(const TcpPacket& packet) override {
    flows_.track_flow(packet).record_packet(packet);
  }

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    ObservedFlow& flow = flows_.track_flow(packet);
    const auto& limit = flow.senders[packet.get_direction()].next_sequence;
    if (!limit || packet.has_any_flag(wire::kSyn) || !is_before(*limit, packet.get_sequence())) {
      flow.record_packet(packet);
    } else if (packet.get_end_sequence() != packet.get_sequence()) {
      return context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  FlowTable<ObservedFlow> flows_;
};

class InjectReset final : public Middlebox {
 public:
  explicit InjectReset(const InjectResetConfig& config) : reset_time_(config.at) {}

  void observe_packet(const TcpPacket& packet) override {
    flows_.track_flow(packet).record_packet(packet);
  }

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    // An activation after the reset time finds the reset due.
    if (!std::exchange(is_active_, true) && reset_time_ <= context.now) handle_timeout(context);
    Flow& flow = flows_.track_flow(packet);
    if (!flow.is_reset) {
      flow.record_packet(packet);
      return context.send_packet(std::move(packet));
    }
    context.count_action();
    if (!packet.has_any_flag(wire::kRst)) context.send_packet(build_reset_reply(packet));
  }

  [[nodiscard]] Duration get_next_deadline() const override {
    return is_active_ ? reset_time_ : Duration::max();
  }

  void handle_timeout(MiddleboxContext& context) override {
    reset_time_ = Duration::max();
    for (auto& [key, flow] : flows_) {
      flow.is_reset = true;
      for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
        if (!flow.senders[direction].next_sequence) continue;
        wire::Segment reset = make_segment(key, direction);
        reset.sequence = *flow.senders[direction].next_sequence;
        reset.flags = wire::kRst;
        context.send_packet(TcpPacket::build(direction, reset));
        context.count_action();
      }
    }
  }

 private:
  struct Flow : ObservedFlow {
    bool is_reset = false;
  };

  Duration reset_time_;
  bool is_active_ = false;
  FlowTable<Flow> flows_;
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const DropSynConfig& config) {
  return std::make_unique<DropSyn>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const DropUnseenAckConfig& /*config*/) {
  return std::make_unique<DropUnseenAck>();
}

std::unique_ptr<Middlebox> make_middlebox(const BlockAfterHoleConfig& /*config*/) {
  return std::make_unique<BlockAfterHole>();
}

std::unique_ptr<Middlebox> make_middlebox(const InjectResetConfig& config) {
  return std::make_unique<InjectReset>(config);
}

}  // namespace haul::emulator
