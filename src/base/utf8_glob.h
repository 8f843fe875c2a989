// fnmatch(3) for UTF-8, whatever the process's locale is.
#pragma once

#include <string>
#include <string_view>

namespace haul {

// Unicode's form NFC, in which an accent has one encoding. Returns invalid UTF-8 unchanged.
std::string compose_accents(std::string_view text);
bool has_non_ascii_byte(std::string_view text);

// "?" and a bracket expression match one code point, or one byte of an invalid sequence. A class
// such as [:alpha:] has only ASCII characters. A `glob` with more than 63 different characters
// outside ASCII matches bytes.
bool matches_utf8_glob(const char* glob, const char* text);

}  // namespace haul
