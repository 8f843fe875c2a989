// haul request, and haul fleet requests|cancel|label|groups|configure|configuration|renew|status
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "admin/client/fleet_status.h"
#include "admin/client/groups.h"
#include "admin/client/retrieval.h"
#include "admin/client/truck_pages.h"
#include "base/file.h"
#include "base/text.h"
#include "cli/admin_options.h"
#include "server/api/fleet_requests.h"
#include "server/api/group_protocol.h"
#include "transport/tls/authority/authority_directory.h"
#include "truck/agent/io/settings.h"

namespace haul::cli {
namespace {

using admin::Client;
using admin::Json;

// With one more certificate, a request stays below the server's limit of 64 KiB.
constexpr std::size_t kCertificateBatchSize = 60 * kKibibyte;
constexpr std::size_t kMaxCheckedTruckCount = 100;

struct FleetArguments {
  std::optional<std::string> truck;
  std::vector<std::string> trucks;
  std::vector<std::string> selectors;
  std::vector<std::string> operands;
  std::optional<std::uint64_t> percent;
  std::optional<std::string> since;
  std::optional<std::string> until;
  std::optional<std::string> request_id;
  std::string configuration_path;
  std::string authority_directory;
  std::uint64_t expiry_day_count = 90;
  std::uint64_t day_count = tls::kDefaultCertificateDayCount;
  bool should_wait = false;
  bool is_rollout = false;
  bool is_json = false;

  [[nodiscard]] std::string join_selectors() const { return absl::StrJoin(selectors, ","); }

