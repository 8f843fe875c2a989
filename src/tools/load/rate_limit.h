// Emulates a truck's link rates by capping its pacing, which costs nothing per packet.
#pragma once

#include <memory>

#include "transport/congestion/controller.h"

namespace haul::load {

// Each subflow of the result follows `group`, but sends at most `bytes_per_second` of payload.
std::shared_ptr<congestion::Group> limit_subflow_rate(std::shared_ptr<congestion::Group> group,
                                                      double bytes_per_second);

}  // namespace haul::load
