// haul simulate: runs workloads in virtual time.
#include <fmt/core.h>

#include <cstdio>
#include <memory>

#include "cli/command.h"
#include "tools/emulator/workload_parser.h"
#include "tools/simulation/scenario_runner.h"
#include "tools/simulation/summary.h"

namespace haul::cli {
namespace {

struct SimulateOptions {
  std::vector<std::string> workload_paths;
  std::optional<std::uint64_t> seed;
  std::uint64_t run_count = 1;
  std::uint64_t file_count = 1;
  std::optional<ByteCount> upload_bytes;
  ByteCount receive_buffer{simulation::Scenario().receive_buffer_size};
  std::string congestion_control{congestion::kDefaultAlgorithm};
  bool has_busy_server = false;
  bool prints_json = false;
  simulation::OutputPaths output_paths;
};

Expected<std::vector<simulation::Scenario>> load_scenarios(const SimulateOptions& options) {
  std::vector<simulation::Scenario> scenarios;
  for (const std::string& path : options.workload_paths) {
    auto workload = emulator::load_workload(path);
    HAUL_TRY(workload);
    workload->seed = options.seed.value_or(workload->seed);
    if (options.upload_bytes) workload->upload_bytes = options.upload_bytes->value;
    if (workload->upload_bytes > simulation::kMaxUploadBytes) {
      return make_error(ErrorCause::kInvalidArgument,
                        "{}: upload_bytes={} exceeds {}; the simulated disk is held in memory",
                        path, workload->upload_bytes, simulation::kMaxUploadBytes);
    }
    scenarios.push_back({.workload = std::move(*workload),
                         .file_count = options.file_count,
                         .congestion_control = options.congestion_control,
                         .receive_buffer_size = options.receive_buffer.value,
                         .models_host_timing = true,
                         .has_busy_server = options.has_busy_server});
  }
  return scenarios;
}

Expected<> simulate_workloads(const SimulateOptions& options) {
  const std::uint64_t total_run_count = options.workload_paths.size() * options.run_count;
  if (total_run_count > 1 && (options.output_paths.report || options.output_paths.pcap)) {
    return make_error(ErrorCause::kInvalidArgument,
                      "--report and --pcap describe one run, but {} are requested",
                      total_run_count);
  }
  auto scenarios = load_scenarios(options);
  HAUL_TRY(scenarios);
  std::size_t unexpected_count = 0;
  for (simulation::Scenario& scenario : *scenarios) {
    for (std::uint64_t run = 0; run < options.run_count; ++run, ++scenario.workload.seed) {
      const auto result = simulation::run_scenario(scenario, options.output_paths);
      HAUL_TRY(result);
      fmt::print("{}", options.prints_json ? format_summary_json(scenario, *result)
                                           : format_summary(scenario, *result));
      std::fflush(stdout);
      if (!meets_expectation(*result, scenario.workload)) ++unexpected_count;
    }
  }
  if (unexpected_count == 0) return {};
  return make_error(ErrorCause::kFailed, "{} of {} runs did not end as their workload expects",
                    unexpected_count, total_run_count);
}

const CommandRegistration kSimulateRegistration([](Command& root) {
  auto options = std::make_shared<SimulateOptions>();
  Command command = root.add_subcommand(
      "simulate", "Upload over a workload's links in virtual time, and check the result",
      "haul simulate workloads/underpass.json --report underpass.html");
  command.add_option("WORKLOAD", &options->workload_paths, "Workload files (JSON)").require();
  command.add_option("--seed", &options->seed, "Replaces the workload's seed");
  command.add_option("--runs", &options->run_count, "Runs per workload, with consecutive seeds")
      .set_range(1, 1e6);
  command.add_option("--upload-bytes", &options->upload_bytes, "Replaces the workload's size");
  command.add_option("--file-count", &options->file_count, "Divides the upload into equal files")
      .set_range(1, 1e5);
  command.add_option("--congestion-control", &options->congestion_control, "The truck's algorithm")
      .set_choices(congestion::get_algorithm_names());
  command.add_option("--receive-buffer", &options->receive_buffer, "The server's, per connection")
      .set_range(32 * kKibibyte, kGibibyte);
  command.add_option("--busy-server", &options->has_busy_server,
                     "The server sends as few ACKs and receipts as under load");
  command.add_option("--json", &options->prints_json, "Print one JSON object per run");
  command.add_option("--report", &options->output_paths.report, "Write an HTML page with plots")
      .set_value_name("FILE.html");
  command.add_option("--pcap", &options->output_paths.pcap, "Write the truck's packets")
      .set_value_name("FILE");
  command.set_action([options] { return simulate_workloads(*options); });
});

}  // namespace
}  // namespace haul::cli
