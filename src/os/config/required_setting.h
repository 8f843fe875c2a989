// The error for a setting that neither the command line nor the configuration file gives.
#pragma once

#include <string_view>

#include "base/error.h"

namespace haul::config {

inline Expected<> require_setting(bool is_present, std::string_view option, std::string_view key) {
  if (is_present) return {};
  return make_error(ErrorCause::kInvalidArgument,
                    "{} is required, or the key {} in the --config file", option, key);
}

}  // namespace haul::config
