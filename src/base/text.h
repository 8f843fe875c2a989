// Text for terminals and logs.
#pragma once

#include <string>
#include <string_view>

namespace haul {

// Replaces control characters, unprintable code points and invalid UTF-8 with escapes such as \n
// and \xff, so that a name from a peer stays on its line and cannot drive a terminal.
std::string escape_unprintable(std::string_view text);

// Serializes an nlohmann JSON value, on one line by default. A name may be any bytes, so invalid
// UTF-8 becomes U+FFFD instead of throwing. A template, to keep that library's header out of this.
template <typename Json>
std::string dump_json(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

// "512 B", "1.5 kB" or "36.0 TB".
std::string format_byte_count(double byte_count);

}  // namespace haul
