// One truck, one server and everything that happens to them.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/emulator/workload.h"
#include "transport/congestion/controller.h"
#include "transport/mptcp/config.h"

namespace haul::simulation {

// The simulated disk holds every uploaded byte in memory.
inline constexpr std::uint64_t kMaxUploadBytes = 16 * kGibibyte;

enum class FaultKind : std::uint8_t {
  kInterfaceDown,  // The interface vanishes, and returns with the same address.
  kAddressChange,  // The interface vanishes, and returns with a new address.
  kServerKill,
  kServerPowerLoss,
  kServerPause,
  kTruckKill,
  kDiskBlock,
  kForgedJoins,  // Another host sends unknown tokens, bad HMACs and replayed joins.
};

struct Fault {
  FaultKind kind = FaultKind::kInterfaceDown;
  Duration begin{};
  Duration end = Duration::max();
  std::size_t path_index = 0;  // For kInterfaceDown and kAddressChange.

  [[nodiscard]] bool is_interface_fault() const {
    return kind == FaultKind::kInterfaceDown || kind == FaultKind::kAddressChange;
  }
};

struct Scenario {
  emulator::Workload workload;
  std::size_t file_count = 1;  // The workload's upload_bytes are divided evenly among the files.
  std::set<std::size_t> ipv6_path_indexes;  // Other paths have IPv4.
  std::vector<Fault> faults;
  std::string congestion_control{congestion::kDefaultAlgorithm};
  std::size_t receive_buffer_size = mptcp::StreamConfig().receive_buffer_size;
  mptcp::JoinPolicy join_policy;
  // The hosts have the timers, receive ring and turn interval of the real programs, and the
  // workload's pauses. Otherwise they react to each packet at once, which needs fewer events.
  bool models_host_timing = false;
  // The server sends ACKs and receipts as it does for thousands of trucks.
  bool has_busy_server = false;
  // Checks each commit against the synced state of the disk (P4), which is slow for large files.
  bool checks_every_commit = false;
  // P2 then grants no handshakes to a path whose connections the network has ended.
  bool checks_literal_promise = false;
};

std::string describe_fault(const Fault& fault, const emulator::Workload& workload);
// Several lines, each with its newline.
std::string describe_scenario(const Scenario& scenario);

}  // namespace haul::simulation
