// The settings of `haul agent`, from its configuration file and its command line.
#pragma once

#include <filesystem>
#include <optional>

#include "os/config/logging.h"
#include "transport/congestion/controller.h"
#include "transport/io/network_kind.h"
#include "truck/agent/config/agent_config.h"

namespace haul::agent {

// A change needs a restart.
struct StartupSettings {
  std::filesystem::path spool_directory;
  std::filesystem::path state_directory;
  runtime::NetworkKind network = runtime::NetworkKind::kPacket;
  std::vector<std::string> interfaces;

  bool operator==(const StartupSettings&) const = default;
};

struct Settings {
  StartupSettings startup;
  std::vector<std::string> servers;  // HOST:PORT.
  std::filesystem::path credentials_directory;
  std::string congestion_control{congestion::kDefaultAlgorithm};
  std::filesystem::path saved_directory;  // If empty, saved files are deleted.
  SpoolPolicy spool;
  std::vector<std::string> ignore_patterns;  // As written.
  LinkSettingsMap links;
  config::LogConfig log;
  PatternParser parse_pattern = PathPattern::parse;  // For read_settings().
};

// The command line. A value here overrides the file's; `metered_links` adds to it.
struct SettingsSource {
  std::optional<std::string> config_file;
  std::optional<std::string> spool_directory;
  std::optional<std::string> state_directory;
  std::optional<std::string> credentials_directory;
  std::optional<runtime::NetworkKind> network;
  std::optional<std::string> congestion_control;
  std::vector<std::string> servers;  // HOST:PORT.
  std::vector<std::string> interfaces;
  std::vector<std::string> metered_links;
};

void read_settings(config::Table root, Settings& settings);

// A link policy does nothing without a metered link.
void warn_about_unused_policies(const Settings& settings);

// The functions below fail with ErrorCause::kInvalidArgument.

// The configuration file's content; empty if there is none.
Expected<std::string> read_settings_text(const SettingsSource& source);
// In rising precedence: `file_text`, the configurations of the fleet, the groups and the truck, the
// command line.
Expected<Settings> load_settings(const SettingsSource& source, std::string_view file_text,
                                 const control::RemoteSettings& remote = {});
// Checks a configuration for the fleet or for one truck by itself. It may name no path.
Expected<> check_fleet_config(std::string_view text, const std::string& source_name);
Expected<std::filesystem::path> read_state_directory(const std::filesystem::path& path);
// Requires no key, since the command line may supply it.
Expected<> check_settings_file(const std::filesystem::path& path);

}  // namespace haul::agent
