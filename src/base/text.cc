#include "base/text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace haul {

std::string escape_unprintable(std::string_view text) {
  if (std::ranges::all_of(text, [](char byte) { return byte >= ' ' && byte <= '~'; })) {
    return std::string(text);
  }
  const std::string quoted = fmt::format("{:?}", text);
  return absl::StrReplaceAll(quoted.substr(1, quoted.size() - 2), {{"\\\"", "\""}, {"\\\\", "\\"}});
}

std::string format_byte_count(double byte_count) {
  constexpr std::array kUnits{"B", "kB", "MB", "GB", "TB", "PB"};
  std::size_t unit_index = 0;
  for (; byte_count >= 999.95 && unit_index + 1 < kUnits.size(); ++unit_index) byte_count /= 1000;
  return fmt::format("{:.{}f} {}", byte_count, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

}  // namespace haul
