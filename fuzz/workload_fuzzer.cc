// Parses arbitrary workloads and traces, and sends packets through those that are accepted.
#include "tools/emulator/ideal_time.h"
#include "tools/emulator/network.h"
#include "tools/emulator/workload_parser.h"

namespace haul::emulator {
namespace {

class DiscardingReceiver final : public PacketReceiver {
  void deliver_to_client(TimePoint /*time*/, std::size_t /*index*/, Bytes /*packet*/) override {}
  void deliver_to_server(TimePoint /*time*/, std::size_t /*index*/, Bytes /*packet*/) override {}
};

void run_workload(const Workload& workload) {
  compute_ideal_time(workload);
  DiscardingReceiver receiver;
  Network network(workload, receiver);
  const Buffer packet(1000);
  for (TimePoint now; now < TimePoint(10s); now += 700ms) {
    network.process(now);
    for (std::size_t index = 0; index < workload.paths.size(); ++index) {
      network.send_from_client(now, index, packet);
      network.send_from_server(now, index, packet);
    }
  }
}

}  // namespace
}  // namespace haul::emulator

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul::emulator;
  // The path of a trace stands for its content.
  const auto workload = parse_workload(haul::to_string_view({data, size}), parse_trace);
  if (workload) run_workload(*workload);
  return 0;
}
