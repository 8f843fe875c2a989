#include "server/fleet/configuration_keys.h"

#include <toml++/toml.h>

namespace haul::fleet {
namespace {

// As in config::read_config_layers(), tables merge, and any other value replaces its predecessor.
// An empty table counts as a key, since `[link.NAME]` alone declares a link.
void add_omitted_keys(const toml::table& base, const toml::table& layer, const std::string& prefix,
                      std::vector<std::string>& keys) {
  for (const auto& [key, node] : base) {
    const std::string name = prefix + std::string(key.str());
    const toml::table* layer_table = layer.get_as<toml::table>(key);
    if (const toml::table* table = node.as_table(); table != nullptr && !table->empty()) {
      add_omitted_keys(*table, layer_table != nullptr ? *layer_table : toml::table(), name + ".",
                       keys);
    } else if (!layer.contains(key)) {
      keys.push_back(name);
    }
  }
}

}  // namespace

std::vector<std::string> list_omitted_keys(std::string_view base, std::string_view layer) {
  std::vector<std::string> keys;
  try {
    add_omitted_keys(toml::parse(base), toml::parse(layer), "", keys);
  } catch (const toml::parse_error&) {
    return {};  // The truck reports the error.
  }
  return keys;
}

}  // namespace haul::fleet
