// Reads a history of real processes: one JSON object per line, as docs/testing.md describes.
#pragma once

#include <istream>

#include "base/error.h"
#include "tools/history/history.h"

namespace haul::history {

// Fails with ErrorCause::kInvalidArgument and names the line. Blank lines are ignored.
Expected<History> parse_history(std::istream& input);

}  // namespace haul::history
