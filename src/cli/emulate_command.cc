#include <memory>

#include "cli/command.h"
#include "tools/emulator/io/emulation.h"
#include "tools/emulator/workload_parser.h"

namespace haul::cli {
namespace {

struct EmulateOptions {
  std::string workload_path;
  emulation::UdpConfig udp;
  std::vector<std::string> client_addresses;
  emulation::TunConfig tun;
  std::optional<std::uint64_t> seed;
  std::optional<std::string> pcap_path;
  std::optional<std::uint64_t> measured_port;
  std::optional<double> report_interval;
  std::optional<double> duration;
  bool is_check_only = false;
  bool is_json = false;
};

Expected<emulation::EmulationConfig> build_config(const EmulateOptions& options) {
  emulation::EmulationConfig config{.pcap_path = options.pcap_path,
                                    .measured_port = options.measured_port};
  if (options.report_interval) config.report_interval = from_seconds(*options.report_interval);
  if (options.duration) config.duration = from_seconds(*options.duration);
  const bool has_client_namespace = !options.tun.client_namespace.empty();
  if (has_client_namespace == options.tun.server_namespace.empty() ||
      has_client_namespace != options.udp.servers.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "pass either --server, or --client-namespace and --server-namespace");
  }
  if (has_client_namespace) {
    config.attachment = options.tun;
    return config;
  }
  auto& udp = config.attachment.emplace<emulation::UdpConfig>(options.udp);
  if (udp.listen_addresses.empty()) {
    udp.listen_addresses.assign(udp.servers.size(), *parse_socket_address("127.0.0.1:0"));
  }
  for (const std::string& text : options.client_addresses) {
    const auto address = parse_ip_address(text);
    HAUL_TRY(address);
    udp.client_addresses.push_back(*address);
  }
  return config;
}

Expected<> run_emulate(const EmulateOptions& options) {
  auto workload = emulator::load_workload(options.workload_path);
  HAUL_TRY(workload);
  workload->seed = options.seed.value_or(workload->seed);
  const emulation::Reporter reporter(*workload, options.is_json);
  reporter.report_workload();
  if (options.is_check_only) return {};
  const auto config = build_config(options);
  HAUL_TRY(config);
  return emulation::run_emulation(*workload, *config, reporter);
}

void add_emulate_command(Command& root) {
  const auto options = std::make_shared<EmulateOptions>();
  Command command = root.add_subcommand(
      "emulate", "Run a workload's links and middleboxes in real time, until SIGINT or SIGTERM",
      "haul emulate workloads/three_paths.json --listen 127.0.0.1:7410 --server 127.0.0.1:7400");
  command.add_option("WORKLOAD", &options->workload_path, "Workload file (JSON)").require();
  command.add_option("--server", &options->udp.servers, "UDP: the servers to relay to");
  command.add_option("--listen", &options->udp.listen_addresses,
                     "UDP: where clients reach each server (default: free ports on 127.0.0.1)");
  command.add_option("--client-address", &options->client_addresses,
                     "UDP: the client's source address on each path (default: 127.0.0.2 and up)");
  command.add_option("--client-namespace", &options->tun.client_namespace,
                     "TUN: the network namespace that gets one device per path");
  command.add_option("--server-namespace", &options->tun.server_namespace,
                     "TUN: the network namespace that gets the address 198.18.0.1");
  command.add_option("--seed", &options->seed, "Replaces the workload's seed");
  command.add_option("--pcap", &options->pcap_path, "Record the server's packets in this file");
  command
      .add_option("--measure-port", &options->measured_port,
                  "Measure delivery only for this server port (default: all flows)")
      .set_range(1, UINT16_MAX);
  command
      .add_option("--report-interval", &options->report_interval,
                  "Seconds between statistics (default: only at the end)")
      .set_range(0.01, 86'400);
  command
      .add_option("--duration", &options->duration, "Stop this many seconds after the first packet")
      .set_range(0, 1e7);
  command.add_option("--check", &options->is_check_only,
                     "Validate the workload, print its ideal time and exit");
  command.add_option("--json", &options->is_json, "Print one JSON object per line");
  command.set_action([options] { return run_emulate(*options); });
}

const CommandRegistration registration(add_emulate_command);

}  // namespace
}  // namespace haul::cli
