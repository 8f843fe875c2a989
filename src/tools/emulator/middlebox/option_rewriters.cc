// Middleboxes that remove, alter or forge TCP options and windows.
#include <algorithm>

#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

class StripOptions final : public Middlebox {
 public:
  explicit StripOptions(const StripOptionsConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (is_in_scope(packet) && context.random.draw_bool(config_.probability) &&
        packet.strip_mptcp_options(config_.option)) {
      context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  [[nodiscard]] bool is_in_scope(const TcpPacket& packet) const {
    using enum StripOptionsConfig::Scope;
    const auto syn_scope = packet.has_any_flag(wire::kAck) ? kSynAck : kSyn;
    const auto scope = packet.has_any_flag(wire::kSyn) ? syn_scope : kData;
    return includes_direction(config_.directions, packet.get_direction()) &&
           (config_.scope == kAll || config_.scope == scope);
  }

  StripOptionsConfig config_;
};

class AlterOption final : public Middlebox {
 public:
  explicit AlterOption(const AlterOptionConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (includes_direction(config_.directions, packet.get_direction()) &&
        context.random.draw_bool(config_.probability)) {
      packet.edit_mptcp_options(config_.option, [&](MutableBytes option) {
        flip_bit(option.subspan(2), context.random);
        context.count_action();
      });
    }
    context.send_packet(std::move(packet));
  }

 private:
  AlterOptionConfig config_;
};

// Makes the server look like a plain TCP stack that copies unknown options into its SYN/ACK.
class MirrorOptions final : public Middlebox {
 public:
  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (packet.is_opening()) {
      syn_options_.get_or_add_flow(packet.get_flow()) = packet.parse_options();
      packet.strip_mptcp_options();
    } else if (!packet.is_uplink() && packet.has_any_flag(wire::kSyn)) {
      mirror_options(context, packet);
    }
    context.send_packet(std::move(packet));
  }

 private:
  void mirror_options(MiddleboxContext& context, TcpPacket& packet) {
    const wire::Options* options = syn_options_.find_flow(packet.get_flow());
    if (options == nullptr || (!options->mp_capable && !options->mp_join_syn)) return;
    packet.strip_mptcp_options();
    wire::Segment segment;
    wire::parse_packet(packet.serialize(), wire::ChecksumMode::kSkip, segment);
    segment.options.mp_capable = options->mp_capable;
    segment.options.mp_join_syn = options->mp_join_syn;
    if (wire::get_unpadded_size(segment.options) > wire::kMaxOptionsSize) return;
    packet = TcpPacket::build(Direction::kDownlink, segment);
    context.count_action();
  }

  FlowTable<wire::Options> syn_options_;
};

class ClampMss final : public Middlebox {
 public:
  explicit ClampMss(const ClampMssConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    packet.edit_options(wire::OptionKind::kMss, [&](MutableBytes option) {
      if (option.size() != 4 || load_big_endian<std::uint16_t>(&option[2]) <= config_.size) return;
      store_big_endian<std::uint16_t>(&option[2], config_.size);
      context.count_action();
    });
    context.send_packet(std::move(packet));
  }

 private:
  ClampMssConfig config_;
};

class ClampWindow final : public Middlebox {
 public:
  explicit ClampWindow(const ClampWindowConfig& config) : config_(config) {}

  void observe_packet(const TcpPacket& packet) override {
    if (packet.has_any_flag(wire::kSyn)) flows_.track_flow(packet).record_packet(packet);
  }

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    observe_packet(packet);
    const int shift = packet.has_any_flag(wire::kSyn)
                          ? 0
                          : flows_.track_flow(packet).get_window_shift(packet.get_direction());
    const std::uint32_t max_window = std::max(1U, config_.size >> shift);
    if (packet.get_window() > max_window) {
      packet.set_window(max_window);
      context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  ClampWindowConfig config_;
  FlowTable<ObservedFlow> flows_;
};

class RewriteDataAck final : public Middlebox {
 public:
  explicit RewriteDataAck(const RewriteDataAckConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (!packet.is_uplink() && context.random.draw_bool(config_.probability)) {
      packet.edit_options(wire::OptionKind::kMptcp, [&](MutableBytes option) {
        if (rewrite_option(option)) context.count_action();
      });
    }
    context.send_packet(std::move(packet));
  }

 private:
  [[nodiscard]] bool rewrite_option(MutableBytes option) const {
    wire::Options options;
    wire::parse_options(option, options);
    if (!options.dss || !options.dss->data_ack) return false;
    options.dss->data_ack->value += config_.offset;
    wire::write_options(options, option.data());
    return true;
  }

  RewriteDataAckConfig config_;
};

class ForgeDataAck final : public Middlebox {
 public:
  explicit ForgeDataAck(const ForgeDataAckConfig& config) : config_(config) {}

  void observe_packet(const TcpPacket& packet) override {
    flows_.track_flow(packet).record_packet(packet);
  }

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    ObservedFlow& flow = flows_.track_flow(packet);
    flow.record_packet(packet);
    if (packet.is_uplink() && packet.has_stream_data() &&
        flow.senders[Direction::kDownlink].next_sequence &&
        context.random.draw_bool(config_.probability)) {
      if (const auto dss = packet.parse_options().dss; dss && dss->mapping) {
        wire::WireDataSequence data_ack = dss->mapping->data_sequence;
        data_ack.value += dss->mapping->data_level_length;
        wire::Segment ack = flow.imitate_server_ack(packet);
        ack.options.dss = wire::Dss{.data_ack = data_ack};
        packet = TcpPacket::build(Direction::kDownlink, ack);
        context.count_action();
      }
    }
    context.send_packet(std::move(packet));
  }

 private:
  ForgeDataAckConfig config_;
  FlowTable<ObservedFlow> flows_;
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const StripOptionsConfig& config) {
  return std::make_unique<StripOptions>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const AlterOptionConfig& config) {
  return std::make_unique<AlterOption>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const MirrorOptionsConfig& /*config*/) {
  return std::make_unique<MirrorOptions>();
}

std::unique_ptr<Middlebox> make_middlebox(const ClampMssConfig& config) {
  return std::make_unique<ClampMss>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const ClampWindowConfig& config) {
  return std::make_unique<ClampWindow>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const RewriteDataAckConfig& config) {
  return std::make_unique<RewriteDataAck>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const ForgeDataAckConfig& config) {
  return std::make_unique<ForgeDataAck>(config);
}

}  // namespace haul::emulator
