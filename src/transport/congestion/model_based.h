// A small model-based algorithm, built for comparison with `adaptive`.
#pragma once

#include <memory>

#include "transport/congestion/controller.h"

namespace haul::congestion {

// Each link paces at its maximum delivery rate, probes periodically, and bounds its flight after
// heavy loss, as in draft-ietf-ccwg-bbr. Links that share a queue divide their probes and their
// part of the queue. It is not the default because it takes several shares of a cell and is slower
// on roads; see journal/expiring-verdicts.md. Select it only to repeat that comparison.
std::shared_ptr<Group> create_model_based_group();

}  // namespace haul::congestion
