// haul erase
#include <absl/time/clock.h>

#include "admin/client/erasure.h"
#include "cli/admin_options.h"
#include "os/config/reader.h"

namespace haul::cli {
namespace {

// "6m" is six minutes, which would erase nearly everything if months were meant.
constexpr Duration kMinAge = 24h;

struct EraseArguments {
  admin::ErasureRequest request;
  std::optional<std::string> name_prefix;
  std::optional<std::string> before;
  std::optional<std::string> older_than;
  bool is_confirmed = false;
};

Expected<> check_arguments(const EraseArguments& arguments) {
  const auto refuse = [](std::string_view cause) {
    return make_error(ErrorCause::kInvalidArgument, "{}", cause);
  };
  const std::array selectors{arguments.request.truck, arguments.name_prefix, arguments.before,
                             arguments.older_than};
  if (std::ranges::count(selectors, std::optional<std::string>()) == std::ssize(selectors)) {
    return refuse("erase needs --truck, --prefix, --before or --older-than");
  }
  // An unset shell variable must not widen the selection.
  if (std::ranges::count(selectors, std::optional<std::string>("")) > 0) {
    return refuse("--truck, --prefix, --before and --older-than must not be empty");
  }
  if (arguments.before && arguments.older_than) {
    return refuse("--before and --older-than exclude each other");
  }
  if (arguments.request.trusts_dates && !arguments.before && !arguments.older_than) {
    return refuse("--trust-dates needs --before or --older-than");
  }
  if (arguments.request.is_dry_run == arguments.is_confirmed) {
    return refuse("an erasure cannot be undone; give either --dry-run or --yes");
  }
  return {};
}

Expected<> run_erase(const EraseArguments& arguments, admin::Client& client) {
  HAUL_TRY(check_arguments(arguments));
  admin::ErasureRequest request = arguments.request;
  request.name_prefix = arguments.name_prefix.value_or("");
  HAUL_TRY(parse_option("--before", arguments.before, admin::parse_time, request.saved_before));
  HAUL_TRY(parse_option("--older-than", arguments.older_than, config::parse_duration,
                        request.older_than));
  if (request.older_than && *request.older_than < kMinAge) {
    return make_error(ErrorCause::kInvalidArgument,
                      "--older-than {:?} is less than a day; write months as days, such as "
                      "\"180d\", or use --before",
                      *arguments.older_than);
  }
  if (request.saved_before > absl::Now()) {
    return make_error(ErrorCause::kInvalidArgument, "--before must be a time in the past");
  }
  if (!request.is_dry_run && client.get_identity().role != tls::Role::kOperator) {
    return make_error(ErrorCause::kPermissionDenied, "erase --yes needs the role operator");
  }
  return admin::erase_versions(client, request, write_output);
}

void add_erase_commands(Command& root) {
  const auto arguments = std::make_shared<EraseArguments>();
  Command command = root.add_subcommand(
      "erase", "Remove every file of a truck, a name prefix or an age, also from the archive",
      "haul erase --admin 127.0.0.1:7401 --credentials operator --truck truck-17 --dry-run");
  set_admin_action(command,
                   [arguments](admin::Client& client) { return run_erase(*arguments, client); });
  command.add_option("--truck", &arguments->request.truck, "Only this truck's files")
      .set_value_name("NAME");
  command.add_option("--prefix", &arguments->name_prefix, "Only names that start with this text");
  command.add_option("--before", &arguments->before, "Only files saved before this time")
      .set_value_name("TIME");
  command
      .add_option("--older-than", &arguments->older_than,
                  "Only files saved longer ago than this, such as 90d; at least 1d")
      .set_value_name("DURATION");
  command.add_option(
      "--trust-dates", &arguments->request.trusts_dates,
      "Also select files whose date is that old, although the servers have not measured that age");
  command.add_option("--dry-run", &arguments->request.is_dry_run, "Only list the selected files");
  command.add_option("--yes", &arguments->is_confirmed, "Erase them");
  command.add_option("--json", &arguments->request.is_json, "Print one JSON object per line");
}

const CommandRegistration kEraseRegistration(add_erase_commands);

}  // namespace
}  // namespace haul::cli
