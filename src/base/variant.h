// Temporary switches for comparing designs: HAUL_VARIANT lists names, separated by commas.
#pragma once

#include <cstdlib>
#include <string>

namespace haul {

inline bool has_variant(const std::string& name) {
  const char* names = std::getenv("HAUL_VARIANT");
  return names != nullptr &&
         ("," + std::string(names) + ",").find("," + name + ",") != std::string::npos;
}

}  // namespace haul

#define HAUL_VARIANT(name)                         \
  ([] {                                            \
    static const bool is_set = has_variant(#name); \
    return is_set;                                 \
  }())
