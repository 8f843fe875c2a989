#include "transport/mptcp/context.h"

#include "transport/mptcp/connection.h"

namespace haul::mptcp {
namespace {

constexpr std::size_t kFirstEphemeralPort = 1024;
// Beyond it, replies to a flood are dropped until the next transmit().
constexpr std::size_t kMaxControlSegmentCount = 65536;

}  // namespace

Context::Context(EndpointConfig endpoint_config, RandomSource& random_source)
    : config(std::move(endpoint_config)),
      random(random_source),
      memory{.limit = config.memory_limit},
      port_cursor(random.draw_u32()) {}

Context::~Context() = default;

const NetworkInterface* Context::find_interface(InterfaceId interface_id) const {
  const auto entry = interface_indexes.find(interface_id);
  return entry == interface_indexes.end() ? nullptr : &interfaces[entry->second];
}

std::optional<SocketAddress> Context::select_local_address(const IpAddress& ip,
                                                           const SocketAddress& remote) {
  const std::vector<std::uint16_t>& ports = config.local_ports;
  const std::size_t port_count =
      ports.empty() ? UINT16_MAX + 1 - kFirstEphemeralPort : ports.size();
  for (std::size_t count = 0; count < port_count; ++count) {
    const std::size_t index = port_cursor++ % port_count;
    const SocketAddress local{
        ip, ports.empty() ? static_cast<std::uint16_t>(kFirstEphemeralPort + index) : ports[index]};
    if (flows.contains(FlowKey{local, remote})) continue;
    opened_flows.insert({local, remote});
    return local;
  }
  return std::nullopt;
}

Connection& Context::add_connection(std::unique_ptr<Connection> connection) {
  connection->set_table_index(connections.size());
  connection->request_turn();
  return *connections.emplace_back(std::move(connection));
}

void Context::enqueue_control_segment(const Route& route, const wire::Segment& segment) {
  if (control_queue.size() < kMaxControlSegmentCount) control_queue.push_back({route, segment});
}

void Context::send_segment(PacketSink& sink, const Route& route, wire::Segment& segment) {
  if (overload.get_mark() != 0) segment.urgent_pointer = overload.get_mark();
  const std::size_t header_size = wire::get_header_size(segment);
  const MutableBytes packet = sink.reserve_packet(route, header_size + segment.payload.size());
  std::copy(segment.payload.begin(), segment.payload.end(), packet.data() + header_size);
  wire::write_headers(segment, packet);
  sink.commit_packet();
  ++counters[Counter::kPacketsSent];
}

}  // namespace haul::mptcp
