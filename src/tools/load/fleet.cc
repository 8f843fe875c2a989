#include "tools/load/fleet.h"

#include <cmath>

namespace haul::load {
namespace {

constexpr Duration kTickInterval = 500us;
constexpr Duration kJoinTimeout = 3s;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kServerTimeout = 2s;
// Per server and 10 ms of round-trip time: enough to keep its handshake threads busy.
constexpr std::size_t kMaxConnectingCount = 64;
// One thread computes the handshakes of all its trucks. With more at once, they would wait for
// each other long enough to suspect their servers and open further connections.
constexpr std::size_t kMaxThreadConnectingCount = 64;

mptcp::InterfacePolicy enable_first_paths(std::size_t path_count) {
  mptcp::InterfacePolicy policy;
  for (InterfaceId id = path_count; id < kMaxPathCount; ++id)
    policy.overrides[id] = mptcp::InterfaceUse::kDisabled;
  return policy;
}

}  // namespace

Fleet::Fleet(runtime::EventLoop& loop, const Options& options, const Content& content,
             std::size_t thread_index, std::uint64_t seed)
    : loop_(loop),
      options_(options),
      thread_index_(thread_index),
      workload_random_(seed),
      truck_context_{options, content, statistics_,
                     fmt::format("load/{:016x}/", random_.draw_u64())},
      network_(loop, options, random_, statistics_) {}

Expected<> Fleet::open(const CredentialsFactory& create_credentials) {
  const std::uint64_t connection_count = get_share(options_.connection_count);
  const std::uint64_t identity_count =
      options_.authority_directory.empty()
          ? 1
          : std::max<std::uint64_t>(get_share(options_.truck_count), 1);
  for (std::uint64_t index = 0; index < std::min(identity_count, connection_count); ++index) {
    auto credentials =
        create_credentials((index * options_.thread_count + thread_index_) % options_.truck_count);
    HAUL_TRY(credentials);
    tls_contexts_.push_back(std::make_shared<tls::Context>(std::move(*credentials)));
  }
  HAUL_TRY(network_.open(thread_index_, connection_count));
  registration_ = loop_.add_task(*this);
  return {};
}

std::uint64_t Fleet::get_share(std::uint64_t total_count) const {
  return (total_count + options_.thread_count - 1 - thread_index_) / options_.thread_count;
}

std::uint64_t Fleet::get_due_count(double rate, TimePoint now) const {
  return get_share(static_cast<std::uint64_t>(rate * to_seconds(now - *start_time_)));
}

bool Fleet::is_idle() {
  const bool awaits_server = truck_context_.end_time != kNever &&
                             loop_.get_time() < truck_context_.start_time + kServerTimeout &&
                             !network_.list_silent_servers(truck_context_.start_time).empty();
  return !start_time_ && !awaits_server && truck_context_.scheduled_file_count == 0 &&
         network_.get_join_monitor().get_pending_count() == 0;
}

void Fleet::process(TimePoint now) {
  if (now < next_tick_time_) return;
  next_tick_time_ = now + kTickInterval;
  open_connections();
  if (start_time_ && now >= *start_time_) run_schedule(std::min(now, truck_context_.end_time));
  if (start_time_ && now >= truck_context_.end_time) end_interval(now);
  if (now >= next_expiry_time_) {
    network_.get_join_monitor().expire_joins(now - kJoinTimeout - 2 * options_.round_trip_time);
    network_.probe_silent_servers(std::max(now - 2 * kProbeInterval, truck_context_.start_time));
    next_expiry_time_ = now + kProbeInterval;
  }
}

void Fleet::open_connections() {
  std::erase_if(connecting_trucks_, std::mem_fn(&Truck::has_server_answered));
  const std::size_t max_connecting_count =
      std::clamp<std::size_t>(get_share(kMaxConnectingCount * options_.servers.size() *
                                        (1 + options_.round_trip_time / 10ms)),
                              1, kMaxThreadConnectingCount);
  while (connecting_trucks_.size() < max_connecting_count &&
         trucks_.size() < get_share(options_.connection_count)) {
    const std::size_t index = trucks_.size();
    upload::ClientConfig config{
        .servers = options_.servers,
        .tls_context = tls_contexts_[index % tls_contexts_.size()],
        .congestion_group =
            congestion::create_group(congestion::kDefaultAlgorithm, random_).value(),
        .interface_policy = enable_first_paths(options_.adds_paths_late ? 1 : kMaxPathCount),
        .stream = {},
        .idle_timeout = std::nullopt};
    std::ranges::rotate(config.servers, config.servers.begin() +
                                            workload_random_.draw_below(config.servers.size()));
    TruckHost& host = network_.add_host(workload_random_);
    trucks_.push_back(
        std::make_unique<Truck>(truck_context_, host, config, workload_random_.draw_u64()));
    connecting_trucks_.push_back(trucks_.back().get());
  }
}

void Fleet::start_interval(TimePoint start_time) {
  start_time_ = next_file_time_ = next_expiry_time_ = truck_context_.start_time = start_time;
  truck_context_.end_time = start_time + options_.duration;
  network_.get_join_monitor().set_interval(start_time, truck_context_.end_time + kTickInterval);
  initial_connection_count_ = network_.count_opened_connections();
  for (std::uint64_t index = 0; index < get_share(options_.busy_connection_count); ++index) {
    trucks_[index]->start_busy_files(start_time);
    network_.wake_host(index);
  }
}

void Fleet::run_schedule(TimePoint now) {
  const Duration elapsed = now - *start_time_;
  const auto& outage_time = options_.outage_time;
  network_.set_outage(outage_time && elapsed >= *outage_time &&
                      elapsed < *outage_time + options_.outage_duration);
  if (options_.reconnect_time && elapsed >= *options_.reconnect_time &&
      !std::exchange(has_reset_connections_, true)) {
    for (std::size_t index = 0; index < trucks_.size(); ++index) {
      trucks_[index]->reset_connection(now);
      network_.wake_host(index);
    }
  }
  for (; issued_join_count_ < get_due_count(options_.join_rate, now); ++issued_join_count_) {
    start_next_join();
  }
  while (statistics_.counts.forged_join_count < get_due_count(options_.forged_join_rate, now)) {
    network_.send_forged_join();
  }
  enqueue_due_files(now);
}

void Fleet::enqueue_due_files(TimePoint now) {
  const std::uint64_t busy_count = get_share(options_.busy_connection_count);
  if (options_.file_rate == 0 || busy_count == trucks_.size()) return;
  const double mean_gap_seconds = options_.thread_count / options_.file_rate;
  while (next_file_time_ <= now) {
    // The first time is the start of the interval, which is no arrival.
    if (next_file_time_ != *start_time_) {
      // A Zipf distribution with exponent 1/2: 1% of the trucks have 10% of the files.
      const double position = std::pow(workload_random_.draw_fraction(), 2);
      const auto rank = static_cast<std::size_t>(position * (trucks_.size() - busy_count));
      trucks_[busy_count + rank]->enqueue_scheduled_file(next_file_time_);
      network_.wake_host(busy_count + rank);
    }
    next_file_time_ +=
        1ns + from_seconds(-std::log1p(-workload_random_.draw_fraction()) * mean_gap_seconds);
  }
}

// Busy connections are spared while there are others, so their rate shows what joins cost the
// server and not what the loss of their own subflows costs them.
void Fleet::start_next_join() {
  std::uint64_t first_index = get_share(options_.busy_connection_count);
  if (first_index == trucks_.size()) first_index = 0;
  const std::uint64_t truck_count = trucks_.size() - first_index;
  const std::size_t index = first_index + issued_join_count_ % truck_count;
  Truck& truck = *trucks_[index];
  network_.wake_host(index);
  const std::uint64_t round = issued_join_count_ / truck_count;
  if (options_.adds_paths_late && round + 1 < options_.path_count) {
    truck.set_interface_policy(enable_first_paths(round + 2));
  } else if (mptcp::Stream* stream = truck.get_stream()) {
    stream->replace_subflow(round % options_.path_count);
  }
}

void Fleet::end_interval(TimePoint now) {
  start_time_.reset();
  network_.set_outage(false);
  statistics_.counts.opened_connection_count =
      network_.count_opened_connections() - initial_connection_count_;
  const std::vector<SocketAddress> silent_servers =
      network_.list_silent_servers(std::max(truck_context_.start_time, now - kServerTimeout));
  for (std::size_t index = 0; index < trucks_.size(); ++index) {
    const std::optional<SocketAddress> server = trucks_[index]->get_status().server;
    if (server && std::ranges::count(silent_servers, *server) == 0)
      ++statistics_.live_connection_count;
    trucks_[index]->stop_busy_files(now);
    if (index < get_share(options_.busy_connection_count)) network_.wake_host(index);
  }
}

Statistics Fleet::finish_measurement() {
  network_.get_join_monitor().expire_joins(kNever);
  for (const auto& truck : trucks_) truck->finish_measurement(loop_.get_time());
  statistics_.silent_servers = network_.list_silent_servers(truck_context_.start_time);
  registration_.reset();
  return std::exchange(statistics_, {});
}

}  // namespace haul::load
