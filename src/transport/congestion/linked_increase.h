// Reno and the coupled algorithms derived from it.
#pragma once

#include <cstdint>
#include <memory>

#include "transport/congestion/controller.h"

namespace haul::congestion {

enum class IncreaseRule : std::uint8_t {
  kReno,   // Uncoupled (RFC 5681).
  kLia,    // RFC 6356.
  kOlia,   // draft-khalili-mptcp-congestion-control.
  kBalia,  // draft-walid-mptcp-congestion-control.
};

std::shared_ptr<Group> create_linked_increase_group(IncreaseRule rule);

}  // namespace haul::congestion
