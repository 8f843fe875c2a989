// Counts with their English nouns.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace haul {

// "1 file" or "2 files". `noun` must form its plural with "s".
inline std::string format_noun_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace haul
