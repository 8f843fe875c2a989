#include "tools/simulation/overload_run.h"

#include <fmt/ranges.h>

#include <numeric>

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/random_draw.h"
#include "tools/simulation/simulated_cluster.h"
#include "tools/simulation/slow_truck_run.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kSteadyTruckCount = 24;
constexpr std::size_t kSteadyQueueLength = 4;
constexpr std::size_t kBacklogFileCount = 300;
constexpr Duration kWarmUpDuration = 3s;
constexpr Duration kMeasurementDuration = 8s;
constexpr Duration kRecoveryTimeout = 10s;
constexpr double kRequiredShare = 0.9;
constexpr double kNetworkBytesPerSecond = 1.25e9 / kOverloadScale;
constexpr storage::DiskConditions kDiskConditions{.sync_latency = 2ms,
                                                  .bytes_per_second = 1.5e9 / kOverloadScale};

ClusterShape draw_overload_shape(std::uint64_t seed) {
  SeededRandom random(SeededRandom(seed).draw_u64());
  return {.seed = seed,
          .member_count = draw_choice(random, {3U, 3U, 4U}),
          .truck_count = kSteadyTruckCount + draw_choice(random, {10U, 30U, 100U}),
          .truck_rate_mbit = 20,
          .truck_rtt = draw_log_uniform(random, 10ms, 100ms),
          .commit_check_probability = 0,
          .costs = kOverloadCosts,
          .open_credit_budget = upload::ServerConfig().open_credit_budget / kOverloadScale,
          .min_admitted_pool_count = kOverloadMinPoolCount};
}

