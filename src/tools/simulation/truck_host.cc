#include "tools/simulation/truck_host.h"

#include <algorithm>
#include <utility>

#include "transport/tls/authority/authority.h"
#include "transport/tls/context.h"
#include "transport/wire/layout.h"
#include "upload/client/turn_interval.h"

namespace haul::simulation {

struct TruckHost::Process {
  Process(Duration timer_resolution, RandomSource& random)
      : endpoint({.timer_resolution = timer_resolution}, random), driver(endpoint, random) {}

  mptcp::Endpoint endpoint;
  upload::ClientDriver driver;
  PacketBacklog backlog;
  std::optional<TimePoint> resume_time;  // Of a turn that is due but delayed.

  const upload::Client* client = nullptr;
  upload::TurnInterval turn_interval;
  Duration min_turn_interval{};
  TimePoint interval_update_time;
  TimePoint turn_time;
  TimePoint sleep_end_time;
};

TruckHost::TruckHost(World& world, TruckConfig config)
    : world_(world),
      config_(std::move(config)),
      random_(world.draw_seed()),
      pauses_(config_.pauses, config_.pauses ? world.draw_seed() : 0),
      sink_([this](const Route& route, Bytes packet) {
        const TruckLink& link = config_.links.at(route.interface_id);
        if (link.is_up) world_.send_from_client(link.path_index, packet);
      }),
      task_(world.get_scheduler(), *this) {
  for (std::size_t index = 0; index < config_.links.size(); ++index) {
    world_.attach_client(config_.links[index].path_index, [this, index](std::size_t, Bytes packet) {
      handle_packet(index, packet);
    });
  }
}

TruckHost::~TruckHost() = default;

void TruckHost::kill_process() {
  application_ = nullptr;
  process_.reset();
}

upload::ClientConfig TruckHost::start_process() {
  process_ = std::make_unique<Process>(config_.timer_resolution, random_);
  update_interfaces();
  upload::ClientConfig client = config_.client;
  client.tls_context = std::make_shared<tls::Context>(
      tls::create_simulated_context(tls::Role::kTruck, config_.name, random_));
  client.congestion_group = congestion::create_group(config_.congestion_control, random_).value();
  return client;
}

void TruckHost::set_client(const upload::Client& client) { process_->client = &client; }

void TruckHost::set_link(std::size_t link_index, TruckLink link) {
  config_.links.at(link_index) = std::move(link);
  if (process_) update_interfaces();
}

upload::ClientDriver& TruckHost::get_driver() { return process_->driver; }

const mptcp::Endpoint* TruckHost::get_endpoint() const {
  return process_ ? &process_->endpoint : nullptr;
}

void TruckHost::process(TimePoint now) {
  if (!process_) return;
  process_->resume_time = std::max(pauses_.find_run_time(now), process_->sleep_end_time);
  if (process_->resume_time > now) return;
  process_->resume_time.reset();
  process_->backlog.deliver_packets(std::bind_front(&TruckHost::deliver_packet, this));
  process_->endpoint.dispatch_events(now);
  if (application_) application_->process(now);
  process_->driver.process(now);
  process_->endpoint.transmit(now, sink_);
  if (config_.throttles_turns && process_->client) throttle_turns(now);
}

void TruckHost::throttle_turns(TimePoint now) {
  Duration& interval = process_->min_turn_interval;
  if (now >= process_->interval_update_time) {
    process_->interval_update_time = now + upload::TurnInterval::kUpdateInterval;
    interval = process_->turn_interval.update(now, process_->client->get_status().paths);
  }
  // A real turn takes time, so it also does the work that it makes due.
  if (get_next_deadline() <= now) return;
  if (now - std::exchange(process_->turn_time, now) < 2 * interval)
    process_->sleep_end_time = find_next_tick(now, interval);
}

TimePoint TruckHost::get_next_deadline() const {
  if (!process_) return kNever;
  if (process_->resume_time) return *process_->resume_time;
  return std::min({process_->endpoint.get_next_deadline(), process_->driver.get_next_deadline(),
                   application_ ? application_->get_next_deadline() : kNever});
}

void TruckHost::handle_packet(std::size_t link_index, Bytes packet) {
  const TruckLink& link = config_.links[link_index];
  const auto addresses = wire::read_ip_addresses(packet);
  if (!process_ || !link.is_up || !addresses || addresses->destination != link.address) return;
  const TimePoint now = world_.get_time();
  if (process_->resume_time ||
      std::max(pauses_.find_run_time(now), process_->sleep_end_time) > now) {
    process_->backlog.add_packet(link_index, packet);
  } else {
    deliver_packet(link_index, packet);
  }
  task_.wake();
}

void TruckHost::deliver_packet(std::size_t link_index, Bytes packet) {
  process_->endpoint.handle_packet(world_.get_time(),
                                   {.interface_id = static_cast<InterfaceId>(link_index)}, packet);
}

void TruckHost::update_interfaces() {
  std::vector<NetworkInterface> interfaces;
  for (InterfaceId id = 0; id < config_.links.size(); ++id) {
    const TruckLink& link = config_.links[id];
    if (link.is_up) interfaces.push_back({id, link.name, link.address});
  }
  process_->endpoint.set_interfaces(std::move(interfaces));
  task_.wake();
}

}  // namespace haul::simulation
