#include "tools/simulation/random_scenario.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

using namespace emulator;

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(std::uint64_t seed) : random_(SeededRandom(seed).draw_u64()) {
    scenario_.workload = {.name = "random", .seed = seed, .timeout = 900s};
    scenario_.checks_every_commit = true;
  }

  Scenario generate() {
    Workload& workload = scenario_.workload;
    workload.upload_bytes = draw_upload_size();
    if (random_.draw_bool(0.3)) scenario_.file_count = 2 + random_.draw_below(8);
    if (random_.draw_bool(0.2)) {
      scenario_.receive_buffer_size = draw_log_uniform(random_, 64.0 * kKibibyte, 1.0 * kMebibyte);
    }
    const std::size_t path_count = draw_choice(random_, {1, 2, 2, 2, 3, 3, 3, 4});
    double total_rate_mbit = 0;
    for (std::size_t index = 0; index < path_count; ++index) {
      workload.paths.push_back(draw_link(index));
      total_rate_mbit += workload.paths.back().uplink.rate_mbit;
      if (index > 0 && random_.draw_bool(0.1)) scenario_.ipv6_path_indexes.insert(index);
    }
    horizon_ = 500ms + from_seconds(workload.upload_bytes * 8e-6 / total_rate_mbit * 1.5);
    rewrites_data_ = random_.draw_bool(0.35);
    for (PathConfig& path : workload.paths) add_path_faults(path);
    while (random_.draw_bool(0.4)) add_fault();
    for (PathConfig& path : workload.paths) add_carrier(path);
    return std::move(scenario_);
  }

 private:
  std::uint64_t draw_upload_size() {
    if (random_.draw_bool(0.08)) return draw_choice(random_, {0, 1, 1400, 16384, 262144, 262145});
    if (random_.draw_bool(0.03))
      return static_cast<std::uint64_t>(draw_log_uniform(random_, 3e6, 3e7));
    return static_cast<std::uint64_t>(draw_log_uniform(random_, 1e5, 3e6));
  }

  // One in ten is the start, and about one in five falls into the handshakes.
  Duration draw_time() {
    if (random_.draw_bool(0.1)) return {};
    return from_seconds(random_.draw_fraction() *
                        to_seconds(random_.draw_bool(0.2) ? 300ms : horizon_));
  }

  // Includes outages that end just before and just after the deadline of P5.
  Duration draw_end(Duration begin) {
    const double kind = random_.draw_fraction();
    if (kind < 0.2) return Duration::max();
    if (kind < 0.3) return begin + from_seconds(draw_uniform(random_, 45, 70));
    return begin + draw_log_uniform(random_, 20ms, 20s);
  }

  Directions draw_directions() {
    return draw_choice(random_, {Directions::kBoth, Directions::kBoth, Directions::kUplink,
                                 Directions::kDownlink});
  }

  PathConfig draw_link(std::size_t index) {
    PathConfig path{.name = fmt::format("path{}", index)};
    path.uplink.rate_mbit = draw_log_uniform(random_, 1.0, 12.0);
    path.uplink.max_delay = random_.draw_bool(0.05) ? 3s : draw_log_uniform(random_, 20ms, 400ms);
    path.rtt = random_.draw_bool(0.08) ? 700ms : draw_log_uniform(random_, 5ms, 250ms);
    if (random_.draw_bool(0.3)) path.jitter = draw_log_uniform(random_, 1ms, 50ms);
    if (random_.draw_bool(0.35)) path.loss = draw_log_uniform(random_, 0.001, 0.08);
    if (random_.draw_bool(0.1)) path.loss_burst_packets = draw_uniform(random_, 2, 10);
    if (random_.draw_bool(0.08)) path.mtu = 1280 + random_.draw_below(220);
    return path;
  }

  void add_path_faults(PathConfig& path) {
    while (random_.draw_bool(0.35)) {
      const Duration begin = draw_time();
      path.outages.push_back({begin, draw_end(begin), draw_directions()});
    }
    if (random_.draw_bool(0.08)) {
      const Duration begin = draw_time();
      path.rtt_steps = {{begin, draw_log_uniform(random_, 300ms, 10s)}, {begin + 5s, path.rtt}};
    }
    if (random_.draw_bool(0.08)) {
      path.uplink.rate_steps = {{draw_time(), draw_log_uniform(random_, 0.05, 20.0)}};
    }
    while (path.middleboxes.size() < 4 && random_.draw_bool(0.45)) {
      const bool rewrites = rewrites_data_ && random_.draw_bool(0.5);
      MiddleboxConfig middlebox{rewrites ? draw_rewriting_behavior() : draw_behavior()};
      if (random_.draw_bool(0.2)) middlebox.from = draw_time();
      if (random_.draw_bool(0.1)) middlebox.skipped_packet_count = random_.draw_below(50);
      if (random_.draw_bool(0.1)) middlebox.until = draw_end(middlebox.from);
      path.middleboxes.push_back(std::move(middlebox));
    }
  }

  // A varying rate with handovers, a proxy or a captive portal.
  void add_carrier(PathConfig& path) {
    if (path.uplink.rate_steps.empty() && random_.draw_bool(0.15)) {
      for (Duration time{}; time < 2 * horizon_; time += draw_log_uniform(random_, 400ms, 2500ms)) {
        path.uplink.rate_steps.push_back(
            {time, path.uplink.rate_mbit * draw_log_uniform(random_, 0.1, 3.0)});
        if (random_.draw_bool(0.2))
          path.outages.push_back({time, time + draw_log_uniform(random_, 40ms, 1400ms)});
      }
    }
    if (random_.draw_bool(0.05)) {
      TerminatingProxyConfig proxy{draw_choice(random_, {100'000U, 1'000'000U, 8'000'000U}),
                                   random_.draw_bool(0.5)};
      if (random_.draw_bool(0.5)) proxy.rate_mbit = draw_log_uniform(random_, 0.02, 2.0);
      path.middleboxes.push_back({proxy});
    } else if (random_.draw_bool(0.03)) {
      using enum CaptivePortalConfig::Mode;
      const CaptivePortalConfig portal{draw_choice(random_, {kSilent, kClose, kHttp, kTls})};
      const Duration begin = random_.draw_bool(0.7) ? Duration{} : draw_time();
      path.middleboxes.insert(path.middleboxes.begin(), {portal, begin, draw_end(begin)});
    }
  }

  NatConfig draw_nat() {
    NatConfig nat;
    if (random_.draw_bool(0.4)) nat.idle_timeout = draw_log_uniform(random_, 5s, 120s);
    while (random_.draw_bool(0.4)) nat.rebind_times.push_back(draw_time());
    std::ranges::sort(nat.rebind_times);
    return nat;
  }

  MiddleboxBehavior draw_behavior() {
    using Scope = StripOptionsConfig::Scope;
    const double probability = draw_log_uniform(random_, 0.001, 0.1);
    return draw_choice<MiddleboxBehavior>(
        random_,
        {draw_nat(),
         draw_nat(),
         StripOptionsConfig{},
         StripOptionsConfig{.option = OptionFilter::kDss},
         StripOptionsConfig{draw_choice(random_, {Scope::kSyn, Scope::kSynAck, Scope::kData}),
                            draw_directions()},
         RewriteSequenceConfig{random_.draw_bool(0.5)},
         SplitConfig{
             static_cast<std::uint32_t>(300 + random_.draw_below(1000)),
             draw_choice(random_, {SplitConfig::Options::kCopy, SplitConfig::Options::kFirst})},
         MergeConfig{
             draw_log_uniform(random_, 1ms, 20ms),
             draw_choice(random_, {MergeConfig::Options::kFirst, MergeConfig::Options::kLast})},
         DropUnseenAckConfig{},
         ProactiveAckConfig{},
         InjectResetConfig{draw_time()},
         DropSynConfig{},
         DropSynConfig{DropSynConfig::Scope::kAll, 1 + random_.draw_below(4)},
         MirrorOptionsConfig{},
         ReplayCacheConfig{},
         BlockAfterHoleConfig{},
         ClampWindowConfig{static_cast<std::uint32_t>(32768 + random_.draw_below(100'000))},
         ClampMssConfig{static_cast<std::uint32_t>(536 + random_.draw_below(900))},
         PolicerConfig{draw_log_uniform(random_, 0.5, 10.0), 20'000},
         ReorderConfig{probability, draw_log_uniform(random_, 1ms, 50ms), draw_directions()},
         DuplicateConfig{probability, draw_directions()}});
  }

  MiddleboxBehavior draw_rewriting_behavior() {
    using Mode = RewritePayloadConfig::Mode;
    const double probability = draw_log_uniform(random_, 0.001, 0.2);
    return draw_choice<MiddleboxBehavior>(
        random_,
        {RewritePayloadConfig{probability, Mode::kFlip, draw_directions()},
         RewritePayloadConfig{probability, Mode::kSwapWords, draw_directions()},
         ResizePayloadConfig{probability, draw_choice(random_, {-5, 3})},
         RewriteDataAckConfig{probability, draw_choice(random_, {-3000, 1000, 10'000})},
         draw_option_behavior(random_), ForgeDataAckConfig{probability}, TerminatingProxyConfig{}});
  }

  void add_fault() {
    using enum FaultKind;
    Fault fault{draw_choice(random_, {kInterfaceDown, kAddressChange, kAddressChange, kServerKill,
                                      kServerPowerLoss, kServerPowerLoss, kServerPause, kTruckKill,
                                      kDiskBlock, kForgedJoins, kForgedJoins}),
                draw_time()};
    fault.end = draw_end(fault.begin);
    if (fault.kind == kTruckKill || fault.kind == kForgedJoins) {
      fault.end = std::min(fault.end, fault.begin + 3s);
    }
    fault.path_index = random_.draw_below(scenario_.workload.paths.size());
    scenario_.faults.push_back(fault);
  }

  SeededRandom random_;
  Scenario scenario_;
  Duration horizon_{};  // About the duration of the upload without faults.
  bool rewrites_data_ = false;
};

}  // namespace

Scenario draw_scenario(std::uint64_t seed) { return ScenarioGenerator(seed).generate(); }

MiddleboxBehavior draw_option_behavior(RandomSource& random) {
  using enum OptionFilter;
  const auto any_subtype = static_cast<OptionFilter>(random.draw_below(kOptionFilterNames.size()));
  const OptionFilter option = draw_choice(random, {kAny, kDss, kDss, any_subtype});
  const Directions directions =
      draw_choice(random, {Directions::kBoth, Directions::kUplink, Directions::kDownlink});
  const double probability = draw_log_uniform(random, 0.002, 0.5);
  if (random.draw_bool(0.3)) return AlterOptionConfig{probability, directions, option};
  return StripOptionsConfig{StripOptionsConfig::Scope::kData, directions, option,
                            random.draw_bool(0.5) ? 1 : probability};
}

}  // namespace haul::simulation