class OverloadRun {
 public:
  explicit OverloadRun(std::uint64_t seed) : cluster_(draw_overload_shape(seed)) {
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) restore_speed(index);
    cluster_.set_completion_handler(std::bind_front(&OverloadRun::handle_completion, this));
    for (std::size_t index = 0; index < kSteadyTruckCount; ++index) {
      enqueue_files(index, kSteadyQueueLength);
    }
  }

  ClusterRunResult run() {
    cluster_.run_for(kWarmUpDuration);
    const std::size_t expected_count = measure_goodput();
    for (std::uint64_t count = 1 + random_.draw_below(3); count > 0; --count) {
      begin_disturbance(random_.draw_below(cluster_.get_server_count()));
      if (count > 1) cluster_.run_for(draw_log_uniform(random_, 10ms, 3s));
    }
    cluster_.run_until(1min, [&] { return !timeline_.has_active_fault(); });
    timeline_.log_event("every disturbance has ended");
    cluster_.run_for(kRecoveryTimeout);
    const std::size_t count = measure_goodput();
    if (expected_count == 0 ||
        static_cast<double>(count) < kRequiredShare * static_cast<double>(expected_count)) {
      world_.report_violation(
          fmt::format("goodput has not recovered: {} files in {} s, against {} before", count,
                      kMeasurementDuration / 1s, expected_count));
    }
    const std::size_t observation_count = world_.check_history();
    return {
        fmt::format("{} servers, {} trucks, files of {} bytes\n{}files saved in each second: {}\n",
                    cluster_.get_server_count(), cluster_.get_shape().truck_count, file_size_,
                    timeline_.get_log(), fmt::join(saved_counts_, " ")),
        observation_count, world_.get_violations()};
  }

 private:
  void enqueue_files(std::size_t truck_index, std::size_t count) {
    for (; count > 0; --count) {
      ++file_count_;
      cluster_.get_truck(truck_index)
          .enqueue_file(cluster_.create_file(truck_index, std::to_string(file_count_), file_size_,
                                             file_count_));
    }
  }

  void handle_completion(std::size_t truck_index) {
    saved_counts_.resize(static_cast<std::size_t>(world_.get_time().time_since_epoch() / 1s) + 1);
    ++saved_counts_.back();
    if (truck_index < kSteadyTruckCount) enqueue_files(truck_index, 1);
  }

  std::size_t measure_goodput() {
    const auto count_files = [&] {
      return std::reduce(saved_counts_.begin(), saved_counts_.end());
    };
    const std::size_t count = count_files();
    log_servers();
    cluster_.run_for(kMeasurementDuration);
    log_servers();
    return count_files() - count;
  }

  void log_servers() {
    std::map<SocketAddress, std::size_t> truck_counts;
    for (std::size_t index = 0; index < cluster_.get_shape().truck_count; ++index) {
      const auto server = cluster_.get_truck(index).get_client()->get_status().server;
      if (server) ++truck_counts[*server];
    }
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      const SimulatedServer& server = cluster_.get_server(index);
      const cluster::NodeStatus status = server.get_node()->get_status();
      timeline_.log_event(fmt::format(
          "{}: truck_count={} delay_us={} cpu_s={:.2f} session_count={} redirection_count={} "
          "repaired_bytes={} message_count={} frame_count={}",
          get_server_name(index), truck_counts[get_listen_address(index)], status.delay_us,
          to_seconds(server.get_cpu_time()),
          server.get_upload_server()->get_counters().authenticated_session_count,
          status.counters.redirection_count, status.counters.repaired_byte_count,
          status.counters.sent_message_count, status.counters.sent_frame_count));
    }
  }

  void restore_speed(std::size_t index) {
    cluster_.get_server(index).set_cpu_slowdown(1);
    cluster_.get_server(index).get_disk().get_conditions() = kDiskConditions;
    cluster_.get_peer_network().set_send_rate(index, kNetworkBytesPerSecond);
  }

  void begin_disturbance(std::size_t index) {
    SimulatedServer& server = cluster_.get_server(index);
    const auto begin_fault = [&](const char* description, std::function<void()> undo) {
      timeline_.begin_fault(fmt::format("{} {}", get_server_name(index), description),
                            std::move(undo));
    };
    const auto restore = [this, index] { restore_speed(index); };
    switch (random_.draw_below(10)) {
      case 0:
        server.set_cpu_slowdown(10);
        return begin_fault("has a tenth of its CPU", restore);
      case 1:
        server.get_disk().get_conditions() = {
            .sync_latency = draw_log_uniform(random_, 20ms, 2s),
            .bytes_per_second = kDiskConditions.bytes_per_second / 10};
        return begin_fault("has a slow disk", restore);
      case 2:
        cluster_.get_peer_network().set_send_rate(index, kNetworkBytesPerSecond / 100);
        return begin_fault("has a slow network", restore);
      case 3:
        cluster_.crash_server(index, CrashKind::kPowerLoss);
        return begin_fault("loses power",
                           [this, index] { HAUL_CHECK(cluster_.start_server(index).has_value()); });
      case 4:
        server.set_paused(true);
        return begin_fault("is paused", [&server] { server.set_paused(false); });
      case 5:
        cluster_.set_peer_links(index,
                                draw_choice(random_, {LinkState::kDropping, LinkState::kHolding}));
        return begin_fault("is partitioned",
                           [this, index] { cluster_.set_peer_links(index, LinkState::kUp); });
      default:
        return enqueue_backlog();
    }
  }

  void enqueue_backlog() {
    timeline_.log_event(fmt::format("each further truck has {} queued files", kBacklogFileCount));
    for (std::size_t index = kSteadyTruckCount; index < cluster_.get_shape().truck_count; ++index) {
      enqueue_files(index, kBacklogFileCount - cluster_.get_truck(index).get_queued_file_count());
    }
  }

  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  FaultTimeline timeline_{world_};
  SeededRandom& random_ = timeline_.get_random();
  std::uint64_t file_size_ = draw_choice(random_, {2'000U, 2'000U, 20'000U});
  std::uint64_t file_count_ = 0;
  std::vector<std::size_t> saved_counts_;  // By second.
};

}  // namespace

ClusterRunResult run_overload(std::uint64_t seed) {
  return seed % 4 == 3 ? run_slow_trucks(seed) : OverloadRun(seed).run();
}

}  // namespace haul::simulation
