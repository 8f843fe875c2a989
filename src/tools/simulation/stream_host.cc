#include "tools/simulation/stream_host.h"

#include "transport/tls/authority/authority.h"

namespace haul::simulation {
namespace {

constexpr Duration kStreamProgressTimeout = 61s;
constexpr mptcp::StreamConfig kStreamHostConfig{.idle_timeout = kStreamProgressTimeout};

SocketAddress get_listener_address() { return {emulator::get_server_address(), 7400}; }

}  // namespace

StreamHost::StreamHost(World& world, Buffer output, bool uses_tls)
    : world_(world), random_(world.draw_seed()), output_(std::move(output)), uses_tls_(uses_tls) {}

void StreamHost::connect(const emulator::Workload& workload) {
  is_opener_ = true;
  std::vector<NetworkInterface> interfaces;
  for (InterfaceId index = 0; index < workload.paths.size(); ++index) {
    interfaces.push_back({index, workload.paths[index].name, emulator::get_client_address(index)});
    world_.attach_client(index, std::bind_front(&StreamHost::handle_packet, this));
  }
  endpoint_.set_interfaces(interfaces);
  add_connection(endpoint_.connect(world_.get_time(), {get_listener_address(), kStreamHostConfig}));
  task_.wake();
}

void StreamHost::listen() {
  world_.attach_server(get_listener_address().ip,
                       std::bind_front(&StreamHost::handle_packet, this));
  endpoint_.listen({.addresses = {get_listener_address()}, .stream = kStreamHostConfig},
                   [this](TimePoint, mptcp::StreamPtr stream) {
                     if (!is_established_) add_connection(std::move(stream));
                   });
}

void StreamHost::add_connection(mptcp::StreamPtr stream) {
  if (uses_tls_ && !tls_context_) {
    tls_context_.emplace(
        tls::create_test_credentials(is_opener_ ? tls::Role::kTruck : tls::Role::kServer, "host"),
        tls::ContextOptions{.wall_clock = [] { return tls::kSimulatedWallTime; },
                            .simulated_random = &random_,
                            .protocol = tls::Protocol::kStream});
  }
  connections_.emplace_back(
      world_.get_time(), std::move(stream), tls_context_ ? &*tls_context_ : nullptr,
      is_opener_ ? std::optional(get_listener_address()) : std::nullopt, kStreamProgressTimeout);
}

void StreamHost::handle_packet(std::size_t path_index, Bytes packet) {
  endpoint_.handle_packet(world_.get_time(), {.interface_id = static_cast<InterfaceId>(path_index)},
                          packet);
  task_.wake();
}

void StreamHost::process(TimePoint now) {
  endpoint_.dispatch_events(now);
  for (auto connection = connections_.begin(); connection != connections_.end();) {
    run_connection(now, *connection);
    is_closed_ = connection->is_finished();
    if (is_closed_ || connection->get_error()) {
      outcome_ =
          fmt::format("{} at {:.3f} s", is_closed_ ? "closed" : connection->get_error()->message,
                      to_seconds(now.time_since_epoch()));
      connection = connections_.erase(connection);
    } else {
      ++connection;
    }
  }
  ForwardingSink sink([this](const Route& route, Bytes packet) {
    is_opener_ ? world_.send_from_client(route.interface_id, packet)
               : world_.send_from_server(route.interface_id, packet);
  });
  endpoint_.transmit(now, sink);
}

void StreamHost::run_connection(TimePoint now, library::StreamConnection& connection) {
  if (!connection.is_established()) connection.process(now);
  if (!connection.is_established()) return;
  if (!std::exchange(is_established_, true)) {
    connections_.remove_if([&](const auto& other) { return &other != &connection; });
    next_write_time_ = now + write_interval_;
  }
  write_output(now, connection);
  is_multipath_ = connection.get_status().is_multipath;
  const std::size_t start_size = input_.size();
  connection.read(input_, kGibibyte);
  if (input_.size() > start_size) reads_.push_back({{start_size, input_.size()}, is_multipath_});
  has_read_end_ = connection.has_peer_finished();
  connection.process(now);
}

void StreamHost::write_output(TimePoint now, library::StreamConnection& connection) {
  if (next_write_time_ <= now) next_write_time_ = kNever;
  while (next_write_time_ == kNever && !is_write_closed_) {
    if (written_size_ == output_.size()) {
      connection.close_write();
      is_write_closed_ = true;
    }
    const std::size_t size = std::min(output_.size() - written_size_, 100 + 20 * written_size_);
    if (size == 0 || connection.get_write_capacity() == 0) return;
    connection.write(get_output().subspan(written_size_, size));
    written_size_ += size;
    if (write_interval_ > 0s) next_write_time_ = now + write_interval_;
  }
}

TimePoint StreamHost::get_next_deadline() const {
  TimePoint deadline = endpoint_.get_next_deadline();
  for (const auto& connection : connections_) {
    deadline = std::min({deadline, connection.get_next_deadline(), next_write_time_});
  }
  return deadline;
}

const StreamHost::Read& StreamHost::find_read(std::size_t offset) const {
  return *std::ranges::find_if(reads_,
                               [&](const Read& read) { return read.range.contains(offset); });
}

std::string StreamHost::describe_result() const {
  std::string text = fmt::format("{}: wrote {} of {} bytes, read {}; {}\n ", get_name(),
                                 written_size_, output_.size(), input_.size(), outcome_);
  const auto& values = endpoint_.get_counters().values;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index] > 0)
      text += fmt::format(" {}={}", mptcp::kCounterNames[index], values[index]);
  }
  return text + "\n";
}

}  // namespace haul::simulation
