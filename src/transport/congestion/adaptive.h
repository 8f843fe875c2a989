// The default algorithm: coupled, and tolerant of random loss.
#pragma once

#include <memory>

#include "transport/congestion/controller.h"

namespace haul::congestion {

// Runs one LinkController per interface and divides its window among the subflows of all
// connections on that interface. A new subflow starts with what its predecessors measured.
std::shared_ptr<Group> create_adaptive_group();

}  // namespace haul::congestion
