// The stored form of the trucks' last reports: a format version, then the tagged encoding.
#pragma once

#include "server/api/protocol.h"

namespace haul::fleet {

struct TruckSnapshot {
  std::vector<admin::TruckStatus> trucks;
  HAUL_FIELDS(trucks)
};

Buffer encode_truck_snapshot(const TruckSnapshot& snapshot);
// Also reads format 1.
std::optional<TruckSnapshot> decode_truck_snapshot(Bytes content);

}  // namespace haul::fleet
