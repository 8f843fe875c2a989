// Text for terminals and logs.
#pragma once

#include <string>
#include <string_view>

namespace haul {

// Replaces control characters, unprintable code points and invalid UTF-8 with escapes such as \n
// and \xff, so that a name from a peer stays on its line and cannot drive a terminal.
std::string escape_unprintable(std::string_view text);

// "512 B", "1.5 kB" or "36.0 TB".
std::string format_byte_count(double byte_count);

}  // namespace haul
