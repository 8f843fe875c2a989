#include "tools/simulation/simulated_truck.h"

#include <algorithm>

#include "transport/tls/authority/authority.h"
#include "transport/tls/context.h"
#include "transport/wire/layout.h"

namespace haul::simulation {

struct SimulatedTruck::Process {
  explicit Process(RandomSource& random) : endpoint({}, random), driver(endpoint, random) {}

  mptcp::Endpoint endpoint;
  upload::ClientDriver driver;
  std::optional<upload::Client> client;
};

SimulatedTruck::SimulatedTruck(World& world, TruckConfig config, EventHandler handler)
    : world_(world),
      config_(std::move(config)),
      handler_(std::move(handler)),
      random_(world.draw_seed()),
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

SimulatedTruck::~SimulatedTruck() = default;

void SimulatedTruck::enqueue_file(const SeededFile& file) {
  queue_.push_back({&file});
  if (process_) begin_upload(queue_.back());
}

void SimulatedTruck::kill_process() { process_.reset(); }

void SimulatedTruck::start_process() {
  if (process_) return;
  process_ = std::make_unique<Process>(random_);
  update_interfaces();
  upload::ClientConfig client = config_.client;
  client.tls_context = std::make_shared<tls::Context>(
      tls::create_simulated_context(tls::Role::kTruck, config_.name, random_));
  client.congestion_group = congestion::create_group(config_.congestion_control, random_).value();
  process_->client.emplace(
      process_->driver, std::move(client),
      [this](TimePoint, const upload::UploadEvent& event) { handle_event(event); });
  for (QueuedFile& queued : queue_) begin_upload(queued);
}

void SimulatedTruck::set_link(std::size_t link_index, TruckLink link) {
  config_.links.at(link_index) = std::move(link);
  if (process_) update_interfaces();
}

upload::Client* SimulatedTruck::get_client() const {
  return process_ ? &*process_->client : nullptr;
}

const mptcp::Endpoint* SimulatedTruck::get_endpoint() const {
  return process_ ? &process_->endpoint : nullptr;
}

void SimulatedTruck::process(TimePoint now) {
  if (!process_) return;
  process_->endpoint.dispatch_events(now);
  process_->driver.process(now);
  process_->endpoint.transmit(now, sink_);
}

TimePoint SimulatedTruck::get_next_deadline() const {
  if (!process_) return kNever;
  return std::min(process_->endpoint.get_next_deadline(), process_->driver.get_next_deadline());
}

void SimulatedTruck::handle_packet(std::size_t link_index, Bytes packet) {
  const TruckLink& link = config_.links[link_index];
  const auto addresses = wire::read_ip_addresses(packet);
  if (!process_ || !link.is_up || !addresses || addresses->destination != link.address) return;
  process_->endpoint.handle_packet(world_.get_time(),
                                   {.interface_id = static_cast<InterfaceId>(link_index)}, packet);
  task_.wake();
}

void SimulatedTruck::handle_event(const upload::UploadEvent& event) {
  const auto queued = std::ranges::find(queue_, event.id, &QueuedFile::id);
  HAUL_CHECK(queued != queue_.end());
  const SeededFile& file = *queued->file;
  history::Upload& record = world_.get_history().uploads[queued->history_index];
  if (event.kind == upload::EventKind::kOpened || event.kind == upload::EventKind::kCommitted) {
    record.reports.push_back({world_.get_time(), event.committed_offset});
  } else {
    record.interval.answered_at = world_.get_time();
    if (event.kind == upload::EventKind::kCompleted) record.outcome = history::Outcome::kSucceeded;
    queue_.erase(queued);
  }
  handler_(file, event);
}

void SimulatedTruck::begin_upload(QueuedFile& queued) {
  auto& uploads = world_.get_history().uploads;
  queued.history_index = uploads.size();
  uploads.push_back(
      {{world_.get_time()}, queued.file->get_version(), queued.file->get_identity().size});

  queued.id = process_->client->enqueue_upload(queued.file->create_source());
  task_.wake();
}

void SimulatedTruck::update_interfaces() {
  std::vector<NetworkInterface> interfaces;
  for (InterfaceId id = 0; id < config_.links.size(); ++id) {
    const TruckLink& link = config_.links[id];
    if (link.is_up) interfaces.push_back({id, link.name, link.address});
  }
  process_->endpoint.set_interfaces(std::move(interfaces));
  task_.wake();
}

}  // namespace haul::simulation
