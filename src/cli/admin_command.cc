// haul get, haul remove, haul list and haul status
#include <absl/strings/str_join.h>

#include <memory>

#include "admin/client/bulk_download.h"
#include "admin/client/download.h"
#include "admin/client/groups.h"
#include "admin/client/report.h"
#include "admin/client/retrieval.h"
#include "base/text.h"
#include "cli/admin_options.h"

namespace haul::cli {
namespace {

struct AdminArguments {
  std::optional<std::string> truck;
  std::optional<std::string> sha256;
  std::optional<std::string> upload_id;
  std::string name;
  // Of get, which takes several of each with an output directory.
  std::vector<std::string> trucks;
  std::vector<std::string> operands;
  std::vector<std::string> selectors;
  std::optional<std::string> output_directory;
  std::string name_prefix;
  std::optional<std::string> since;
  std::optional<std::string> until;
  std::optional<std::string> completed_since;
  std::optional<std::string> cursor_path;
  std::vector<std::string> list_labels;
  bool should_follow = false;
  bool keep_exported = false;
  bool allow_partial = false;
  bool is_on_truck = false;
  bool should_refresh = false;
  bool is_json = false;
};

Expected<catalog::VersionFilter> make_filter(const AdminArguments& arguments,
                                             const std::string& truck, const std::string& name) {
  catalog::VersionFilter filter{.truck = truck, .name = name};
  HAUL_TRY(parse_option("--sha256", arguments.sha256, parse_sha256, filter.sha256));
  HAUL_TRY(
      parse_option("--upload-id", arguments.upload_id, admin::parse_upload_id, filter.upload_id));
  return filter;
}

// An equal --since and --until select the recordings of one instant, which no date is meant to be.
Expected<> parse_time_range(const AdminArguments& arguments, admin::ListRequest& request) {
  HAUL_TRY(parse_option("--since", arguments.since, admin::parse_time, request.since));
  HAUL_TRY(parse_option("--until", arguments.until, admin::parse_time, request.until));
  if (!request.since || !request.until || *request.since < *request.until) return {};
  if (absl::CivilDay day;
      *request.since == *request.until && !absl::ParseCivilTime(*arguments.until, &day)) {
    return {};
  }
  return make_error(ErrorCause::kInvalidArgument,
                    "--until {:?} is not after --since {:?}; a date means the start of that day",
                    *arguments.until, *arguments.since);
}

Expected<> run_bulk_get(admin::Client& client, const AdminArguments& arguments) {
  if (arguments.sha256 || arguments.upload_id || arguments.should_follow)
    return make_error(ErrorCause::kInvalidArgument,
                      "--output-dir excludes --sha256, --upload-id and --follow");
  admin::BulkDownload download{
      arguments.trucks, {}, arguments.allow_partial, *arguments.output_directory};
  download.selection.query.name_prefix = arguments.name_prefix;
  HAUL_TRY(parse_time_range(arguments, download.selection));
  // The operands continue the list of --truck.
  std::ranges::copy(arguments.operands, std::back_inserter(download.trucks));
  if (arguments.trucks.empty() == arguments.selectors.empty() ||
      arguments.trucks.empty() != download.trucks.empty())
    return make_error(
        ErrorCause::kInvalidArgument,
        "--output-dir needs either --truck or --selector; --prefix selects file names");
  if (download.trucks.empty()) {
    const auto trucks = admin::select_trucks(client, absl::StrJoin(arguments.selectors, ","));
    HAUL_TRY(trucks);
    download.trucks = *trucks;
    download.is_group = true;
  }
  return admin::download_versions(client, download, write_output);
}

Expected<> run_get(admin::Client& client, const AdminArguments& arguments) {
  if (arguments.output_directory) return run_bulk_get(client, arguments);
  if (arguments.trucks.size() != 1 || arguments.operands.size() != 1 || arguments.since ||
      arguments.until || !arguments.name_prefix.empty() || !arguments.selectors.empty()) {
    return make_error(
        ErrorCause::kInvalidArgument,
        "get needs one --truck and one FILE_NAME; several trucks, --selector, --prefix, "
        "--since and --until need --output-dir");
  }
  const auto filter = make_filter(arguments, arguments.trucks.front(), arguments.operands.front());
  HAUL_TRY(filter);
  const auto write_block = [](Bytes block) { return write_output(to_string_view(block)); };
  Expected<> result =
      arguments.should_follow
          ? admin::follow_version(client, *filter, write_block)
          : admin::download_version(client, {*filter, arguments.allow_partial}, write_block);
  if (!result && result.error().cause == ErrorCause::kNotFound) {
    admin::add_spool_hint(client, filter->truck, filter->name, result.error());
  }
  return result;
}

Expected<> run_remove(admin::Client& client, const AdminArguments& arguments) {
  if (!arguments.sha256 && !arguments.upload_id) {
    return make_error(ErrorCause::kInvalidArgument, "remove needs --sha256 or --upload-id");
  }
  const auto filter = make_filter(arguments, *arguments.truck, arguments.name);
  HAUL_TRY(filter);
  // If this command gives up, its delayed request must not cover a later upload.
  const auto matches = client.remove_versions(
      {.filter = *filter, .keep_exported = arguments.keep_exported, .is_dry_run = true});
  // A server that awaits its upgrade has no dry run.
  if (!matches && matches.error().cause != ErrorCause::kInvalidArgument)
    return make_unexpected(matches.error());
  const auto result = client.remove_versions(
      {.filter = *filter,
       .keep_exported = arguments.keep_exported,
       .max_attempt_sequence = matches ? matches->max_attempt_sequence : std::nullopt});
  HAUL_TRY(result);
  for (const std::string& key : result->kept_keys) {
    HAUL_TRY(write_output(fmt::format("kept the exported object {}\n", escape_unprintable(key))));
  }
  return {};
}

Expected<> run_list(admin::Client& client, const AdminArguments& arguments) {
  admin::ListRequest request{
      .query = {.truck = arguments.truck, .name_prefix = arguments.name_prefix}};
  HAUL_TRY(parse_time_range(arguments, request));
  HAUL_TRY(parse_option("--completed-since", arguments.completed_since, admin::parse_time,
                        request.completed_since));
  if (arguments.is_on_truck ? !arguments.truck : arguments.should_refresh) {
    return make_error(
        ErrorCause::kInvalidArgument, "{}",
        arguments.is_on_truck ? "--on-truck needs --truck" : "--refresh needs --on-truck");
  }
  const Expected<upload::Labels> selector = upload::parse_labels(arguments.list_labels);
  HAUL_TRY(selector);
  request.query.selector = *selector;
  if (arguments.is_on_truck &&
      (arguments.completed_since || arguments.cursor_path || !selector->empty())) {
    return make_error(
        ErrorCause::kInvalidArgument,
        "--on-truck cannot be combined with --completed-since, --cursor-file or --label");
  }
  if (arguments.cursor_path)
    return admin::write_new_completions(client, request, *arguments.cursor_path, arguments.is_json,
                                        write_output);
  if (arguments.is_on_truck) {
    return admin::write_spool_list(client, request, arguments.should_refresh, arguments.is_json,
                                   write_output);
  }
  return admin::write_upload_list(client, request, arguments.is_json, write_output);
}

Expected<> run_status(admin::Client& client, const AdminArguments& arguments) {
  return admin::write_status(client, arguments.is_json, write_output);
}

void add_admin_commands(Command& root) {
  const auto arguments = std::make_shared<AdminArguments>();
  const auto add_action = [&](const std::string& name, const std::string& description,
                              const std::string& options, decltype(&run_get) run) {
    Command command = root.add_subcommand(
        name, description,
        fmt::format("haul {} --admin 127.0.0.1:7401 --credentials operator{}", name, options));
    set_admin_action(command,
                     [arguments, run](admin::Client& client) { return run(client, *arguments); });
    return command;
  };
  const auto add_upload_options = [&](Command& command) {
    command.add_option("--sha256", &arguments->sha256, "Only versions with this SHA-256")
        .set_value_name("HASH");
    command
        .add_option("--upload-id", &arguments->upload_id,
                    "Only the version with this id from `haul list`")
        .set_value_name("ID");
  };
  const auto add_range_options = [&](Command& command) {
    command.add_option("--prefix", &arguments->name_prefix, "Only names that start with this text");
    command
        .add_option("--since", &arguments->since,
                    "Only recordings that end at or after this time, such as 2027-01-08T14:02:00Z")
        .set_value_name("TIME");
    command.add_option("--until", &arguments->until, "Only recordings that start before this time")
        .set_value_name("TIME");
  };

  Command get =
      add_action("get", "Write a saved file to stdout, or a selection of files to a directory",
                 " --truck truck-17 clip.mp4 > clip.mp4", run_get);
  get.add_option("--truck", &arguments->trucks,
                 "The truck that uploaded the file; repeatable with --output-dir")
      .set_value_name("NAME")
      .disable_splitting();
  get.add_option("--selector", &arguments->selectors,
                 "With --output-dir, the trucks that have all of these labels")
      .set_value_name("KEY=VALUE[,...]")
      .disable_splitting();
  get.add_option("FILE_NAME", &arguments->operands,
                 "The name under which it was saved; by default its latest version");
  get.add_option("--output-dir", &arguments->output_directory,
                 "Write every matching version and SHA256SUMS there; a repetition resumes")
      .set_value_name("DIR");
  add_range_options(get);
  add_upload_options(get);
  get.add_option("--partial", &arguments->allow_partial,
                 "Accept the committed prefix of an incomplete upload");
  get.add_option("--follow", &arguments->should_follow,
                 "Write committed bytes as they arrive, until the upload is complete");

  Command remove =
      add_action("remove", "Remove versions of a saved file, and their exported objects",
                 " --truck truck-17 --sha256 HASH clip.mp4", run_remove);
  remove.add_option("--truck", &arguments->truck, "The truck that uploaded the file")
      .set_value_name("NAME")
      .require();
  remove.add_option("FILE_NAME", &arguments->name, "The name under which it was saved").require();
  add_upload_options(remove);
  remove.add_option("--keep-exported", &arguments->keep_exported,
                    "Leave the exported objects in the archive");

  Command list =
      add_action("list", "List complete and partial uploads", " --truck truck-17", run_list);
  list.add_option("--truck", &arguments->truck, "Only this truck's uploads").set_value_name("NAME");
  add_range_options(list);
  list.add_option("--completed-since", &arguments->completed_since,
                  "Only files whose upload was completed at or after this time")
      .set_value_name("TIME");
  list.add_option("--cursor-file", &arguments->cursor_path,
                  "Only completions that no earlier call with this file has listed")
      .set_value_name("FILE");
  list.add_option("--label", &arguments->list_labels, "Only files with this label; may be repeated")
      .set_value_name("KEY=VALUE")
      .disable_splitting();
  list.add_option("--on-truck", &arguments->is_on_truck,
                  "List the truck's spool instead, as last reported");
  list.add_option("--refresh", &arguments->should_refresh,
                  "With --on-truck, wait up to a minute for a new report");
  list.add_option("--json", &arguments->is_json, "Print one JSON object per line");

  add_action("status", "Show the state of a server, its cluster and its trucks", "", run_status)
      .add_option("--json", &arguments->is_json, "Print one JSON object");
}

const CommandRegistration kAdminRegistration(add_admin_commands);

}  // namespace
}  // namespace haul::cli
