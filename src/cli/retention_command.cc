// haul retention set|show
#include <nlohmann/json.hpp>

#include "admin/client/json_fields.h"
#include "admin/client/policy.h"
#include "base/file.h"
#include "base/text.h"
#include "cli/admin_options.h"
#include "server/api/policy_protocol.h"

namespace haul::cli {
namespace {

using admin::Client;
using admin::format_field;
using admin::Json;

struct RetentionArguments {
  std::string path;
  bool is_dry_run = false;
  bool is_confirmed = false;
  bool allows_short_ages = false;
  bool is_json = false;
};

// The text is a retention file.
Expected<> print_rules(const Expected<std::string>& response, bool is_json) {
  return Client::read_json(response, [&](const Json& retention) {
    if (is_json) return write_output(dump_json(retention) + '\n');
    if (retention.at("rules").empty()) return write_output("# no retention rules; files stay\n");
    std::string text = fmt::format("# set {} by {}\n", format_field(retention, "change_time"),
                                   format_field(retention, "operator"));
    for (const Json& rule : retention.at("rules")) {
      text += fmt::format("\n[[rule]]\npattern = {}\nmax_age = {}\n", dump_json(rule.at("pattern")),
                          dump_json(rule.at("max_age")));
    }
    return write_output(text);
  });
}

Expected<> set_rules(Client& client, const RetentionArguments& arguments) {
  if (arguments.is_dry_run == arguments.is_confirmed) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the rules delete files for good; give either --dry-run or --yes");
  }
  const auto text = read_file(arguments.path, catalog::kMaxRetentionFileSize);
  if (!text) return make_error(ErrorCause::kInvalidArgument, "{}", text.error().message);
  const Expected<catalog::RetentionRules> rules =
      admin::parse_retention_file(*text, arguments.path, arguments.allows_short_ages);
  HAUL_TRY(rules);
  if (arguments.is_dry_run) {
    return admin::preview_retention(client, *rules, arguments.is_json).and_then(write_output);
  }
  const admin::QueryParameters parameters{
      {"allow_short", arguments.allows_short_ages ? "true" : "false"}};
  return print_rules(
      admin::send_policy_change(client, "PUT", admin::kRetentionPath, parameters, *text),
      arguments.is_json);
}

void add_retention_commands(Command& root) {
  const std::string options = "--admin 10.0.0.1:7401 --credentials operator";
  const std::string example = "haul retention set " + options + " retention.toml --dry-run";
  const auto arguments = std::make_shared<RetentionArguments>();
  Command retention =
      root.add_subcommand("retention", "Have the servers delete files at an age", example);

  Command set = retention.add_subcommand("set", "Replace the retention rules", example);
  set_admin_action(set, [arguments](Client& client) { return set_rules(client, *arguments); });
  set.add_option("FILE", &arguments->path,
                 "[[rule]] tables with pattern and max_age; an empty file ends all rules")
      .require();
  set.add_option("--dry-run", &arguments->is_dry_run, "Only count what they would delete now");
  set.add_option("--yes", &arguments->is_confirmed, "Apply them");
  set.add_option("--allow-short", &arguments->allows_short_ages, "Accept a max_age under a day");
  set.add_option("--json", &arguments->is_json, "Print the result as one JSON object");

  Command show = retention.add_subcommand("show", "Print the retention rules",
                                          "haul retention show " + options);
  set_admin_action(show, [arguments](Client& client) {
    return print_rules(client.send_request("GET", admin::kRetentionPath, {}), arguments->is_json);
  });
  show.add_option("--json", &arguments->is_json, "Print them as one JSON object");
}

const CommandRegistration kRetentionRegistration(add_retention_commands);

}  // namespace
}  // namespace haul::cli
