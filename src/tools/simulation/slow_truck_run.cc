#include "tools/simulation/slow_truck_run.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <vector>

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/overload_run.h"
#include "tools/simulation/random_draw.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kTruckCount = 300;
constexpr std::size_t kSteadyTruckCount = 30;
constexpr std::size_t kUrgentTruckIndex = kTruckCount - 1;
constexpr std::uint64_t kUrgentFileSize = 10'000;
constexpr Duration kWarmUpDuration = 5s;
constexpr Duration kSettlingDuration = 10s;
constexpr Duration kOverloadDuration = 25s;
constexpr Duration kMaxCommitGap = 30s;
constexpr Duration kMaxUrgentDelay = 2s;
constexpr Duration kRecoveryTimeout = 5s;
constexpr double kRequiredShare = 0.9;

ClusterShape draw_slow_truck_shape(std::uint64_t seed) {
  SeededRandom random(SeededRandom(seed).draw_u64());
  return {.seed = seed,
          .truck_count = kTruckCount,
          .truck_rate_mbit = draw_choice(random, {0.3, 0.5, 1.0}),
          .truck_rtt = draw_log_uniform(random, 20ms, 200ms),
          .commit_check_probability = 0,
          .costs = kOverloadCosts,
          .open_credit_budget = upload::ServerConfig().open_credit_budget / kOverloadScale,
          .min_admitted_pool_count = kOverloadMinPoolCount};
}

class SlowTruckRun {
 public:
  explicit SlowTruckRun(std::uint64_t seed) : cluster_(draw_slow_truck_shape(seed)) {
    cluster_.set_completion_handler([this](std::size_t truck_index) {
      progress_[truck_index].time = world_.get_time();
      if (truck_index < busy_truck_count_) enqueue_file(truck_index, file_size_, 0);
    });
  }

  ClusterRunResult run() {
    start_trucks(kSteadyTruckCount);
    run_and_check_gaps(kWarmUpDuration);
    const Load light_load = measure_load(kWarmUpDuration);
    const Duration idle_urgent_duration = measure_urgent_file();
    const double capacity = light_load.bytes_per_second / light_load.cpu_share;

    start_trucks(std::min(static_cast<std::size_t>(2 * kSteadyTruckCount / light_load.cpu_share),
                          kUrgentTruckIndex));
    run_and_check_gaps(kSettlingDuration);
    const double rate = measure_load(kOverloadDuration).bytes_per_second;
    if (rate < kRequiredShare * capacity) {
      world_.report_violation(fmt::format(
          "the servers received {:.0f} bytes/s of a capacity of {:.0f}", rate, capacity));
    }
    if (const Duration duration = measure_urgent_file();
        duration > idle_urgent_duration + kMaxUrgentDelay) {
      world_.report_violation(fmt::format("an urgent file took {:.1f} s, against {:.1f} s before",
                                          to_seconds(duration), to_seconds(idle_urgent_duration)));
    }
    check_distribution();
    check_recovery();
    const std::size_t observation_count = world_.check_history();
    return {fmt::format("slow trucks of {} Mbit/s, files of {} bytes\n{}",
                        cluster_.get_shape().truck_rate_mbit, file_size_, timeline_.get_log()),
            observation_count, world_.get_violations()};
  }

 private:
  struct Load {
    double bytes_per_second = 0;
    double cpu_share = 0;  // The mean of the servers.
  };
  struct Progress {
    std::uint64_t committed_bytes = 0;
    TimePoint time;
  };

  void enqueue_file(std::size_t truck_index, std::uint64_t size, upload::Priority priority) {
    ++file_count_;
    cluster_.get_truck(truck_index)
        .enqueue_file(
            cluster_.create_file(truck_index, std::to_string(file_count_), size, file_count_),
            priority);
  }

  void start_trucks(std::size_t count) {
    timeline_.log_event(fmt::format("truck_count={}", count));
    for (; busy_truck_count_ < count; ++busy_truck_count_) {
      progress_[busy_truck_count_].time = world_.get_time();
      enqueue_file(busy_truck_count_, 1 + random_.draw_below(file_size_), 0);
      enqueue_file(busy_truck_count_, file_size_, 0);
    }
  }

