// Parses arbitrary text as a server's configuration file.
#include "server/service/settings.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::server::Settings settings;
  const auto result = haul::config::read_config_text(
      haul::to_string_view({data, size}), "server.toml",
      [&](haul::config::Table root) { haul::server::read_settings(root, settings); });
  HAUL_CHECK(result || result.error().message.starts_with("server.toml:"));
  return 0;
}
