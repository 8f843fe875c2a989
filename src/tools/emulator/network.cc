#include "tools/emulator/network.h"

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "base/error.h"
#include "tools/emulator/path.h"
#include "transport/wire/layout.h"

namespace haul::emulator {
namespace {

// Bounds the memory that a client with changing source addresses can occupy.
constexpr std::size_t kMaxRouteCount = 4 * kMaxPathCount;

// Each delay line has one event, for its first packet. The order is total, so it does not depend
// on the implementation of the heap.
struct Event {
  Duration time;
  std::uint32_t path_index;
  EventSource source;
  auto operator<=>(const Event&) const = default;
};

}  // namespace

struct Network::State final : PathDriver {
  explicit State(PacketReceiver& packet_receiver) : receiver(packet_receiver) {}

  void schedule_event(Duration time, std::size_t path_index, EventSource source) override {
    events.push({time, static_cast<std::uint32_t>(path_index), source});
  }

  void deliver_packet(Duration time, std::size_t path_index, Direction direction,
                      Bytes packet) override {
    if (direction == Direction::kDownlink) {
      return receiver.deliver_to_client(*start_time + time, path_index, packet);
    }
    const auto addresses = wire::read_ip_addresses(packet);
    if (addresses && routes.size() < kMaxRouteCount) routes[addresses->source] = path_index;
    receiver.deliver_to_server(*start_time + time, path_index, packet);
  }

  void send_packet(TimePoint now, std::size_t path_index, Direction direction, Bytes packet) {
    HAUL_CHECK(path_index < paths.size());
    if (!start_time) start_time = now;
    paths[path_index]->send_packet(now - *start_time, direction, packet);
  }

  PacketReceiver& receiver;
  std::optional<TimePoint> start_time;
  std::vector<std::unique_ptr<Path>> paths;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events;
  absl::flat_hash_map<IpAddress, std::size_t> routes;
};

Network::Network(const Workload& workload, PacketReceiver& receiver)
    : state_(std::make_unique<State>(receiver)) {
  HAUL_CHECK(workload.paths.size() <= kMaxPathCount);
  std::vector<std::shared_ptr<DropTailQueue>> bottlenecks;
  bottlenecks.reserve(workload.bottlenecks.size());
  for (const Bottleneck& bottleneck : workload.bottlenecks) {
    bottlenecks.push_back(std::make_shared<DropTailQueue>(bottleneck.queue));
  }
  SeededRandom seeds(workload.seed);
  for (const PathConfig& path : workload.paths) {
    const std::size_t index = state_->paths.size();
    auto queue = path.bottleneck_index ? bottlenecks.at(*path.bottleneck_index)
                                       : std::make_shared<DropTailQueue>(path.uplink);
    state_->paths.push_back(
        std::make_unique<Path>(path, index, std::move(queue), seeds.draw_u64(), *state_));
    state_->routes[get_client_address(index, IpVersion::kV4)] = index;
    state_->routes[get_client_address(index, IpVersion::kV6)] = index;
  }
}

Network::~Network() = default;

void Network::set_start_time(TimePoint start_time) {
  HAUL_CHECK(state_->events.empty());
  state_->start_time = start_time;
}

std::optional<TimePoint> Network::get_start_time() const { return state_->start_time; }

void Network::send_from_client(TimePoint now, std::size_t path_index, Bytes packet) {
  state_->send_packet(now, path_index, Direction::kUplink, packet);
}

void Network::send_from_server(TimePoint now, std::size_t path_index, Bytes packet) {
  state_->send_packet(now, path_index, Direction::kDownlink, packet);
}

void Network::send_from_server(TimePoint now, Bytes packet) {
  const auto addresses = wire::read_ip_addresses(packet);
  if (!addresses) return;
  const auto route = state_->routes.find(addresses->destination);
  if (route != state_->routes.end()) send_from_server(now, route->second, packet);
}

void Network::process(TimePoint now) {
  while (!state_->events.empty() && get_next_deadline() <= now) {
    const Event event = state_->events.top();
    state_->events.pop();
    state_->paths[event.path_index]->handle_event(event.time, event.source);
  }
}

TimePoint Network::get_next_deadline() const {
  return state_->events.empty() ? kNever : *state_->start_time + state_->events.top().time;
}

void Network::add_outage(std::size_t path_index, const Outage& outage) {
  state_->paths.at(path_index)->add_outage(outage);
}

PathStatistics Network::get_statistics(std::size_t path_index) const {
  return state_->paths.at(path_index)->get_statistics();
}

Duration Network::get_rtt(std::size_t path_index, Duration time) const {
  return state_->paths.at(path_index)->get_rtt(time);
}

}  // namespace haul::emulator
