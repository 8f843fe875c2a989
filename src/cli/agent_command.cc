// haul agent, and its status, pause, resume, submit and drain subcommands.
#include <memory>
#include <nlohmann/json.hpp>

#include "base/plural.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/config_check.h"
#include "cli/network_options.h"
#include "truck/agent/io/control_socket.h"
#include "truck/agent/io/service.h"
#include "truck/local/agent_calls.h"

namespace haul::cli {
namespace {

using nlohmann::ordered_json;

struct AgentArguments {
  agent::SettingsSource source;
  NetworkOptions network;
  bool exits_when_drained = false;
};

struct AgentLocation {
  std::string state_directory = "/var/lib/haul-agent";
  std::optional<std::string> config_file;

  void add_options(Command& command) {
    command.add_option("--state-dir", &state_directory, "The agent's state directory")
        .set_value_name("DIR");
    command.add_option("--config", &config_file, "Takes the state directory from this file")
        .set_value_name("FILE");
  }
  [[nodiscard]] Expected<std::filesystem::path> find_state_directory() const {
    return config_file ? agent::read_state_directory(*config_file)
                       : std::filesystem::path(state_directory);
  }
};

struct ControlArguments {
  AgentLocation agent;
  bool is_json = false;
};

ordered_json convert_to_json(const agent::AgentStatus& status) {
  ordered_json object{
      {"truck", status.truck},
      {"paused", status.is_paused},
      {"blocked_by", status.blocked_by.empty() ? nullptr : ordered_json(status.blocked_by)},
      {"backlog_file_count", status.backlog_file_count},
      {"backlog_bytes", status.backlog_bytes},
      {"settling_file_count", status.settling_file_count},
      {"failed_file_count", status.failed_file_count},
      {"retained_file_count", status.retained_file_count},
      {"on_request_file_count", status.on_request_file_count},
      {"waiting_backup_count", status.waiting_backup_count},
      {"saved_file_count", status.saved_file_count},
      {"saved_bytes", status.saved_bytes},
      {"dropped_file_count", status.dropped_file_count},
      {"dropped_bytes", status.dropped_bytes},
      {"last_error", status.last_error},
      {"last_error_age_seconds", status.last_error_age_seconds},
      {"control_server", status.control_server},
      {"documents", ordered_json::array()},
      {"classes", ordered_json::array()},
      {"links", ordered_json::array()}};
  for (const upload::DocumentReport& entry : status.documents) {
    object["documents"].push_back({{"kind", control::get_document_name(entry.document.kind)},
                                   {"version", entry.document.version},
                                   {"state", entry.state},
                                   {"applied_version", entry.applied_version},
                                   {"error", entry.error}});
  }
  for (const agent::ClassStatus& entry : status.classes) {
    object["classes"].push_back({{"priority", entry.priority},
                                 {"links", entry.links},
                                 {"state", entry.state},
                                 {"server", entry.server},
                                 {"file_count", entry.file_count},
                                 {"connection_count", entry.connection_count},
                                 {"committed_bytes", entry.committed_bytes},
                                 {"error", entry.error}});
  }
  for (const agent::LinkStatus& link : status.links) {
    object["links"].push_back(
        {{"name", link.name},
         {"state", link.state},
         {"metered", link.is_metered},
         {"month_bytes", link.month_bytes},
         {"previous_month_bytes", link.previous_month_bytes},
         {"monthly_quota", link.monthly_quota ? ordered_json(*link.monthly_quota) : nullptr},
         {"kind", link.kind},
         {"cause", link.cause},
         {"limit", link.limit},
         {"bytes_per_second", link.bytes_per_second},
         {"rtt_ms", link.rtt_ms},
         {"loss", static_cast<double>(link.loss_per_million) / 1e6},
         {"repeated_bytes", link.repeated_bytes}});
  }
  return object;
}

std::string format_file_count(std::uint64_t count) { return format_noun_count(count, "file"); }

void print_status(const agent::AgentStatus& status) {
  const auto print_line = [](const std::string& line) {
    fmt::print("{}\n", escape_unprintable(line));
  };
  print_line(fmt::format("truck {}: {}", status.truck, status.is_paused ? "paused" : "running"));
  print_line(fmt::format("backlog: {}, {} ({} being written, {} failed)",
                         format_file_count(status.backlog_file_count),
                         format_byte_count(status.backlog_bytes), status.settling_file_count,
                         status.failed_file_count));
  if (!status.blocked_by.empty()) print_line("blocked by: " + status.blocked_by);
  print_line(fmt::format("saved: {}, {} ({} could not be removed)",
                         format_file_count(status.saved_file_count),
                         format_byte_count(status.saved_bytes), status.retained_file_count));
  if (status.on_request_file_count > 0) {
    print_line("kept until requested: " + format_file_count(status.on_request_file_count));
  }
  if (status.waiting_backup_count > 0) {
    print_line("backups in state_dir that wait for space in the spool: " +
               format_file_count(status.waiting_backup_count));
  }
  print_line("control connection: " +
             (status.control_server.empty() ? "none" : status.control_server));
  for (const upload::DocumentReport& entry : status.documents) {
    print_line(fmt::format("{} version {}: {}{}", control::get_document_name(entry.document.kind),
                           entry.document.version, entry.state,
                           entry.error.empty() ? "" : " (" + entry.error + ")"));
  }
  if (status.dropped_file_count > 0) {
    print_line(fmt::format("deleted unsaved, for free space or age: {}, {}",
                           format_file_count(status.dropped_file_count),
                           format_byte_count(status.dropped_bytes)));
  }
  for (const agent::ClassStatus& entry : status.classes) {
    print_line(fmt::format("priority {}, links {}: {}, {}{}{}", entry.priority, entry.links,
                           format_file_count(entry.file_count), entry.state,
                           entry.server.empty() ? "" : ", server " + entry.server,
                           entry.error.empty() ? "" : " (" + entry.error + ")"));
  }
  for (const agent::LinkStatus& link : status.links) {
    print_line(
        fmt::format("link {}: {}, {}, {}{} this month", link.name, link.state,
                    link.is_metered ? "metered" : "unmetered", format_byte_count(link.month_bytes),
                    link.monthly_quota ? " of " + format_byte_count(*link.monthly_quota) : ""));
    if (link.kind.empty()) continue;
    print_line(fmt::format("  {}{}, {}/s, RTT {} ms, loss {:.1f}%, {} sent twice, limit: {}",
                           link.kind, link.cause.empty() ? "" : " (" + link.cause + ")",
                           format_byte_count(link.bytes_per_second), link.rtt_ms,
                           static_cast<double>(link.loss_per_million) / 1e4,
                           format_byte_count(link.repeated_bytes), link.limit));
  }
  if (status.last_error.empty()) return;
  print_line(
      fmt::format("last error, {} s ago: {}", status.last_error_age_seconds, status.last_error));
}

void add_control_command(Command& parent, const std::string& name, const std::string& description,
                         agent::ControlCommand control_command) {
  const auto arguments = std::make_shared<ControlArguments>();
  Command command = parent.add_subcommand(
      name, description, fmt::format("haul agent {} --state-dir /var/lib/haul-agent", name));
  arguments->agent.add_options(command);
  command.add_option("--json", &arguments->is_json, "Print the status as JSON");
  command.set_action([arguments, control_command]() -> Expected<> {
    const Expected<std::filesystem::path> directory = arguments->agent.find_state_directory();
    HAUL_TRY(directory);
    return agent::call_agent(*directory, control_command)
        .map([&](const agent::AgentStatus& status) {
          if (!arguments->is_json) return print_status(status);
          fmt::print("{}\n", dump_json(convert_to_json(status)));
        });
  });
}

struct SubmitArguments {
  AgentLocation agent;
  std::string path;
  std::optional<std::string> name;
  std::vector<std::string> labels;
  std::optional<std::uint64_t> priority;
  std::optional<std::string> timeout;
  bool should_wait = false;
};

Expected<std::optional<Duration>> parse_timeout(const SubmitArguments& arguments) {
  if (!arguments.timeout) return std::nullopt;
  const Expected<Duration> timeout = config::parse_duration(*arguments.timeout);
  if (timeout) return *timeout;
  return make_error(ErrorCause::kInvalidArgument, "--timeout: {}", timeout.error().message);
}

Expected<> run_submit(const SubmitArguments& arguments) {
  const Expected<std::filesystem::path> directory = arguments.agent.find_state_directory();
  HAUL_TRY(directory);
  const Expected<upload::Labels> labels = upload::parse_labels(arguments.labels);
  HAUL_TRY(labels);
  const Expected<std::optional<Duration>> timeout = parse_timeout(arguments);
  HAUL_TRY(timeout);
  if (*timeout && !arguments.should_wait)
    return make_error(ErrorCause::kInvalidArgument, "--timeout needs --wait");
  if (arguments.name && arguments.name->empty())
    return make_error(ErrorCause::kInvalidArgument, "--name is empty");
  return local::submit_file(*directory, {arguments.path, arguments.name.value_or(""), *labels,
                                         arguments.priority, arguments.should_wait, *timeout});
}

Expected<> run_drain(const SubmitArguments& arguments) {
  const Expected<std::filesystem::path> directory = arguments.agent.find_state_directory();
  HAUL_TRY(directory);
  const Expected<std::optional<Duration>> timeout = parse_timeout(arguments);
  HAUL_TRY(timeout);
  const Expected<control::DrainStatus> status = local::wait_for_drain(*directory, *timeout);
  HAUL_TRY(status);
  for (const auto& [path, cause] : status->files)
    fmt::print("{:17}  {}\n", cause, escape_unprintable(path));
  const std::uint64_t count =
      status->pending_count + status->blocked_count + status->on_request_count;
  if (count > status->files.size())
    fmt::print("and {} further files\n", count - status->files.size());
  return local::check_drain_result(*status);
}

void add_submission_commands(Command& parent) {
  const auto arguments = std::make_shared<SubmitArguments>();
  Command submit = parent.add_subcommand(
      "submit", "Move a closed file into a running agent's spool, with labels",
      "haul agent submit trip.bin --state-dir /var/lib/haul-agent --label trip=T-991 --wait");
  submit.add_option("FILE", &arguments->path, "It is gone once the command has succeeded")
      .require();
  submit
      .add_option("--name", &arguments->name,
                  "In the spool and on the server (default: its base name)")
      .set_value_name("NAME");
  submit.add_option("--label", &arguments->labels, "Stored with the file; repeatable")
      .set_value_name("KEY=VALUE")
      .disable_splitting();
  submit.add_option("--priority", &arguments->priority, "In place of its rule's")
      .set_range(0, agent::kMaxPriority);
  submit.add_option("--wait", &arguments->should_wait, "Return only once it is saved");
  submit.set_action([arguments] { return run_submit(*arguments); });

  Command drain = parent.add_subcommand(
      "drain", "Wait until the present files are saved, and name those that stay",
      "haul agent drain --state-dir /var/lib/haul-agent --timeout 30s");
  drain.set_action([arguments] { return run_drain(*arguments); });

  for (Command command : {submit, drain}) {
    arguments->agent.add_options(command);
    command.add_option("--timeout", &arguments->timeout, "Then stop waiting, with exit code 75")
        .set_value_name("DURATION");
  }
}

void add_agent_commands(Command& root) {
  const auto arguments = std::make_shared<AgentArguments>();
  agent::SettingsSource& source = arguments->source;
  Command command = root.add_subcommand(
      "agent", "Upload the files of a spool directory, and delete each once it is saved",
      "haul agent --spool-dir spool --state-dir state --server 192.0.2.1:7400 --credentials "
      "truck-17 --metered wwan0,wwan1");
  command.add_option("--spool-dir", &source.spool_directory, "Watched recursively")
      .set_value_name("DIR");
  command
      .add_option("--state-dir", &source.state_directory,
                  "For upload records, link usage and the control socket")
      .set_value_name("DIR");
  command.add_option("--server", &source.servers, "Ingest servers, tried in order")
      .set_value_name("HOST:PORT[,...]");
  command.add_option("--credentials", &source.credentials_directory, "The truck's credentials")
      .set_value_name("DIR");
  arguments->network.add_network_option(command);
  arguments->network.add_interface_option(command);
  command.add_option("--metered", &source.metered_links, "Interfaces that rules treat as metered")
      .set_value_name("NAME[,...]");
  command.add_option("--congestion-control", &source.congestion_control, "Congestion control")
      .set_choices(congestion::get_algorithm_names());
  command.add_option("--once", &arguments->exits_when_drained, "Exit when every file is saved");
  command
      .add_option("--config", &source.config_file,
                  "A TOML file with rules and quotas, reloaded on SIGHUP; options override it")
      .set_value_name("FILE");
  add_control_command(command, "status", "Show a running agent's backlog and links",
                      agent::ControlCommand::kStatus);
  add_control_command(command, "pause", "Stop uploading until resume, across restarts too",
                      agent::ControlCommand::kPause);
  add_control_command(command, "resume", "Continue uploading, and end any backoff",
                      agent::ControlCommand::kResume);
  add_submission_commands(command);
  command.set_action([arguments] {
    if (arguments->network.network)
      arguments->source.network = arguments->network.get_network_kind();
    arguments->source.interfaces = arguments->network.interfaces;
    return agent::run_service(arguments->source, arguments->exits_when_drained);
  });
  add_config_check(root, "agent", "agent", agent::check_settings_file);
}

const CommandRegistration kAgentRegistration(add_agent_commands);

}  // namespace
}  // namespace haul::cli
