// Compares the keys of two configurations of the agent.
#pragma once

#include <string>
#include <vector>

namespace haul::fleet {

// The dotted keys of `base` that stay in effect if `layer` is merged over it. Empty unless both
// are valid TOML.
std::vector<std::string> list_omitted_keys(std::string_view base, std::string_view layer);

}  // namespace haul::fleet
