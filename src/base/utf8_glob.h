// fnmatch(3) for UTF-8, whatever the process's locale is.
#pragma once

namespace haul {

// "?" and a bracket expression match one code point, or one byte of an invalid sequence. A class
// such as [:alpha:] has only ASCII characters. A `glob` with more than 63 different characters
// outside ASCII matches bytes.
bool matches_utf8_glob(const char* glob, const char* text);

}  // namespace haul
