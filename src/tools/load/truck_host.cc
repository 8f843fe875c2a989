#include "tools/load/truck_host.h"

#include <algorithm>

namespace haul::load {

TruckHost::TruckHost(mptcp::EndpointConfig config, std::vector<NetworkInterface> interfaces,
                     const emulator::Workload& links, RandomSource& random, PacketSink& output)
    : output_(output), endpoint_(std::move(config), random), driver_(endpoint_, random) {
  endpoint_.set_interfaces(std::move(interfaces));
  if (!links.paths.empty()) links_.emplace(links, static_cast<emulator::PacketReceiver&>(*this));
}

TruckHost::~TruckHost() { endpoint_.transmit(now_, output_); }

void TruckHost::receive_packet(TimePoint now, std::size_t path_index, Bytes packet) {
  now_ = now;
  links_ ? links_->send_from_server(now, path_index, packet)
         : deliver_to_client(now, path_index, packet);
}

void TruckHost::process(TimePoint now) {
  now_ = now;
  if (links_) links_->process(now);
  endpoint_.dispatch_events(now);
  driver_.process(now);
  if (subscriber_) subscriber_->process(now);
  endpoint_.transmit(now, links_ ? *this : output_);
}

TimePoint TruckHost::get_next_deadline() const {
  return std::min({endpoint_.get_next_deadline(), driver_.get_next_deadline(),
                   subscriber_ ? subscriber_->get_next_deadline() : kNever,
                   links_ ? links_->get_next_deadline() : kNever});
}

MutableBytes TruckHost::reserve_packet(const Route& route, std::size_t size) {
  reserved_path_index_ = route.interface_id;
  reserved_packet_.resize(size);
  return reserved_packet_;
}

void TruckHost::commit_packet() {
  links_->send_from_client(now_, reserved_path_index_, reserved_packet_);
}

void TruckHost::deliver_to_client(TimePoint /*time*/, std::size_t path_index, Bytes packet) {
  endpoint_.handle_packet(now_, {.interface_id = static_cast<InterfaceId>(path_index)}, packet);
}

void TruckHost::deliver_to_server(TimePoint /*time*/, std::size_t /*path_index*/, Bytes packet) {
  std::ranges::copy(packet, output_.reserve_packet({}, packet.size()).begin());
  output_.commit_packet();
}

}  // namespace haul::load
