// Names that have moved to base/file_descriptor.h.
#pragma once

#include "base/file_descriptor.h"

namespace haul::runtime {

using haul::FileDescriptor;
using haul::make_system_error;

}  // namespace haul::runtime
