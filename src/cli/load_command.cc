// haul load: many trucks in one process, with real and forged joins.
#include <fstream>
#include <thread>

#include "base/file_descriptor.h"
#include "cli/command.h"
#include "cli/network_options.h"
#include "tools/emulator/workload_parser.h"
#include "tools/load/cluster_file.h"
#include "tools/load/fleet_network.h"
#include "tools/load/generator.h"
#include "tools/load/report.h"
#include "tools/load/verification.h"

namespace haul::cli {
namespace {

constexpr double kMaxSeconds = 86'400;
constexpr double kMaxUnixSeconds = 9e9;

struct LoadArguments {
  load::Options load{.thread_count = std::clamp(std::thread::hardware_concurrency() / 4, 1U, 8U),
                     .file_rate = 2};
  load::VerificationOptions verification;
  NetworkOptions network;
  std::string cluster_path;
  std::string workload_path;
  std::string source_prefix;
  std::string record_path;
  double start_unix_seconds = 0;
  double duration_seconds = 10;
  double drain_seconds = 30;
  double round_trip_milliseconds = 0;
  double truck_megabits = 0;
  std::optional<ByteCount> file_size;
  std::optional<double> reconnect_seconds;
  std::optional<double> outage_seconds;
  double outage_duration_seconds = 90;
  bool is_json = false;
};

Expected<> apply_cluster_file(LoadArguments& arguments) {
  auto cluster = load::read_cluster_file(arguments.cluster_path);
  HAUL_TRY(cluster);
  arguments.load.servers = std::move(cluster->listen_addresses);
  arguments.load.credentials_directory = std::move(cluster->truck_credentials);
  arguments.verification.admin_addresses = std::move(cluster->admin_addresses);
  arguments.verification.credentials_directory = std::move(cluster->operator_credentials);
  arguments.network.network = arguments.network.network.value_or("udp");
  return {};
}

Expected<> apply_workload(LoadArguments& arguments) {
  auto workload = emulator::load_workload(arguments.workload_path);
  HAUL_TRY(workload);
  if (workload->paths.size() > load::kMaxPathCount) {
    return make_error(ErrorCause::kInvalidArgument, "{} has {} paths; the limit is {}",
                      arguments.workload_path, workload->paths.size(), load::kMaxPathCount);
  }
  if (arguments.truck_megabits > 0 || arguments.round_trip_milliseconds > 0 ||
      arguments.load.loss_fraction > 0) {
    return make_error(ErrorCause::kInvalidArgument,
                      "--workload excludes --truck-mbit, --rtt-ms and --loss");
  }
  // The trucks already share public addresses, and packets must keep the source prefix.
  for (emulator::PathConfig& path : workload->paths) {
    std::erase_if(path.middleboxes,
                  std::mem_fn(&emulator::MiddleboxConfig::has_any_type<emulator::NatConfig>));
  }
  arguments.load.path_count = workload->paths.size();
  arguments.load.links = std::move(*workload);
  return {};
}

Expected<> resolve_options(LoadArguments& arguments) {
  load::Options& options = arguments.load;
  if (arguments.cluster_path.empty() == options.servers.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "exactly one of --cluster and --server is required");
  }
  if (!arguments.cluster_path.empty()) HAUL_TRY(apply_cluster_file(arguments));
  if (!arguments.workload_path.empty()) HAUL_TRY(apply_workload(arguments));
  if (options.servers.empty())
    return make_error(ErrorCause::kInvalidArgument, "the cluster has no server");
  if (options.credentials_directory.empty() && options.authority_directory.empty()) {
    return make_error(ErrorCause::kInvalidArgument, "--server needs --credentials or --ca-dir");
  }
  if (arguments.verification.admin_addresses.empty() !=
      arguments.verification.credentials_directory.empty()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "--admin and --operator-credentials need each other");
  }
  options.network = arguments.network.get_network_kind();
  if (arguments.source_prefix.empty()) {
    if (options.network == runtime::NetworkKind::kPacket) {
      return make_error(ErrorCause::kInvalidArgument, "the packet network needs --source-prefix");
    }
    arguments.source_prefix = options.servers[0].ip.is_v4() ? "100.64.0.0/10" : "fd00::/64";
  }
  const auto prefix = parse_ip_prefix(arguments.source_prefix);
  HAUL_TRY(prefix);
  options.source_prefix = *prefix;
  options.earliest_start_time += from_seconds(arguments.start_unix_seconds);
  options.duration = from_seconds(arguments.duration_seconds);
  options.drain_timeout = from_seconds(arguments.drain_seconds);
  options.round_trip_time = from_seconds(arguments.round_trip_milliseconds / 1000);
  options.truck_bytes_per_second = arguments.truck_megabits * 1e6 / 8;
  if (arguments.file_size) options.file_size = arguments.file_size->value;
  if (options.file_size > 64 * kGibibyte) {
    return make_error(ErrorCause::kInvalidArgument, "--file-size is {}; the limit is 64 GiB",
                      *options.file_size);
  }
  if (arguments.reconnect_seconds)
    options.reconnect_time = from_seconds(*arguments.reconnect_seconds);
  if (arguments.outage_seconds) options.outage_time = from_seconds(*arguments.outage_seconds);
  options.outage_duration = from_seconds(arguments.outage_duration_seconds);
  return {};
}

