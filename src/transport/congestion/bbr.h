// BBR version 1 (draft-cardwell-iccrg-bbr-congestion-control-00), uncoupled.
#pragma once

#include <memory>

#include "transport/congestion/controller.h"

namespace haul::congestion {

// `random` must outlive the controller.
std::unique_ptr<Controller> create_bbr_controller(TimePoint now, const PathInfo& path,
                                                  RandomSource& random);

}  // namespace haul::congestion
