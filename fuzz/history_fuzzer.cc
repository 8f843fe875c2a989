// Parses a history file and checks it.
#include <sstream>

#include "base/bytes.h"
#include "tools/history/checker.h"
#include "tools/history/history_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::istringstream input{std::string(haul::to_string_view({data, size}))};
  if (const auto history = haul::history::parse_history(input)) {
    haul::history::check_history(*history);
  }
  return 0;
}