void print_line(const std::string& line) {
  fmt::print("{}", line);
  std::fflush(stdout);
}

Expected<> write_records(const std::string& path, const load::Statistics& statistics) {
  if (path.empty()) return {};
  if (std::ofstream(path) << load::format_records(statistics) << std::flush) return {};
  return make_system_error(ErrorCause::kInvalidArgument, "cannot write the record file {:?}", path);
}

Expected<> run_load(LoadArguments& arguments) {
  HAUL_TRY(resolve_options(arguments));
  HAUL_TRY(write_records(arguments.record_path, {}));  // A bad path fails before the run.
  const load::Options& options = arguments.load;
  const auto format = arguments.is_json ? load::Format::kJson : load::Format::kText;
  const auto statistics = load::generate_load(
      options,
      {[&](Duration duration, auto start_time) {
         print_line(load::format_connected(format, options.connection_count, duration, start_time));
       },
       [&](Duration elapsed, const load::Counts& counts) {
         print_line(load::format_progress(format, elapsed, counts));
       }});
  HAUL_TRY(statistics);
  HAUL_TRY(write_records(arguments.record_path, *statistics));
  const auto verified_count =
      arguments.verification.admin_addresses.empty()
          ? 0
          : load::verify_saved_files(arguments.verification, statistics->saved_files);
  if (!statistics->first_error.empty()) {
    fmt::print(stderr, "the first failed upload: {}\n", statistics->first_error);
  }
  print_line(
      load::format_summary(format, options.duration, *statistics, verified_count.value_or(0)));
  if (!statistics->silent_servers.empty()) {
    return make_error(ErrorCause::kFailed,
                      "server {} never answered after the start of the interval",
                      statistics->silent_servers[0].to_string());
  }
  HAUL_TRY(verified_count);
  if (statistics->counts.attached_forged_join_count == 0) return {};
  return make_error(ErrorCause::kFailed, "the server attached {} forged joins",
                    statistics->counts.attached_forged_join_count);
}

void add_target_options(Command& command, LoadArguments& arguments) {
  command.add_option("--cluster", &arguments.cluster_path, "cluster.json from `haul cluster up`")
      .set_value_name("FILE");
  command.add_option("--server", &arguments.load.servers, "Servers, instead of --cluster");
  command
      .add_option("--credentials", &arguments.load.credentials_directory,
                  "One truck's credentials, for all connections")
      .set_value_name("DIR");
  command
      .add_option("--ca-dir", &arguments.load.authority_directory,
                  "Issue --trucks certificates from this CA instead, in memory")
      .set_value_name("DIR");
  command.add_option("--trucks", &arguments.load.truck_count, "Distinct trucks, with --ca-dir")
      .set_range(1, 1'000'000);
  command.add_option("--truck-prefix", &arguments.load.truck_name_prefix,
                     "Start of their names; give each generator its own");
  command.add_option("--admin", &arguments.verification.admin_addresses,
                     "Admin addresses for reading saved files back");
  command
      .add_option("--operator-credentials", &arguments.verification.credentials_directory,
                  "Credentials for --admin")
      .set_value_name("DIR");
  command.add_option("--verify", &arguments.verification.max_file_count,
                     "Saved files to read back and hash");
  arguments.network.add_network_option(command);
  command
      .add_option("--source-prefix", &arguments.source_prefix,
                  "The trucks' addresses, 1,024 per thread. The packet network needs a prefix that "
                  "is routed to this host and not assigned to it")
      .set_value_name("PREFIX");
}

