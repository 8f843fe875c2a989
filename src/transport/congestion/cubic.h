// CUBIC (RFC 9438), uncoupled.
#pragma once

#include <memory>

#include "transport/congestion/controller.h"

namespace haul::congestion {

std::unique_ptr<Controller> create_cubic_controller(const PathInfo& path);

}  // namespace haul::congestion
