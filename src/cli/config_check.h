// `haul config check KIND FILE`, which each command with a configuration file adds for itself.
#pragma once

#include <filesystem>
#include <memory>

#include "cli/command.h"

namespace haul::cli {

inline void add_config_check(Command& root, const std::string& kind,
                             const std::string& command_name,
                             Expected<> (*check_file)(const std::filesystem::path&)) {
  const std::string example = fmt::format("haul config check {0} /etc/haul/{0}.toml", kind);
  const auto path = std::make_shared<std::string>();
  Command command =
      root.add_subcommand("config", "Work with configuration files", example)
          .add_subcommand("check", "Check a configuration file and the credentials that it names",
                          example)
          .add_subcommand(kind, fmt::format("Check a file for haul {}", command_name), example);
  command.add_option("FILE", path.get(), "A TOML file").require();
  command.set_action([path, check_file] {
    return check_file(*path).map([&] { fmt::print("{} is valid\n", *path); });
  });
}

}  // namespace haul::cli
