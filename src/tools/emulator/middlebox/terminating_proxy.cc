// A transparent proxy that accepts each flow itself and opens another to the server.
#include <algorithm>

#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"
#include "tools/emulator/middlebox/proxy_socket.h"

namespace haul::emulator {
namespace {

class TerminatingProxy final : public Middlebox {
 public:
  explicit TerminatingProxy(const TerminatingProxyConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    Flow& flow = flows_.track_flow(packet);
    if (!flow.initial_sequence) return context.send_packet(std::move(packet));
    if (packet.is_opening() && flow.sockets.empty()) {
      flow.sockets = {{packet.get_flow(),
                       Direction::kUplink,
                       context.random.draw_u32(),
                       {.buffer_size = config_.buffer_size, .rate_mbit = config_.rate_mbit}},
                      {packet.get_flow(),
                       Direction::kDownlink,
                       context.random.draw_u32(),
                       {.buffer_size = config_.buffer_size, .offers_sack = config_.offers_sack}}};
    }
    const bool is_reset = packet.has_any_flag(wire::kRst);
    if (flow.sockets.empty()) {
      if (!is_reset) context.send_packet(build_reset_reply(packet));
      return;
    }
    ProxySocket& forwarding_socket = flow.sockets[packet.is_uplink() ? 0 : 1];
    ProxySocket& receiving_socket = flow.sockets[packet.is_uplink() ? 1 : 0];
    if (is_reset) {
      forwarding_socket.send_reset(context);
      return flow.sockets.clear();
    }
    forwarding_socket.write_stream(
        receiving_socket.receive_packet(packet, forwarding_socket.get_free_size()));
    send_packets(context, flow);
  }

  [[nodiscard]] Duration get_next_deadline() const override { return deadline_; }

  void handle_timeout(MiddleboxContext& context) override {
    deadline_ = Duration::max();
    for (auto& [key, flow] : flows_) {
      if (std::ranges::any_of(flow.sockets, &ProxySocket::has_failed)) {
        for (const ProxySocket& socket : flow.sockets) socket.send_reset(context);
        flow.sockets.clear();
      }
      send_packets(context, flow);
    }
  }

 private:
  struct Flow {
    std::optional<std::uint32_t> initial_sequence;  // Absent in a flow older than the proxy.
    std::vector<ProxySocket> sockets;  // Towards the server and the client; empty after a reset.
  };

  void send_packets(MiddleboxContext& context, Flow& flow) {
    for (std::size_t index = 0; index < flow.sockets.size(); ++index) {
      flow.sockets[index].send_packets(context, flow.sockets[1 - index].get_free_size());
      deadline_ = std::min(deadline_, flow.sockets[index].get_next_deadline());
    }
  }

  TerminatingProxyConfig config_;
  FlowTable<Flow> flows_;
  Duration deadline_ = Duration::max();  // No later than that of any socket.
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const TerminatingProxyConfig& config) {
  return std::make_unique<TerminatingProxy>(config);
}

}  // namespace haul::emulator
