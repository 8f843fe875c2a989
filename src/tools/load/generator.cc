#include "tools/load/generator.h"

#include <future>
#include <thread>

#include "base/file.h"
#include "os/runtime/thread_attributes.h"
#include "tools/load/fleet.h"
#include "transport/tls/authority/authority.h"

namespace haul::load {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kConnectTimeout = 20s;  // Without any new connection.
constexpr Duration kInitialJoinTimeout = 5s;

class FleetThread {
 public:
  FleetThread(const Options& options, const Content& content, std::size_t index, std::uint64_t seed)
      : fleet_(std::in_place, loop_, options, content, index, seed), thread_([this] {
          runtime::set_thread_name("haul-load");
          loop_.run();
          fleet_.reset();
        }) {}
  ~FleetThread() { loop_.stop(); }

  // Calls `function` with the fleet, on its thread.
  template <typename Function>
  auto call_async(Function function) {
    std::packaged_task<std::invoke_result_t<Function, Fleet&>()> task(
        [this, function] { return function(*fleet_); });
    auto result = task.get_future();
    loop_.post(std::move(task));
    return result;
  }

 private:
  runtime::EventLoop loop_;
  std::optional<Fleet> fleet_;
  std::jthread thread_;
};

using FleetThreads = std::vector<std::unique_ptr<FleetThread>>;

template <typename Function>
auto call_all(const FleetThreads& threads, Function function) {
  std::vector<decltype(threads[0]->call_async(function))> futures;
  for (const auto& thread : threads) futures.push_back(thread->call_async(function));
  std::vector<std::invoke_result_t<Function, Fleet&>> results;
  results.reserve(futures.size());
  for (auto& future : futures) results.push_back(future.get());
  return results;
}

Expected<> check_options(const Options& options) {
  if (options.busy_connection_count > options.connection_count) {
    return make_error(ErrorCause::kInvalidArgument,
                      "busy_connection_count={} exceeds connection_count={}",
                      options.busy_connection_count, options.connection_count);
  }
  const IpPrefix& prefix = options.source_prefix;
  const std::size_t host_bit_count = prefix.ip.get_bytes().size() * 8 - prefix.bit_count;
  const std::uint64_t address_count = options.thread_count << kThreadPrefixHostBitCount;
  if (host_bit_count < 32 && address_count > std::uint64_t{1} << host_bit_count) {
    return make_error(ErrorCause::kInvalidArgument,
                      "{} threads need a source prefix of {} addresses", options.thread_count,
                      address_count);
  }
  for (const SocketAddress& server : options.servers) {
    if (server.ip.is_v4() == prefix.ip.is_v4()) continue;
    return make_error(ErrorCause::kInvalidArgument,
                      "server {} is not in the family of the source prefix", server.to_string());
  }
  return {};
}

Expected<CredentialsFactory> make_credentials_factory(const Options& options) {
  if (options.authority_directory.empty()) {
    return CredentialsFactory([&options](std::uint64_t) {
      return tls::Credentials::load(options.credentials_directory, tls::Role::kTruck);
    });
  }
  const std::filesystem::path directory = options.authority_directory;
  const auto certificates = read_file(directory / tls::kAuthoritiesFileName, kMebibyte);
  HAUL_TRY(certificates);
  const auto key = read_file(directory / tls::kAuthorityKeyFileName, kMebibyte);
  HAUL_TRY(key);
  const auto authority = tls::Authority::parse(*certificates, *key);
  HAUL_TRY(authority);
  return CredentialsFactory([&options, authority = *authority](std::uint64_t truck_index) {
    constexpr tls::UnixTime kValiditySeconds = 7 * 86'400;
    const tls::UnixTime now = tls::read_system_clock().seconds;
    SecureRandom random;
    return authority
        .issue(random, tls::Role::kTruck,
               fmt::format("{}{}", options.truck_name_prefix, truck_index),
               {now - kValiditySeconds, now + kValiditySeconds})
        .and_then(tls::Credentials::parse);
  });
}

Expected<> wait_until_connected(const FleetThreads& threads, std::uint64_t connection_count) {
  std::uint64_t previous_count = 0;
  TimePoint deadline = runtime::read_clock() + kConnectTimeout;
  while (runtime::read_clock() < deadline) {
    std::uint64_t count = 0;
    for (const auto share : call_all(threads, std::mem_fn(&Fleet::get_connected_count))) {
      count += share;
    }
    if (count == connection_count) return {};
    if (std::exchange(previous_count, count) != count) {
      deadline = runtime::read_clock() + kConnectTimeout;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCause::kUnavailable,
                    "{} of {} connections opened, and no other in {} s; check the servers' "
                    "addresses, network and authority",
                    previous_count, connection_count, to_seconds(kConnectTimeout));
}

void wait_until_idle(const FleetThreads& threads, Duration timeout) {
  const TimePoint deadline = runtime::read_clock() + timeout;
  do {
    std::this_thread::sleep_for(kPollInterval);
  } while (runtime::read_clock() < deadline &&
           std::ranges::count(call_all(threads, [](Fleet& fleet) { return int{fleet.is_idle()}; }),
                              0) > 0);
}

void run_interval(const FleetThreads& threads, Duration duration,
                  const ProgressHandlers& handlers) {
  const TimePoint start_time = runtime::read_clock();
  for (const auto& thread : threads) {
    thread->call_async([start_time](Fleet& fleet) { fleet.start_interval(start_time); });
  }
  for (Duration elapsed{}; elapsed < duration;) {
    elapsed = std::min<Duration>(elapsed + 1s, duration);
    std::this_thread::sleep_for(start_time + elapsed - runtime::read_clock());
    Counts counts;
    for (const Counts& share : call_all(threads, [](Fleet& fleet) { return fleet.get_counts(); })) {
      counts.merge(share);
    }
    handlers.handle_progress(elapsed, counts);
  }
}

}  // namespace

Expected<Statistics> generate_load(Options options, const ProgressHandlers& handlers) {
  options.thread_count = std::min(options.thread_count, options.connection_count);
  HAUL_TRY(check_options(options));
  const auto create_credentials = make_credentials_factory(options);
  HAUL_TRY(create_credentials);
  SeededRandom random(options.seed.value_or(SecureRandom().draw_u64()));
  const bool has_files = options.file_rate > 0 || options.busy_connection_count > 0;
  const auto max_drawn_size = static_cast<std::uint64_t>(kMaxDrawnFileSize * options.size_scale);
  const Content content(random, has_files ? options.file_size.value_or(max_drawn_size) : 0,
                        options.compressible_fraction);

  const TimePoint connect_time = runtime::read_clock();
  FleetThreads threads;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    threads.push_back(std::make_unique<FleetThread>(options, content, index, random.draw_u64()));
  }
  for (const auto& result :
       call_all(threads, [&](Fleet& fleet) { return fleet.open(*create_credentials); })) {
    HAUL_TRY(result);
  }
  HAUL_TRY(wait_until_connected(threads, options.connection_count));
  wait_until_idle(threads, kInitialJoinTimeout);
  const auto start_time = std::max(std::chrono::system_clock::now(), options.earliest_start_time);
  handlers.handle_connected(runtime::read_clock() - connect_time, start_time);
  std::this_thread::sleep_until(start_time);

  run_interval(threads, options.duration, handlers);
  wait_until_idle(threads, std::max<Duration>(options.drain_timeout, 1s));
  Statistics statistics;
  for (Statistics& share : call_all(threads, std::mem_fn(&Fleet::finish_measurement))) {
    statistics.merge(std::move(share));
  }
  return statistics;
}

}  // namespace haul::load
