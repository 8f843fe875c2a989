// Lets a call that takes only a path use an open directory.
#pragma once

#include <fmt/core.h>

#include <string>

namespace haul::agent {

inline std::string get_descriptor_path(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

}  // namespace haul::agent
