// haul hold add|list|release
#include <nlohmann/json.hpp>
#include <set>

#include "admin/client/client_pool.h"
#include "admin/client/json_fields.h"
#include "admin/client/policy.h"
#include "base/plural.h"
#include "base/text.h"
#include "cli/admin_options.h"
#include "server/api/policy_protocol.h"
#include "server/catalog/release_batch.h"

namespace haul::cli {
namespace {

using admin::Client;
using admin::format_field;
using admin::Json;

constexpr std::size_t kConnectionCount = 32;

struct HoldArguments {
  std::optional<std::string> case_id;
  std::vector<std::string> trucks;
  std::optional<std::string> name_prefix;
  std::optional<std::string> since;
  std::optional<std::string> until;
  bool is_json = false;

  [[nodiscard]] admin::QueryParameters make_parameters() const {
    admin::QueryParameters parameters;
    for (const auto& [name, value] : {std::pair("case", case_id),
                                      {"prefix", name_prefix},
                                      {"since", since},
                                      {"until", until}}) {
      if (value) parameters.emplace(name, *value);
    }
    return parameters;
  }
};

std::string describe_addition(const std::string& truck, const Json& result) {
  std::string text =
      fmt::format("holding {} of {}, {}, and later uploads that match",
                  format_noun_count(result.at("version_count"), "version"),
                  escape_unprintable(truck), admin::format_size_field(result, "byte_count"));
  if (result.at("earlier_removal_count") != 0) {
    text += fmt::format("; {} versions were already deleted",
                        format_field(result, "earlier_removal_count"));
  }
  text += '\n';
  for (const Json& upload : result.at("deleted_uploads")) {
    text += fmt::format("  deleted just before the hold: {}  {}\n",
                        format_field(upload, "upload_id"), admin::format_name_field(upload));
  }
  return text;
}

// One truck's failure does not leave the others unprotected.
Expected<> add_holds(Client& client, const HoldArguments& arguments) {
  std::vector<std::string> trucks;
  std::vector<admin::QueryParameters> requests;
  std::set<std::string_view> seen_trucks;
  for (const std::string& truck : arguments.trucks) {
    // Two changes of one hold would end each other.
    if (!seen_trucks.insert(truck).second) continue;
    trucks.push_back(truck);
    requests.push_back(arguments.make_parameters());
    requests.back().emplace("truck", truck);
    HAUL_TRY(admin::parse_hold_request(requests.back()));
  }
  std::vector<Expected<std::string>> responses(requests.size());
  admin::ClientPool(client, kConnectionCount)
      .run_jobs(requests.size(), [&](Client& connection, std::size_t index) {
        responses[index] =
            admin::send_policy_change(connection, "POST", admin::kHoldsPath, requests[index]);
      });
  Expected<> outcome;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    const std::string& truck = trucks[index];
    const Expected<> result = Client::read_json(responses[index], [&](Json response) {
      response["truck"] = truck;
      if (response.at("version_count") == 0) {
        fmt::print(stderr,
                   "warning: the hold matches no saved file of truck {:?} yet; check the name, and "
                   "note that --prefix is no pattern\n",
                   truck);
      }
      return write_output(arguments.is_json ? dump_json(response) + '\n'
                                            : describe_addition(truck, response));
    });
    if (result) continue;
    outcome =
        make_error(result.error().cause, "{}truck {:?} may not be held: {}",
                   outcome ? "" : outcome.error().message + '\n', truck, result.error().message);
  }
  return outcome;
}

Expected<> list_holds(Client& client, const HoldArguments& arguments) {
  return Client::read_json(
      client.send_request("GET", admin::kHoldsPath, arguments.make_parameters()),
      [&](const Json& response) {
        std::string text;
        for (const Json& hold : response.at("holds")) {
          text +=
              arguments.is_json
                  ? dump_json(hold) + '\n'
                  : fmt::format("{}  {}  prefix {}  since {}  until {}  added {} by {}\n",
                                format_field(hold, "case"), format_field(hold, "truck"),
                                format_field(hold, "prefix"), format_field(hold, "since"),
                                format_field(hold, "until"), format_field(hold, "creation_time"),
                                format_field(hold, "operator"));
        }
        return write_output(text.empty() && !arguments.is_json ? "no holds\n" : text);
      });
}

Expected<> release_holds(Client& client, const HoldArguments& arguments) {
  std::size_t total_count = 0;
  for (bool has_batch = true; has_batch;) {
    const Expected<std::string> response =
        admin::send_policy_change(client, "DELETE", admin::kHoldsPath, arguments.make_parameters());
    if (!response && total_count > 0 && response.error().cause == ErrorCause::kNotFound) break;
    HAUL_TRY(Client::read_json(response, [&](const Json& batch) -> Expected<> {
      total_count += batch.at("holds").size();
      has_batch = batch.at("holds").size() == catalog::kMaxReservedReleaseCount;
      return {};
    }));
  }
  return write_output(fmt::format("released {} holds\n", total_count));
}

void add_hold_commands(Command& root) {
  const std::string options = "--admin 10.0.0.1:7401 --credentials operator";
  const std::string example = "haul hold add " + options + " --case 2027-014 --truck truck-17";
  const auto arguments = std::make_shared<HoldArguments>();
  Command hold =
      root.add_subcommand("hold", "Protect files from remove, erase and retention", example);

  Command add = hold.add_subcommand(
      "add", "Hold the matching files for a case, also those that are uploaded later", example);
  set_admin_action(add, [arguments](Client& client) { return add_holds(client, *arguments); });
  add.add_option("--case", &arguments->case_id, "Names the hold in each refusal")
      .require()
      .set_value_name("ID");
  add.add_option("--truck", &arguments->trucks, "The trucks whose files are held")
      .require()
      .disable_splitting()
      .allow_several_values()
      .set_value_name("NAME");
  add.add_option("--prefix", &arguments->name_prefix, "Only names that start with this text");
  add.add_option("--since", &arguments->since, "Only recordings that end at or after this time")
      .set_value_name("TIME");
  add.add_option("--until", &arguments->until,
                 "Only recordings that start by this time or day, or whose start is unknown")
      .set_value_name("TIME");
  add.add_option("--json", &arguments->is_json, "Print one JSON object per truck");

  Command list = hold.add_subcommand("list", "List the holds", "haul hold list " + options);
  set_admin_action(list, [arguments](Client& client) { return list_holds(client, *arguments); });
  list.add_option("--case", &arguments->case_id, "Only this case's").set_value_name("ID");
  list.add_option("--json", &arguments->is_json, "Print one JSON object per line");

  Command release = hold.add_subcommand("release", "End all holds of a case",
                                        "haul hold release " + options + " --case 2027-014");
  set_admin_action(release,
                   [arguments](Client& client) { return release_holds(client, *arguments); });
  release.add_option("--case", &arguments->case_id, "The case").require().set_value_name("ID");
}

const CommandRegistration kHoldRegistration(add_hold_commands);

}  // namespace
}  // namespace haul::cli
