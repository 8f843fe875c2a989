#include "transport/mptcp/endpoint.h"

#include <algorithm>

#include "base/prefetch.h"
#include "transport/mptcp/connection.h"
#include "transport/mptcp/listener.h"
#include "transport/wire/layout.h"

namespace haul::mptcp {
namespace {

// The window scale cannot express more (RFC 7323 section 2.3).
constexpr std::size_t kMaxReceiveBufferSize = kGibibyte - 64 * kKibibyte;
// Holds a TLS record, which a reader consumes only when it is whole.
constexpr std::size_t kMinReceiveBufferSize = 32 * kKibibyte;

constexpr std::size_t kMaxCachedFlowCount = 64;  // Fewer need no prefetch.
constexpr Duration kResetInterval = 1s;
constexpr std::uint64_t kMaxResetCount = 2;  // Per flow and interval. One may be lost.

void clamp_buffer_size(StreamConfig& config) {
  config.receive_buffer_size =
      std::clamp(config.receive_buffer_size, kMinReceiveBufferSize, kMaxReceiveBufferSize);
}

}  // namespace

class Endpoint::Implementation {
 public:
  Implementation(EndpointConfig config, RandomSource& random)
      : context(std::move(config), random) {}

  void handle_unknown_flow(TimePoint now, const Route& route, const FlowKey& flow) {
    if (listener && listener->is_listening_on(flow.local)) {
      listener->handle_segment(now, route, flow, segment);
      return;
    }
    ++context.counters[Counter::kPacketsWithoutFlow];
    // Any other flow may belong to another program, or to a device that this host forwards for.
    if (!segment.has_flag(wire::kRst) && context.opened_flows.contains(flow) &&
        acquire_reset(now, flow)) {
      context.enqueue_control_segment(route, tcp::make_reset_reply(segment));
    }
  }

  // Behind a deep queue, the peer answers many packets of a closed flow before it gets the RST.
  bool acquire_reset(TimePoint now, const FlowKey& flow) {
    if (now >= reset_interval_end) {
      reset_counts.clear();
      reset_interval_end = now + kResetInterval;
    }
    return ++reset_counts[flow] <= kMaxResetCount;
  }

  void handle_other_packet(TimePoint now, const Route& route, Bytes packet) {
    const auto message = wire::parse_packet_too_big(packet);
    ++context.counters[message ? Counter::kPacketsTooBig : Counter::kPacketsMalformed];
    if (!message) return;
    const auto entry =
        context.flows.find(FlowKey{message->source, message->destination, route.peer_scope});
    if (entry == context.flows.end() || entry->second.subflow == nullptr) return;
    entry->second.subflow->flow.handle_packet_too_big(now, *message);
    entry->second.connection->request_turn();
  }

  // An empty `values` removes the entry.
  template <typename Table>
  void set_path_setting(Table& table, const typename Table::key_type& key,
                        typename Table::mapped_type values) {
    const auto entry = table.try_emplace(key).first;
    if (entry->second != values) {
      for (const auto& connection : context.connections) connection->handle_interface_change();
    }
    entry->second = std::move(values);
    if (entry->second.empty()) table.erase(entry);
  }

  void respond_to_load(TimePoint now) {
    if (now < load_interval_end) return;
    context.load.finish_interval(context.counters[Counter::kPacketsReceived],
                                 context.connections.size());
    context.memory.max_window_size = context.load.get_max_window_size();
    context.overload.update_interval(now, context.load.get_backlog_delay(),
                                     context.load.get_common_queue_delay());
    load_interval_end = now + LoadController::kInterval;
    if (std::exchange(context.memory.is_exhausted, false)) free_receive_memory();
  }

  // Incomplete records can fill the budget, and then none of them can complete. See
  // journal/receive-memory.md.
  void free_receive_memory() {
    std::vector<Connection*> holders;
    std::size_t used_size = 0;  // Without what readers will consume by themselves.
    for (const auto& connection : context.connections) {
      const std::size_t size = connection->get_incomplete_data_size();
      if (size > 0) holders.push_back(connection.get());
      used_size += size;
    }
    std::ranges::sort(holders, {}, &Connection::get_progress_number);
    for (std::size_t index = 0;
         index + 1 < holders.size() && used_size > context.memory.limit / 4 * 3; ++index) {
      used_size -= holders[index]->get_incomplete_data_size();
      holders[index]->abort();
      ++context.counters[Counter::kConnectionsResetForMemory];
    }
  }

