// haul config check
#include <memory>

#include "cli/command.h"
#include "server/service/settings.h"
#include "truck/agent/io/settings.h"

namespace haul::cli {
namespace {

void add_commands(Command& root) {
  const std::string example = "haul config check server /etc/haul/server.toml";
  Command check =
      root.add_subcommand("config", "Work with configuration files", example)
          .add_subcommand("check", "Check a configuration file and the credentials that it names",
                          example);
  const auto add_check = [&](const std::string& kind, const std::string& command_name,
                             Expected<> (*check_file)(const std::filesystem::path&)) {
    const auto path = std::make_shared<std::string>();
    Command command =
        check.add_subcommand(kind, fmt::format("Check a file for haul {}", command_name),
                             fmt::format("haul config check {0} /etc/haul/{0}.toml", kind));
    command.add_option("FILE", path.get(), "A TOML file").require();
    command.set_action([path, check_file] {
      return check_file(*path).map([&] { fmt::print("{} is valid\n", *path); });
    });
  };
  add_check("server", "serve", server::check_settings_file);
  add_check("agent", "agent", agent::check_settings_file);
}

const CommandRegistration kRegistration(add_commands);

}  // namespace
}  // namespace haul::cli
