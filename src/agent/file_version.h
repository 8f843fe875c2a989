// Compares versions of a file.
#pragma once

#include "upload/file_source.h"

namespace haul::agent {

// Ignores the change time, which a rename also moves.
inline bool has_same_content(upload::FileVersion left, const upload::FileVersion& right) {
  left.change_time_ns = right.change_time_ns;
  return left == right;
}

}  // namespace haul::agent