  void expire_timers(TimePoint now) {
    context.timers.collect_expired(now, expired_timers);
    for (TimerWheel::Timer* timer : expired_timers) {
      static_cast<Connection*>(timer)->request_ack_turn();
    }
    expired_timers.clear();
  }

  void destroy_connection(const Connection& connection) {
    const std::size_t index = connection.get_table_index();
    std::swap(context.connections[index], context.connections.back());
    context.connections[index]->set_table_index(index);
    context.connections.pop_back();
  }

  Context context;
  std::unique_ptr<Listener> listener;
  TimePoint load_interval_end;
  absl::flat_hash_map<FlowKey, std::uint64_t> reset_counts;  // In the current interval.
  TimePoint reset_interval_end;
  std::optional<Duration> min_input_delay;
  // Reused between calls.
  wire::Segment segment;
  std::vector<TimerWheel::Timer*> expired_timers;
  std::vector<Connection*> batch;
};

Endpoint::Endpoint(EndpointConfig config, RandomSource& random)
    : implementation_(std::make_unique<Implementation>(std::move(config), random)) {}

Endpoint::~Endpoint() = default;

void Endpoint::set_interfaces(std::vector<NetworkInterface> interfaces) {
  Context& context = implementation_->context;
  context.interfaces = std::move(interfaces);
  context.interface_indexes.clear();
  for (std::size_t index = 0; index < context.interfaces.size(); ++index) {
    context.interface_indexes[context.interfaces[index].id] = index;
  }
  for (const auto& connection : context.connections) connection->handle_interface_change();
}

const std::vector<NetworkInterface>& Endpoint::get_interfaces() const {
  return implementation_->context.interfaces;
}

void Endpoint::set_nat64_prefixes(InterfaceId interface_id, std::vector<IpPrefix> prefixes) {
  implementation_->set_path_setting(implementation_->context.nat64_prefixes, interface_id,
                                    std::move(prefixes));
}

void Endpoint::set_rate_limit(InterfaceId interface_id, std::optional<double> bytes_per_second) {
  auto& limits = implementation_->context.rate_limits;
  HAUL_CHECK(bytes_per_second.value_or(1) > 0);
  if (bytes_per_second) {
    limits[interface_id].bytes_per_second = *bytes_per_second;
  } else {
    limits.erase(interface_id);
  }
}

void Endpoint::set_server_aliases(const SocketAddress& server, std::vector<SocketAddress> aliases) {
  auto& table = implementation_->context.server_aliases;
  if (table.size() == kMaxAliasedServerCount && !table.contains(server)) return;
  std::erase(aliases, server);
  aliases.resize(std::min(aliases.size(), kMaxAliasCount));
  implementation_->set_path_setting(table, server, std::move(aliases));
}

std::vector<SocketAddress> Endpoint::get_server_aliases(const SocketAddress& server) const {
  const auto& table = implementation_->context.server_aliases;
  return table.contains(server) ? table.at(server) : std::vector<SocketAddress>();
}

bool Endpoint::can_reach(const NetworkInterface& interface, const SocketAddress& server) const {
  const Context& context = implementation_->context;
  const auto has_family = [&](const SocketAddress& address) {
    return address.ip.is_v4() == interface.address.is_v4();
  };
  const auto aliases = context.server_aliases.find(server);
  return has_family(server) || context.nat64_prefixes.contains(interface.id) ||
         (aliases != context.server_aliases.end() &&
          std::ranges::any_of(aliases->second, has_family));
}

StreamPtr Endpoint::connect(TimePoint now, ConnectOptions options) {
  Context& context = implementation_->context;
  clamp_buffer_size(options.stream);
  ++context.counters[Counter::kConnectionsOpened];
  return StreamPtr(
      &context.add_connection(std::make_unique<Connection>(now, context, std::move(options))));
}

void Endpoint::listen(ListenOptions options, AcceptHandler handler) {
  HAUL_CHECK(!implementation_->listener);
  clamp_buffer_size(options.stream);
  implementation_->listener =
      std::make_unique<Listener>(implementation_->context, std::move(options), std::move(handler));
}

void Endpoint::set_join_policy(JoinPolicy policy) {
  if (implementation_->listener) implementation_->listener->set_join_policy(std::move(policy));
}

void Endpoint::set_accepting(bool is_accepting) {
  if (implementation_->listener) implementation_->listener->set_accepting(is_accepting);
}

void Endpoint::handle_packet(TimePoint now, const Route& route, Bytes packet,
                             wire::ChecksumMode mode) {
  Context& context = implementation_->context;
  wire::Segment& segment = implementation_->segment;
  ++context.counters[Counter::kPacketsReceived];
  if (wire::parse_packet(packet, mode, segment) != wire::ParseStatus::kOk) {
    return implementation_->handle_other_packet(now, route, packet);
  }
  const FlowKey flow{segment.destination, segment.source, route.peer_scope};
  const auto entry = context.flows.find(flow);
  if (entry == context.flows.end()) {
    implementation_->handle_unknown_flow(now, route, flow);
  } else {
    entry->second.connection->handle_segment(now, entry->second.subflow, route, segment);
  }
}

void Endpoint::prefetch_flows(std::span<const Bytes> packets) const {
  const auto& flows = implementation_->context.flows;
  if (flows.size() <= kMaxCachedFlowCount) return;
  absl::InlinedVector<FlowKey, kMaxPrefetchCount> keys;
  for (const Bytes packet : packets) {
    wire::PacketLayout layout;
    if (wire::locate_headers(packet, layout) != wire::ParseStatus::kOk) continue;
    keys.push_back({wire::read_destination(packet, layout), wire::read_source(packet, layout)});
    flows.prefetch(keys.back());
  }
  absl::InlinedVector<const Connection*, kMaxPrefetchCount> connections;
  for (const FlowKey& key : keys) {
    const auto entry = flows.find(key);
    if (entry == flows.end() || entry->second.subflow == nullptr) continue;
    prefetch_object(*entry->second.subflow);
    prefetch_object(*connections.emplace_back(entry->second.connection));
  }
  for (const Connection* connection : connections) connection->prefetch_receive_buffer();
}

void Endpoint::set_memory_limit(std::size_t byte_count) {
  implementation_->context.memory.limit = byte_count;
}

void Endpoint::record_input_delay(Duration delay) {
  Context& context = implementation_->context;
  std::optional<Duration>& min_delay = implementation_->min_input_delay;
  min_delay = std::min(delay, min_delay.value_or(delay));
  context.load.record_input_delay(delay, context.memory.nonempty_buffer_count);
  context.memory.max_window_size = context.load.get_max_window_size();
}

std::optional<Duration> Endpoint::take_input_delay() {
  return std::exchange(implementation_->min_input_delay, std::nullopt);
}

std::optional<InputSample> Endpoint::take_input_sample() {
  return implementation_->context.load.take_input_sample();
}

void Endpoint::dispatch_events(TimePoint now) {
  Implementation& self = *implementation_;
  self.respond_to_load(now);
  if (self.listener) self.listener->dispatch_events(now);
  self.batch.swap(self.context.event_queue);
  for (Connection* connection : self.batch) connection->dispatch_event(now);
  self.batch.clear();
}

void Endpoint::transmit(TimePoint now, PacketSink& sink) {
  Implementation& self = *implementation_;
  Context& context = self.context;
  self.expire_timers(now);
  self.batch.swap(context.turn_queue);
  for (std::size_t index = 0; index < self.batch.size(); ++index) {
    if (index + 2 < self.batch.size()) prefetch_object(*self.batch[index + 2]);
    if (index + 1 < self.batch.size()) self.batch[index + 1]->prefetch_subflows();
    Connection* connection = self.batch[index];
    connection->run_turn(now, sink);
    if (connection->can_be_destroyed()) self.destroy_connection(*connection);
  }
  self.batch.clear();
  for (ControlSegment& control : context.control_queue)
    context.send_segment(sink, control.route, control.segment);
  context.control_queue.clear();
}

TimePoint Endpoint::get_next_deadline() const {
  const Context& context = implementation_->context;
  if (!context.turn_queue.empty() || !context.event_queue.empty() ||
      !context.control_queue.empty()) {
    return TimePoint{};
  }
  return std::min(
      context.timers.get_next_deadline(),
      implementation_->listener ? implementation_->listener->get_next_deadline() : kNever);
}

const Counters& Endpoint::get_counters() const { return implementation_->context.counters; }

std::size_t Endpoint::get_connection_count() const {
  return implementation_->context.connections.size();
}

std::size_t Endpoint::get_subflow_count() const { return implementation_->context.subflow_count; }

std::size_t Endpoint::get_buffered_bytes() const { return implementation_->context.memory.used; }

}  // namespace haul::mptcp
