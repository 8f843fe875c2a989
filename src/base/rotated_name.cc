#include "base/rotated_name.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>

namespace haul {

std::optional<std::string> remove_rotation_time(const std::string& path) {
  constexpr std::string_view kTemplate = ".00000000T000000.000000Z";
  const auto matches_character = [](char character, char expected) {
    return expected == '0' ? absl::ascii_isdigit(character) : character == expected;
  };
  for (const std::size_t end : {path.size(), path.rfind('.')}) {
    if (end > path.size() || end <= kTemplate.size() || path.find('/', end) != std::string::npos)
      continue;
    const std::size_t start = end - kTemplate.size();
    if (std::ranges::equal(std::string_view(path).substr(start, kTemplate.size()), kTemplate,
                           matches_character))
      return path.substr(0, start) + path.substr(end);
  }
  return std::nullopt;
}

}  // namespace haul
