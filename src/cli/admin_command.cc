// haul get, haul remove, haul list and haul status
#include <cstdio>
#include <memory>

#include "admin/client/client.h"
#include "admin/client/report.h"
#include "base/file_descriptor.h"
#include "cli/command.h"

namespace haul::cli {
namespace {

struct Arguments {
  SocketAddress admin_address;
  std::string credentials_directory;
  std::optional<std::string> truck;
  std::optional<std::string> sha256;
  std::string name;
  bool allow_partial = false;
  bool is_json = false;
};

Expected<> write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return {};
  }
  return make_system_error(ErrorCause::kFailed, "cannot write to stdout");
}

Expected<> run_get(admin::Client& client, const Arguments& arguments) {
  storage::VersionQuery query{
      .truck = *arguments.truck, .name = arguments.name, .allow_partial = arguments.allow_partial};
  if (arguments.sha256) {
    const auto digest = parse_sha256(*arguments.sha256);
    HAUL_TRY(digest);
    query.sha256 = *digest;
  }
  return client.download(query, [](Bytes block) { return write_output(to_string_view(block)); });
}

Expected<> run_remove(admin::Client& client, const Arguments& arguments) {
  const auto digest = parse_sha256(*arguments.sha256);
  HAUL_TRY(digest);
  return client.call(admin::RemoveCall{*arguments.truck, arguments.name, *digest});
}

Expected<> run_list(admin::Client& client, const Arguments& arguments) {
  return admin::write_upload_list(client, arguments.truck, arguments.is_json, write_output);
}

Expected<> run_status(admin::Client& client, const Arguments& arguments) {
  return admin::write_status(client, arguments.is_json, write_output);
}

void add_commands(Command& root) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_action = [&](const std::string& name, const std::string& description,
                              const std::string& options, decltype(&run_get) run) {
    Command command = root.add_subcommand(
        name, description,
        fmt::format("haul {} --admin 127.0.0.1:7401 --credentials operator{}", name, options));
    command.add_option("--admin", &arguments->admin_address, "A server's --admin-listen address")
        .require();
    command
        .add_option("--credentials", &arguments->credentials_directory,
                    "Credentials with the role operator")
        .set_value_name("DIR")
        .require();
    command.set_action([arguments, run]() -> Expected<> {
      const auto credentials =
          tls::Credentials::load(arguments->credentials_directory, tls::Role::kOperator);
      HAUL_TRY(credentials);
      admin::Client client(arguments->admin_address, *credentials);
      return run(client, *arguments);
    });
    return command;
  };
  const auto add_upload_options = [&](Command& command) {
    command.add_option("--truck", &arguments->truck, "The truck that uploaded the file")
        .set_value_name("NAME")
        .require();
    command.add_option("FILE_NAME", &arguments->name, "The name under which it was saved")
        .require();
    return command.add_option("--sha256", &arguments->sha256, "The version with this SHA-256")
        .set_value_name("HASH");
  };

  Command get = add_action("get", "Write a saved file to stdout, by default its latest version",
                           " --truck truck-17 clip.mp4 > clip.mp4", run_get);
  add_upload_options(get);
  get.add_option("--partial", &arguments->allow_partial,
                 "Accept the committed prefix of an incomplete upload");

  Command remove = add_action("remove", "Remove one version of a saved file",
                              " --truck truck-17 --sha256 HASH clip.mp4", run_remove);
  add_upload_options(remove).require();

  Command list =
      add_action("list", "List complete and partial uploads", " --truck truck-17", run_list);
  list.add_option("--truck", &arguments->truck, "Only this truck's uploads").set_value_name("NAME");
  list.add_option("--json", &arguments->is_json, "Print one JSON object per line");

  add_action("status", "Show the state of a server, its cluster and its trucks", "", run_status)
      .add_option("--json", &arguments->is_json, "Print one JSON object");
}

const CommandRegistration kRegistration(add_commands);

}  // namespace
}  // namespace haul::cli
