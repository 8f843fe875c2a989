// Reserves an epoch for an agent, or an ordinal of one name.
#pragma once

#include "server/cluster/core/context.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

// Above every completion sequence number of format 1, including those that only a stale replica
// has, and those that a migrated tombstone has forgotten.
inline constexpr upload::Ordinal kFirstReservedOrdinal{std::uint64_t{1} << 31};

void reserve_ordinal(Context& context, const ingest::ReserveRequest& request,
                     Callback<upload::Ordinal> callback);

// Fails temporarily above a limit that rises with the wall clock, so that the holder of a truck's
// key cannot exhaust the epochs of its successor.
Expected<> check_epoch_limit(const Context& context, const std::string& truck, std::uint64_t epoch);

}  // namespace haul::cluster
