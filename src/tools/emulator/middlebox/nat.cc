// Network address and port translation.
#include "tools/emulator/addresses.h"
#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

class Nat final : public Middlebox {
 public:
  explicit Nat(NatConfig config) : config_(std::move(config)) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    context.count_action();
    apply_rebinds(context.now);
    const FlowKey flow = packet.get_flow();
    Mapping* mapping = packet.is_uplink() ? find_by_inner_flow(flow) : find_by_outer_flow(flow);
    if (mapping != nullptr && config_.idle_timeout &&
        context.now - mapping->last_use_time > *config_.idle_timeout) {
      mapping = nullptr;
    }
    if (mapping == nullptr && packet.is_opening()) mapping = &add_mapping(context, flow);
    if (mapping == nullptr) return;
    mapping->last_use_time = context.now;
    packet.set_client_address(packet.is_uplink() ? mapping->outer_address
                                                 : mapping->inner_flow.client);
    context.send_packet(std::move(packet));
  }

 private:
  static constexpr std::uint32_t kFirstPort = 1024;
  static constexpr std::uint32_t kPortCount = 65536 - kFirstPort;

  struct Mapping {
    FlowKey inner_flow;
    SocketAddress outer_address;
    Duration last_use_time{};
  };

  void apply_rebinds(Duration now) {
    for (;
         rebind_count_ < config_.rebind_times.size() && config_.rebind_times[rebind_count_] <= now;
         ++rebind_count_) {
      mappings_.clear();
    }
  }

  Mapping* find_by_port(std::uint16_t port) {
    const auto found = mappings_.find(port);
    return found == mappings_.end() ? nullptr : &found->second;
  }

  Mapping* find_by_inner_flow(const FlowKey& flow) {
    const std::uint16_t* port = ports_.find_flow(flow);
    Mapping* mapping = port == nullptr ? nullptr : find_by_port(*port);
    return mapping != nullptr && mapping->inner_flow == flow ? mapping : nullptr;
  }

  Mapping* find_by_outer_flow(const FlowKey& flow) {
    Mapping* mapping = find_by_port(flow.client.port);
    const bool is_match =
        mapping != nullptr && FlowKey{mapping->outer_address, mapping->inner_flow.server} == flow;
    return is_match ? mapping : nullptr;
  }

  // Ports are assigned in turn, so a port is reused only after all the others.
  Mapping& add_mapping(MiddleboxContext& context, const FlowKey& flow) {
    port_index_ =
        port_index_ ? (*port_index_ + 1) % kPortCount : context.random.draw_below(kPortCount);
    const auto port = static_cast<std::uint16_t>(kFirstPort + *port_index_);
    const IpVersion version = flow.client.ip.is_v4() ? IpVersion::kV4 : IpVersion::kV6;
    ports_.get_or_add_flow(flow) = port;
    return mappings_[port] = {flow, {get_nat_address(context.path_index, version), port}};
  }

  NatConfig config_;
  std::size_t rebind_count_ = 0;
  std::optional<std::uint32_t> port_index_;
  std::map<std::uint16_t, Mapping> mappings_;  // By outer port.
  FlowTable<std::uint16_t> ports_;             // May name a mapping that was deleted or replaced.
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const NatConfig& config) {
  return std::make_unique<Nat>(config);
}

}  // namespace haul::emulator
