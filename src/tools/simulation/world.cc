#include "tools/simulation/world.h"

#include <fmt/core.h>

#include "tools/history/checker.h"
#include "transport/wire/layout.h"

namespace haul::simulation {

World::World(const emulator::Workload& workload)
    : random_(~workload.seed), network_(workload, *this), clients_(workload.paths.size()) {
  network_.set_start_time(TimePoint{});
  refresh_network();
}

void World::attach_client(std::size_t path_index, PacketHandler handler) {
  clients_.at(path_index) = std::move(handler);
}

void World::attach_server(const IpAddress& address, PacketHandler handler) {
  servers_[address] = std::move(handler);
}

void World::add_receive_ring(const PauseSchedule& pauses) {
  receive_ring_.emplace(scheduler_, pauses, std::bind_front(&World::dispatch_to_server, this));
}

void World::set_interceptor(std::function<bool(Bytes)> interceptor) {
  interceptor_ = std::move(interceptor);
}

void World::send_from_client(std::size_t path_index, Bytes packet) {
  for (const PacketHandler& tap : client_taps_) tap(path_index, packet);
  network_.send_from_client(get_time(), path_index, packet);
  refresh_network();
}

void World::send_from_server(std::size_t path_index, Bytes packet) {
  network_.send_from_server(get_time(), path_index, packet);
  refresh_network();
}

void World::report_violation(const std::string& message) {
  violations_.push_back(
      fmt::format("at {:.6f} s: {}", to_seconds(get_time().time_since_epoch()), message));
}

std::size_t World::check_history() {
  const history::CheckResult result = history::check_history(history_);
  for (const history::Violation& violation : result.violations) {
    violations_.push_back(fmt::format("{}: {}", to_string(violation.rule), violation.message));
  }
  return result.observation_count;
}

void World::deliver_to_client(TimePoint /*time*/, std::size_t path_index, Bytes packet) {
  if (interceptor_ && interceptor_(packet)) return;
  for (const PacketHandler& tap : client_taps_) tap(path_index, packet);
  if (clients_[path_index]) clients_[path_index](path_index, packet);
}

void World::deliver_to_server(TimePoint /*time*/, std::size_t path_index, Bytes packet) {
  if (interceptor_ && interceptor_(packet)) return;
  if (receive_ring_) return receive_ring_->add_packet(path_index, packet);
  dispatch_to_server(path_index, packet);
}

void World::dispatch_to_server(std::size_t path_index, Bytes packet) {
  const auto addresses = wire::read_ip_addresses(packet);
  const auto server = addresses ? servers_.find(addresses->destination) : servers_.end();
  if (server != servers_.end()) server->second(path_index, packet);
}

}  // namespace haul::simulation
