// haul stress: random fault scenarios in virtual time.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "cli/command.h"
#include "tools/simulation/overload_run.h"
#include "tools/simulation/random_cluster.h"
#include "tools/simulation/random_scenario.h"
#include "tools/simulation/random_stream.h"
#include "tools/simulation/scenario_runner.h"
#include "tools/simulation/seed_runner.h"
#include "tools/simulation/summary.h"

namespace haul::cli {
namespace {

struct StressOptions {
  simulation::SeedRange range;
  simulation::OutputPaths output_paths;
  bool is_literal = false;
  bool has_busy_server = false;
  bool uses_tls = false;
};

Expected<> check_seed_range(const simulation::SeedRange& range, const std::string& command,
                            const simulation::SeedCheck& check) {
  const auto failure_count = simulation::run_seeds(range, command, check);
  HAUL_TRY(failure_count);
  if (*failure_count > 0) {
    return make_error(ErrorCause::kFailed, "{} of {} seeds failed", *failure_count,
                      range.seed_count);
  }
  fmt::print("{} seeds passed, from {} on\n", range.seed_count, range.first_seed);
  return {};
}

Expected<> check_violations(const std::vector<std::string>& violations) {
  if (violations.empty()) return {};
  return make_error(ErrorCause::kFailed, "{}", violations.front());
}

Expected<> stress_transport(const StressOptions& options) {
  const auto draw_scenario = [&](std::uint64_t seed) {
    simulation::Scenario scenario = simulation::draw_scenario(seed);
    scenario.checks_literal_promise = options.is_literal;
    scenario.has_busy_server = options.has_busy_server;
    return scenario;
  };
  if (options.range.seed_count > 1) {
    if (options.output_paths.report || options.output_paths.pcap) {
      return make_error(ErrorCause::kInvalidArgument, "--report and --pcap need --count 1");
    }
    return check_seed_range(
        options.range,
        fmt::format("haul stress transport{}{}", options.is_literal ? " --literal" : "",
                    options.has_busy_server ? " --busy-server" : ""),
        [&](std::uint64_t seed) {
          return simulation::UploadSimulation(draw_scenario(seed)).run().violations;
        });
  }
  const simulation::Scenario scenario = draw_scenario(options.range.first_seed);
  fmt::print("{}", describe_scenario(scenario));
  std::fflush(stdout);
  const auto result = simulation::run_scenario(scenario, options.output_paths);
  HAUL_TRY(result);
  fmt::print("{}", format_summary(scenario, *result));
  return check_violations(result->violations);
}

Expected<> stress_stream(const StressOptions& options) {
  if (options.range.seed_count > 1) {
    return check_seed_range(
        options.range, options.uses_tls ? "haul stress stream --tls" : "haul stress stream",
        [&](std::uint64_t seed) {
          return simulation::run_random_stream(seed, options.uses_tls).violations;
        });
  }
  const auto result = simulation::run_random_stream(options.range.first_seed, options.uses_tls);
  fmt::print("{}", result.log);
  std::fflush(stdout);
  return check_violations(result.violations);
}

Expected<> stress_cluster(const simulation::SeedRange& range, const std::string& command,
                          simulation::ClusterRunResult (*run_seed)(std::uint64_t)) {
  spdlog::set_level(spdlog::level::off);
  if (range.seed_count > 1) {
    return check_seed_range(range, command,
                            [run_seed](std::uint64_t seed) { return run_seed(seed).violations; });
  }
  const simulation::ClusterRunResult result = run_seed(range.first_seed);
  fmt::print("{}", result.log);
  std::fflush(stdout);
  return check_violations(result.violations);
}

void add_seed_options(Command& command, simulation::SeedRange& range) {
  command.add_option("--seed", &range.first_seed, "The first seed");
  command.add_option("--count", &range.seed_count, "Seeds to run; a single one is described")
      .set_range(1, 1e12);
  command.add_option("--jobs", &range.job_count, "Processes to run them in").set_range(1, 1024);
}

const CommandRegistration kStressRegistration([](Command& root) {
  auto options = std::make_shared<StressOptions>();
  Command stress =
      root.add_subcommand("stress", "Check the guarantees under random faults in virtual time",
                          "haul stress transport --count 10000 --jobs 8");
  Command transport = stress.add_subcommand(
      "transport", "One truck and one server: middleboxes, outages, crashes and forged joins",
      "haul stress transport --seed 17 --report seed17.html");
  add_seed_options(transport, options->range);
  transport.add_option("--report", &options->output_paths.report, "Write an HTML page with plots")
      .set_value_name("FILE.html");
  transport.add_option("--pcap", &options->output_paths.pcap, "Write the truck's packets")
      .set_value_name("FILE");
  transport.add_option("--literal", &options->is_literal,
                       "Also report pauses over 2 s that no client could avoid");
  transport.add_option("--busy-server", &options->has_busy_server,
                       "The server sends as few ACKs and receipts as under load");
  transport.set_action([options] { return stress_transport(*options); });

  Command stream = stress.add_subcommand(
      "stream", "A stream in both directions, under middleboxes that strip and alter options",
      "haul stress stream --count 10000 --jobs 8");
  add_seed_options(stream, options->range);
  stream.add_option("--tls", &options->uses_tls, "Use TLS, and rewrites that only TLS can detect");
  stream.set_action([options] { return stress_stream(*options); });

  Command cluster = stress.add_subcommand(
      "cluster", "Replicated servers: crashes, partitions, disk faults and membership changes",
      "haul stress cluster --count 1000 --jobs 8");
  add_seed_options(cluster, options->range);
  cluster.set_action([options] {
    return stress_cluster(options->range, "haul stress cluster", simulation::run_random_cluster);
  });

  Command chunks =
      stress.add_subcommand("chunks", "The same, with commit_through_archive always on",
                            "haul stress chunks --count 1000 --jobs 8");
  add_seed_options(chunks, options->range);
  chunks.set_action([options] {
    return stress_cluster(options->range, "haul stress chunks", simulation::run_random_chunks);
  });

  Command retention = stress.add_subcommand(
      "retention", "The same over years, with retention rules, holds, restores and wrong clocks",
      "haul stress retention --count 1000 --jobs 8");
  add_seed_options(retention, options->range);
  retention.set_action([options] {
    return stress_cluster(options->range, "haul stress retention",
                          simulation::run_random_retention);
  });

  Command agent = stress.add_subcommand(
      "agent", "The same around one agent: power loss, lost or old state, and rotated logs",
      "haul stress agent --count 1000 --jobs 8");
  add_seed_options(agent, options->range);
  agent.set_action([options] {
    return stress_cluster(options->range, "haul stress agent", simulation::run_random_agent);
  });

  Command overload = stress.add_subcommand(
      "overload", "Saturated servers: goodput after backlogs, slow servers and faults",
      "haul stress overload --count 100 --jobs 8");
  add_seed_options(overload, options->range);
  overload.set_action([options] {
    return stress_cluster(options->range, "haul stress overload", simulation::run_overload);
  });
});

}  // namespace
}  // namespace haul::cli
