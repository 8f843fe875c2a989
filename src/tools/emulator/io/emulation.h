// Runs a workload's network in real time between real endpoints.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "tools/emulator/io/attachment.h"
#include "tools/emulator/io/reporter.h"

namespace haul::emulation {

struct EmulationConfig {
  std::variant<UdpConfig, TunConfig> attachment;
  std::optional<std::string> pcap_path;  // Records the packets that the server sends and receives.
  std::optional<std::uint16_t> measured_port;  // See emulator::DeliveryMonitor.
  std::optional<Duration> report_interval;
  std::optional<Duration> duration;  // From the first packet.
};

// Returns after SIGINT, SIGTERM or the duration.
Expected<> run_emulation(const emulator::Workload& workload, const EmulationConfig& config,
                         const Reporter& reporter);

}  // namespace haul::emulation
