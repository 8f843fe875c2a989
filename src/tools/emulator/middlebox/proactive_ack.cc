// A proxy that acknowledges uplink data before the server does, and then retransmits it itself.
#include <algorithm>
#include <deque>

#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

constexpr Duration kResendTimeout = 1s;
constexpr int kMaxTransmissionCount = 120;

class ProactiveAck final : public Middlebox {
 public:
  void observe_packet(const TcpPacket& packet) override { record_packet(packet); }

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    Flow& flow = record_packet(packet);
    if (packet.is_uplink() && packet.has_stream_data()) acknowledge_data(context, flow, packet);
    context.send_packet(std::move(packet));
  }

  [[nodiscard]] Duration get_next_deadline() const override { return deadline_; }

  void handle_timeout(MiddleboxContext& context) override {
    deadline_ = Duration::max();
    for (auto& [key, flow] : flows_) {
      if (!flow.segments.empty() &&
          flow.segments.front().transmission_count == kMaxTransmissionCount) {
        flow.segments.clear();
      }
      for (StoredSegment& segment : flow.segments) {
        if (segment.deadline <= context.now) {
          segment.deadline = context.now + kResendTimeout;
          ++segment.transmission_count;
          context.send_packet(segment.packet);
          context.count_action();
        }
        deadline_ = std::min(deadline_, segment.deadline);
      }
    }
  }

 private:
  struct StoredSegment {
    TcpPacket packet;
    Duration deadline;
    int transmission_count = 1;
  };
  struct Flow : ObservedFlow {
    // Acknowledged to the client and not yet by the server; the server's window bounds them.
    std::deque<StoredSegment> segments;
  };

  static std::uint32_t get_payload_end(const TcpPacket& packet) {
    return packet.get_sequence() + packet.get_payload().size();
  }

  Flow& record_packet(const TcpPacket& packet) {
    Flow& flow = flows_.track_flow(packet);
    flow.record_packet(packet);
    if (packet.has_any_flag(wire::kRst)) flow.segments.clear();
    while (!flow.segments.empty() && !is_before(*flow.senders[Direction::kDownlink].ack,
                                                get_payload_end(flow.segments.front().packet))) {
      flow.segments.pop_front();
    }
    return flow;
  }

  void acknowledge_data(MiddleboxContext& context, Flow& flow, const TcpPacket& packet) {
    const ObservedFlow::Sender& server = flow.senders[Direction::kDownlink];
    if (!server.ack) return;
    const int shift = flow.get_window_shift(Direction::kDownlink);
    const std::uint32_t window_end = *server.ack + (std::uint32_t{server.window} << shift);
    const std::uint32_t next_sequence =
        flow.segments.empty() ? *server.ack : get_payload_end(flow.segments.back().packet);
    const std::uint32_t end = get_payload_end(packet);
    if (packet.get_sequence() != next_sequence || is_before(window_end, end)) return;

    flow.segments.push_back({packet, context.now + kResendTimeout});
    deadline_ = std::min(deadline_, flow.segments.back().deadline);
    wire::Segment ack = flow.imitate_server_ack(packet);
    ack.window = (window_end - end) >> shift;
    context.send_packet(TcpPacket::build(Direction::kDownlink, ack));
    context.count_action();
  }

  FlowTable<Flow> flows_;
  Duration deadline_ = Duration::max();  // No later than that of any stored segment.
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const ProactiveAckConfig& /*config*/) {
  return std::make_unique<ProactiveAck>();
}

}  // namespace haul::emulator
