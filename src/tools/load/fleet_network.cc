#include "tools/load/fleet_network.h"

#include <numeric>

#include "tools/load/prefix_network.h"

namespace haul::load {
namespace {

constexpr std::uint16_t kFirstRealPort = 1024;
constexpr std::size_t kOutageDivisor = 3;

mptcp::EndpointConfig make_endpoint_config() {
  mptcp::EndpointConfig config;
  config.local_ports.resize(kFirstForgedPort - kFirstRealPort);
  std::iota(config.local_ports.begin(), config.local_ports.end(), kFirstRealPort);
  return config;
}

// Offset 0 is the network address.
std::uint32_t get_address_offset(std::size_t depot_index, std::size_t path_index) {
  return (depot_index + 1) * kMaxPathCount + path_index;
}

}  // namespace

class FleetNetwork::Depot final : private runtime::Network {
 public:
  Depot(FleetNetwork& fleet, std::size_t index, std::uint16_t mtu)
      : fleet_(fleet),
        index_(index),
        endpoint_(make_endpoint_config(), fleet.random_),
        endpoint_driver_(fleet.loop_, endpoint_, *this),
        client_driver_(endpoint_, fleet.random_),
        registration_(fleet.loop_.add_task(client_driver_)) {
    std::vector<NetworkInterface> interfaces;
    for (InterfaceId id = 0; id < fleet.options_.path_count; ++id) {
      interfaces.push_back({id, fmt::format("path{}", id),
                            add_offset(fleet.base_address_, get_address_offset(index, id)), mtu});
    }
    endpoint_.set_interfaces(std::move(interfaces));
  }

  mptcp::Endpoint& get_endpoint() { return endpoint_; }
  upload::ClientDriver& get_client_driver() { return client_driver_; }

 private:
  MutableBytes reserve_packet(const Route&, std::size_t size) override {
    return reserved_packet_ = fleet_.network_->reserve_packet({}, size);
  }
  // A packet that is not committed is overwritten by the next one.
  void commit_packet() override {
    // A server may name replicas that the user did not list.
    const SocketAddress destination = runtime::get_packet_destination(reserved_packet_);
    if (fleet_.is_cut_off(index_) || !fleet_.servers_.contains(destination)) return;
    const double loss_fraction = fleet_.options_.loss_fraction;
    if (loss_fraction > 0 && reserved_packet_.size() > kMaxHandshakePacketSize &&
        fleet_.random_.draw_fraction() < loss_fraction)
      return;
    fleet_.monitor_.observe_sent_packet(fleet_.loop_.get_time(), reserved_packet_);
    fleet_.network_->commit_packet();
  }
  void flush() override { fleet_.network_->flush(); }

  FleetNetwork& fleet_;
  std::size_t index_;
  MutableBytes reserved_packet_;
  mptcp::Endpoint endpoint_;
  runtime::EndpointDriver endpoint_driver_;
  upload::ClientDriver client_driver_;
  runtime::EventLoop::Registration registration_;
};

FleetNetwork::FleetNetwork(runtime::EventLoop& loop, const Options& options, RandomSource& random,
                           Statistics& statistics)
    : loop_(loop),
      options_(options),
      random_(random),
      statistics_(statistics),
      servers_(options.servers.begin(), options.servers.end()),
      monitor_(statistics, options.round_trip_time),
      registration_(loop.add_task(*this, runtime::TaskPhase::kInput)) {}

FleetNetwork::~FleetNetwork() = default;

Expected<> FleetNetwork::open_depots(std::size_t thread_index, std::size_t connection_count) {
  base_address_ = add_offset(options_.source_prefix.ip, thread_index << kThreadPrefixHostBitCount);
  const auto bit_count =
      static_cast<std::uint8_t>(base_address_.get_bytes().size() * 8 - kThreadPrefixHostBitCount);
  auto opened =
      open_prefix_network(loop_, options_.network, {base_address_, bit_count},
                          [this](const Route&, Bytes packet, auto) { receive_packet(packet); });
  HAUL_TRY(opened);
  network_ = std::move(opened->network);
  forger_.emplace(monitor_, random_, *network_, statistics_.counts);
  const std::size_t depot_count =
      kOutageDivisor * (connection_count / (kOutageDivisor * kMaxDepotConnectionCount) + 1);
  for (std::size_t index = 0; index < depot_count; ++index) {
    depots_.push_back(std::make_unique<Depot>(*this, index, opened->mtu));
  }
  return {};
}

upload::ClientDriver& FleetNetwork::get_driver(std::size_t connection_index) {
  return depots_[connection_index % depots_.size()]->get_client_driver();
}

std::uint64_t FleetNetwork::count_opened_connections() const {
  std::uint64_t count = 0;
  for (const auto& depot : depots_)
    count += depot->get_endpoint().get_counters()[mptcp::Counter::kConnectionsOpened];
  return count;
}

void FleetNetwork::send_forged_join() {
  const std::uint32_t offset = get_address_offset(random_.draw_below(depots_.size()),
                                                  random_.draw_below(options_.path_count));
  forger_->send_join(add_offset(base_address_, offset),
                     options_.servers[random_.draw_below(options_.servers.size())]);
}

void FleetNetwork::receive_packet(Bytes packet) {
  // The server writes no IP options.
  if (packet.empty() || packet.size() < wire::get_base_header_size(runtime::is_v4_packet(packet)) ||
      (runtime::is_v4_packet(packet) && packet[0] != 0x45)) {
    return;
  }
  if (runtime::get_packet_destination(packet).port >= kFirstForgedPort) {
    return forger_->handle_packet(packet);
  }
  monitor_.observe_received_packet(loop_.get_time(), packet);
  if (options_.round_trip_time == 0s) return deliver_packet(packet);
  delayed_packets_.push_back(
      {loop_.get_time() + options_.round_trip_time, {packet.begin(), packet.end()}});
}

void FleetNetwork::deliver_packet(Bytes packet) {
  const std::uint32_t offset =
      get_offset(base_address_, runtime::get_packet_destination(packet).ip);
  const std::size_t depot_index = offset / kMaxPathCount - 1;
  if (depot_index >= depots_.size() || is_cut_off(depot_index)) return;
  const Route route{.interface_id = static_cast<InterfaceId>(offset % kMaxPathCount)};
  depots_[depot_index]->get_endpoint().handle_packet(loop_.get_time(), route, packet);
}

bool FleetNetwork::is_cut_off(std::size_t depot_index) const {
  return has_outage_ && depot_index % kOutageDivisor == 0;
}

void FleetNetwork::process(TimePoint now) {
  for (; get_next_deadline() <= now; delayed_packets_.pop_front()) {
    deliver_packet(delayed_packets_.front().data);
  }
}

TimePoint FleetNetwork::get_next_deadline() const {
  return delayed_packets_.empty() ? kNever : delayed_packets_.front().delivery_time;
}

}  // namespace haul::load