  // Of the options that were given.
  [[nodiscard]] admin::QueryParameters make_parameters() const {
    admin::QueryParameters parameters;
    for (const auto& [name, value] :
         {std::pair("truck", truck), {"since", since}, {"until", until}, {"id", request_id}}) {
      if (value) parameters.emplace(name, *value);
    }
    return parameters;
  }
};

// An order may precede a new truck's first contact, so an unknown name is no error.
Expected<> warn_about_unknown_truck(Client& client, const std::string& truck) {
  const auto check_page = [&](const Json& page) -> Expected<> {
    if (page.at("trucks").empty() && admin::is_page_complete(page)) {
      fmt::print(stderr, "warning: no server has heard from truck '{}'; check its name\n",
                 escape_unprintable(truck));
    }
    return {};
  };
  return admin::visit_trucks(client, {.truck = truck}, check_page);
}

// A longer list comes from a program.
Expected<> warn_about_unknown_trucks(Client& client, const std::vector<std::string>& trucks) {
  if (trucks.size() > kMaxCheckedTruckCount) return {};
  for (const std::string& truck : trucks) HAUL_TRY(warn_about_unknown_truck(client, truck));
  return {};
}

Expected<> run_request(Client& client, const FleetArguments& arguments) {
  Expected<std::vector<std::string>> trucks = arguments.trucks;
  if (trucks->empty() == arguments.selectors.empty())
    return make_error(ErrorCause::kInvalidArgument, "request needs either --truck or --selector");
  // The operands before the pattern continue the list of --truck.
  for (const std::string& truck :
       std::span(arguments.operands).first(arguments.operands.size() - 1)) {
    if (trucks->empty() || truck.find('/') != std::string::npos)
      return make_error(ErrorCause::kInvalidArgument,
                        "expected one pattern, but {:?} precedes it; quote the pattern", truck);
    trucks->push_back(truck);
  }
  HAUL_TRY(warn_about_unknown_trucks(client, *trucks));
  if (trucks->empty()) trucks = admin::select_trucks(client, arguments.join_selectors());
  HAUL_TRY(trucks);
  admin::QueryParameters parameters = arguments.make_parameters();
  parameters.emplace("pattern", arguments.operands.back());
  return admin::create_requests(
      client, *trucks, parameters, arguments.should_wait,
      {arguments.is_json, write_output, trucks->size() > 1 || !arguments.selectors.empty()});
}

Expected<> run_label(Client& client, const FleetArguments& arguments) {
  HAUL_TRY(warn_about_unknown_trucks(client, arguments.trucks));
  return admin::change_labels(client, arguments.trucks, arguments.operands, write_output);
}

Expected<> run_groups(Client& client, const FleetArguments& arguments) {
  return admin::write_groups(client, arguments.is_json, write_output);
}

Expected<> run_requests(Client& client, const FleetArguments& arguments) {
  return admin::write_request_list(client, arguments.make_parameters(),
                                   {arguments.is_json, write_output});
}

Expected<> run_cancel(Client& client, const FleetArguments& arguments) {
  return admin::cancel_request(client, arguments.make_parameters(),
                               {arguments.is_json, write_output});
}

Expected<bool> selects_group(const FleetArguments& arguments) {
  const bool has_group = !arguments.selectors.empty() || arguments.percent || arguments.is_rollout;
  if (!has_group || !arguments.truck) return has_group;
  return make_error(ErrorCause::kInvalidArgument, "--truck excludes a selector and a rollout");
}

Expected<> configure_group(Client& client, const FleetArguments& arguments,
                           const std::string& text) {
  admin::QueryParameters parameters;
  if (arguments.percent) parameters.emplace("percent", std::to_string(*arguments.percent));
  if (!arguments.selectors.empty()) parameters.emplace("selector", arguments.join_selectors());
  HAUL_TRY(client.send_request("PUT", admin::kGroupsPath, parameters, text));
  if (!arguments.selectors.empty() && !text.empty()) {
    const auto trucks = admin::list_selected_trucks(client, arguments.join_selectors());
    if (trucks && trucks->empty())
      fmt::print(stderr, "warning: no truck has the labels {:?}\n", arguments.join_selectors());
  }
  return write_output(
      "stored; `haul fleet groups` shows the layers, and `haul fleet status` which trucks have "
      "applied them\n");
}

Expected<> run_configure(Client& client, const FleetArguments& arguments) {
  const auto text = read_file(arguments.configuration_path, upload::kMaxConfigurationSize);
  if (!text) return make_error(ErrorCause::kInvalidArgument, "{}", text.error().message);
  // The server checks it too, but cannot name the file.
  HAUL_TRY(agent::check_fleet_config(*text, arguments.configuration_path));
  const Expected<bool> is_group = selects_group(arguments);
  HAUL_TRY(is_group);
  if (*is_group) return configure_group(client, arguments, *text);
  if (arguments.truck) HAUL_TRY(warn_about_unknown_truck(client, *arguments.truck));
  const auto response =
      client.send_request("PUT", admin::kConfigurationPath, arguments.make_parameters(), *text);
  return Client::read_json(response, [](const Json& configuration) {
    return write_output(
        fmt::format("stored version {}; `haul fleet status` shows which trucks have applied it\n",
                    configuration.at("version").get<std::uint64_t>()));
  });
}

Expected<> run_configuration(Client& client, const FleetArguments& arguments) {
  const Expected<bool> is_group = selects_group(arguments);
  HAUL_TRY(is_group);
  if (*is_group)
    return admin::fetch_group_configuration(client, arguments.join_selectors(),
                                            arguments.is_rollout)
        .and_then(write_output);
  const auto response =
      client.send_request("GET", admin::kConfigurationPath, arguments.make_parameters());
  return Client::read_json(response, [](const Json& configuration) {
    return write_output(configuration.at("text").get<std::string>());
  });
}

// A server refuses a whole batch for one certificate, so such a batch is split. The trucks of the
// refused certificates are added to `skipped_trucks`. Returns the number of accepted ones.
Expected<std::size_t> deliver_certificates(Client& client,
                                           std::span<const tls::IssuedCertificate> certificates,
                                           std::map<std::string, std::string>& skipped_trucks) {
  if (certificates.empty()) return 0;
  std::string batch;
  for (const tls::IssuedCertificate& certificate : certificates) batch += certificate.pem;
  if (batch.size() < kCertificateBatchSize || certificates.size() == 1) {
    const auto response = client.send_request("POST", admin::kCertificatesPath, {}, batch);
    if (response) return certificates.size();
    if (response.error().cause != ErrorCause::kInvalidArgument) HAUL_TRY(response);
    if (certificates.size() == 1) {
      skipped_trucks[certificates.front().identity.name] = response.error().message;
      return 0;
    }
  }
  const std::size_t half_count = certificates.size() / 2;
  const auto first_count =
      deliver_certificates(client, certificates.first(half_count), skipped_trucks);
  HAUL_TRY(first_count);
  return deliver_certificates(client, certificates.subspan(half_count), skipped_trucks)
      .map([&](std::size_t second_count) { return *first_count + second_count; });
}

Expected<> run_renew(Client& client, const FleetArguments& arguments) {
  if (arguments.truck) HAUL_TRY(tls::validate_name(*arguments.truck));
  const auto certificates = admin::fetch_presented_certificates(client, arguments.truck);
  HAUL_TRY(certificates);
  tls::FleetRenewal renewal{
      arguments.truck.value_or(""), {}, arguments.expiry_day_count, arguments.day_count};
  for (const auto& [truck, certificate] : *certificates) {
    renewal.presented_serials[truck] = certificate.serial;
  }
  auto result = tls::renew_truck_certificates(arguments.authority_directory, renewal);
  HAUL_TRY(result);
  const auto delivered_count =
      deliver_certificates(client, result->undelivered, result->skipped_trucks);
  HAUL_TRY(delivered_count);
  std::string text = fmt::format("renewed {} certificates; {} wait for their trucks\n",
                                 result->renewed_count, *delivered_count);
  for (const auto& [truck, cause] : result->skipped_trucks)
    text += fmt::format("skipped '{}': {}\n", truck, cause);
  HAUL_TRY(write_output(text));
  if (result->skipped_trucks.empty()) return {};
  return make_error(
      ErrorCause::kFailed,
      "{} trucks cannot be renewed over the air; install their credentials on them, or revoke them",
      result->skipped_trucks.size());
}

Expected<> run_fleet_status(Client& client, const FleetArguments& arguments) {
  const Expected<upload::Labels> selector = arguments.selectors.empty()
                                                ? upload::Labels()
                                                : admin::parse_selector(arguments.join_selectors());
  HAUL_TRY(selector);
  return admin::write_fleet_status(client, {.truck = arguments.truck, .selector = *selector},
                                   arguments.is_json, write_output);
}

void add_fleet_commands(Command& root) {
  const auto arguments = std::make_shared<FleetArguments>();
  const auto make_example = [](const std::string& command, const std::string& options) {
    return fmt::format("haul {} --admin 127.0.0.1:7401 --credentials operator{}", command, options);
  };
  const auto set_action = [&](Command command, decltype(&run_request) run) {
    set_admin_action(command, [arguments, run](Client& client) { return run(client, *arguments); });
    return command;
  };
  const auto add_truck_option = [&](Command& command, const std::string& description) {
    return command.add_option("--truck", &arguments->truck, description).set_value_name("NAME");
  };

  Command request = set_action(
      root.add_subcommand("request", "Ask trucks to upload the matching files first, on any link",
                          make_example("request", " --truck truck-17 --wait 'camera/*.mp4'")),
      run_request);
  request.add_option("--truck", &arguments->trucks, "A truck that has the files; repeatable")
      .set_value_name("NAME")
      .disable_splitting();
  request
      .add_option("PATTERN", &arguments->operands,
                  "As in a [[rule]]: relative to the spool directory")
      .require();
  request
      .add_option("--since", &arguments->since,
                  "Only recordings that end at or after this time, such as 2027-01-08T14:02:00Z")
      .set_value_name("TIME");
  request.add_option("--until", &arguments->until, "Only recordings that start before this time")
      .set_value_name("TIME");
  request.add_option("--wait", &arguments->should_wait,
                     "Wait until the files are saved; exit with 3 if none matches");

  Command group = root.add_subcommand("fleet", "Configure and inspect the trucks from the office",
                                      make_example("fleet status", ""));
  const auto add_action = [&](const std::string& name, const std::string& description,
                              const std::string& options, decltype(&run_request) run) {
    return set_action(
        group.add_subcommand(name, description, make_example("fleet " + name, options)), run);
  };
  Command status =
      add_action("status", "Show each truck's versions, certificate, billed bytes and errors", "",
                 run_fleet_status);
  Command requests =
      add_action("requests", "List the requests for files, and their states", "", run_requests);

  Command label = add_action("label", "Set labels of trucks, which --selector then matches",
                             " --truck truck-17 depot=leeds", run_label);
  label.add_option("--truck", &arguments->trucks, "A truck to label; repeatable")
      .set_value_name("NAME")
      .disable_splitting()
      .require();
  label.add_option("LABEL", &arguments->operands, "KEY=VALUE, or KEY= to delete the label")
      .require();
  Command groups =
      add_action("groups", "List the configurations of groups, and their rollouts", "", run_groups);

  Command cancel =
      add_action("cancel", "Cancel a request for files", " --truck truck-17 ID", run_cancel);
  add_truck_option(cancel, "The truck of the request").require();
  cancel.add_option("ID", &arguments->request_id, "From `haul request` or `haul fleet requests`")
      .require();

  Command configure =
      add_action("configure", "Replace the configuration that overrides the trucks' files",
                 " fleet.toml", run_configure);
  configure
      .add_option("FILE", &arguments->configuration_path,
                  "Keys of the agent's file; an empty one overrides nothing")
      .require();
  Command configuration = add_action(
      "configuration", "Print what `haul fleet configure` last stored", "", run_configuration);

  configure
      .add_option("--percent", &arguments->percent,
                  "Roll it out to this stable share of the group or fleet; 0 ends the rollout")
      .set_range(0, 100);
  configuration.add_option("--rollout", &arguments->is_rollout,
                           "The one that was stored with --percent");

  Command renew =
      add_action("renew", "Renew the trucks' certificates that expire soon, over the air",
                 " --dir ca", run_renew);
  renew.add_option("--dir", &arguments->authority_directory, "The CA directory")
      .set_value_name("CA_DIR")
      .require();
  renew
      .add_option("--within-days", &arguments->expiry_day_count,
                  "Renew those that expire within this many days")
      .set_range(1, tls::kMaxDayCount);
  renew.add_option("--days", &arguments->day_count, "Days until the new certificates expire")
      .set_range(1, tls::kMaxDayCount);

  for (Command command : {status, requests, renew}) add_truck_option(command, "Only this truck");
  for (Command command : {configure, configuration})
    add_truck_option(command, "The configuration of this truck, which overrides the fleet's");
  for (Command command : {request, status, configure, configuration}) {
    command
        .add_option("--selector", &arguments->selectors, "The trucks that have all of these labels")
        .set_value_name("KEY=VALUE[,...]")
        .disable_splitting();
  }
  for (Command command : {request, status, requests, groups, cancel}) {
    command.add_option("--json", &arguments->is_json, "Print one JSON object per line");
  }
}

const CommandRegistration kFleetRegistration(add_fleet_commands);

}  // namespace
}  // namespace haul::cli