void add_fleet_options(Command& command, LoadArguments& arguments) {
  load::Options& options = arguments.load;
  command.add_option("--threads", &options.thread_count, "Generator threads").set_range(1, 64);
  command.add_option("--connections", &options.connection_count, "Connections to open")
      .set_range(1, 1'000'000);
  command.add_option("--paths", &options.path_count, "Subflows per connection").set_range(1, 4);
  command.add_option("--rtt-ms", &arguments.round_trip_milliseconds, "Added round-trip time")
      .set_range(0, 10'000);
  command.add_option("--loss", &options.loss_fraction, "Fraction of packets that are lost")
      .set_range(0, 0.5);
  command
      .add_option("--truck-mbit", &arguments.truck_megabits,
                  "Each connection's rate in Mbit/s (default: unlimited)")
      .set_range(0.01, 1e6);
  command.add_option("--paced", &options.is_paced,
                     "Apply --truck-mbit as the sender's rate limit, not as a bottleneck");
  command
      .add_option("--workload", &arguments.workload_path, "Give each truck this workload's links")
      .set_value_name("FILE");
  command
      .add_option("--stripped-fraction", &options.stripped_link_fraction,
                  "Fraction of the links that strip options and so cannot join")
      .set_range(0, 1);
}

void add_schedule_options(Command& command, LoadArguments& arguments) {
  load::Options& options = arguments.load;
  command.add_option("--seed", &options.seed,
                     "Repeats the arrivals, files and links of a run (default: a new seed)");
  command
      .add_option("--start-at", &arguments.start_unix_seconds,
                  "Unix time before which the rates do not apply")
      .set_range(0, kMaxUnixSeconds);
  command.add_option("--duration", &arguments.duration_seconds, "Seconds for which the rates apply")
      .set_range(0.1, kMaxSeconds);
  command
      .add_option("--drain", &arguments.drain_seconds,
                  "Seconds that scheduled files may take after the duration")
      .set_range(0, kMaxSeconds);
  command.add_option("--join-rate", &options.join_rate, "Subflows replaced per second")
      .set_range(0, 1e7);
  command.add_option("--late-paths", &options.adds_paths_late,
                     "Connect on one path, and let the first joins add the others");
  command.add_option("--subscribe", &options.subscribes,
                     "Also open each agent's idle connection, and confirm configurations");
  command.add_option("--forged-join-rate", &options.forged_join_rate, "Forged joins per second")
      .set_range(0, 1e7);
  command
      .add_option("--file-rate", &options.file_rate,
                  "Files queued per second, at random and unevenly over the connections")
      .set_range(0, 1e6);
  command.add_option("--busy-connections", &options.busy_connection_count,
                     "Connections that always have a file to send");
  command.add_option("--file-size", &arguments.file_size,
                     "Size of every file (default: a mix from 10 kB to 80 MB, mean 9 MB)");
  command.add_option("--size-scale", &options.size_scale, "Factor on the sizes of the mix")
      .set_range(1e-4, 100);
  command
      .add_option("--compressible-fraction", &options.compressible_fraction,
                  "Fraction of the files that compress like engine logs")
      .set_range(0, 1);
  command
      .add_option("--reconnect-at", &arguments.reconnect_seconds,
                  "Second at which every connection is reset")
      .set_range(0, kMaxSeconds);
  command
      .add_option("--outage-at", &arguments.outage_seconds,
                  "Second at which a third of the trucks lose all links")
      .set_range(0, kMaxSeconds);
  command.add_option("--outage-duration", &arguments.outage_duration_seconds, "Its seconds")
      .set_range(0, kMaxSeconds);
}

void add_load_command(Command& root) {
  const auto arguments = std::make_shared<LoadArguments>();
  Command command = root.add_subcommand(
      "load", "Load servers with many trucks, files, joins and forged joins",
      "haul load --cluster cluster/cluster.json --connections 2000 --join-rate 900 --duration 10");
  add_target_options(command, *arguments);
  add_fleet_options(command, *arguments);
  add_schedule_options(command, *arguments);
  command
      .add_option("--record", &arguments->record_path,
                  "Write a JSON line for each scheduled file and each commit gap above 0.2 s")
      .set_value_name("FILE");
  command.add_option("--json", &arguments->is_json, "Print JSON lines; the last is the summary");
  command.set_action([arguments] { return run_load(*arguments); });
}

const CommandRegistration kLoadRegistration(add_load_command);

}  // namespace
}  // namespace haul::cli
