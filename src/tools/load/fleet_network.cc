#include "tools/load/fleet_network.h"

#include <numeric>

#include "tools/emulator/middlebox/tcp_packet.h"
#include "tools/load/prefix_network.h"

namespace haul::load {
namespace {

constexpr std::uint16_t kProbePort = 1023;
constexpr std::uint16_t kFirstHostPort = 1024;
constexpr std::size_t kHostPortCount = kFirstForgedPort - kFirstHostPort;
constexpr std::size_t kMaxPortsPerHost = 128;
// The first addresses of the prefix, with the network address, stay unused.
constexpr std::size_t kMaxDepotCount = (1 << kThreadPrefixHostBitCount) / kMaxPathCount - 1;
constexpr std::size_t kOutageDivisor = 3;
constexpr double kHeaderSize = 72;  // IPv4, TCP, timestamps and DSS.
constexpr double kUnlimitedRateMbit = 100'000;
constexpr Duration kModemQueueDelay = 500ms;

std::optional<emulator::FlowKey> read_flow(emulator::Direction direction, Bytes packet) {
  wire::PacketLayout layout;
  if (wire::locate_headers(packet, layout) != wire::ParseStatus::kOk) return std::nullopt;
  return emulator::read_flow(direction, packet, layout);
}

// In IP bytes per second; 0 is unlimited.
double compute_link_rate(const Options& options, double mtu) {
  return options.truck_bytes_per_second / options.path_count / (1 - kHeaderSize / mtu);
}

}  // namespace

FleetNetwork::FleetNetwork(runtime::EventLoop& loop, const Options& options, RandomSource& random,
                           Statistics& statistics)
    : loop_(loop),
      options_(options),
      random_(random),
      statistics_(statistics),
      monitor_(statistics, options.round_trip_time),
      registration_(loop.add_task(*this, runtime::TaskPhase::kOutput)) {
  for (const SocketAddress& server : options.servers) last_answer_times_[server] = {};
}

FleetNetwork::~FleetNetwork() {
  for (ScheduledHost& scheduled : hosts_) scheduled.host.reset();
  if (network_) network_->flush();
}

Expected<> FleetNetwork::open(std::size_t thread_index, std::size_t host_count) {
  base_address_ = add_offset(options_.source_prefix.ip, thread_index << kThreadPrefixHostBitCount);
  const auto bit_count =
      static_cast<std::uint8_t>(base_address_.get_bytes().size() * 8 - kThreadPrefixHostBitCount);
  auto opened =
      open_prefix_network(loop_, options_.network, {base_address_, bit_count},
                          [this](const Route&, Bytes packet, auto) { receive_packet(packet); });
  HAUL_TRY(opened);
  network_ = std::move(opened->network);
  mtu_ = opened->mtu;
  forger_.emplace(monitor_, random_, *network_, statistics_.counts);
  hosts_per_depot_ = std::max(kHostPortCount / kMaxPortsPerHost, host_count / kMaxDepotCount + 1);
  ports_per_host_ = kHostPortCount / hosts_per_depot_;
  return {};
}

IpAddress FleetNetwork::get_address(std::size_t host_index, std::size_t path_index) const {
  return add_offset(base_address_,
                    (host_index / hosts_per_depot_ + 1) * kMaxPathCount + path_index);
}

std::optional<std::size_t> FleetNetwork::find_host_index(const SocketAddress& address) const {
  const std::size_t depot_index = get_offset(base_address_, address.ip) / kMaxPathCount - 1;
  const std::size_t index_in_depot = (std::size_t{address.port} - kFirstHostPort) / ports_per_host_;
  if (depot_index >= kMaxDepotCount || index_in_depot >= hosts_per_depot_) return std::nullopt;
  const std::size_t index = depot_index * hosts_per_depot_ + index_in_depot;
  if (index >= hosts_.size() || (has_outage_ && index % kOutageDivisor == 0)) return std::nullopt;
  return index;
}

emulator::Workload FleetNetwork::create_links(RandomSource& random) const {
  emulator::Workload links = options_.links;
  links.seed = random.draw_u64();
  const double rate_mbit = options_.is_paced ? 0 : compute_link_rate(options_, mtu_) * 8e-6;
  if (links.paths.empty() && (rate_mbit > 0 || options_.round_trip_time > 0s ||
                              options_.loss_fraction > 0 || options_.stripped_link_fraction > 0)) {
    links.paths.assign(options_.path_count,
                       {.uplink = {.rate_mbit = rate_mbit > 0 ? rate_mbit : kUnlimitedRateMbit,
                                   .max_delay = kModemQueueDelay},
                        .down_rate_mbit = kUnlimitedRateMbit,
                        .rtt = options_.round_trip_time,
                        .loss = options_.loss_fraction,
                        .mtu = mtu_});
  }
  for (emulator::PathConfig& path : links.paths) {
    if (random.draw_bool(options_.stripped_link_fraction)) {
      path.middleboxes.push_back({emulator::StripOptionsConfig{}});
    }
  }
  return links;
}

TruckHost& FleetNetwork::add_host(RandomSource& link_random) {
  const std::size_t index = hosts_.size();
  mptcp::EndpointConfig config;
  config.local_ports.resize(ports_per_host_);
  std::iota(config.local_ports.begin(), config.local_ports.end(),
            kFirstHostPort + index % hosts_per_depot_ * ports_per_host_);
  std::vector<NetworkInterface> interfaces;
  for (InterfaceId id = 0; id < options_.path_count; ++id) {
    interfaces.push_back({id, fmt::format("path{}", id), get_address(index, id), mtu_});
  }
  hosts_.push_back({std::make_unique<TruckHost>(std::move(config), std::move(interfaces),
                                                create_links(link_random), random_,
                                                static_cast<PacketSink&>(*this))});
  if (const double rate = compute_link_rate(options_, mtu_); options_.is_paced && rate > 0) {
    for (InterfaceId id = 0; id < options_.path_count; ++id) {
      hosts_.back().host->get_endpoint().set_rate_limit(id, rate);
    }
  }
  wake_host(index);
  return *hosts_.back().host;
}

std::uint64_t FleetNetwork::count_opened_connections() const {
  std::uint64_t count = 0;
  for (const ScheduledHost& scheduled : hosts_) {
    count += scheduled.host->get_endpoint().get_counters()[mptcp::Counter::kConnectionsOpened];
  }
  return count;
}

void FleetNetwork::send_forged_join() {
  forger_->send_join(
      get_address(random_.draw_below(hosts_.size()), random_.draw_below(options_.path_count)),
      options_.servers[random_.draw_below(options_.servers.size())]);
}

void FleetNetwork::probe_silent_servers(TimePoint time) {
  for (const SocketAddress& server : list_silent_servers(time)) {
    const Buffer packet = wire::build_packet({.source = {get_address(0, 0), kProbePort},
                                              .destination = server,
                                              .sequence = random_.draw_u32(),
                                              .flags = wire::kSyn});
    std::ranges::copy(packet, network_->reserve_packet({}, packet.size()).begin());
    network_->commit_packet();
  }
}

std::vector<SocketAddress> FleetNetwork::list_silent_servers(TimePoint time) const {
  std::vector<SocketAddress> servers;
  std::ranges::copy_if(
      options_.servers, std::back_inserter(servers),
      [&](const SocketAddress& server) { return last_answer_times_.at(server) < time; });
  return servers;
}

MutableBytes FleetNetwork::reserve_packet(const Route& /*route*/, std::size_t size) {
  return reserved_packet_ = network_->reserve_packet({}, size);
}

// A packet that is not committed is overwritten by the next one.
void FleetNetwork::commit_packet() {
  const auto flow = read_flow(emulator::Direction::kUplink, reserved_packet_);
  // A server may name replicas that the user did not list.
  if (!flow || !find_host_index(flow->client) || !last_answer_times_.contains(flow->server)) return;
  monitor_.observe_sent_packet(loop_.get_time(), reserved_packet_);
  network_->commit_packet();
}

void FleetNetwork::receive_packet(Bytes packet) {
  const auto flow = read_flow(emulator::Direction::kDownlink, packet);
  const auto server = flow ? last_answer_times_.find(flow->server) : last_answer_times_.end();
  if (server == last_answer_times_.end()) return;
  const TimePoint now = server->second = loop_.get_time();
  if (flow->client.port >= kFirstForgedPort) return forger_->handle_packet(packet);
  monitor_.observe_received_packet(now, packet);
  if (const auto index = find_host_index(flow->client)) {
    const std::size_t path_index = get_offset(base_address_, flow->client.ip) % kMaxPathCount;
    if (path_index >= options_.path_count) return;
    hosts_[*index].host->receive_packet(now, path_index, packet);
    schedule_host(*index, std::max(now, hosts_[*index].host->get_next_deadline()));
  }
}

void FleetNetwork::schedule_host(std::size_t host_index, TimePoint deadline) {
  if (deadline >= hosts_[host_index].deadline) return;
  hosts_[host_index].deadline = deadline;
  timers_.emplace(deadline, host_index);
}

void FleetNetwork::process(TimePoint now) {
  while (get_next_deadline() <= now) {
    const auto [deadline, index] = timers_.top();
    timers_.pop();
    ScheduledHost& scheduled = hosts_[index];
    if (deadline != scheduled.deadline) continue;
    scheduled.deadline = kNever;
    scheduled.host->process(now);
    schedule_host(index, std::max(now + 1ns, scheduled.host->get_next_deadline()));
  }
  if (network_) network_->flush();
}

TimePoint FleetNetwork::get_next_deadline() const {
  return timers_.empty() ? kNever : timers_.top().first;
}

}  // namespace haul::load