  void run_and_check_gaps(Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      cluster_.run_for(1s);
      const TimePoint now = world_.get_time();
      for (std::size_t index = 0; index < busy_truck_count_; ++index) {
        const std::uint64_t size =
            cluster_.get_truck(index).get_client()->get_status().committed_bytes;
        Progress& progress = progress_[index];
        if (std::exchange(progress.committed_bytes, size) < size) progress.time = now;
        if (now - progress.time < kMaxCommitGap) continue;
        progress.time = now;
        world_.report_violation(
            fmt::format("truck {} had no commit for {} s", index, kMaxCommitGap / 1s));
      }
    }
  }

  [[nodiscard]] std::uint64_t sum_counter(std::uint64_t upload::UploadCounters::*counter) {
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      sum += cluster_.get_server(index).get_upload_server()->get_counters().*counter;
    }
    return sum;
  }

  [[nodiscard]] Duration get_mean_cpu_time() {
    Duration sum{};
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      sum += cluster_.get_server(index).get_cpu_time();
    }
    return sum / cluster_.get_server_count();
  }

  Load measure_load(Duration duration) {
    const std::uint64_t byte_count = sum_counter(&upload::UploadCounters::appended_bytes);
    const Duration cpu_time = get_mean_cpu_time();
    run_and_check_gaps(duration);
    const double seconds = to_seconds(duration);
    const Load load{
        static_cast<double>(sum_counter(&upload::UploadCounters::appended_bytes) - byte_count) /
            seconds,
        to_seconds(get_mean_cpu_time() - cpu_time) / seconds};
    timeline_.log_event(fmt::format(
        "bytes_per_second={:.0f} cpu_share={:.2f} waiting_pool_count={} preemption_count={}",
        load.bytes_per_second, load.cpu_share,
        sum_counter(&upload::UploadCounters::waiting_pool_count),
        sum_counter(&upload::UploadCounters::preemption_count)));
    for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
      const SimulatedServer& server = cluster_.get_server(index);
      const upload::ServerCounters counters = server.get_upload_server()->get_counters();
      timeline_.log_event(fmt::format(
          "{}: cpu_s={:.1f} session_count={} admitted_pool_limit={} waiting_pool_count={}",
          get_server_name(index), to_seconds(server.get_cpu_time()), counters.session_count,
          counters.admitted_pool_limit, counters.waiting_pool_count));
    }
    return load;
  }

  Duration measure_urgent_file() {
    const TimePoint start_time = world_.get_time();
    enqueue_file(kUrgentTruckIndex, kUrgentFileSize, 1);
    cluster_.run_until(
        1min, [&] { return cluster_.get_truck(kUrgentTruckIndex).get_queued_file_count() == 0; });
    const Duration duration = world_.get_time() - start_time;
    timeline_.log_event(fmt::format("an urgent file took {:.2f} s", to_seconds(duration)));
    return duration;
  }

  void check_distribution() {
    std::map<SocketAddress, std::size_t> truck_counts;
    for (std::size_t index = 0; index < busy_truck_count_; ++index) {
      const auto server = cluster_.get_truck(index).get_client()->get_status().server;
      if (server) ++truck_counts[*server];
    }
    for (const auto& [server, count] : truck_counts) {
      if (count * cluster_.get_server_count() <= 2 * busy_truck_count_) continue;
      world_.report_violation(fmt::format("server {} has {} of {} trucks", server.to_string(),
                                          count, busy_truck_count_));
    }
  }

  // The further trucks vanish, as in a loss of coverage.
  void check_recovery() {
    const std::size_t count = std::exchange(busy_truck_count_, kSteadyTruckCount);
    for (std::size_t index = kSteadyTruckCount; index < count; ++index)
      cluster_.cancel_uploads(index);
    timeline_.log_event("the overload has ended");
    run_and_check_gaps(kRecoveryTimeout);
    if (const std::uint64_t waiting_count =
            sum_counter(&upload::UploadCounters::waiting_pool_count)) {
      world_.report_violation(fmt::format("{} trucks still wait {} s after the overload",
                                          waiting_count, kRecoveryTimeout / 1s));
    }
  }

  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  FaultTimeline timeline_{world_};
  SeededRandom& random_ = timeline_.get_random();
  std::uint64_t file_size_ = draw_choice(random_, {100'000U, 1'000'000U});
  std::uint64_t file_count_ = 0;
  std::size_t busy_truck_count_ = 0;
  std::vector<Progress> progress_ = std::vector<Progress>(kTruckCount);
};

}  // namespace

ClusterRunResult run_slow_trucks(std::uint64_t seed) { return SlowTruckRun(seed).run(); }

}  // namespace haul::simulation
