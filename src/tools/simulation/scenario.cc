#include "tools/simulation/scenario.h"

#include <fmt/core.h>

namespace haul::simulation {
namespace {

std::string_view to_string(FaultKind kind) {
  switch (kind) {
    case FaultKind::kInterfaceDown:
      return "interface down";
    case FaultKind::kAddressChange:
      return "address change";
    case FaultKind::kServerKill:
      return "server killed";
    case FaultKind::kServerPowerLoss:
      return "server power loss";
    case FaultKind::kServerPause:
      return "server paused";
    case FaultKind::kTruckKill:
      return "truck killed";
    case FaultKind::kDiskBlock:
      return "disk blocked";
    case FaultKind::kForgedJoins:
      return "forged joins";
  }
  return "unknown fault";
}

std::string describe_period(Duration begin, Duration end) {
  return fmt::format("from {:.3f} s {}", to_seconds(begin),
                     end == Duration::max() ? "on" : fmt::format("to {:.3f} s", to_seconds(end)));
}

template <typename Enumeration>
const char* select_name(Enumeration value, std::initializer_list<const char*> names) {
  return names.begin()[static_cast<std::size_t>(value)];
}

const char* to_string(emulator::Directions directions) {
  return select_name(directions, {"uplink", "downlink", "both"});
}

// Prints the fields that decide how a middlebox behaves.
template <typename Config>
std::string describe_behavior(const Config& config) {
  using namespace emulator;
  std::string text(Config::kType);
  const auto add = [&](const char* name, auto value) {
    text += fmt::format(" {}={}", name, value);
  };
  if constexpr (requires { config.probability; }) add("probability", float(config.probability));
  if constexpr (requires { config.directions; }) add("directions", to_string(config.directions));
  if constexpr (requires { config.option; })
    add("option", emulator::kOptionFilterNames.begin()[static_cast<int>(config.option)]);
  if constexpr (requires { config.size; }) add("size", config.size);
  if constexpr (requires { config.offset; }) add("offset", config.offset);
  if constexpr (requires { config.fixes_sack; }) add("fix_sack", config.fixes_sack);
  if constexpr (requires { config.at; }) add("at_s", to_seconds(config.at));
  if constexpr (std::is_same_v<Config, StripOptionsConfig>) {
    add("scope", select_name(config.scope, {"syn", "synack", "data", "all"}));
  } else if constexpr (std::is_same_v<Config, DropSynConfig>) {
    add("scope", select_name(config.scope, {"mptcp", "all"}));
    if (config.count) add("count", *config.count);
  } else if constexpr (std::is_same_v<Config, SplitConfig>) {
    add("options", select_name(config.options, {"copy", "first"}));
  } else if constexpr (std::is_same_v<Config, MergeConfig>) {
    add("options", select_name(config.options, {"first", "last"}));
  } else if constexpr (std::is_same_v<Config, RewritePayloadConfig>) {
    add("mode", select_name(config.mode, {"flip", "swap_words"}));
  } else if constexpr (std::is_same_v<Config, CaptivePortalConfig>) {
    add("mode", select_name(config.mode, {"silent", "close", "http", "tls"}));
  } else if constexpr (std::is_same_v<Config, TerminatingProxyConfig>) {
    add("buffer_bytes", config.buffer_size);
    add("sack", config.offers_sack);
    if (config.rate_mbit) add("rate_mbit", float(*config.rate_mbit));
  } else if constexpr (std::is_same_v<Config, NatConfig>) {
    if (config.idle_timeout) add("idle_timeout_s", to_seconds(*config.idle_timeout));
    for (const Duration time : config.rebind_times) add("rebind_at_s", to_seconds(time));
  }
  return text;
}

std::string describe_path(const emulator::PathConfig& path, bool is_ipv6) {
  std::string text = fmt::format(
      "  {}: IPv{}, {:.2f} Mbit/s, RTT {:.0f} ms, jitter {:.0f} ms, queue {:.0f} ms, loss {:.4f} "
      "in "
      "bursts of {:.1f}, MTU {}\n",
      path.name, is_ipv6 ? 6 : 4, path.uplink.rate_mbit, to_seconds(path.rtt) * 1e3,
      to_seconds(path.jitter) * 1e3, to_seconds(path.uplink.max_delay) * 1e3, path.loss,
      path.loss_burst_packets, path.mtu);
  for (const emulator::RateStep& step : path.uplink.rate_steps) {
    text += fmt::format("    {:.2f} Mbit/s at {:.3f} s\n", step.rate_mbit, to_seconds(step.at));
  }
  for (const emulator::RttStep& step : path.rtt_steps) {
    text +=
        fmt::format("    RTT {:.3f} s at {:.3f} s\n", to_seconds(step.rtt), to_seconds(step.at));
  }
  for (const emulator::Outage& outage : path.outages) {
    text += fmt::format("    outage of {} {}\n", to_string(outage.directions),
                        describe_period(outage.begin, outage.end));
  }
  for (const emulator::MiddleboxConfig& middlebox : path.middleboxes) {
    text += fmt::format("    {} {}, after {} packets\n",
                        std::visit([](const auto& config) { return describe_behavior(config); },
                                   middlebox.behavior),
                        describe_period(middlebox.from, middlebox.until),
                        middlebox.skipped_packet_count);
  }
  return text;
}

}  // namespace

std::string describe_fault(const Fault& fault, const emulator::Workload& workload) {
  return fmt::format(
      "{}{} {}", to_string(fault.kind),
      fault.is_interface_fault() ? " on " + workload.paths[fault.path_index].name : "",
      describe_period(fault.begin, fault.end));
}

std::string describe_scenario(const Scenario& scenario) {
  const emulator::Workload& workload = scenario.workload;
  std::string text =
      fmt::format("{} bytes in {} files, receive buffer {} bytes\n", workload.upload_bytes,
                  scenario.file_count, scenario.receive_buffer_size);
  for (std::size_t index = 0; index < workload.paths.size(); ++index) {
    text += describe_path(workload.paths[index], scenario.ipv6_path_indexes.contains(index));
  }
  for (const Fault& fault : scenario.faults) {
    text += fmt::format("  {}\n", describe_fault(fault, workload));
  }
  return text;
}

}  // namespace haul::simulation
